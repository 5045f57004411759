package readiness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	probeInterval = time.Second
	// A gateway withdraws from maxUnreadableShare on, and returns below half of it, after recoveryRoundCount good rounds.
	maxUnreadableShare = 0.2
	recoveryRoundCount = 2
	// One sampled volume is replaced every resampleRoundCount rounds on average, which may cost a handshake.
	resampleRoundCount = 10
	// heartbeatTimeout exceeds the interval between heartbeats plus an election.
	heartbeatTimeout = 3 * time.Second
	// siteProblemDelay covers an election in either site, during which open volumes still take uploads.
	siteProblemDelay = 5*time.Second + protocol.HeartbeatInterval
	// isolationTimeout lets the directory notice failed holders of the sample, which are no fault of this gateway.
	isolationTimeout = 10 * time.Second
	// peerDiscoveryDelay covers the first sample of the other site's gateways, and their acceptance of a new generation.
	peerDiscoveryDelay = 6 * time.Second

	isolationProblem = "the gateway reaches no other store of its site"
	// ClockProblem is the cause for which signed URLs and expiring objects get 503.
	ClockProblem = "the sites' times do not confirm the gateway's clock"
)

// Routes is the part of routes.Map that probes use.
type Routes interface {
	LocateNeedle(cluster.NeedleKey) routes.Location
	RefillSample(sample []cluster.VolumeID, size int) []cluster.VolumeID
	ListNodes() []*metadata.NodeRecord
}

// Monitor is safe for concurrent use once its exported fields are set.
type Monitor struct {
	Endpoint        cluster.Endpoint
	Routes          Routes
	CheckLease      func(context.Context, cluster.Endpoint, cluster.NeedleKey) error
	IsPeerHealthy   func(context.Context, cluster.Endpoint) bool
	ListRemotePeers func() []cluster.Node
	IsStarted       func() bool
	// CountBusyPeriods grows while requests queue for the CPU.
	CountBusyPeriods func() uint64
	// CountFailedVolumes, if set, grows whenever a store ends an open volume. It needs the next two.
	CountFailedVolumes func() uint64
	UsesOwnStore       func() bool
	SendLargePing      func(context.Context, cluster.Endpoint) error
	// IsClockWrong, if set, reports ClockProblem.
	IsClockWrong func() bool
	Logger       *slog.Logger

	// Only Run uses these.
	probeBackoff               time.Duration
	sample                     []cluster.VolumeID
	roundCount, goodRoundCount int
	wasSlow, wasUnanswered     bool
	firstRoundAt               time.Time

	hasProbed, lacksDataPath atomic.Bool

	mutex       sync.Mutex
	isHealthy   bool
	readProblem string
	site        protocol.SiteCondition
	heartbeatAt time.Time
	// siteWritableAt is the time of the last heartbeat without an UploadProblem.
	siteWritableAt time.Time
	// Every round since isolatedAt has been unanswered. It is zero if the latest was not.
	isolatedAt time.Time
}

// Run probes until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	if m.CountFailedVolumes != nil {
		checks.Go(func() { m.runDataPathChecks(ctx) })
	}
	for ctx.Err() == nil {
		start := time.Now()
		if !m.IsStarted() {
			wakeup.Sleep(ctx, probeInterval/10)
			continue
		}
		m.firstRoundAt = cmp.Or(m.firstRoundAt, start)
		m.runRound(ctx)
		m.hasProbed.Store(true)
		wakeup.Sleep(ctx, probeInterval-time.Since(start))
	}
}

