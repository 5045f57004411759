package remotesite

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// roundTripGrowthDivisor bounds the share by which one slow reply raises the estimate of the round trip.
	roundTripGrowthDivisor = 8
	pollInterval           = 200 * time.Millisecond
	// demandPolls is how long probing continues after the last use. An idle gateway sends no probes.
	demandPolls = int32(40 * time.Second / pollInterval)
	// standbyInterval replaces pollInterval from activePolls after the last use, for as long as the probes are answered.
	standbyInterval = time.Second
	activePolls     = 2
)

// The outages, during which an upload or delete could be durable in one site only.
var (
	ErrLinkDown = &errcode.Error{Code: errcode.LinkDown, Message: "the other site is unreachable"}
	ErrNoPeers  = &errcode.Error{Code: errcode.Unavailable, Message: "the other site's directory answers, but none of its nodes does"}
)

// Monitor probes the other site while uploads or deletes are in progress, and while the link is down.
// Its timestamps are durations since startedAt.
type Monitor struct {
	directory *rpc.DirectoryClient
	logger    *slog.Logger
	startedAt time.Time

	remainingPolls          atomic.Int32
	requestCount, pollCount atomic.Int64
	// lastPollAt is a timestamp. Whoever advances it runs the poll.
	lastPollAt atomic.Int64
	// isAnswered is set if the latest poll found an answer to the one before it.
	isAnswered atomic.Bool
	// lastAnsweredAt is the timestamp of the latest request that a node of the other site has answered.
	lastAnsweredAt, directoryAnsweredAt atomic.Int64
	// roundTrip is a time.Duration.
	roundTrip atomic.Int64
	// down is cancelled during an outage, and replaced afterwards.
	down atomic.Pointer[outageSignal]
	// peers is ordered with the failed nodes last. Neither it nor probers is modified in place.
	peers   atomic.Pointer[[]cluster.Node]
	probers atomic.Pointer[[]*prober]
	// failures maps the name of a peer to the timestamp of its last failure.
	failures     sync.Map
	demanded     wakeup.Signal
	resample     wakeup.Signal
	peersChanged wakeup.Signal
	sampled      wakeup.Signal

	// mutex guards history and the changes of down. Only polls take it: a request that held it could be preempted.
	mutex   sync.Mutex
	history pollHistory
}

type outageSignal struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func newOutageSignal() *outageSignal {
	ctx, cancel := context.WithCancel(context.Background())
	return &outageSignal{ctx, cancel}
}

// NewMonitor returns a monitor of the site that peerDirectory serves. The link counts as up until probes fail.
func NewMonitor(peerDirectory *rpc.DirectoryClient, logger *slog.Logger) *Monitor {
	monitor := &Monitor{
		directory: peerDirectory, logger: logger, startedAt: time.Now(),
		demanded: wakeup.NewSignal(), resample: wakeup.NewSignal(), peersChanged: wakeup.NewSignal(), sampled: wakeup.NewSignal(),
	}
	monitor.lastPollAt.Store(math.MaxInt64) // until Run
	monitor.down.Store(newOutageSignal())
	monitor.peers.Store(new([]cluster.Node))
	monitor.probers.Store(new([]*prober))
	return monitor
}

func (m *Monitor) getTimestamp() time.Duration { return time.Since(m.startedAt) }

// WatchLink starts or prolongs probing, and returns a channel that is closed if or when there is an outage.
func (m *Monitor) WatchLink() <-chan struct{} { return m.WatchLinkContext().Done() }

// WatchLinkContext is WatchLink for context.AfterFunc, which needs no goroutine.
func (m *Monitor) WatchLinkContext() context.Context {
	if m.remainingPolls.Load() != demandPolls {
		m.remainingPolls.Store(demandPolls)
		m.demanded.Notify()
	}
	m.PollIfOverdue()
	return m.down.Load().ctx
}

// BeginRequest keeps probing at the full rate until EndRequest, so that an upload or delete learns of a cut in time.
func (m *Monitor) BeginRequest() { m.requestCount.Add(1) }

// EndRequest ends one BeginRequest.
func (m *Monitor) EndRequest() { m.requestCount.Add(-1) }

// CheckLink starts or prolongs probing, and returns the outage, if there is one.
func (m *Monitor) CheckLink() error {
	m.WatchLink()
	return m.GetOutage()
}

// GetOutage returns ErrLinkDown, ErrNoPeers or nil, without starting probes.
func (m *Monitor) GetOutage() error {
	directoryAnsweredAt := time.Duration(m.directoryAnsweredAt.Load())
	switch {
	case !m.hasOutage():
		return nil
	case directoryAnsweredAt > max(time.Duration(m.lastAnsweredAt.Load())+2*pollInterval, m.getTimestamp()-peerTimeout):
		return ErrNoPeers
	}
	return ErrLinkDown
}

// IsLinkDown reports whether neither the nodes nor the directory of the other site answer.
func (m *Monitor) IsLinkDown() bool { return errors.Is(m.GetOutage(), ErrLinkDown) }

