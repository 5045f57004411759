package scheduler

import (
	"container/heap"
	"container/list"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/resync"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// Rounds are at least minRoundInterval apart, so that events are handled in batches.
	minRoundInterval = 10 * time.Millisecond
	maxRoundInterval = time.Second
	// maxExamined bounds the due volumes, and separately the scanned ones, in one round.
	maxExamined = 500
	// maxActions bounds the concurrent actions other than jobs, which have limits per node.
	maxActions = 256
)

// Options are the settings and dependencies of a Scheduler. The directory's Config explains the settings.
type Options struct {
	Clock              clock.Clock
	Site               cluster.Site
	Policy             planner.Policy
	SealDelay          time.Duration
	RemovalDelay       time.Duration
	MaxOpenDuration    time.Duration
	RebalanceTolerance float64
	FlashFreeShare     float64
	JobsPerNode        int
	// AdoptionDelay is how long a rebuilt directory waits for inventories before it repairs.
	AdoptionDelay time.Duration
	// RepairGrace is how long a volume with a shard from a reused disk waits for further ones.
	RepairGrace time.Duration
	// FindPurgeBlocker describes a file of the volume that no store can be asked about, or returns "".
	FindPurgeBlocker func(state.View, *state.Volume) (string, error)

	State  *replicated.State
	Fleet  *fleet.Fleet
	Client *rpc.Client
	Peer   *rpc.DirectoryClient
	// Calls to the other site are skipped while IsLinkUp returns false, because they would time out.
	IsLinkUp func() bool
	Logger   *slog.Logger
	// FinishedJobs has the labels purpose and result, and Recoveries the label result.
	FinishedJobs, Recoveries *prometheus.CounterVec
	// CollectParts deletes the parts that no manifest names, in both sites.
	CollectParts func(ctx context.Context, isForced bool) error
	// GetExpiryUnixMilli returns a time that has passed in both sites, or zero if it is unknown.
	GetExpiryUnixMilli func() int64
}

// Scheduler lasts for one term of leadership.
type Scheduler struct {
	options Options
	inbox   *inbox
	// term is the context of every goroutine in actions.
	term    context.Context
	actions sync.WaitGroup

	// mutex is held during a round, which waits for no commit and no other process.
	mutex   sync.Mutex
	entries map[cluster.VolumeID]*entry
	demoter demoter
	timers  timerHeap
	scans   scans
	// writers holds the unsealed volumes of this site's gateways, by node.
	writers                   map[string]map[cluster.VolumeID]struct{}
	underReplicated           map[cluster.VolumeID]protocol.UnderReplicatedVolume
	actionCount, removalCount int
	jobs                      jobTable
	purges                    purgeTable
	resync                    *resync.Controller
	rebalancer                rebalancer
	operations                map[protocol.OperationID]*operation
	garbageAges               garbageAges
	confinements              confinementTable
	lostVolumes               lostVolumeTable
	keptStripes               keptStripeTable
}

// entry is a volume with pending work.
type entry struct {
	volume cluster.VolumeID
	// dueAt is the time of the next examination. heapIndex is -1 if there is none.
	dueAt     time.Time
	heapIndex int
	// isBusy is set while an action runs, after which the volume is examined again.
	isBusy bool
	// preemptJob is set while a job other than a repair runs, and the others while a removal or a resync does.
	preemptJob, cancelRemoval, cancelResync context.CancelCauseFunc

	// purpose is set while a job waits for capacity, at queued in the backlog of urgency, or for retryAt.
	purpose planner.Purpose
	urgency planner.Urgency
	queued  *list.Element
	// lacksSpace is set if the latest attempt at a job found no space. It changes only while purpose is empty.
	lacksSpace bool

	commandRetryAt, measureAt time.Time
	// failureCount counts the consecutive failures of jobs.
	failureCount    int
	lastFailure     string
	retryAt         time.Time
	hasRepairFailed bool
	history         planner.History

	// recoverAt is when to run seal recovery, or zero if none is needed.
	recoverAt     time.Time
	recoveryCount int

	purge   purgeProgress
	removal removalProgress
	search  searchProgress

	moveFrom   cluster.DiskID
	operations []*operation
	// compacted lists the operations whose compaction has run, and which wait for the removal of the replaced shards.
	compacted []*operation
	// blockedAt is when the operations became blocked: no work that would advance them is certain to start.
	blockedAt time.Time
}

