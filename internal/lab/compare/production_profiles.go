package compare

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/lab/bench"
)

// The fixed settings of the production benchmark. The package comment explains them.
const (
	// scaledVolumeSize lets volumes fill and leave for stripes within a run. unfilledVolumeSize is never reached.
	scaledVolumeSize   = 128 * units.MiB
	unfilledVolumeSize = 4 * units.GiB
	flashDiskSize      = 2 * units.GiB
	// peerFlashDiskSize is larger, because SeaweedFS places volumes without regard to free space.
	peerFlashDiskSize = 8 * units.GiB
	// nodeMemory includes the page cache.
	nodeMemory = units.GiB
	// scrubBytesPerSecond verifies a full 20 TB disk in 14 days.
	scrubBytesPerSecond = 20e12 / (14 * 24 * 3600)
	// scaledScrubPeriod is shorter than a pass over the cold data, so that scrubbing always has work.
	scaledScrubPeriod = 20 * time.Second

	// coldObjectsPerDisk is a little less than one volume of images for every two disks.
	coldObjectsPerDisk = 430
	// recentObjectsPerNode, in four copies, are about what a flash disk keeps.
	recentObjectsPerNode = 1000
	hotObjectCount       = 1000
	meanBurstLength      = 4
	peakColdFraction     = 0.25
	coldCDNFactor        = 4
)

// fault is what a profile breaks.
type fault int

const (
	noFault fault = iota
	pausedNode
	slowDisk
	// darkSite cuts off site b and kills a node of site a.
	darkSite
	// isolatedSite only cuts off site b.
	isolatedSite
	// coldCDN multiplies the cold reads by coldCDNFactor. They retry at once, and are left out of the latencies.
	coldCDN
	// export adds as many cold reads as batch traffic.
	export
	fullFlash
	stalledFlash
	deadFlash
	// deadRackFlash kills the flash disks of one of site a's rackCount racks, which has at least two nodes.
	deadRackFlash
)

// rackCount lets a stripe avoid one rack, with each fragment in a rack of its own.
const rackCount = 7

// agingOptions are the suffixes that the name of an aged profile may have, each after a plus sign.
var agingOptions = map[string]func(*bench.Aging){
	"popular": func(aging *bench.Aging) { aging.HasPopularColdImages = true },
	"routed":  func(aging *bench.Aging) { aging.IsRoutedByID = true },
}

// profile is a workload on a kind of server, with its targets. A target of zero is not checked. No request may fail.
type profile struct {
	name string
	// rate is in requests per second and hard disk, of the sites that take requests.
	rate                   float64
	hasFlash               bool
	disksPerNode           int
	coldFraction           float64
	isReadOnly, hasNoClips bool
	// isSteadyState converts volumes to stripes as they fill, and scrubs.
	isSteadyState bool
	// coldDataFactor multiplies the cold data.
	coldDataFactor int
	fault          fault
	// aging has a curve only for an aged fleet, which ignores coldFraction and coldDataFactor.
	aging bench.Aging

	maxImageRead, maxClipRead time.Duration
	// maxUploadExcess is added to the link's round trip.
	maxUploadExcess       time.Duration
	maxWriteTimePerUpload time.Duration
	maxReadsPerColdRead   float64
	maxFlashAmplification float64
	// minRepairRate is the bytes per second that repair reads and writes on each surviving disk.
	minRepairRate float64
}

