package tableranges

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// ReplicaCount is that of a range in one site.
	ReplicaCount   = 5
	silenceTimeout = protocol.TableSilenceTimeout
	planInterval   = time.Second
	// markInterval separates the commits of marks.
	markInterval = 250 * time.Millisecond
)

// Options are the dependencies of a Coordinator.
type Options struct {
	State *replicated.State
	Peer  *rpc.DirectoryClient
	// RepairGrace is for how long a process may be silent, or a replica stopped, before it is replaced.
	RepairGrace time.Duration
	Logger      *slog.Logger
}

// Coordinator lasts for one term of leadership.
type Coordinator struct {
	options    Options
	term       context.Context
	startedAt  time.Time
	peerRanges *rangemap.Plain
	// commitMutex is held from the planning of a change until it is in the fields below.
	commitMutex sync.Mutex

	mutex sync.Mutex
	// loadErr keeps a leader that cannot read its records from writing others.
	loadErr error
	// ranges ascend.
	ranges     []*tableRange
	rangesByID map[protocol.RangeID]*tableRange
	// processes has the recorded table servers and the directory members that have reported, by their names in groups.
	processes map[string]*process
	// registeredAt is when the last table server was added.
	registeredAt time.Time
	nodes        nodeWitnesses
	witnesses    rangeWitnesses
	// dueRanges wait for a gateway to collect their garbage.
	dueRanges []*tableRange
}

// tableRange has the committed record of a range, and the soft state.
type tableRange struct {
	record protocol.RangeRecord
	end    []byte
	// marks may be ahead of the committed ones, while hasNewMarks is set.
	marks       protocol.RangeMarks
	hasNewMarks bool
	// leader is the latest report of the recorded group, from reportedAt. That is the start of the term before the first.
	leader       protocol.LeaderReport
	reportedAt   time.Time
	isGarbageDue bool
	// target is set while the group should have other members.
	target []protocol.RangeMember
	// successor should lead, since successorAt. leaderSince is when the reported leader took over.
	successor                string
	successorAt, leaderSince time.Time
	// replacementProblem says why a lost group has not been replaced.
	replacementProblem string
	isBeingReplaced    bool
	// isGivenUp is set from protocol.GiveUpTableRanges until the range has a leader or a new group.
	isGivenUp bool
	// mergedBytes is the size of the peer from which a new group merges.
	mergedBytes int64
	// presented has the nodes' writes that the group has yet to check. witnessedAt is the rangeWitnesses.cursor of the last change of marks.
	presented   nodeWitnesses
	witnessedAt uint64
}

func (r *tableRange) hasLeader() bool {
	return r.leader.Status.Leader != "" && time.Since(r.reportedAt) < silenceTimeout
}

// isServing reports whether the recorded group has all acknowledged writes.
func (r *tableRange) isServing() bool { return r.hasLeader() && r.leader.Status.Problem == "" }

// process is a table server or a directory member.
type process struct {
	server protocol.TableServer
	// reportedAt is the start of the term unless hasReported.
	reportedAt     time.Time
	hasReported    bool
	availableBytes int64
	replicas       map[protocol.RangeID]replicaState
	// rangeIDs has the ranges whose records list the process.
	rangeIDs map[protocol.RangeID]bool
}

type replicaState struct {
	generation uint64
	isEmpty    bool
	// failedAt is zero unless the replica has stopped.
	failedAt time.Time
}

func (p *process) isLive() bool { return p.hasReported && time.Since(p.reportedAt) < silenceTimeout }

// New loads the records. It has to follow the first commit of term.
func New(term context.Context, options Options) *Coordinator {
	c := &Coordinator{
		options: options, term: term, startedAt: time.Now(), peerRanges: rangemap.NewPlain(options.Peer),
		rangesByID: map[protocol.RangeID]*tableRange{}, processes: map[string]*process{}, witnesses: newRangeWitnesses(),
	}
	c.countWitnessShards()
	c.loadErr = options.State.View(func(view state.View) error {
		all, err := view.ReadTableRanges()
		c.applyUpdate(all)
		for _, marks := range all.Marks {
			if r := c.rangesByID[protocol.GetRangeID(marks.FirstKey)]; r != nil {
				r.marks = marks
			}
		}
		return err
	})
	return c
}