func (m *Monitor) runRound(ctx context.Context) {
	if len(m.sample) > 0 && rand.N(resampleRoundCount) == 0 {
		m.sample = m.sample[1:]
	}
	m.sample = m.Routes.RefillSample(m.sample, sampleSize)
	busyCount := m.CountBusyPeriods()
	round := m.probeSample(ctx)
	if m.CountBusyPeriods() != busyCount && len(round.responders) > 0 {
		round = &probeRound{} // load alone never withdraws a gateway
	}
	problem, mayWithdraw := m.findProblem(ctx, round)
	if round.volumeCount > 0 && round.callCount == 0 && problem == "" { // the own store has every volume, but uploads need a second
		m.probeRandomStores(ctx, round)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !round.isUnanswered() {
		m.isolatedAt = time.Time{}
	} else if m.isolatedAt.IsZero() {
		m.isolatedAt = time.Now()
	}
	switch m.isHealthy = problem == ""; {
	case ctx.Err() != nil:
	case mayWithdraw:
		if m.readProblem == "" {
			m.Logger.Warn("gateway is not ready", "cause", problem)
		}
		m.readProblem, m.goodRoundCount = problem, 0
	case m.readProblem != "":
		if m.goodRoundCount++; m.goodRoundCount == recoveryRoundCount {
			m.Logger.Info("gateway is ready again")
			m.readProblem = ""
		}
	}
}

// findProblem also reports whether the gateway should withdraw: it reaches no store, or others can take its reads.
func (m *Monitor) findProblem(ctx context.Context, round *probeRound) (problem string, mayWithdraw bool) {
	m.mutex.Lock()
	share, limit := max(float64(m.site.UnreadableShare), float64(round.unreadableCount)/float64(max(round.volumeCount, 1))), maxUnreadableShare
	isIncomplete := m.site.IsIncomplete
	if m.readProblem != "" {
		limit /= 2
	}
	m.mutex.Unlock()
	wasSlow := m.wasSlow // one slow round may be a pause of this process
	m.wasSlow = round.callCount > 0 && round.slowCount == round.callCount
	switch {
	case share >= limit && round.isUnanswered():
		return isolationProblem, true
	case isIncomplete:
		return "the site is a substitute that still lacks volumes", time.Since(m.firstRoundAt) < peerDiscoveryDelay || m.hasHealthyMajority(ctx, m.ListRemotePeers())
	case share >= limit:
		others := [][]cluster.Node{m.ListRemotePeers(), round.responders}
		return fmt.Sprintf("the gateway cannot read %.0f%% of the volumes in its site", 100*share),
			countConcurrently(others, func(gateways []cluster.Node) bool { return m.hasHealthyMajority(ctx, gateways) }) > 0
	case m.wasSlow && wasSlow:
		return fmt.Sprintf("every store takes more than %v to answer the gateway", slowLatency), m.hasHealthyMajority(ctx, m.sampleOtherGateways())
	case m.IsClockWrong != nil && m.IsClockWrong():
		return ClockProblem, m.hasHealthyMajority(ctx, m.sampleOtherGateways())
	}
	return "", false
}

// RecordHeartbeat takes the directory's answer to a heartbeat.
func (m *Monitor) RecordHeartbeat(site protocol.SiteCondition) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.site, m.heartbeatAt = site, time.Now()
	if site.UploadProblem == "" {
		m.siteWritableAt = m.heartbeatAt
	}
}

// IsHealthy reports whether the latest round found no problem, even one that the gateway stays ready with.
func (m *Monitor) IsHealthy() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isHealthy
}

// AwaitFirstRound waits, for at most two probe intervals, until a started gateway has probed its stores. The gateway of
// an empty site would otherwise be ready until then.
func (m *Monitor) AwaitFirstRound() {
	for start := time.Now(); !m.hasProbed.Load() && m.IsStarted() && time.Since(start) < 2*probeInterval; {
		time.Sleep(probeInterval / 100)
	}
}

// GetReadProblem returns why the gateway should get no reads, or "".
func (m *Monitor) GetReadProblem() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.readProblem
}

// CheckIsolation returns an error if the gateway has reached too few stores of its site for isolationTimeout.
func (m *Monitor) CheckIsolation() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isolatedAt.IsZero() && time.Since(m.isolatedAt) >= isolationTimeout {
		return errors.New(isolationProblem)
	}
	if m.lacksDataPath.Load() {
		return errors.New(dataPathProblem)
	}
	return nil
}

// GetWriteProblem returns why the gateway's directory can take no deletes or new volumes, ClockProblem, or "".
func (m *Monitor) GetWriteProblem() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.readProblem == ClockProblem {
		return ClockProblem
	}
	if time.Since(m.heartbeatAt) > heartbeatTimeout {
		return cmp.Or(m.site.UploadProblem, "the site's directory does not answer")
	}
	if time.Since(m.siteWritableAt) < siteProblemDelay {
		return ""
	}
	return m.site.UploadProblem
}