func (m *Monitor) hasOutage() bool {
	select {
	case <-m.down.Load().ctx.Done():
		return true
	default:
		return false
	}
}

// RecordRoundTrip notes a reply from the other site. It proves the link only as of sentAt, the time of its request: if
// only this site's direction is cut, a reply may answer a request from before the cut.
func (m *Monitor) RecordRoundTrip(sentAt time.Time) { m.recordReply(sentAt.Sub(m.startedAt)) }

// GetRoundTrip returns about the least of the recent round trips to the other site, or zero before the first.
func (m *Monitor) GetRoundTrip() time.Duration { return time.Duration(m.roundTrip.Load()) }

func (m *Monitor) recordReply(sentAt time.Duration) {
	sample, previous := int64(m.getTimestamp()-sentAt), m.roundTrip.Load()
	if previous > 0 {
		sample = min(sample, previous+previous/roundTripGrowthDivisor+1)
	}
	m.roundTrip.Store(sample)
	for {
		latest := m.lastAnsweredAt.Load()
		if int64(sentAt) <= latest || m.lastAnsweredAt.CompareAndSwap(latest, int64(sentAt)) {
			return
		}
	}
}

// PollIfOverdue runs a poll for which Run has not been scheduled in time. It neither starts probing nor blocks.
func (m *Monitor) PollIfOverdue() { m.pollIfDue(pollInterval / 10) }

func (m *Monitor) isProbing() bool { return m.remainingPolls.Load() > 0 || m.hasOutage() }

func (m *Monitor) getPollInterval() time.Duration {
	if m.remainingPolls.Load() <= demandPolls-activePolls && m.isAnswered.Load() {
		return standbyInterval
	}
	return pollInterval
}

// pollIfDue sends probes and updates the link state, if a poll has been due for minDelay. Polls may overlap, so that
// one whose goroutine is preempted does not delay the next.
func (m *Monitor) pollIfDue(minDelay time.Duration) {
	if !m.isProbing() {
		return
	}
	now, previousAt := m.getTimestamp(), m.lastPollAt.Load()
	if int64(now-minDelay-m.getPollInterval()) < previousAt || !m.lastPollAt.CompareAndSwap(previousAt, int64(now)) {
		return
	}
	m.probePeers(time.Duration(previousAt), now)
	wasDown, isDown, unansweredCount := m.updateLinkState(now)
	if unansweredCount == minUnansweredPolls-1 {
		// All peers may have died together. There is still time to connect to the reserve.
		for _, peer := range m.ListPeers() {
			m.ReportPeerFailure(peer.Name)
		}
	}
	m.peersChanged.Notify()
	switch {
	case isDown && wasDown:
		m.resample.Notify()
	case m.IsLinkDown():
		m.logger.Warn("link is down; refusing uploads and deletes")
	case isDown:
		m.logger.Warn("no node of the other site answers; refusing uploads and deletes")
	case wasDown:
		m.logger.Info("link is up")
	}
}

// probePeers probes one peer, in rotation, if the previous poll was recent and has been answered. Otherwise it probes all.
func (m *Monitor) probePeers(previousPollAt, now time.Duration) {
	probers := *m.probers.Load()
	for _, p := range probers {
		p.collectReplies()
	}
	isAnswered := time.Duration(m.lastAnsweredAt.Load()) >= max(previousPollAt, now-2*standbyInterval)
	m.isAnswered.Store(isAnswered)
	rotation := int(m.pollCount.Add(1))
	for index, p := range probers {
		if !isAnswered || index == rotation%len(probers) {
			p.pollPeer(now)
		}
	}
}

// updateLinkState ends the poll that began at now.
func (m *Monitor) updateLinkState(now time.Duration) (wasDown, isDown bool, unansweredCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.history.recordPoll(now)
	unanswered := m.history.listUnanswered(time.Duration(m.lastAnsweredAt.Load()))
	wasDown, isDown = m.hasOutage(), unanswered.isSilent()
	switch {
	case isDown == wasDown:
	case isDown:
		m.down.Load().cancel()
	default:
		m.down.Store(newOutageSignal())
	}
	if remaining := m.remainingPolls.Load(); m.requestCount.Load() == 0 {
		m.remainingPolls.CompareAndSwap(remaining, max(remaining-int32(m.getPollInterval()/pollInterval), 0))
	}
	// After a longer interval the silence is timed anew, so that all peers get the whole silenceTimeout.
	if !m.isProbing() || m.getPollInterval() != pollInterval {
		m.history = nil
	}
	return wasDown, isDown, len(unanswered)
}

// Run samples and probes peers until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { m.runSampler(ctx) })
	running.Go(func() { m.runProbers(ctx) })
	m.lastPollAt.Store(-int64(pollInterval))
	for ctx.Err() == nil {
		if m.pollIfDue(0); m.isProbing() {
			m.demanded.Wait(ctx, time.Duration(m.lastPollAt.Load())+m.getPollInterval()-m.getTimestamp())
		} else {
			m.demanded.WaitIndefinitely(ctx)
		}
	}
}
