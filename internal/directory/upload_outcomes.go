package directory

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/outcomes"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func newOutcomeRecorder(l *leader) *outcomes.Recorder {
	return outcomes.NewRecorder(outcomes.Options{
		State: l.state, Client: l.options.Client, Peer: l.options.PeerDirectory, Archives: l.deleteHistory.Archives, Logger: l.options.Logger,
		HasSweptWriter:  func(writer cluster.ProcessID) bool { return l.collector.HasSweptWriter(writer) },
		HasWriterExited: l.HasWriterExited, DiscardNeedles: l.discardNeedles, LocateDeleted: l.locateDeleted, ListWriterVolumes: l.listVolumesOfWriter,
	})
}

func (d *Directory) registerOutcomeHandlers(server *rpc.Server) {
	handleAsLeader(d, server, protocol.ReportOutcomes, bindOutcomes((*outcomes.Recorder).CommitReport))
	handleAsLeader(d, server, protocol.ListUnsettledWriters, bindOutcomes((*outcomes.Recorder).ListUnsettledWriters))
	handleAsLeader(d, server, protocol.FindFirstAttempts, bindOutcomes((*outcomes.Recorder).FindFirstAttempts))
	handleAsLeader(d, server, protocol.ListGroupLinks, bindOutcomes((*outcomes.Recorder).ListGroupLinks))
}

func bindOutcomes[Request, Response any](serve func(*outcomes.Recorder, context.Context, Request) (Response, error)) func(*leader, context.Context, Request) (Response, error) {
	return func(l *leader, ctx context.Context, request Request) (Response, error) {
		return serve(l.outcomes, ctx, request)
	}
}
