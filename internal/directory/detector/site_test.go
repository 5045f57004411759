package detector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	simulationStep = 50 * time.Millisecond
	// The stores' rules for SyncLatency, and for probing a disk that looks slow.
	syncSampleCount   = 3
	slowProbeLatency  = 100 * time.Millisecond
	slowProbeInterval = time.Second
	// hedgeDelay is the latency beyond which a caller counts a call as slow.
	hedgeDelay = 100 * time.Millisecond
)

// simulatedSite feeds a detector with the heartbeats of site A's nodes and the reports of site B's.
type simulatedSite struct {
	random   *rand.Rand
	detector *Detector
	start    time.Time
	elapsed  time.Duration
	// nodes has site A's nodes and then as many of site B's.
	nodes    []*simulatedNode
	inFlight []delivery
	changes  []Change

	// The environment, which tests change.
	callsPerSecond float64 // of one node to one partner
	maxJitter      time.Duration
	lossRate       float64
	// pausesPerSecond is the rate at which each node, and the leader, pauses for less than a second.
	pausesPerSecond float64
	// overload is added to each sync, times a factor of 0.5 to 1.5 for each disk.
	overload time.Duration
	// slowCallRate is the share of calls to healthy stores that are slow. linkSlowRate is that across the link.
	slowCallRate, linkSlowRate float64
	leaderPausedUntil          time.Duration
	// avoidanceTime is how long a caller makes no call to a partner after a slow one.
	avoidanceTime time.Duration
}

type simulatedNode struct {
	cluster.Node
	disks    []*simulatedDisk
	partners []int
	calls    map[int]*protocol.PeerReport

	heartbeatAt          time.Duration
	pausedUntil          time.Duration
	isDead               bool
	isBusy, isOverloaded bool
	isCutOff             bool
	problem              string
	// wasPaused lasts until the next heartbeat.
	wasPaused bool
	// networkDelay slows the calls to this node, which its disks do not show.
	networkDelay time.Duration
	// slowPaths has the nodes to which this one's calls are slow.
	slowPaths    map[int]bool
	avoidedUntil map[int]time.Duration
	// nextPause begins at the next step.
	nextPause time.Duration
}

type simulatedDisk struct {
	protocol.DiskReport
	delay      time.Duration
	loadFactor float64
	busyUntil  time.Duration
	syncs      []syncSample
}

type syncSample struct{ finishedAt, latency time.Duration }

type delivery struct {
	at        time.Duration
	heartbeat protocol.HeartbeatRequest
}

func newSimulatedSite(seed uint64, nodeCount, diskCount int) *simulatedSite {
	s := &simulatedSite{
		random: rand.New(rand.NewPCG(seed, 0)), start: time.Unix(1e9, 0),
		callsPerSecond: 10, maxJitter: 50 * time.Millisecond, slowCallRate: 0.02, linkSlowRate: 0.02,
	}
	s.detector = New(DefaultConfig(), cluster.SiteA, s.start)
	for index := range 2 * nodeCount {
		site, name := cluster.Site(index/nodeCount), fmt.Sprint("node-", index)
		node := &simulatedNode{
			Node:        cluster.Node{Name: name, Machine: name, Process: 1, Endpoint: cluster.Endpoint{Site: site}},
			heartbeatAt: s.drawDuration(protocol.HeartbeatInterval), calls: map[int]*protocol.PeerReport{}, slowPaths: map[int]bool{},
			avoidedUntil: map[int]time.Duration{},
		}
		// A writer's volumes: its own store and two local partners, or two stores across the link.
		for offset := range 3 - int(site) {
			node.partners = append(node.partners, (index+offset)%nodeCount)
		}
		for position := range diskCount * (1 - int(site)) {
			node.disks = append(node.disks, &simulatedDisk{
				DiskReport: protocol.DiskReport{Disk: cluster.DiskID(1 + index*diskCount + position), Path: fmt.Sprint("/disk", position)},
				loadFactor: 0.5 + s.random.Float64(),
			})
		}
		s.nodes = append(s.nodes, node)
	}
	s.runFor(5*time.Second + s.drawDuration(time.Second))
	return s
}

func (s *simulatedSite) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Float64() * float64(limit))
}

func (s *simulatedSite) drawEvent(perSecond float64) bool {
	return s.random.Float64() < perSecond*simulationStep.Seconds()
}

func (s *simulatedSite) getTime() time.Time { return s.start.Add(s.elapsed) }

func (s *simulatedSite) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// runUntil returns how long it took until isDone, or limit.
func (s *simulatedSite) runUntil(limit time.Duration, isDone func() bool) time.Duration {
	start := s.elapsed
	for s.elapsed-start < limit && !isDone() {
		s.elapsed += simulationStep
		for _, node := range s.nodes {
			s.advanceNode(node)
		}
		s.advanceLeader()
	}
	return s.elapsed - start
}

func (s *simulatedSite) advanceNode(node *simulatedNode) {
	if node.isDead || s.elapsed < node.pausedUntil {
		return
	}
	pause := node.nextPause
	if s.drawEvent(s.pausesPerSecond) {
		pause = s.drawDuration(time.Second)
	}
	if node.nextPause = 0; pause > 0 {
		node.pausedUntil, node.wasPaused = s.elapsed+pause, node.wasPaused || pause > 300*time.Millisecond
	}
	for _, disk := range node.disks {
		s.advanceDisk(disk, pause)
	}
	for _, partner := range node.partners {
		if s.drawEvent(s.callsPerSecond) && s.elapsed >= node.avoidedUntil[partner] {
			s.recordCall(node, partner)
		}
	}
	if s.elapsed >= node.heartbeatAt && pause == 0 {
		node.heartbeatAt = max(node.heartbeatAt+protocol.HeartbeatInterval, s.elapsed)
		s.sendHeartbeat(node)
	}
}