// Run returns when the term ends.
func (c *Coordinator) Run() {
	var replacements sync.WaitGroup
	defer replacements.Wait()
	for plannedAt := (time.Time{}); c.term.Err() == nil; {
		if _ = c.commitPresentedRanges(); !c.options.State.GetMeta().HasTableRanges { // each report repeats it too
			wakeup.Sleep(c.term, planInterval)
			continue
		}
		if c.checkHistory() == nil {
			c.commitMarks()
			if time.Since(plannedAt) >= planInterval {
				plannedAt = time.Now()
				c.countWitnessShards()
				for _, lost := range c.planRanges() {
					replacements.Go(func() { c.replaceGroup(lost) })
				}
			}
		}
		wakeup.Sleep(c.term, markInterval)
	}
}

// checkHistory fails while the records may be outdated. The directory then changes none, and grants no lease.
func (c *Coordinator) checkHistory() error {
	if c.loadErr != nil {
		return c.loadErr
	} else if !c.options.State.IsVerified() {
		return errcode.Errorf(errcode.Unavailable, "the directory is checking whether it was rolled back")
	}
	return c.options.State.CheckHistory()
}

// commitUpdate commits what plan returns, and reports whether that is anything. plan runs under the mutex, maybe twice.
func (c *Coordinator) commitUpdate(plan func() (state.UpdateTableRanges, error)) (hasCommitted bool, _ error) {
	planLocked := func() (state.UpdateTableRanges, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return plan()
	}
	if update, err := planLocked(); err != nil || update.IsEmpty() {
		return false, err
	}
	c.commitMutex.Lock()
	defer c.commitMutex.Unlock()
	update, err := planLocked()
	if err != nil || update.IsEmpty() {
		return false, err
	}
	if _, err := c.options.State.Propose(c.term, update); err != nil { // an unknown outcome ends the term
		return false, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.applyUpdate(update)
	return true, nil
}

func (c *Coordinator) commitMarks() {
	var update state.UpdateTableRanges
	var changed []*tableRange
	c.mutex.Lock()
	for _, r := range c.ranges {
		if r.hasNewMarks {
			update.Marks, changed, r.hasNewMarks = append(update.Marks, r.marks), append(changed, r), false
		}
	}
	c.mutex.Unlock()
	if update.IsEmpty() {
		return
	}
	if _, err := c.options.State.Propose(c.term, update); err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, r := range changed {
			r.hasNewMarks = true
		}
	}
}

// applyUpdate needs the mutex. It ignores the marks.
func (c *Coordinator) applyUpdate(update state.UpdateTableRanges) {
	for _, server := range update.Servers {
		known := c.ensureProcess(server.Name)
		if known.server.Name == "" {
			c.registeredAt = time.Now()
		}
		known.server = server
	}
	for _, name := range update.RemovedServers {
		c.ensureProcess(name).server = protocol.TableServer{}
	}
	for _, record := range update.Ranges {
		id := protocol.GetRangeID(record.FirstKey)
		r := c.rangesByID[id]
		if r == nil {
			r = c.insertRange(record.FirstKey)
		}
		if record.History != r.record.History {
			r.leader, r.reportedAt, r.isGivenUp = protocol.LeaderReport{}, time.Now(), false
		}
		for _, member := range r.record.Members {
			delete(c.ensureProcess(member.Name).rangeIDs, id)
		}
		for _, member := range record.Members {
			c.ensureProcess(member.Name).rangeIDs[id] = true
		}
		r.record = record
	}
}

func (c *Coordinator) searchRanges(key []byte) (index int, isFirstKey bool) {
	return slices.BinarySearchFunc(c.ranges, key, func(r *tableRange, key []byte) int { return bytes.Compare(r.record.FirstKey, key) })
}

func (c *Coordinator) insertRange(firstKey []byte) *tableRange {
	r := c.witnesses.adoptRange(firstKey)
	r.reportedAt = time.Now()
	index, _ := c.searchRanges(firstKey)
	if index > 0 {
		r.end, c.ranges[index-1].end = c.ranges[index-1].end, firstKey
	}
	c.ranges, c.rangesByID[protocol.GetRangeID(firstKey)] = slices.Insert(c.ranges, index, r), r
	return r
}

// ensureProcess returns one without a server.Name if that has neither a record nor a report.
func (c *Coordinator) ensureProcess(name string) *process {
	if c.processes[name] == nil {
		c.processes[name] = &process{reportedAt: c.startedAt, rangeIDs: map[protocol.RangeID]bool{}}
	}
	return c.processes[name]
}

// ListBounds returns those of all ranges.
func (c *Coordinator) ListBounds() (bounds []protocol.RangeBounds) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, r := range c.ranges {
		bounds = append(bounds, protocol.RangeBounds{FirstKey: r.record.FirstKey, End: r.end})
	}
	return bounds
}
