package detector

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// minSlowCalls is the score from which peers' reports are a fault. It keeps latency outliers from counting.
	minSlowCalls = 10
	// maxBackgroundShare is the share of slow calls to the other stores above which a site's reports prove
	// nothing: the link or the whole site is slow.
	maxBackgroundShare = 0.2
)

// peerEvidence is what the reporters of one site say about one store.
type peerEvidence struct {
	rate reportRate
	// score is the number of slow calls, less slowFactor for each normal call, since it was last zero.
	score           int64
	firstAt, lastAt time.Time
	// reporters has the first minWitnesses machines that reported slow calls since then.
	reporters []string
}

// reportRate counts reports, each split by its share of slow calls, with exponential decay.
type reportRate struct{ slow, total float64 }

func (r *reportRate) addReport(report protocol.PeerReport) {
	r.slow, r.total = r.slow+min(float64(report.SlowCount)/float64(report.CallCount), 1), r.total+1
}

func (r *reportRate) applyDecay(factor float64) { r.slow, r.total = r.slow*factor, r.total*factor }

func getDecayFactor(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}

func (d *Detector) decayRates(elapsed time.Duration) {
	factor := getDecayFactor(elapsed, protocol.HeartbeatInterval)
	for site := range d.rates {
		d.rates[site].applyDecay(factor)
		for _, node := range d.nodes {
			node.peers[site].rate.applyDecay(factor)
		}
	}
}

func scoreReport(report protocol.PeerReport) int64 {
	slowCount := int64(min(report.SlowCount, report.CallCount))
	return slowCount - slowFactor*(int64(report.CallCount)-slowCount)
}

// observeReports takes one heartbeat's reports from a machine of site.
func (d *Detector) observeReports(site cluster.Site, machine string, reports []protocol.PeerReport, now time.Time) {
	findTarget := func(report protocol.PeerReport) *nodeState {
		if report.Site != d.site || report.CallCount == 0 {
			return nil
		}
		return d.nodesByName[report.Node]
	}
	slowCount, targetCount := 0, 0
	for _, report := range reports {
		if target := findTarget(report); target != nil {
			target.peers[site].rate.addReport(report)
			d.rates[site].addReport(report)
			if targetCount++; scoreReport(report) > 0 {
				slowCount++
			}
		}
	}
	if 2*slowCount > targetCount {
		return // the reporter's own network is slow
	}
	for _, report := range reports {
		if target := findTarget(report); target != nil {
			target.peers[site].addScore(scoreReport(report), machine, now)
		}
	}
}

func (e *peerEvidence) addScore(score int64, machine string, now time.Time) {
	if e.score == 0 {
		e.firstAt, e.reporters = now, e.reporters[:0]
	}
	// The cap lets a few normal calls end a long episode.
	if e.score = min(max(e.score+score, 0), 2*minSlowCalls); score > 0 {
		e.lastAt = now
		if len(e.reporters) < minWitnesses && !slices.Contains(e.reporters, machine) {
			e.reporters = append(e.reporters, machine)
		}
	}
}

func (n *nodeState) discardPeerEvidence() {
	n.peers[cluster.SiteA].score, n.peers[cluster.SiteB].score = 0, 0
}

// evaluatePeerEvidence returns faultSeenByPeers if several machines find the node slow while the other stores are not.
func (n *nodeState) evaluatePeerEvidence(all [2]reportRate, now time.Time) fault {
	for site := range n.peers {
		evidence := &n.peers[site]
		backgroundShare := (all[site].slow - evidence.rate.slow) / max(all[site].total-evidence.rate.total, 1)
		if now.Sub(evidence.lastAt) > silenceTimeout || backgroundShare > maxBackgroundShare {
			evidence.score = 0
		}
		requiredTime := confirmationTime
		if n.pausedAt.After(evidence.firstAt.Add(-confirmationTime)) {
			requiredTime = gracePeriod // a few pauses in a row evict nobody, but a lasting series does
		}
		if evidence.score >= minSlowCalls && len(evidence.reporters) == minWitnesses && evidence.lastAt.Sub(evidence.firstAt) >= requiredTime {
			return fault{faultSeenByPeers, fmt.Sprintf("peers in site %s, among them %s, report slow or failed calls while other stores answer them",
				cluster.Site(site), strings.Join(evidence.reporters, " and "))}
		}
	}
	return fault{}
}
