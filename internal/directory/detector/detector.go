// Package detector evaluates the health of one site's nodes and disks. It is a pure state machine of reports and
// time: it performs no I/O and is not safe for concurrent use.
//
// Heartbeats, the leader's probes and disk errors decide what is lost, and so what is repaired. Slowness is always
// relative to the rest of the site, for disks (disks.go) and for calls from peers (peers.go), and only steers traffic.
// Faults drive the states (health status.go):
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
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// EvaluationInterval is how often the caller runs Evaluate.
	EvaluationInterval = 250 * time.Millisecond

	// silenceTimeout covers two lost heartbeats, or a pause of a second on each side.
	silenceTimeout = protocol.HeartbeatInterval * 7 / 2
	// confirmationTime is how long peers must find a store slow. It exceeds the reports that one short pause causes.
	confirmationTime = 1500 * time.Millisecond
	// gracePeriod replaces a shorter limit whenever a delay has a harmless explanation: an overload, a pause, or a
	// new leader. What has not answered within it is lost.
	gracePeriod = 10 * time.Second
	// maxEvaluationGap is the time between evaluations beyond which the leader itself was paused.
	maxEvaluationGap = 1250 * time.Millisecond
	// overloadWindow is how long an overload counts after its end, while lightly used disks and paths catch up.
	overloadWindow = 5 * time.Second

	// A node is in a crash loop once minCrashCount processes in a row have ended before minProcessUptime. Its restarts
	// may be too quick for silenceTimeout.
	minCrashCount    = 8
	minProcessUptime = 5 * time.Second
	// A node restarts repeatedly once its processes have ended before minStableUptime for minUnstableDuration. It still
	// serves its shards, so they are not rebuilt.
	minStableUptime     = time.Minute
	minUnstableDuration = 5 * time.Minute

	// slowFactor makes an outlier: a disk with that multiple of the site's latency, or a store with that many slow
	// calls for each normal one.
	slowFactor = 3
	// minWitnesses is how many machines must report a condition of another node or of the site. One may itself be faulty.
	minWitnesses        = 2
	minMassFailureCount = 3
)

// Change is a new Health or RepairDue. Disk is zero for the health status on the node itself.
type Change struct {
	Node string
	Disk cluster.DiskID
	HealthStatus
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
	// rates is indexed by the reporters' site.
	rates    [2]reportRate
	baseline time.Duration
}

type nodeState struct {
	healthTracker
	name    string
	process cluster.ProcessID
	disks   []*diskState
	// processHeardAt is the time of the first heartbeat of process.
	processHeardAt time.Time
	// crashCount counts the processes that were replaced since one last ran for minProcessUptime.
	crashCount int
	// stableAt is the time of the latest heartbeat of a process that had run for minStableUptime, or else of the first
	// heartbeat after a silence of that duration.
	stableAt time.Time
	// isHeard is false from the start of a grace period until the next heartbeat.
	isHeard bool
	// wasDownAtElection is set until the first heartbeat of a node that an earlier leader found down.
	wasDownAtElection bool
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

	// isCutOff is what the latest heartbeat reported. connectedAt is when that last was false, or true of most nodes.
	isCutOff    bool
	connectedAt time.Time
	// peers is indexed by the reporters' site.
	peers [2]peerEvidence
	// fault belongs to the evaluation in progress.
	fault fault
}

func (n *nodeState) isSilent(now time.Time) bool { return !now.Before(n.silentAt) }