// advanceDisk runs one sync at a time. A pause of the process lengthens the sync that it interrupts.
func (s *simulatedSite) advanceDisk(disk *simulatedDisk, pause time.Duration) {
	isProbeDue := s.elapsed >= disk.busyUntil+slowProbeInterval && len(disk.syncs) > 0 && disk.syncs[len(disk.syncs)-1].latency > slowProbeLatency
	if s.elapsed < disk.busyUntil || pause == 0 && !isProbeDue && !s.drawEvent(2*s.callsPerSecond) {
		return
	}
	latency := time.Duration(s.random.ExpFloat64()*float64(10*time.Millisecond)) + disk.delay + pause +
		time.Duration(float64(s.overload)*disk.loadFactor*(0.5+s.random.Float64()))
	disk.busyUntil = s.elapsed + latency
	disk.syncs = append(disk.syncs[max(len(disk.syncs)-syncSampleCount, 0):], syncSample{disk.busyUntil, latency})
}

func (d *simulatedDisk) getReport(now time.Duration) protocol.DiskReport {
	report, finished := d.DiskReport, d.syncs
	if now < d.busyUntil {
		report.OldestPending = finished[len(finished)-1].latency - (d.busyUntil - now)
		finished = finished[:len(finished)-1]
	}
	if count := len(finished); count >= 3 {
		report.SyncLatency = min(finished[count-1].latency, finished[count-2].latency, finished[count-3].latency)
	}
	return report
}

func (s *simulatedSite) recordCall(caller *simulatedNode, partner int) {
	target, slowRate := s.nodes[partner], s.slowCallRate
	if healthStatus, _ := s.detector.GetNodeHealthStatus(target.Name); healthStatus.Health != cluster.Healthy {
		return // it gets no volumes
	}
	if caller.Endpoint.Site == cluster.SiteB {
		slowRate = max(slowRate, s.linkSlowRate)
	}
	if caller.calls[partner] == nil {
		caller.calls[partner] = &protocol.PeerReport{Site: cluster.SiteA, Node: target.Name}
	}
	caller.calls[partner].CallCount++
	latency := target.networkDelay + max(target.pausedUntil-s.elapsed, 0) + target.disks[0].delay
	if target.isDead || caller.slowPaths[partner] || latency > hedgeDelay || s.random.Float64() < slowRate {
		caller.calls[partner].SlowCount++
		caller.avoidedUntil[partner] = s.elapsed + s.avoidanceTime
	}
}

func (s *simulatedSite) sendHeartbeat(node *simulatedNode) {
	heartbeat := protocol.HeartbeatRequest{Node: node.Node, IsBusy: node.isBusy, IsOverloaded: node.isOverloaded, WasPaused: node.wasPaused}
	heartbeat.IsCutOff, heartbeat.Problem, node.wasPaused = node.isCutOff, node.problem, false
	for _, disk := range node.disks {
		heartbeat.Disks = append(heartbeat.Disks, disk.getReport(s.elapsed))
	}
	for _, partner := range node.partners {
		if report := node.calls[partner]; report != nil {
			heartbeat.Peers = append(heartbeat.Peers, *report)
			delete(node.calls, partner)
		}
	}
	// TCP turns a lost packet into a delay, with exponential backoff.
	delay := s.drawDuration(s.maxJitter)
	for timeout := 200 * time.Millisecond; s.random.Float64() < s.lossRate; timeout *= 2 {
		delay += timeout
	}
	s.inFlight = append(s.inFlight, delivery{s.elapsed + delay, heartbeat})
}

// advanceLeader evaluates before it reads heartbeats, which is the worse order after a pause.
func (s *simulatedSite) advanceLeader() {
	if s.elapsed < s.leaderPausedUntil {
		return
	}
	if s.getTime().Sub(s.detector.evaluatedAt) >= EvaluationInterval {
		s.changes = append(s.changes, s.detector.Evaluate(s.getTime())...)
	}
	s.inFlight = slices.DeleteFunc(s.inFlight, func(next delivery) bool {
		switch node := next.heartbeat.Node; {
		case next.at > s.elapsed:
			return false
		case node.Endpoint.Site == cluster.SiteA:
			s.detector.ObserveHeartbeat(next.heartbeat, s.getTime())
		default:
			s.detector.ObservePeerReports(cluster.SiteB, node.Name, next.heartbeat.Peers, s.getTime())
		}
		return true
	})
	if s.drawEvent(s.pausesPerSecond) {
		s.leaderPausedUntil = s.elapsed + s.drawDuration(time.Second)
	}
}

func (s *simulatedSite) getHealthStatus(node int) HealthStatus {
	healthStatus, _ := s.detector.GetNodeHealthStatus(s.nodes[node].Name)
	return healthStatus
}

func (s *simulatedSite) getDiskHealthStatus(disk *simulatedDisk) HealthStatus {
	healthStatus, _ := s.detector.GetDiskHealthStatus(disk.Disk)
	return healthStatus
}

// runUntilHealth returns how long it took until node had health, or an hour.
func (s *simulatedSite) runUntilHealth(node int, health cluster.Health) time.Duration {
	return s.runUntil(time.Hour, func() bool { return s.getHealthStatus(node).Health == health })
}

// listChangedNodes returns the names of the nodes whose own health status has changed.
func (s *simulatedSite) listChangedNodes() []string {
	var names []string
	for _, change := range s.changes {
		if change.Disk == 0 && !slices.Contains(names, change.Node) {
			names = append(names, change.Node)
		}
	}
	return names
}