func listProfiles() []profile {
	const ms = time.Millisecond
	derive := func(base profile, name string, change func(*profile)) profile {
		base.name = name
		change(&base)
		return base
	}
	peak := profile{rate: 21, hasFlash: true, disksPerNode: 2, coldFraction: peakColdFraction, coldDataFactor: 1, isSteadyState: true, maxUploadExcess: 50 * ms}
	degraded := derive(peak, "", func(p *profile) { p.rate, p.maxImageRead = 75, 45*ms })
	reads := derive(peak, "", func(p *profile) { p.isReadOnly, p.isSteadyState = true, false })
	coldReads := derive(reads, "", func(p *profile) { p.rate, p.hasNoClips, p.maxReadsPerColdRead = 60, true, 1.05 })
	steep := derive(peak, "aged-steep", func(p *profile) {
		p.aging.GetReadRate, p.rate, p.maxImageRead, p.maxClipRead = bench.GetSteepReadRate, 100, 25*ms, 400*ms
	})
	f4 := derive(steep, "aged-f4", func(p *profile) { p.aging.GetReadRate, p.rate, p.maxImageRead = bench.GetF4ReadRate, 40, 40*ms })
	addTargetFlash := func(base profile, rate float64) profile {
		return derive(base, base.name+"-4100", func(p *profile) {
			p.aging.GetReadRate, p.rate = bench.StretchAgeCurve(base.aging.GetReadRate, targetFlashFactor), rate
		})
	}
	addAgedFault := func(base profile, suffix string, fault fault) profile {
		return derive(base, base.name+suffix, func(p *profile) {
			p.fault, p.maxImageRead, p.maxClipRead, p.maxUploadExcess = fault, 50*ms, 0, 0
			if fault == isolatedSite {
				p.rate, p.isReadOnly = 43, true
			}
		})
	}
	return []profile{
		derive(peak, "flash-25ms", func(p *profile) {
			p.maxImageRead, p.maxFlashAmplification = 25*ms, maxDriveWritesPerDay*2*flashDays/shardCount
		}),
		derive(peak, "flash-40ms", func(p *profile) { p.rate, p.maxImageRead, p.maxClipRead = 110, 40*ms, 400*ms }),
		derive(degraded, "paused-node", func(p *profile) { p.fault = pausedNode }),
		derive(degraded, "slow-disk", func(p *profile) { p.fault = slowDisk }),
		derive(degraded, "cold-cdn", func(p *profile) { p.fault, p.maxImageRead, p.coldDataFactor = coldCDN, 50*ms, 2 }),
		derive(degraded, "export", func(p *profile) { p.fault, p.maxImageRead, p.coldDataFactor = export, 50*ms, 2 }),
		derive(reads, "dark-site", func(p *profile) {
			p.rate, p.fault, p.coldDataFactor, p.maxImageRead, p.minRepairRate = 39, darkSite, 8, 50*ms, 50e6
		}),
		derive(peak, "no-flash-writes", func(p *profile) {
			p.hasFlash, p.disksPerNode, p.coldFraction, p.isSteadyState, p.maxWriteTimePerUpload = false, 4, 0, false, 45*ms
		}),
		derive(peak, "no-flash-80ms", func(p *profile) { p.hasFlash, p.rate, p.maxImageRead, p.maxUploadExcess = false, 100, 80*ms, 100*ms }),
		derive(coldReads, "cold-3", func(p *profile) { p.coldFraction = 0.03 }),
		derive(coldReads, "cold-60", func(p *profile) { p.coldFraction = 0.6 }),
		derive(peak, "flash-full", func(p *profile) { p.fault = fullFlash }),
		derive(peak, "flash-stalled", func(p *profile) { p.fault = stalledFlash }),
		derive(peak, "flash-dead", func(p *profile) { p.fault = deadFlash }),
		steep, addTargetFlash(steep, 150), addTargetFlash(f4, 40), f4,
		addAgedFault(steep, "-dark-site", isolatedSite), addAgedFault(f4, "-dark-site", isolatedSite),
		addAgedFault(steep, "-dead-flash", deadFlash), addAgedFault(f4, "-dead-flash", deadFlash),
		addAgedFault(steep, "-dead-rack", deadRackFlash), addAgedFault(f4, "-dead-rack", deadRackFlash),
	}
}

// findProfile returns the profile of a name, which may have agingOptions, and end in "@RATE".
func findProfile(name string) (profile, error) {
	nameWithOptions, rate, hasRate := strings.Cut(name, "@")
	parts := strings.Split(nameWithOptions, "+")
	if err := validation.CheckChoice("--profiles", parts[0], listProfileNames()...); err != nil {
		return profile{}, err
	}
	p := listProfiles()[slices.Index(listProfileNames(), parts[0])]
	for _, option := range parts[1:] {
		if !p.isAged() || agingOptions[option] == nil {
			return profile{}, fmt.Errorf("--profiles has %q, expected an aged profile with options from %q", name, slices.Sorted(maps.Keys(agingOptions)))
		}
		agingOptions[option](&p.aging)
	}
	if p.name = name; hasRate {
		var err error
		if p.rate, err = strconv.ParseFloat(rate, 64); err != nil || !(p.rate >= minRate) {
			return profile{}, fmt.Errorf("--profiles has %q, expected a rate of at least %v after the @", name, minRate)
		}
	}
	return p, nil
}

func (p profile) isAged() bool      { return p.aging.GetReadRate != nil }
func (p profile) hasDarkSite() bool { return p.fault == darkSite || p.fault == isolatedSite }

// canPrecede reports whether next can run on the testbed that p leaves.
func (p profile) canPrecede(next profile) bool {
	if p.isAged() || next.isAged() {
		isCompatible := p.fault == noFault && next.fault != deadRackFlash || p.fault == isolatedSite && next.fault == isolatedSite
		return p.isAged() && next.isAged() && isCompatible
	}
	getSetup := func(p profile) [7]any {
		return [...]any{p.hasFlash, p.disksPerNode, p.coldFraction, p.coldDataFactor, p.isReadOnly, p.hasNoClips, p.isSteadyState}
	}
	return p.fault == noFault && getSetup(p) == getSetup(next)
}

func (p profile) getVolumeSize() units.Bytes {
	if p.coldFraction == 0 {
		return unfilledVolumeSize
	}
	return scaledVolumeSize
}

func (p profile) buildWorkload(seed uint64) bench.Config {
	config := bench.DefaultConfig()
	config.Seed, config.Route, config.IsCompressible = seed, bench.RouteAny, true
	config.ColdFraction, config.HotCount, config.MeanBurstLength = p.coldFraction, hotObjectCount, meanBurstLength
	if p.isAged() {
		config.Concurrency, config.Timeout = min(config.Concurrency, loadClientsPerCore*runtime.NumCPU()), time.Minute
	}
	if p.isReadOnly {
		config.ReadsPerUpload, config.DeletesPerUpload = bench.OnlyReads, 0
	}
	if p.hasNoClips {
		config.ClipFraction = 0
	}
	return config
}
