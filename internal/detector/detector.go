// Package detector evaluates the health of one site's nodes and disks. It is a pure state machine of reports and
// time: it performs no I/O and is not safe for concurrent use.
//
// Three kinds of evidence make a fault: missing heartbeats (this file), a disk's own measurements relative to the
// site's other disks (disks.go), and accusations by several peers (peers.go). Faults drive the states (verdict.go):
//
//	Healthy --fault--> Suspect --lost for DownAfter--> Down --RepairGrace--> repair due
//	   ^                ^   |                            |
//	   |              fault +---------no fault-----------+
//	   |                |   v
//	   +--no fault for- Probation
//	      a time that grows with each episode
package detector

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

const (
	// EvaluationInterval is how often the caller runs Evaluate.
	EvaluationInterval = 250 * time.Millisecond

	// silenceTimeout covers two lost heartbeats, or a pause of a second on each side.
	silenceTimeout = rpc.HeartbeatInterval * 7 / 2
	// overloadedSilenceTimeout replaces it during an overload, in which a heartbeat waits in the same run queue as
	// the requests, several times over.
	overloadedSilenceTimeout = 10 * time.Second
	// leaderGrace is how long nodes have to reach a new or resumed leader.
	leaderGrace = 10 * time.Second
	// maxEvaluationGap is the time between evaluations beyond which the leader itself was paused.
	maxEvaluationGap = 1250 * time.Millisecond

	minMassFailureCount = 3

	// A site is busy, or overloaded, while a tenth of its nodes, and at least two, have reported it within overloadWindow.
	// One node alone may have a faulty CPU.
	minOverloadedCount = 2
	overloadWindow     = 5 * time.Second
)

// Change is a new Health or RepairDue. Disk is zero for the verdict on the node itself.
type Change struct {
	Node string
	Disk cluster.DiskID
	Verdict
}

// Detector is the state of one term of a directory's leader.
type Detector struct {
	config Config
	site   cluster.Site

	// nodes is in order of addition, so that results are deterministic.
	nodes       []*nodeState
	nodesByName map[string]*nodeState
	disks       map[cluster.DiskID]*diskState

	evaluatedAt   time.Time
	isMassFailure bool
	rates         siteRates
	baseline      time.Duration
}

type nodeState struct {
	healthTracker
	name    string
	process cluster.ProcessID
	disks   []*diskState
	// isHeard is false from the start of a grace period until the next heartbeat.
	isHeard bool
	// silentAt is when the node becomes silent unless it sends a heartbeat.
	silentAt time.Time
	heardAt  time.Time
	// busyAt, overloadedAt and pausedAt are the times of the latest heartbeats that reported each state.
	busyAt, overloadedAt, pausedAt time.Time

	// problem is what the latest heartbeat reported.
	problem string
	// unreachableSince is the time of the first of an unbroken series of failed probes, and probeError the latest error.
	unreachableSince time.Time
	probeError       error

	accusations []accusation
	rates       siteRates
	// fault belongs to the evaluation in progress.
	fault fault
}

func (n *nodeState) isSilent(now time.Time) bool { return !now.Before(n.silentAt) }

// New returns a detector for the stores of site.
func New(config Config, site cluster.Site, now time.Time) *Detector {
	return &Detector{
		config: config, site: site, evaluatedAt: now,
		nodesByName: map[string]*nodeState{}, disks: map[cluster.DiskID]*diskState{},
	}
}

// RestoreNode adds a node with its committed health and a fresh grace period. A known node is left as it is.
func (d *Detector) RestoreNode(name string, health cluster.Health, now time.Time) {
	if d.nodesByName[name] == nil {
		node := &nodeState{healthTracker: restoreTracker(health, now), name: name, heardAt: now, silentAt: now.Add(leaderGrace)}
		d.nodes, d.nodesByName[name] = append(d.nodes, node), node
	}
}

// RestoreDisk adds a disk of a restored node with its committed health. A known disk is left as it is.
func (d *Detector) RestoreDisk(node string, disk cluster.DiskID, health cluster.Health, now time.Time) {
	if owner := d.nodesByName[node]; owner != nil && d.disks[disk] == nil {
		state := &diskState{healthTracker: restoreTracker(health, now), id: disk, node: owner}
		owner.disks, d.disks[disk] = append(owner.disks, state), state
	}
}

