package timekeeping

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// For startupPeriod, a member without an exact committed time works at startupInterval.
const startupPeriod, startupInterval = 5 * time.Second, 200 * time.Millisecond

// Options are the dependencies of a Service.
type Options struct {
	State                    *replicated.State
	Directory, PeerDirectory *rpc.DirectoryClient
	// TrashRetention is planner.Policy.GetRetention.
	TrashRetention time.Duration
	// FileSystem and DataDirectory hold the file of cluster version 3.
	FileSystem    vfs.FS
	DataDirectory string
	Logger        *slog.Logger
}

// Service keeps one member's time. It is safe for concurrent use.
type Service struct {
	sitetime.ElapsedTimeTracker
	options  Options
	openedAt time.Time
	// isNewCluster is set once this member has led a cluster that had no volume yet.
	isNewCluster atomic.Bool
	// commitMutex orders the commits.
	commitMutex sync.Mutex
}

// Open continues from the saved time, and makes options.State use the result.
func Open(options Options) *Service {
	s := &Service{options: options, openedAt: time.Now()}
	s.Local = options.State.Clock
	options.State.GetClockCorrection, options.State.GetSiteTime, options.State.GetDeleteTime = s.getClockCorrection, s.getSiteTime, s.getDeleteTime
	s.RestoreRecord(s.getRecord())
	s.loadVersion3File()
	return s
}

func (s *Service) getRecord() sitetime.Record { return s.options.State.GetMeta().Time }

// Run follows both leaders until ctx ends, so that this member has their times when it is elected.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() {
		for ; ctx.Err() == nil; s.awaitNextRound(ctx) {
			reading, _ := s.options.PeerDirectory.ExchangeTime(ctx, sitetime.Count{})
			s.RecordPeer(reading)
		}
	})
	for ; ctx.Err() == nil; s.awaitNextRound(ctx) {
		s.RestoreRecord(s.getRecord())
		s.FollowLeader(s.options.Directory.ExchangeTime(ctx, s.GetCount()))
	}
}

func (s *Service) awaitNextRound(ctx context.Context) {
	interval := protocol.HeartbeatInterval
	if time.Since(s.openedAt) < startupPeriod && s.getRecord().Count.Certainty != sitetime.Exact {
		interval = startupInterval
	}
	wakeup.Sleep(ctx, interval)
}

// Lead commits the time until term ends.
func (s *Service) Lead(term context.Context) {
	s.RestoreRecord(s.getRecord())
	for ; term.Err() == nil; s.awaitNextRound(term) {
		if s.GetCount().UnixMilli == 0 && s.checkNewCluster() {
			s.StartCount()
		}
		_ = s.commitTime(term) // the next round retries
	}
}

// checkNewCluster is false for a rebuilt or restored directory, whose objects wrong clocks could end.
func (s *Service) checkNewCluster() bool {
	if !s.isNewCluster.Load() {
		_ = s.options.State.View(func(view state.View) error { // the next round retries
			ids, err := view.ListKnownVolumeIDs(0, 1)
			s.isNewCluster.Store(err == nil && len(ids) == 0)
			return err
		})
	}
	meta := s.options.State.GetMeta()
	return s.isNewCluster.Load() && meta.IsImported() && meta.RebuiltUnix == 0
}

func (s *Service) commitTime(ctx context.Context) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	meta, reading := s.options.State.GetMeta(), s.GetReading()
	anchor := sitetime.NewAnchor(s.Local)
	needsAnchor := meta.ClusterVersion >= cluster.Version5 && reading.Count.UnixMilli != 0 && anchor.BootID != meta.Time.Anchor.BootID
	if meta.ClusterVersion < cluster.Version4 || !meta.Time.IsStale(reading.Count) && !needsAnchor {
		return nil
	}
	openGap := time.Duration(max(reading.SiteUnixMilli-reading.Count.UnixMilli, 0)) * time.Millisecond
	_, err := s.options.State.Propose(ctx, state.RecordTime{Count: reading.Count, OpenGap: openGap, Anchor: anchor})
	return err
}

// AnswerHeartbeat exchanges the times with a node.
func (s *Service) AnswerHeartbeat(request protocol.HeartbeatRequest, response *protocol.HeartbeatResponse) {
	response.Time = s.ExchangeCount(request.Count)
}

// GetExpiryUnixMilli returns the time by which the site votes for a volume's expiry, or zero if it is unknown.
func (s *Service) GetExpiryUnixMilli() int64 {
	reading := s.GetReading()
	return min(reading.ExpiredUnixMilli, reading.WallUnixMilli)
}

func (s *Service) getSiteTime() time.Time {
	return correctWallTime(s.Local.GetWallTime(), s.GetReading().SiteUnixMilli)
}

func (s *Service) getDeleteTime() time.Time {
	return time.UnixMilli(s.getRecord().GetDeleteUnixMilli(s.GetReading(), s.Local.GetWallTime()))
}

func (s *Service) getClockCorrection(wallTime time.Time) (earlier, later time.Duration) {
	reading, retention := s.GetReading(), s.options.TrashRetention
	trashUnixMilli := max(s.getRecord().GetTrashStart(reading, retention).Add(retention).UnixMilli(), 1)
	latestUnixMilli := max(cmp.Or(reading.SiteUnixMilli, wallTime.UnixMilli()), trashUnixMilli)
	return correctWallTime(wallTime, trashUnixMilli).Sub(wallTime), correctWallTime(wallTime, latestUnixMilli).Sub(wallTime)
}

// correctWallTime returns wallTime, unless unixMilli is known and differs by over sitetime.Tolerance.
func correctWallTime(wallTime time.Time, unixMilli int64) time.Time {
	if corrected := time.UnixMilli(unixMilli); unixMilli != 0 && corrected.Sub(wallTime).Abs() > sitetime.Tolerance {
		return corrected
	}
	return wallTime
}
