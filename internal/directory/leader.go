package directory

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/attempts"
	"github.com/mipic/haystore/internal/directory/collector"
	"github.com/mipic/haystore/internal/directory/deletebacklog"
	"github.com/mipic/haystore/internal/directory/deletehistory"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/outcomes"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/registerlayout"
	"github.com/mipic/haystore/internal/directory/scheduler"
	"github.com/mipic/haystore/internal/directory/sitesync"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/substitution"
	"github.com/mipic/haystore/internal/directory/tableranges"
	"github.com/mipic/haystore/internal/directory/upgrade"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	commitRetryDelay = 100 * time.Millisecond
	// maxAdoptionDelay is ample for all running stores to report to a rebuilt directory.
	maxAdoptionDelay = time.Minute
)

// leader holds all that lasts for one term of leadership. None of it is needed for safety after the term.
type leader struct {
	*Directory
	*fleet.Fleet
	*scheduler.Scheduler
	term context.Context
	// termStartedAt follows every request under which an earlier leader has granted a protocol.TakedownLease.
	termStartedAt time.Time
	// pushedAt is when the other site's leader last called.
	pushedAt atomic.Pointer[time.Time]
	// endTerm makes the member start over with a new leader value, if it still leads.
	endTerm       context.CancelFunc
	sender        *sitesync.Sender
	deletes       *deleteQueues
	deleteBacklog *deletebacklog.Worker
	writerIndex   writerIndex
	discarder     *attempts.Discarder
	deleteHistory deletehistory.Service
	// heartbeatAt is the time of the last heartbeat from any node, or the start of the term.
	heartbeatAt atomic.Pointer[time.Time]
	// upgrades tracks the builds of the processes.
	upgrades *upgrade.Coordinator
	auditor  *fleet.Auditor
	// drainMutex makes the check of a drain or a reservation, and its commit, atomic.
	drainMutex sync.Mutex
	// operationSemaphore serializes commitOperationRecords.
	operationSemaphore chan struct{}
	// placementSemaphore holds an element for each placePairs in progress.
	placementSemaphore chan struct{}
	siteCondition      siteConditionCache
	collector          *collector.Collector
	outcomes           *outcomes.Recorder
	countReportLimiter *rate.Limiter
	registers          *registerlayout.Coordinator
	substitution       *substitution.Coordinator
	ranges             *tableranges.Coordinator
	rangeMap           *rangemap.Plain

	pushSequencer *sitesync.PushSequencer
	// loggedProcesses has a cluster.ProcessID by the name of each gateway that logGatewayRegistrations has logged.
	loggedProcesses sync.Map
}

func (d *Directory) leadTerm(term context.Context) {
	term, endTerm := context.WithCancel(term)
	defer endTerm()
	defer context.AfterFunc(d.options.Client.GetCredentials().WatchPeerGeneration(), endTerm)() // the soft state describes the replaced site
	if d.state.GetMeta().Incarnation == 0 {
		d.commitCommand(term, state.Initialize{Key: cluster.GenerateKey(d.options.Endpoint.Site)})
	}
	beginEpoch := sync.OnceFunc(func() { d.commitCommand(term, state.NewBeginEpoch()) })
	if d.state.GetMeta().ClusterVersion >= cluster.Version2 {
		beginEpoch()
	}
	if term.Err() != nil {
		return
	}
	l := d.newLeader(term)
	l.endTerm, l.sender.CheckPeer = endTerm, l.checkPeerStandbys
	l.heartbeatAt.Store(new(time.Now()))
	d.leader.Store(l)
	defer d.leader.Store(nil)
	var loops sync.WaitGroup
	loops.Go(func() { l.sender.Run(term) })
	loops.Go(func() { l.substitution.Run(term) })
	loops.Go(func() { l.Fleet.Run(term, l.GetListener()) })
	loops.Go(func() { l.upgrades.Run(term) })
	loops.Go(l.runWhenUpgraded(beginEpoch))
	loops.Go(l.runWhenUpgraded(func() { d.checker.Run(term) }))
	loops.Go(l.runWhenUpgraded(l.Scheduler.Run))
	loops.Go(func() { l.auditor.Run(term) })
	loops.Go(l.runWhenUpgraded(func() { l.auditor.AdoptUnknownVolumes(term, maxAdoptionDelay) }))
	loops.Go(l.runWhenUpgraded(l.recordOperations))
	loops.Go(l.runWhenUpgraded(l.recordEarlierKeys))
	loops.Go(l.runWhenUpgraded(l.logGatewayRegistrations))
	loops.Go(func() { l.commitDeletes(l.deletes.ordinary) })
	loops.Go(func() { l.commitDeletes(l.deletes.lowPriority) })
	loops.Go(func() { l.deleteBacklog.Run(term) })
	loops.Go(l.backfillTakedowns)
	loops.Go(l.ranges.Run)
	loops.Go(func() { l.deleteHistory.RunTrimming(term) })
	loops.Go(func() { d.time.Lead(term) })
	loops.Go(l.watchReach)
	loops.Go(l.watchConnectivity)
	loops.Go(l.runWhenUpgraded(l.runCollector))
	loops.Go(l.runWhenUpgraded(func() { l.outcomes.Run(term) }))
	loops.Go(l.runWhenUpgraded(func() { l.registers.Run(term) }))
	loops.Go(l.runWhenUpgraded(func() { runUsageMeter(l) }))
	loops.Wait()
}

