package gateway

import (
	"context"
	"sync"

	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/transport/replication"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

func (g *Gateway) openWriter() *writer.LogHistory {
	options := g.options
	g.sender = sitelink.NewSender(sitelink.Options{
		Network: sitelink.RPCNetwork{Client: options.Client}, ListPeers: g.link.ListPeers, OnRoundTrip: g.link.RecordRoundTrip,
		CheckLink: g.link.CheckLink, Logger: options.Logger, Registerer: options.Registerer,
	})
	connector := replication.Connector{
		Options: replication.Options{Node: options.Node, Store: options.Store, Client: options.Client, Logger: options.Logger}, Link: g.sender,
	}
	created := writer.New(writer.Options{
		Config: options.Config.Writer, Node: options.Node, Directory: writer.RPCDirectory{Client: options.Directory},
		Link: uploadLink{g.link, g.sender}, Transport: g.sender, OpenReplicas: connector.OpenReplicas, Deletion: g.deletion, Peers: options.Peers,
		MaxLoserBytes: int64(options.Config.UploadMemory / 2), Logger: options.Logger, Registerer: options.Registerer,
	})
	g.writer = created
	return &created.History
}

// WatchRollback returns an error once the process has to end because its memory was rolled back, and nil when ctx ends.
func (g *Gateway) WatchRollback(ctx context.Context) error { return g.deletion.WatchRollback(ctx) }

// runWriter keeps the relays until the writer has closed its volumes.
func (g *Gateway) runWriter(ctx context.Context) {
	senderCtx, stopSender := context.WithCancel(context.WithoutCancel(ctx))
	var sending sync.WaitGroup
	sending.Go(func() { g.sender.Run(senderCtx) })
	g.writer.Run(ctx)
	stopSender()
	sending.Wait()
}
