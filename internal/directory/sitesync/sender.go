package sitesync

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// LinkTimeout is how long the other directory may confirm nothing before the link counts as down.
const LinkTimeout = pair.LinkTimeout

// Sender pushes sync records to the other site during one term of leadership.
type Sender struct {
	*pair.Sender
	// CheckPeer precedes each session. It is set before Run.
	CheckPeer func(context.Context) error

	local                *replicated.State
	peer                 *rpc.DirectoryClient
	logger               *slog.Logger
	peerPlacementProblem atomic.Value
	isPeerBacklogFull    atomic.Bool
	hasNodeChanges       atomic.Bool
}

// NewSender returns a sender, which assumes that the link is up for the first LinkTimeout.
func NewSender(local *replicated.State, peer *rpc.DirectoryClient, logger *slog.Logger) *Sender {
	s := &Sender{local: local, peer: peer, logger: logger}
	s.Sender = pair.NewSender(s, logger)
	return s
}

// AwaitConfirmation returns once a quorum in each site has durably applied the outbox entries below end, or the link is down.
func (s *Sender) AwaitConfirmation(ctx context.Context, end uint64) error {
	if err := s.local.Group.AwaitAppliedQuorum(ctx); err != nil {
		return err
	}
	return s.AwaitConfirmedEnd(ctx, end)
}

// HandleChanges wakes the sender for new outbox entries.
func (s *Sender) HandleChanges(changes state.Changes) {
	if len(changes.Nodes) > 0 {
		s.hasNodeChanges.Store(true)
	}
	s.Signal.Notify()
}

// HandleRestore does nothing, because a leader installs no snapshot.
func (s *Sender) HandleRestore() {}

// Run pushes until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	defer s.local.AddObserver(s)()
	s.Sender.Run(ctx)
}

// OpenSession implements pair.Source.
func (s *Sender) OpenSession(ctx context.Context) (session pair.Session, _ error) {
	if err := s.CheckPeer(ctx); err != nil {
		return session, err
	}
	response, err := s.pushSyncRecords(ctx, metadata.SyncBatch{})
	if err != nil {
		return session, err
	}
	if _, _, err := ImportSyncRecords(ctx, s.local, NewPushSequencer(ctx), metadata.SyncBatch{Sender: response.Receiver}); err != nil {
		return session, fmt.Errorf("accept the other site's directory: %w", err)
	}
	peer, position, announcer := response.Receiver, response.Imported, &gatewayAnnouncer{Sender: s}
	session.FirstSequence = s.GetStatus().ConfirmedEnd
	session.PreparePush = func(start uint64) (pair.Push, error) { return s.preparePush(peer, announcer, start) }
	session.RunComparison = func(ctx context.Context) {
		s.resendEmptyTakedowns(ctx, peer)
		s.compareTombstones(ctx, peer)
	}
	if position.Complete {
		return session, nil
	}
	session.SendPage = func(ctx context.Context) (isLast bool, err error) {
		position, err = s.sendPage(ctx, peer, position)
		return position.Complete, err
	}
	return session, s.local.Group.AwaitReadBarrier(ctx) // a deposed leader may lack sync records that the peer's predecessor confirmed
}

// pushSyncRecords sets request.Sender, request.ClusterVersion and request.FeedLossUnixMilli.
func (s *Sender) pushSyncRecords(ctx context.Context, request metadata.SyncBatch) (protocol.PushSyncRecordsResponse, error) {
	// The mirror of Meta may be older than the view from which the sync records were read.
	err := s.local.View(func(view state.View) error {
		meta, err := view.GetMeta()
		request.Sender, request.ClusterVersion = meta.GetIdentity(), meta.ClusterVersion
		if err == nil {
			request.FeedLossUnixMilli, err = view.ExportFeedLoss()
		}
		return err
	})
	if err != nil {
		return protocol.PushSyncRecordsResponse{}, err
	}
	if mark := s.GetStatus().ConfirmedBy; mark.History == uint64(request.Sender.Peer) {
		request.Sender.Marks.Confirmed = max(request.Sender.Marks.Confirmed, mark.Version)
	}
	const approximateVolumeBytes, approximateSetBytes, approximateRecordBytes = 400, 16, 40
	byteCount := approximateVolumeBytes * (len(request.SyncRecords.Volumes) + len(request.SyncRecords.HistoryArchives))
	for _, set := range request.SyncRecords.Tombstones {
		byteCount += approximateSetBytes + len(set.Bitmap)
	}
	for _, record := range request.SyncRecords.DeleteRecords {
		byteCount += approximateRecordBytes + record.Request.EstimateByteCount()
	}
	ctx, cancel := context.WithTimeout(ctx, pair.GetPushTimeout(byteCount))
	defer cancel()
	response, err := rpc.CallDirectory(ctx, s.peer, protocol.PushSyncRecords, request)
	s.peerPlacementProblem.Store(response.PlacementProblem)
	s.isPeerBacklogFull.Store(response.IsDeleteBacklogFull)
	return response, err
}