// countCrashes takes the process of a heartbeat that has not been recorded yet.
func (n *nodeState) countCrashes(process cluster.ProcessID, now time.Time) {
	if n.process == 0 || now.Sub(n.heardAt) >= minStableUptime || n.process == process && now.Sub(n.processHeardAt) >= minStableUptime {
		n.stableAt = now
	}
	switch {
	case n.process == 0:
		n.processHeardAt = now
	case n.process != process:
		n.processHeardAt, n.crashCount = now, n.crashCount+1
	case now.Sub(n.processHeardAt) >= minProcessUptime:
		n.crashCount = 0
	}
}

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
		node := &nodeState{healthTracker: restoreTracker(health, now), name: name, heardAt: now, connectedAt: now, silentAt: now.Add(gracePeriod)}
		node.wasDownAtElection = health == cluster.Down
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
func (d *Detector) ObserveHeartbeat(heartbeat protocol.HeartbeatRequest, now time.Time) {
	name := heartbeat.Node.Name
	d.RestoreNode(name, cluster.Healthy, now)
	node := d.nodesByName[name]
	if node.isSilent(now) || node.process != heartbeat.Node.Process {
		// Missed heartbeats take precedence over slow-peer reports, which they cause and which would lengthen the probation.
		node.discardPeerEvidence()
		if node.episodeFault == faultSeenByPeers {
			node.episodeFault = faultLost
		}
	}
	if node.isSilent(now) {
		node.probeError = nil
	}
	node.countCrashes(heartbeat.Node.Process, now)
	node.problem, node.isCutOff, node.wasDownAtElection = heartbeat.Problem, heartbeat.IsCutOff, false
	node.process, node.isHeard, node.heardAt, node.silentAt = heartbeat.Node.Process, true, now, now.Add(silenceTimeout)
	// A busy node whose timers are late is overloaded, even if its queue is in internal calls that the gateway does not measure.
	if heartbeat.IsOverloaded || heartbeat.IsBusy && heartbeat.WasPaused {
		node.overloadedAt, node.silentAt = now, now.Add(gracePeriod)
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
	d.observeReports(d.site, cmp.Or(heartbeat.Node.Machine, name), heartbeat.Peers, now)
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

// HasProbeFailed reports whether the last outcome given to ObserveProbe was an error.
func (d *Detector) HasProbeFailed(name string) bool {
	node := d.nodesByName[name]
	return node != nil && node.probeError != nil
}

// ObservePeerReports records the reports of one node of the other site. Those on its own site are ignored.
func (d *Detector) ObservePeerReports(site cluster.Site, reporter string, reports []protocol.PeerReport, now time.Time) {
	if site == d.site.GetPeer() {
		d.observeReports(site, reporter, reports, now)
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
	d.trackIsolation(now)
	d.findFaults(now)
	d.decayRates(elapsed)

	shared := &evaluation{Config: d.config, now: now, elapsed: elapsed, isMassFailure: d.isMassFailure}
	shared.isBusy = d.isSiteWide(now, func(node *nodeState) time.Time { return node.busyAt })
	var changes []Change
	for _, node := range d.nodes {
		if !node.isHeard && !node.isSilent(now) {
			continue // in a grace period there is no evidence either way
		}
		if node.advanceHealth(node.fault, shared) {
			changes = append(changes, Change{Node: node.name, HealthStatus: node.HealthStatus})
		}
		if node.isSilent(now) {
			continue
		}
		for _, disk := range node.disks {
			if disk.advanceHealth(disk.getFault(), shared) {
				changes = append(changes, Change{Node: node.name, Disk: disk.id, HealthStatus: disk.HealthStatus})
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
	return nodeCount >= max(minWitnesses, len(d.nodes)/10)
}

// extendSilenceTimeouts covers the nodes that an overload reached before they could report it. A node that was
// silent at the previous evaluation stays so.
func (d *Detector) extendSilenceTimeouts(previousEvaluation time.Time) {
	for _, node := range d.nodes {
		if extended := node.heardAt.Add(gracePeriod); !node.isSilent(previousEvaluation) && extended.After(node.silentAt) {
			node.silentAt = extended
		}
	}
}

// grantGrace discards the evidence that a pause of the leader has made stale.
func (d *Detector) grantGrace(now time.Time) {
	for _, node := range d.nodes {
		node.isHeard, node.silentAt, node.probeError = false, now.Add(gracePeriod), nil
	}
}

// trackIsolation attributes it to the link, or to the other site, if most nodes cannot reach that.
func (d *Detector) trackIsolation(now time.Time) {
	cutOffCount, nodeCount := 0, 0
	for _, node := range d.nodes {
		if node.isSilent(now) {
			continue
		}
		if nodeCount++; node.isCutOff {
			cutOffCount++
		}
	}
	for _, node := range d.nodes {
		if !node.isCutOff || 2*cutOffCount > nodeCount {
			node.connectedAt = now
		}
	}
}

// findFaults sets each node's fault, and isMassFailure.
func (d *Detector) findFaults(now time.Time) {
	failingCount, nodeCount := 0, 0
	for _, node := range d.nodes {
		node.fault = node.findFault(d.rates, now)
		if node.RepairDue || node.wasDownAtElection || len(node.disks) == 0 { // a gateway without a store needs no repair
			continue
		}
		nodeCount++
		if node.fault.kind != faultNone && node.fault.kind != faultReported {
			failingCount++
		}
	}
	d.isMassFailure = failingCount >= minMassFailureCount && 100*failingCount > d.config.MassFailurePercent*nodeCount
}

func (n *nodeState) findFault(rates [2]reportRate, now time.Time) fault {
	if n.isSilent(now) {
		silence := now.Sub(n.heardAt).Round(100 * time.Millisecond)
		evidence := fmt.Sprintf("no heartbeat for %s", silence)
		if n.process == 0 {
			evidence = fmt.Sprintf("no heartbeat for at least %s, since this leader took over", silence)
		}
		if n.problem != "" {
			evidence += "; the last one reported: " + n.problem
		}
		return fault{faultLost, evidence}
	}
	if n.crashCount >= minCrashCount {
		return fault{faultLost, fmt.Sprintf("has restarted %d times without running for %s", n.crashCount, minProcessUptime)}
	}
	if n.probeError != nil && now.Sub(n.unreachableSince) >= gracePeriod {
		return fault{faultLost, fmt.Sprintf("sends heartbeats, but does not answer at its address: %v", n.probeError)}
	}
	if n.problem != "" {
		return fault{faultReported, n.problem}
	}
	if n.process != 0 && n.heardAt.Sub(n.stableAt) >= minUnstableDuration {
		return fault{faultReported, fmt.Sprintf("restarts repeatedly: no process has run for %s in the last %s", minStableUptime, minUnstableDuration)}
	}
	if now.Sub(n.connectedAt) >= gracePeriod {
		return fault{faultReported, "cannot reach the other site, although most nodes can"}
	}
	mountedCount, faultyCount := 0, 0
	var diskFault fault
	for _, disk := range n.disks {
		if disk.isMounted {
			mountedCount++
			if disk.fault.kind != faultNone {
				faultyCount, diskFault = faultyCount+1, disk.fault
			}
		}
	}
	switch faultyCount {
	case 0:
		return n.evaluatePeerEvidence(rates, now)
	case mountedCount:
		if diskFault.kind == faultLost {
			diskFault.kind = faultSlow // the disks' own health statuses decide on repair
		}
		return fault{diskFault.kind, "every disk is faulty: " + diskFault.evidence}
	default:
		n.discardPeerEvidence() // a faulty disk explains it, and the other disks stay in use
		return fault{}
	}
}

// GetNodeHealthStatus returns the health status on a node, if it is known.
func (d *Detector) GetNodeHealthStatus(name string) (HealthStatus, bool) {
	if node := d.nodesByName[name]; node != nil {
		return node.HealthStatus, true
	}
	return HealthStatus{}, false
}

// GetDiskHealthStatus returns the health status on a disk, if it is known.
func (d *Detector) GetDiskHealthStatus(disk cluster.DiskID) (HealthStatus, bool) {
	if state := d.disks[disk]; state != nil {
		return state.HealthStatus, true
	}
	return HealthStatus{}, false
}

// IsMassFailure reports whether so many nodes are failing that repair is paused. Silent nodes then still become
// suspect, so that they get no new volumes, but none goes down and none is evicted for slowness.
func (d *Detector) IsMassFailure() bool { return d.isMassFailure }
