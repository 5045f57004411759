package sitesync

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	probeInterval = 300 * time.Millisecond
	retryDelay    = 100 * time.Millisecond
	// The outbox is trimmed every trimInterval if it has minTrimEntries that are confirmed, and otherwise after
	// maxTrimInterval. The next leader sends the untrimmed ones again.
	trimInterval    = time.Second
	maxTrimInterval = 5 * time.Second
	minTrimEntries  = 32
	// A push may take baseTimeout plus the time for its size at minBytesPerSecond.
	baseTimeout       = 2 * time.Second
	minBytesPerSecond = 256 << 10

	// maxPushesInFlight covers a record every 5 ms over a round trip of 160 ms.
	maxPushesInFlight = 32
	// maxPushBytes bounds how long one import occupies the receiver's Raft goroutine. One outbox entry may exceed it.
	maxPushBytes = 128 << 10
	maxPageBytes = 512 << 10
)

// Sender pushes sync records to the other site during one term of leadership.
type Sender struct {
	*Link
	local                *replicated.State
	peer                 *rpc.DirectoryClient
	logger               *slog.Logger
	signal               wakeup.Signal
	peerPlacementProblem atomic.Value
	hasNodeChanges       atomic.Bool
}

// NewSender returns a sender, which assumes that the link is up for the first LinkTimeout.
func NewSender(local *replicated.State, peer *rpc.DirectoryClient, logger *slog.Logger) *Sender {
	return &Sender{Link: newLink(local.GetMeta().OutboxStart), local: local, peer: peer, logger: logger, signal: wakeup.NewSignal()}
}

// AwaitConfirmation returns once a quorum in each site has durably applied the outbox entries below end, or the link is down.
func (s *Sender) AwaitConfirmation(ctx context.Context, end uint64) error {
	if err := s.local.Group.AwaitAppliedQuorum(ctx); err != nil {
		return err
	}
	return s.awaitStatus(ctx, func(status Status) bool { return status.ConfirmedEnd >= end })
}

// HandleChanges wakes the sender for new outbox entries.
func (s *Sender) HandleChanges(changes state.Changes) {
	if len(changes.Nodes) > 0 {
		s.hasNodeChanges.Store(true)
	}
	s.signal.Notify()
}

// HandleRestore does nothing, because a leader installs no snapshot.
func (s *Sender) HandleRestore() {}

// Run pushes until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	defer s.local.AddObserver(s)()
	var trimmer sync.WaitGroup
	defer trimmer.Wait()
	trimmer.Go(func() { s.trimOutbox(ctx) })
	for {
		err := s.runSession(ctx)
		if ctx.Err() != nil {
			return
		}
		if s.recordFailure(err) {
			s.logger.Warn("sync with the other site is interrupted", "error", err)
		}
		wakeup.Sleep(ctx, retryDelay)
	}
}