// RemoveNode forgets a node and its disks.
func (d *Detector) RemoveNode(name string) {
	node := d.nodesByName[name]
	if node == nil {
		return
	}
	for _, disk := range node.disks {
		delete(d.disks, disk.id)
	}
	delete(d.nodesByName, name)
	d.nodes = slices.DeleteFunc(d.nodes, func(other *nodeState) bool { return other == node })
}

// RemoveDisk forgets a disk. Until then, a disk that its node no longer reports is down.
func (d *Detector) RemoveDisk(disk cluster.DiskID) {
	if state := d.disks[disk]; state != nil {
		state.detachFromNode()
		delete(d.disks, disk)
	}
}

func (s *diskState) detachFromNode() {
	s.node.disks = slices.DeleteFunc(s.node.disks, func(other *diskState) bool { return other == s })
}

// ObserveHeartbeat records an accepted heartbeat, including its reports on this site's stores.
// Unknown nodes and disks start healthy. A disk belongs to the node that last reported it.
func (d *Detector) ObserveHeartbeat(heartbeat rpc.HeartbeatRequest, now time.Time) {
	name := heartbeat.Node.Name
	d.RestoreNode(name, cluster.Healthy, now)
	node := d.nodesByName[name]
	if node.isSilent(now) || node.process != heartbeat.Node.Process {
		// The absence explains the accusations, and has the smaller penalty.
		node.accusations = nil
		if node.episodeFault == faultAccused {
			node.episodeFault = faultLost
		}
	}
	if node.isSilent(now) {
		node.probeError = nil
	}
	node.problem = heartbeat.Problem
	node.process, node.isHeard, node.heardAt, node.silentAt = heartbeat.Node.Process, true, now, now.Add(silenceTimeout)
	// A busy node whose timers are late is overloaded, even if its queue is in internal calls that the gateway does not measure.
	if heartbeat.IsOverloaded || heartbeat.IsBusy && heartbeat.WasPaused {
		node.overloadedAt, node.silentAt = now, now.Add(overloadedSilenceTimeout)
	}
	if heartbeat.WasPaused {
		node.pausedAt = now
	}
	if heartbeat.IsBusy || heartbeat.IsOverloaded {
		node.busyAt = now
	}

	for _, disk := range node.disks {
		disk.isMounted = false
	}
	for _, report := range heartbeat.Disks {
		d.RestoreDisk(name, report.Disk, cluster.Healthy, now)
		disk := d.disks[report.Disk]
		if disk.node != node {
			disk.detachFromNode()
			disk.node, node.disks = node, append(node.disks, disk)
		}
		disk.observeReport(report, d.baseline, d.config.SlowSync.Get(), now)
	}
	d.observeReports(reporterID{site: d.site, machine: cmp.Or(heartbeat.Node.Machine, name)}, heartbeat.Peers, now)
}

// ObserveProbe records the outcome of a call from the leader to a node's address.
func (d *Detector) ObserveProbe(name string, err error, now time.Time) {
	if node := d.nodesByName[name]; node != nil {
		if node.probeError == nil {
			node.unreachableSince = now
		}
		node.probeError = err
	}
}

// ObservePeerReports records the reports of one node of the other site. Those on its own site are ignored.
func (d *Detector) ObservePeerReports(site cluster.Site, reporter string, reports []rpc.PeerReport, now time.Time) {
	if site == d.site.GetPeer() {
		d.observeReports(reporterID{site: site, machine: reporter}, reports, now)
	}
}

// Evaluate advances time and returns the changes since its previous call, each once.
func (d *Detector) Evaluate(now time.Time) []Change {
	elapsed := max(now.Sub(d.evaluatedAt), 0)
	d.evaluatedAt = now
	if elapsed > maxEvaluationGap {
		d.grantGrace(now)
		return nil
	}
	if d.isSiteWide(now, func(node *nodeState) time.Time { return node.overloadedAt }) {
		d.extendSilenceTimeouts(now.Add(-elapsed))
	}
	d.measureBaseline(now, elapsed)
	d.findFaults(now, elapsed)

	shared := &evaluation{Config: d.config, now: now, elapsed: elapsed, isMassFailure: d.isMassFailure}
	shared.isBusy = d.isSiteWide(now, func(node *nodeState) time.Time { return node.busyAt })
	var changes []Change
	for _, node := range d.nodes {
		if !node.isHeard && !node.isSilent(now) {
			continue // in a grace period there is no evidence either way
		}
		if node.advanceHealth(node.fault, shared) {
			changes = append(changes, Change{Node: node.name, Verdict: node.Verdict})
		}
		if node.isSilent(now) {
			continue
		}
		for _, disk := range node.disks {
			if disk.advanceHealth(disk.getFault(), shared) {
				changes = append(changes, Change{Node: node.name, Disk: disk.id, Verdict: disk.Verdict})
			}
		}
	}
	return changes
}

