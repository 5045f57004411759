package gateway

import (
	"context"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/ledger"
	"github.com/mipic/haystore/internal/gateway/snapshotguard"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/transport/replication"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

func (s *Service) openWriter() *writer.LogHistory {
	options := s.Options
	s.sender = sitelink.NewSender(sitelink.Options{
		Network: sitelink.RPCNetwork{Client: options.Client}, ListPeers: s.Link.ListPeers, OnRoundTrip: s.Link.RecordRoundTrip,
		CheckLink: s.Link.CheckLink, Logger: options.Logger, Registerer: options.Registerer,
	})
	connector := replication.Connector{
		Options: replication.Options{Node: options.Node, Store: options.Store, Client: options.Client, Logger: options.Logger}, Link: s.sender,
		Resends: replication.NewResendPolicy(),
	}
	created := writer.New(writer.Options{
		Config: options.Config.Writer, Node: options.Node, Directory: writer.RPCDirectory{Client: options.Directory},
		Link: uploadLink{s.Link, s.sender}, Transport: s.sender, OpenReplicas: connector.OpenReplicas, Deletion: s.deletion, Peers: options.Peers,
		LoserMemory: options.Memory.AddPool(memory.Options{Name: "hedge_memory", Limit: int64(options.Config.UploadMemory / 2)}),
		Logger:      options.Logger, Registerer: options.Registerer, Resumption: s.snapshotGuard, SaveKey: s.Routes.SaveKey,
	})
	s.writer = created
	return &created.History
}

// WatchRollback returns an error once the process has to end because its memory was rolled back, and nil when ctx ends.
func (s *Service) WatchRollback(ctx context.Context) error { return s.deletion.WatchRollback(ctx) }

// runWriter keeps the relays until the writer has closed its volumes.
func (s *Service) runWriter(ctx context.Context) {
	senderCtx, stopSender := context.WithCancel(context.WithoutCancel(ctx))
	var sending sync.WaitGroup
	sending.Go(func() { s.sender.Run(senderCtx) })
	s.writer.Run(ctx)
	stopSender()
	sending.Wait()
}

// ReplaceWriter substitutes the writer, for tests of an API. It must precede Run.
func (s *Service) ReplaceWriter(replacement NeedleWriter) {
	s.writer, s.Objects.Writer = replacement, replacement
}

func (s *Service) newLedger() *ledger.Ledger {
	return ledger.New(s.Node.Process, func(ctx context.Context, report protocol.OutcomeReport) error {
		if len(report.Needles) > 0 { // the ledger forgets them after the report
			if err := s.snapshotGuard.CheckWithLeader(ctx); err != nil {
				return err
			}
		}
		if err := s.deletion.CommitLinks(ctx, report.Retries); err != nil { // in both sites, so that a rollback of one loses none
			return err
		}
		report.Retries = nil
		_, err := rpc.CallDirectory(ctx, s.Directory, protocol.ReportOutcomes, report)
		if err == nil { // a restore reads these links
			s.deleteLog.RecordCopyLinks(report.ListLinks())
		}
		return err
	})
}

// listFirstAttempts serves protocol.ListFirstAttempts. A process that has resumed from a snapshot may have lost entries.
func (s *Service) listFirstAttempts(ctx context.Context, request protocol.FirstAttemptsRequest) (protocol.FirstAttempts, error) {
	if err := s.snapshotGuard.CheckWithLeader(ctx); err != nil {
		return protocol.FirstAttempts{}, err
	}
	s.snapshotGuard.DetectPause()
	return s.Objects.FirstAttempts.ListAttempts(request)
}

// newResumptionGuard precedes s.Objects, which the guard uses only once the gateway runs.
func (s *Service) newResumptionGuard() *snapshotguard.Guard {
	return snapshotguard.NewGuard(snapshotguard.Options{
		Clock:                s.Clock,
		GetOwnCount:          func() sitetime.Count { return s.Objects.ExpiryClock.PeekCount() },
		ListUnsettledNeedles: func() []cluster.NeedleKey { return s.Objects.Ledger.ListUnsettledNeedles() },
		OnResumption:         func(siteUnixMilli int64) { s.Objects.FirstAttempts.RecordResumption(siteUnixMilli) },
		FetchLeaderCount: func(ctx context.Context) (sitetime.Count, error) {
			return rpc.CallDirectory(ctx, s.Directory, protocol.GetLeaderElapsedTime, protocol.Empty{})
		},
		FetchStoreCount: func(ctx context.Context, store cluster.Endpoint) (sitetime.Count, error) {
			return rpc.Call(ctx, s.Client, store, protocol.GetNodeElapsedTime, protocol.Empty{})
		},
		Logger: s.Logger,
	})
}