// New returns a scheduler for the term whose context is given.
func New(term context.Context, options Options) *Scheduler {
	return &Scheduler{
		options: options, inbox: newInbox(), term: term,
		entries:         map[cluster.VolumeID]*entry{},
		writers:         map[string]map[cluster.VolumeID]struct{}{},
		underReplicated: map[cluster.VolumeID]protocol.UnderReplicatedVolume{},
		lostVolumes:     lostVolumeTable{repairBytes: map[cluster.VolumeID]int64{}},
		keptStripes:     keptStripeTable{},
		jobs:            newJobTable(),
		purges:          newPurgeTable(),
		confinements:    confinementTable{},
		resync:          resync.NewController(),
		garbageAges:     newGarbageAges(options.Policy.EraseDeadline),
		rebalancer:      rebalancer{cursors: map[cluster.DiskID]cluster.VolumeID{}, moves: map[cluster.DiskID]*entry{}},
		operations:      map[protocol.OperationID]*operation{},
	}
}

// GetListener returns what the fleet has to notify.
func (s *Scheduler) GetListener() fleet.Listener { return s.inbox }

// Run works until the term ends. Its jobs end with it, and the next leader aborts them.
func (s *Scheduler) Run() {
	defer s.actions.Wait()
	defer s.options.State.AddObserver(s.inbox)()
	s.mutex.Lock()
	s.startScans()
	s.mutex.Unlock()
	s.actions.Go(s.runSurveys)
	for s.term.Err() == nil {
		delay := maxRoundInterval
		if s.options.State.GetMeta().IsImported() {
			s.mutex.Lock()
			err := s.options.State.View(s.runRound)
			if err == nil {
				delay = s.getRoundDelay()
			} else {
				s.options.Logger.Error("control loop cannot read the state", "error", err)
			}
			s.mutex.Unlock()
		}
		wakeup.Sleep(s.term, minRoundInterval)
		s.inbox.signal.Wait(s.term, delay-minRoundInterval)
	}
}

func (s *Scheduler) runRound(view state.View) error {
	now := s.options.Clock.GetWallTime()
	s.drainInbox(now)
	for count := 0; count < maxExamined && len(s.timers) > 0 && !s.timers[0].dueAt.After(now) && s.actionCount < maxActions; count++ {
		if err := s.examineVolume(view, s.timers[0].volume); err != nil {
			return err
		}
	}
	if err := s.advanceScans(view, now); err != nil {
		return err
	}
	if err := s.proposeMoves(view, now); err != nil {
		return err
	}
	if err := s.proposeDemotions(view, now); err != nil {
		return err
	}
	s.expireOperations(now)
	return s.dispatchJobs(view, now)
}

func (s *Scheduler) getRoundDelay() time.Duration {
	if s.scans.hasRunnable() {
		return 0
	}
	nextAt := planner.GetEarliest(time.Now().Add(maxRoundInterval), s.rebalancer.nextAt)
	if s.resync.CountVolumes() > 0 {
		nextAt = planner.GetEarliest(nextAt, s.jobs.dispatchAt)
	}
	if len(s.timers) > 0 {
		nextAt = planner.GetEarliest(nextAt, s.timers[0].dueAt)
	}
	return time.Until(nextAt)
}

func (s *Scheduler) getEntry(id cluster.VolumeID) *entry {
	if s.entries[id] == nil {
		s.entries[id] = &entry{volume: id, heapIndex: -1}
	}
	return s.entries[id]
}

// scheduleEntry makes sure that the volume is examined at dueAt or earlier.
func (s *Scheduler) scheduleEntry(e *entry, dueAt time.Time) {
	// A time that derives from a stored one has no monotonic reading. A step of the wall clock would move it, and with it
	// break the order of the heap.
	now := s.options.Clock.GetWallTime()
	switch dueAt = now.Add(dueAt.Sub(now)); {
	case e.heapIndex < 0:
		e.dueAt = dueAt
		heap.Push(&s.timers, e)
	case dueAt.Before(e.dueAt):
		e.dueAt = dueAt
		heap.Fix(&s.timers, e.heapIndex)
	}
}

// startAction runs act without the lock, and then the function that it returns with the lock.
func (s *Scheduler) startAction(e *entry, act func() (finish func())) {
	e.isBusy = true
	s.actions.Go(func() {
		finish := act()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		e.isBusy, e.preemptJob, e.cancelRemoval, e.cancelResync = false, nil, nil, nil
		finish()
		s.scheduleEntry(e, time.Now())
		s.inbox.signal.Notify()
	})
}

// timerHeap implements heap.Interface, earliest first.
type timerHeap []*entry

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(left, right int) bool { return h[left].dueAt.Before(h[right].dueAt) }

func (h timerHeap) Swap(left, right int) {
	h[left], h[right] = h[right], h[left]
	h[left].heapIndex, h[right].heapIndex = left, right
}

func (h *timerHeap) Push(element any) {
	pushed := element.(*entry)
	pushed.heapIndex = len(*h)
	*h = append(*h, pushed)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	popped := (*h)[last]
	(*h)[last], popped.heapIndex = nil, -1
	*h = (*h)[:last]
	return popped
}