// IsPeerDeleteBacklogFull returns that of the other site's last response.
func (s *Sender) IsPeerDeleteBacklogFull() bool { return s.isPeerBacklogFull.Load() }

// GetPeerPlacementProblem returns that of the other site's last response.
func (s *Sender) GetPeerPlacementProblem() string {
	problem, _ := s.peerPlacementProblem.Load().(string)
	return problem
}

// pushSyncRecordsTo is pushSyncRecords for a request that only the epoch of peer can confirm. A later one has not been checked
// against the confirmations that were in transit.
func (s *Sender) pushSyncRecordsTo(ctx context.Context, peer metadata.PeerIdentity, request metadata.SyncBatch) (protocol.PushSyncRecordsResponse, error) {
	response, err := s.pushSyncRecords(ctx, request)
	if err != nil {
		return response, err
	}
	if response.Receiver.Incarnation != peer.Incarnation || response.Receiver.EpochStart != peer.EpochStart {
		return response, fmt.Errorf("the other site's directory %#x has a new leader", response.Receiver.Incarnation)
	}
	return response, s.local.CheckPeerMarks(ctx, response.Receiver)
}

// sendPage returns the position of the full scan that the peer has committed.
func (s *Sender) sendPage(ctx context.Context, peer metadata.PeerIdentity, start metadata.ScanPosition) (metadata.ScanPosition, error) {
	request := metadata.SyncBatch{Page: &metadata.ScanPage{Receiver: peer.Incarnation, Start: start}}
	err := s.local.View(func(view state.View) (err error) {
		request.SyncRecords, request.Page.End, err = view.ReadScanPage(start, pair.MaxPageBytes)
		return err
	})
	if err != nil {
		return start, err
	}
	response, err := s.pushSyncRecordsTo(ctx, peer, request)
	return response.Imported, err
}

func (s *Sender) preparePush(peer metadata.PeerIdentity, announcer *gatewayAnnouncer, start uint64) (pair.Push, error) {
	push := pair.Push{End: start}
	var syncRecords metadata.SyncRecords
	if s.local.GetMeta().OutboxEnd > start {
		err := s.local.View(func(view state.View) (err error) {
			syncRecords, push.End, err = view.ReadOutbox(start, pair.MaxPushBytes)
			return err
		})
		if err != nil {
			return push, err
		}
	}
	gatewayDisks, err := announcer.listNewDisks()
	syncRecords.KnownDisks = append(syncRecords.KnownDisks, gatewayDisks...)
	push.Send = func(ctx context.Context) (pair.Position, error) {
		response, err := s.pushSyncRecordsTo(ctx, peer, metadata.SyncBatch{SyncRecords: syncRecords, FollowsUnconfirmed: start > s.GetStatus().ConfirmedEnd})
		return pair.Position{History: uint64(peer.Incarnation), Version: response.Receiver.Version}, err
	}
	return push, err
}

// GetOutboxBounds implements pair.Source.
func (s *Sender) GetOutboxBounds() (start, end uint64) {
	meta := s.local.GetMeta()
	return meta.OutboxStart, meta.OutboxEnd
}

// TrimOutbox implements pair.Source.
func (s *Sender) TrimOutbox(ctx context.Context, end uint64, confirmedBy pair.Position) error {
	peer := s.local.GetMeta().Peer
	if confirmedBy.History != uint64(peer) {
		return fmt.Errorf("directory %#x confirmed the entries, expected %#x", confirmedBy.History, peer)
	}
	_, err := s.local.Propose(ctx, state.TrimOutbox{Peer: peer, End: end, PeerVersion: confirmedBy.Version})
	return err
}