// runSession serves one epoch of the peer until the first failure.
func (s *Sender) runSession(ctx context.Context) error {
	response, err := s.pushSyncRecords(ctx, metadata.SyncBatch{})
	if err != nil {
		return err
	}
	if _, _, err := ImportSyncRecords(ctx, s.local, metadata.SyncBatch{Sender: response.Receiver}); err != nil {
		return fmt.Errorf("accept the other site's directory: %w", err)
	}
	peer := response.Receiver
	if !response.Imported.Complete {
		if err := s.sendScan(ctx, peer, response.Imported); err != nil {
			return fmt.Errorf("send full scan: %w", err)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	pushes := make(chan *push, maxPushesInFlight-1)
	group.Go(func() error { return s.startPushes(ctx, group, peer, pushes) })
	group.Go(func() error { return s.confirmPushes(ctx, pushes) })
	group.Go(func() error {
		s.compareTombstones(ctx, peer)
		return nil
	})
	return group.Wait()
}

// pushSyncRecords sets request.Sender and request.ClusterVersion.
func (s *Sender) pushSyncRecords(ctx context.Context, request metadata.SyncBatch) (protocol.PushSyncRecordsResponse, error) {
	// The mirror of Meta may be older than the view from which the sync records were read.
	err := s.local.View(func(view state.View) error {
		meta, err := view.GetMeta()
		request.Sender, request.ClusterVersion = meta.GetIdentity(), meta.ClusterVersion
		return err
	})
	if err != nil {
		return protocol.PushSyncRecordsResponse{}, err
	}
	if mark := s.GetStatus().ConfirmedBy; mark.Incarnation == request.Sender.Peer {
		request.Sender.Marks.Confirmed = max(request.Sender.Marks.Confirmed, mark.Version)
	}
	const approximateVolumeBytes, approximateSetBytes = 400, 16
	byteCount := approximateVolumeBytes * len(request.SyncRecords.Volumes)
	for _, set := range request.SyncRecords.Tombstones {
		byteCount += approximateSetBytes + len(set.Bitmap)
	}
	ctx, cancel := context.WithTimeout(ctx, baseTimeout+time.Duration(byteCount)*time.Second/minBytesPerSecond)
	defer cancel()
	response, err := rpc.CallDirectory(ctx, s.peer, protocol.PushSyncRecords, request)
	s.peerPlacementProblem.Store(response.PlacementProblem)
	return response, err
}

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

// sendScan continues from the position that the peer has committed.
func (s *Sender) sendScan(ctx context.Context, peer metadata.PeerIdentity, position metadata.ScanPosition) error {
	// A deposed leader may lack sync records that the peer's predecessor confirmed.
	if err := s.local.Group.AwaitReadBarrier(ctx); err != nil {
		return err
	}
	s.logger.Info("sending all sync records to the other site's directory", "peer_incarnation", peer.Incarnation)
	s.recordScan()
	for !position.Complete {
		page := metadata.ScanPage{Receiver: peer.Incarnation, Start: position}
		var syncRecords metadata.SyncRecords
		err := s.local.View(func(view state.View) (err error) {
			syncRecords, page.End, err = view.ReadScanPage(position, maxPageBytes)
			return err
		})
		if err != nil {
			return err
		}
		response, err := s.pushSyncRecordsTo(ctx, peer, metadata.SyncBatch{SyncRecords: syncRecords, Page: &page})
		if err != nil {
			return err
		}
		position = response.Imported
	}
	return nil
}

// push is a request for the outbox entries below end. done is closed once it has succeeded.
type push struct {
	end         uint64
	confirmedBy metadata.Cursor
	roundTrip   time.Duration
	done        chan struct{}
}

// startPushes sends new outbox entries at once, and a probe when there are none. Entries that arrive while the
// pipeline is full share a request.
func (s *Sender) startPushes(ctx context.Context, group *errgroup.Group, peer metadata.PeerIdentity, pushes chan<- *push) error {
	next, announcer := s.GetStatus().ConfirmedEnd, gatewayAnnouncer{Sender: s}
	for sentAt := (time.Time{}); ctx.Err() == nil; {
		var syncRecords metadata.SyncRecords
		if s.local.GetMeta().OutboxEnd > next {
			err := s.local.View(func(view state.View) (err error) {
				syncRecords, next, err = view.ReadOutbox(next, maxPushBytes)
				return err
			})
			if err != nil {
				return err
			}
		} else if delay := probeInterval - time.Since(sentAt); delay > 0 {
			s.signal.Wait(ctx, delay)
			continue
		}
		gatewayDisks, err := announcer.listNewDisks()
		if err != nil {
			return err
		}
		syncRecords.KnownDisks = append(syncRecords.KnownDisks, gatewayDisks...)
		sentAt = time.Now()
		started, startedAt := &push{end: next, done: make(chan struct{})}, sentAt
		group.Go(func() error {
			response, err := s.pushSyncRecordsTo(ctx, peer, metadata.SyncBatch{SyncRecords: syncRecords})
			if err == nil {
				started.roundTrip = time.Since(startedAt)
				started.confirmedBy = metadata.Cursor{Incarnation: peer.Incarnation, Version: response.Receiver.Version}
				close(started.done)
			}
			return err
		})
		select {
		case pushes <- started:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// confirmPushes advances the confirmed position in the order of sending.
func (s *Sender) confirmPushes(ctx context.Context, pushes <-chan *push) error {
	for {
		var oldest *push
		select {
		case oldest = <-pushes:
		case <-ctx.Done():
			return ctx.Err()
		}
		select {
		case <-oldest.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if s.recordProgress(oldest.end, oldest.confirmedBy, oldest.roundTrip) {
			s.logger.Info("in sync with the other site", "round_trip", oldest.roundTrip)
		}
	}
}

// trimOutbox also commits the mark of the confirmations, so it continues while the link is down.
func (s *Sender) trimOutbox(ctx context.Context) {
	for trimmedAt := (time.Time{}); ctx.Err() == nil; wakeup.Sleep(ctx, trimInterval) {
		meta, status := s.local.GetMeta(), s.GetStatus()
		start, end := meta.OutboxStart, status.ConfirmedEnd
		isDue := end >= start+minTrimEntries || end > start && time.Since(trimmedAt) >= maxTrimInterval
		if isDue && status.ConfirmedBy.Incarnation == meta.Peer {
			trimmedAt = time.Now()
			if _, err := s.local.Propose(ctx, state.TrimOutbox{Peer: meta.Peer, End: end, PeerVersion: status.ConfirmedBy.Version}); err != nil {
				s.logger.Debug("cannot trim the outbox", "error", err)
			}
		}
	}
}
