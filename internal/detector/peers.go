package detector

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

const (
	// An accusation is a series of slow reports from one machine. It counts once it is too long for a pause.
	minAccusationReports = 3
	minAccusationTime    = 1500 * time.Millisecond
	// minPausedAccusationTime replaces it if the store has reported a pause since pauseReportLag before the accusation
	// began. A few pauses in a row then evict nobody, but a lasting series does.
	minPausedAccusationTime = 8 * time.Second
	pauseReportLag          = 2 * rpc.HeartbeatInterval
	// accusationLifetime is how long it counts after its latest report.
	accusationLifetime = 3 * time.Second

	// One bad path produces one accuser.
	minAccusers = 2
	// minSlowCalls keeps a few latency outliers at light load from counting. Each percent of slow calls to the other
	// stores adds one.
	minSlowCalls = 10
	// maxNormalPerAccuser lets a minority of the reporters suffice: reads of cached data stay fast when writes are slow.
	maxNormalPerAccuser = 3
	// maxBackgroundShare is the share of slow calls to the other stores above which a site's reporters prove
	// nothing: the link or the whole site is slow.
	maxBackgroundShare = 0.2

	maxAccusations   = 256
	maxNamedAccusers = 3
)

type reporterID struct {
	site cluster.Site
	// machine is the node's name if its machine is unknown.
	machine string
}

type accusation struct {
	reporter        reporterID
	firstAt, lastAt time.Time
	reportCount     int
	slowCallCount   int64
}

// reportRate counts reports, each split by its share of slow calls, with exponential decay. The time constant is
// the heartbeat interval, so that each steady reporter contributes about 1.
type reportRate struct{ slow, normal float64 }

func (r *reportRate) addReport(report rpc.PeerReport) {
	share := min(float64(report.SlowCount)/float64(report.CallCount), 1)
	r.slow, r.normal = r.slow+share, r.normal+1-share
}

// siteRates is indexed by the reporters' site.
type siteRates [2]reportRate

func (r *siteRates) applyDecay(factor float64) {
	for site := range r {
		r[site].slow *= factor
		r[site].normal *= factor
	}
}

func getDecayFactor(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}

// isSlowReport is true if at least three quarters of the calls were slow.
func isSlowReport(report rpc.PeerReport) bool {
	return 4*uint64(report.SlowCount) >= 3*uint64(report.CallCount)
}

// observeReports takes one heartbeat's reports. A reporter is credible only if it finds at least as many
// of this site's stores normal as slow. That discounts a reporter with a bad network, and every one beyond a cut link.
func (d *Detector) observeReports(reporter reporterID, reports []rpc.PeerReport, now time.Time) {
	findTarget := func(report rpc.PeerReport) *nodeState {
		if report.Site != d.site || report.CallCount == 0 {
			return nil
		}
		return d.nodesByName[report.Node]
	}
	balance := 0
	for _, report := range reports {
		switch {
		case findTarget(report) == nil:
		case isSlowReport(report):
			balance--
		default:
			balance++
		}
	}
	for _, report := range reports {
		target := findTarget(report)
		if target == nil {
			continue
		}
		target.rates[reporter.site].addReport(report)
		d.rates[reporter.site].addReport(report)
		target.updateAccusation(reporter, report, balance >= 0, now)
	}
}

func (n *nodeState) updateAccusation(reporter reporterID, report rpc.PeerReport, isCredible bool, now time.Time) {
	index := slices.IndexFunc(n.accusations, func(known accusation) bool { return known.reporter == reporter })
	if index >= 0 && isCredible && isSlowReport(report) {
		known := &n.accusations[index]
		known.lastAt = now
		known.reportCount++
		known.slowCallCount += int64(report.SlowCount)
		return
	}
	if index >= 0 {
		n.accusations = slices.Delete(n.accusations, index, index+1)
	}
	// The report in which a fault begins has few slow calls, but it dates the accusation.
	if isCredible && report.SlowCount > 0 && len(n.accusations) < maxAccusations {
		n.accusations = append(n.accusations, accusation{reporter: reporter, firstAt: now, lastAt: now, reportCount: 1})
		if isSlowReport(report) {
			n.accusations[len(n.accusations)-1].slowCallCount = int64(report.SlowCount)
		}
	}
}

// evaluateAccusations returns faultAccused if several machines find the node slow while the other stores are not.
func (n *nodeState) evaluateAccusations(all siteRates, now time.Time) fault {
	if len(n.accusations) == 0 {
		return fault{}
	}
	var backgroundShares [2]float64
	for site, own := range n.rates {
		othersSlow, othersNormal := all[site].slow-own.slow, all[site].normal-own.normal
		backgroundShares[site] = othersSlow / max(othersSlow+othersNormal, 1)
	}
	n.accusations = slices.DeleteFunc(n.accusations, func(known accusation) bool {
		return now.Sub(known.lastAt) > accusationLifetime || backgroundShares[known.reporter.site] > maxBackgroundShare
	})
	var accusers []string
	var slowCallCount int64
	var backgroundShare float64
	for _, known := range n.accusations {
		minTime := minAccusationTime
		if n.pausedAt.After(known.firstAt.Add(-pauseReportLag)) {
			minTime = minPausedAccusationTime
		}
		if known.reportCount >= minAccusationReports && known.lastAt.Sub(known.firstAt) >= minTime {
			accusers = append(accusers, known.reporter.machine)
			slowCallCount += known.slowCallCount
			backgroundShare = max(backgroundShare, backgroundShares[known.reporter.site])
		}
	}
	normalCount := n.rates[cluster.SiteA].normal + n.rates[cluster.SiteB].normal
	if len(accusers) < minAccusers || slowCallCount < minSlowCalls+int64(100*backgroundShare) ||
		normalCount > float64(maxNormalPerAccuser*len(accusers)) {
		return fault{}
	}
	return fault{faultAccused, fmt.Sprintf("%d peers, among them %s, report %d slow or failed calls while other stores answer them",
		len(accusers), strings.Join(accusers[:min(len(accusers), maxNamedAccusers)], ", "), slowCallCount)}
}
