package linkbench

import (
	"math"
	"math/rand/v2"
	"syscall"

	"github.com/mipic/haystore/internal/lab/devcluster/link"
)

const (
	meanImageSize = 150_000
	meanClipSize  = 4_000_000
	maxImageSize  = 1 << 20
	largeSize     = 50_000_000

	narrowBandwidth = 200_000_000
)

// sizeMix holds the shares of the uploads that are no images.
type sizeMix struct{ clipShare, largeShare float64 }

var productionMix = sizeMix{clipShare: 0.05}

func (m sizeMix) getMeanSize() float64 {
	return (1-m.clipShare-m.largeShare)*meanImageSize + m.clipShare*meanClipSize + m.largeShare*largeSize
}

func (m sizeMix) drawSize(random *rand.Rand) int {
	drawLogNormal := func(mean, sigma float64) int { return int(mean * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2)) }
	switch draw := random.Float64(); {
	case draw < m.largeShare:
		return largeSize
	case draw < m.largeShare+m.clipShare:
		return min(max(drawLogNormal(meanClipSize, 0.6), maxImageSize+1), largeSize)
	}
	return min(drawLogNormal(meanImageSize, 0.7)+1, maxImageSize)
}

// benchmarkCase is a load on the gateways of site a, and the link that it crosses.
type benchmarkCase struct {
	name        string
	mix         sizeMix
	lossPercent float64
	// uploadsPerSecond go to one gateway. If it is zero, all gateways together are offered three times the bandwidth.
	uploadsPerSecond float64
	bandwidth        link.Bandwidth
	// hasCompetitor adds one bulk TCP connection in the uploads' direction.
	hasCompetitor bool
	// hasRebuild makes site b copy all its data from site a meanwhile.
	hasRebuild bool
	// fault is sent to one node of site b, a third into the run. All gateways take uploads, so that it is some
	// gateway's relay.
	fault syscall.Signal
}

var cases = []benchmarkCase{
	{name: "clean-2", mix: productionMix, uploadsPerSecond: 2},
	{name: "clean-17", mix: productionMix, uploadsPerSecond: 17},
	{name: "loss-0.1-17", mix: productionMix, lossPercent: 0.1, uploadsPerSecond: 17},
	{name: "loss-0.1-50", mix: productionMix, lossPercent: 0.1, uploadsPerSecond: 50},
	{name: "loss-1-17", mix: productionMix, lossPercent: 1, uploadsPerSecond: 17},
	{name: "narrow-mix", mix: productionMix, bandwidth: narrowBandwidth},
	{name: "narrow-images", bandwidth: narrowBandwidth},
	{name: "narrow-clips", mix: sizeMix{clipShare: 1}, bandwidth: narrowBandwidth},
	{name: "narrow-large", mix: sizeMix{largeShare: 1}, bandwidth: narrowBandwidth},
	{name: "narrow-loss-0.1", mix: productionMix, bandwidth: narrowBandwidth, lossPercent: 0.1},
	{name: "narrow-competitor", mix: productionMix, bandwidth: narrowBandwidth, hasCompetitor: true},
	{name: "bursts", mix: productionMix, bandwidth: narrowBandwidth, uploadsPerSecond: 17},
	{name: "rebuild-clean", mix: productionMix, bandwidth: narrowBandwidth, uploadsPerSecond: 17, hasRebuild: true},
	{name: "rebuild-loss-0.1", mix: productionMix, bandwidth: narrowBandwidth, lossPercent: 0.1, uploadsPerSecond: 17, hasRebuild: true},
	{name: "node-killed", mix: productionMix, lossPercent: 0.1, uploadsPerSecond: 17, fault: syscall.SIGKILL},
	{name: "node-paused", mix: productionMix, lossPercent: 0.1, uploadsPerSecond: 17, fault: syscall.SIGSTOP},
}

// getLoad returns how many gateways take uploads, and how many each takes in a second.
func (c benchmarkCase) getLoad(nodeCount int) (gatewayCount int, uploadsPerSecond float64) {
	switch {
	case c.uploadsPerSecond == 0:
		return nodeCount, 3 * float64(c.bandwidth) / 8 / c.mix.getMeanSize() / float64(nodeCount)
	case c.fault != 0:
		return nodeCount, c.uploadsPerSecond
	}
	return 1, c.uploadsPerSecond
}