// commitCommand retries until the command is committed or the term ends.
func (d *Directory) commitCommand(term context.Context, command state.Command) {
	for ; term.Err() == nil; wakeup.Sleep(term, commitRetryDelay) {
		if _, err := d.state.Propose(term, command); err == nil {
			return
		}
	}
}

func (d *Directory) newLeader(term context.Context) *leader {
	options, config := d.options, d.options.Config
	l := &leader{
		Directory: d, term: term, termStartedAt: time.Now(), placementSemaphore: make(chan struct{}, maxConcurrentPlacements), operationSemaphore: make(chan struct{}, 1),
		sender:  sitesync.NewSender(d.state, options.PeerDirectory, options.Logger),
		deletes: newDeleteQueues(config.DeletesPerSecond),
		Fleet: fleet.New(fleet.Options{
			Clock: d.options.Clock, Site: options.Endpoint.Site, Detector: config.Detector, VolumeBytes: int64(config.VolumeSize), WriteReplicasPerSite: config.WriteReplicasPerSite,
			State: d.state, Client: options.Client, Peer: options.PeerDirectory, Logger: options.Logger,
		}),
	}
	l.pushSequencer = sitesync.NewPushSequencer(term)
	l.deleteBacklog = deletebacklog.NewWorker(d.state, options.Logger)
	l.deleteHistory = deletehistory.Service{
		State: d.state, MaxBytes: int64(config.DeleteHistorySize), Logger: options.Logger,
		Index:    &deletehistory.FeedIndex{},
		Archives: &deletehistory.Archives{Store: &deletehistory.GatewayStore{Client: options.Client, ListGateways: d.listGateways}},
	}
	l.countReportLimiter = rate.NewLimiter(maxCountReportRate, maxCountReportRate)
	l.upgrades = d.newUpgradeCoordinator()
	l.registers = registerlayout.NewCoordinator(d.state, options.Clock, options.Logger, l.listEarlierRegisterHolders)
	l.Scheduler = scheduler.New(term, scheduler.Options{
		Clock: d.options.Clock, Site: options.Endpoint.Site,
		Policy: planner.Policy{
			ConvertAfter: config.ConvertAfter.Get(), ConvertMaxReadRate: config.ConvertMaxReadRate, ConvertMinBytes: int64(config.ConvertMinSize),
			WideStripesAfter:    config.WideStripesAfter.Get(),
			CompactGarbageShare: config.CompactGarbageShare, EraseDeadline: config.EraseDeadline.Get(), TrashRetention: config.TrashRetention.Get(),
		},
		SealDelay: config.SealDelay.Get(), RemovalDelay: config.RemovalDelay.Get(), MaxOpenDuration: config.MaxOpenDuration.Get(),
		RebalanceTolerance: config.RebalanceTolerance, FlashFreeShare: config.FlashFreeShare, JobsPerNode: config.JobsPerNode,
		AdoptionDelay: config.getAdoptionDelay(), RepairGrace: config.Detector.RepairGrace.Get(), FindPurgeBlocker: l.findPurgeBlocker,
		State: d.state, Fleet: l.Fleet, Client: options.Client, Peer: options.PeerDirectory, Logger: options.Logger,
		IsLinkUp:     func() bool { return l.sender.GetStatus().IsUp() },
		FinishedJobs: d.metrics.finishedJobs, Recoveries: d.metrics.recoveries,
		CollectParts: l.collectParts, GetExpiryUnixMilli: d.time.GetExpiryUnixMilli,
	})
	l.auditor = fleet.NewAuditor(l.Fleet, func() []protocol.UnderReplicatedVolume { return l.ListUnderReplicated(0, math.MaxInt).Volumes })
	l.ranges = tableranges.New(term, tableranges.Options{State: d.state, Peer: options.PeerDirectory, RepairGrace: config.Detector.RepairGrace.Get(), Logger: options.Logger})
	l.rangeMap = rangemap.NewPlain(options.Directory)
	l.substitution = newSubstitutionCoordinator(l)
	l.outcomes = newOutcomeRecorder(l)
	l.discarder = &attempts.Discarder{Term: term, State: d.state, Client: options.Client, Logger: options.Logger, GetDisk: l.GetDisk, FindPurgeBlocker: l.findPurgeBlocker}
	l.collector = collector.New(&guardedSite{collectedSite: collectedSite{l}}, options.Logger)
	return l
}

func (l *leader) syncRegisterLayout(_ context.Context, report protocol.RegisterReport) (protocol.RegisterLayoutUpdate, error) {
	return l.registers.SyncLayout(report)
}

// handleAsLeader registers a handler whose context ends with the call or the term. What it proposes therefore
// commits in the term whose soft state it used, or not at all.
func handleAsLeader[Request, Response any](d *Directory, server *rpc.Server, method protocol.Method[Request, Response],
	handle func(*leader, context.Context, Request) (Response, error),
) {
	rpc.Handle(server, method, func(call context.Context, request Request) (response Response, err error) {
		l := d.leader.Load()
		if l == nil || l.term.Err() != nil {
			return response, errcode.ErrNotLeader
		}
		if err := l.checkVersionGate(method.Name); err != nil {
			return response, err
		}
		ctx, cancel := context.WithCancel(l.term)
		defer cancel()
		defer context.AfterFunc(call, cancel)()
		hasReturned := false
		defer func() {
			if !hasReturned {
				l.endTerm() // a panic may have left the soft state half changed
			}
		}()
		response, err = handle(l, ctx, request)
		hasReturned = true
		return response, err
	})
}