// isSiteWide reports whether enough nodes have recently reported a state.
func (d *Detector) isSiteWide(now time.Time, getReportTime func(*nodeState) time.Time) bool {
	nodeCount := 0
	for _, node := range d.nodes {
		if now.Sub(getReportTime(node)) < overloadWindow {
			nodeCount++
		}
	}
	return nodeCount >= max(minOverloadedCount, len(d.nodes)/10)
}

// extendSilenceTimeouts covers the nodes that an overload reached before they could report it. A node that was
// silent at the previous evaluation stays so.
func (d *Detector) extendSilenceTimeouts(previousEvaluation time.Time) {
	for _, node := range d.nodes {
		if extended := node.heardAt.Add(overloadedSilenceTimeout); !node.isSilent(previousEvaluation) && extended.After(node.silentAt) {
			node.silentAt = extended
		}
	}
}

// grantGrace discards the evidence that a pause of the leader has made stale.
func (d *Detector) grantGrace(now time.Time) {
	for _, node := range d.nodes {
		node.isHeard, node.silentAt, node.accusations = false, now.Add(leaderGrace), nil
	}
}

// findFaults sets each node's fault, and isMassFailure.
func (d *Detector) findFaults(now time.Time, elapsed time.Duration) {
	failingCount, nodeCount := 0, 0
	for _, node := range d.nodes {
		node.fault = node.findFault(d.rates, now)
		if node.RepairDue {
			continue
		}
		nodeCount++
		if node.fault.kind != faultNone {
			failingCount++
		}
	}
	d.isMassFailure = failingCount >= minMassFailureCount && 100*failingCount > d.config.MassFailurePercent*nodeCount

	factor := getDecayFactor(elapsed, rpc.HeartbeatInterval)
	d.rates.applyDecay(factor)
	for _, node := range d.nodes {
		node.rates.applyDecay(factor)
	}
}

func (n *nodeState) findFault(rates siteRates, now time.Time) fault {
	if n.isSilent(now) {
		return fault{faultLost, fmt.Sprintf("no heartbeat for %s", now.Sub(n.heardAt).Round(100*time.Millisecond))}
	}
	if n.probeError != nil && now.Sub(n.unreachableSince) >= overloadedSilenceTimeout {
		return fault{faultLost, fmt.Sprintf("sends heartbeats, but does not answer at its address: %v", n.probeError)}
	}
	if n.problem != "" {
		return fault{faultSlow, n.problem}
	}
	mountedCount, faultyCount := 0, 0
	var evidence string
	for _, disk := range n.disks {
		if disk.isMounted {
			mountedCount++
			if disk.fault.kind != faultNone {
				faultyCount, evidence = faultyCount+1, disk.fault.evidence
			}
		}
	}
	switch faultyCount {
	case 0:
		return n.evaluateAccusations(rates, now)
	case mountedCount:
		// The disks' own verdicts decide on repair.
		return fault{faultSlow, "every disk is faulty: " + evidence}
	default:
		n.accusations = nil // a faulty disk explains them, and the other disks stay in use
		return fault{}
	}
}

// GetNodeVerdict returns the verdict on a node, if it is known.
func (d *Detector) GetNodeVerdict(name string) (Verdict, bool) {
	if node := d.nodesByName[name]; node != nil {
		return node.Verdict, true
	}
	return Verdict{}, false
}

// GetDiskVerdict returns the verdict on a disk, if it is known.
func (d *Detector) GetDiskVerdict(disk cluster.DiskID) (Verdict, bool) {
	if state := d.disks[disk]; state != nil {
		return state.Verdict, true
	}
	return Verdict{}, false
}

// IsMassFailure reports whether so many nodes are failing that repair is paused. Silent nodes then still become
// suspect, so that they get no new volumes, but none goes down and none is evicted for slowness.
func (d *Detector) IsMassFailure() bool { return d.isMassFailure }
