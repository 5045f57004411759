package bench

import (
	"context"
	"math"
	"math/bits"
	"math/rand/v2"
	"sort"
)

// AgeCurve returns the relative read rate of an object that is ageDays old.
type AgeCurve func(ageDays float64) float64

// GetSteepReadRate is an AgeCurve under which an object has three quarters of its reads in its first week.
func GetSteepReadRate(ageDays float64) float64 { return math.Pow(ageDays+0.5, -1.5) }

// GetF4ReadRate is the geometric mean of two curves that were published for Facebook's f4. It interpolates by power
// laws, and extrapolates the last one beyond a year.
func GetF4ReadRate(ageDays float64) float64 {
	ages, rates := []float64{0.5, 1.5, 7, 30, 90, 365}, []float64{549, 82, 22, 9.2, 3.7, 1}
	if ageDays <= ages[0] {
		return rates[0]
	}
	index := min(sort.SearchFloat64s(ages, ageDays), len(ages)-1)
	exponent := math.Log(rates[index]/rates[index-1]) / math.Log(ages[index]/ages[index-1])
	return rates[index] * math.Pow(ageDays/ages[index], exponent)
}

const (
	// The ages of reads, in days, form a geometric series of bins from minAgeDays to fleetAgeDays.
	minAgeDays   = 1e-4
	fleetAgeDays = 5 * 365
	ageBinRatio  = 1.001

	// Popularity is log-normal. Each run of 2^bits consecutive objects has every quantile once, so that the share of
	// reads by age does not depend on the seed.
	popularitySigma     = 1.5
	imagePopularityBits = 8
	clipPopularityBits  = 4

	// coldDeleteShare of the deletes go to cold objects.
	coldDeleteShare = 1.0 / 3
	// deleteRotationDays is the interval between the days on which a recent volume gets deletes. It approximates the
	// default purge cycle, and is prime so that any stride of the volume IDs is spread evenly.
	deleteRotationDays = 23
	maxRejectionCount  = 2048
)

// agingModel picks objects as in a fleet with fleetAgeDays of constant uploads. An object's age is the number of later
// uploads divided by dailyUploadCount. The cold objects stand for all that are older than the catalogs.
type agingModel struct {
	dailyUploadCount float64
	// cumulativeReads is indexed by age bin.
	cumulativeReads []float64
}

func newAgingModel(getReadRate AgeCurve, dailyUploadCount float64) *agingModel {
	model, total := &agingModel{dailyUploadCount: dailyUploadCount}, 0.0
	for ageDays := minAgeDays; ageDays < fleetAgeDays; ageDays *= ageBinRatio {
		total += getReadRate(ageDays) * ageDays
		model.cumulativeReads = append(model.cumulativeReads, total)
	}
	return model
}

// getReadShare returns the share of reads that go to objects younger than ageDays.
func (m *agingModel) getReadShare(ageDays float64) float64 {
	lastBin := len(m.cumulativeReads) - 1
	bin := int(math.Log(max(ageDays/minAgeDays, 1)) / math.Log(ageBinRatio))
	return m.cumulativeReads[min(bin, lastBin)] / m.cumulativeReads[lastBin]
}

// drawAgeDays returns the age of one of the youngest readShare of the reads.
func (m *agingModel) drawAgeDays(random *rand.Rand, readShare float64) float64 {
	bin := sort.SearchFloat64s(m.cumulativeReads, random.Float64()*readShare*m.cumulativeReads[len(m.cumulativeReads)-1])
	return minAgeDays * math.Pow(ageBinRatio, float64(bin)+random.Float64())
}

// getRelativePopularity returns the popularity of a catalog's object at uploadIndex, divided by the highest.
func getRelativePopularity(uploadIndex, popularityBits int) float64 {
	levelCount := float64(int(1) << popularityBits)
	getDeviate := func(level float64) float64 { return math.Sqrt2 * math.Erfinv(2*(level+0.5)/levelCount-1) }
	level := bits.Reverse64(uint64(uploadIndex)) >> (64 - popularityBits)
	return math.Exp(popularitySigma * (getDeviate(float64(level)) - getDeviate(levelCount-1)))
}

// pickByAge returns nil if no object of the drawn class and age is readable.
func (w *workload) pickByAge(random *rand.Rand) (picked *object, coldSite *site) {
	recent, classShare, popularityBits := &w.images, 1-w.config.ClipFraction, imagePopularityBits
	isClip := random.Float64() < w.config.ClipFraction
	if isClip {
		recent, classShare, popularityBits = &w.clips, w.config.ClipFraction, clipPopularityBits
	}
	recent.mutex.RLock()
	defer recent.mutex.RUnlock()
	objectCount, dailyCount := len(recent.objects), classShare*w.aging.dailyUploadCount
	recentShare := w.aging.getReadShare(float64(objectCount) / dailyCount)
	if objectCount == 0 || random.Float64() >= recentShare {
		return w.cold.pickObject(random, isClip)
	}
	for {
		rank := min(int(w.aging.drawAgeDays(random, recentShare)*dailyCount), objectCount-1)
		if uploadIndex := recent.addedCount - 1 - rank; random.Float64() < getRelativePopularity(uploadIndex, popularityBits) {
			return recent.objects[uploadIndex%catalogCapacity], nil
		}
	}
}

// pickAgedForDelete hits every cold volume in turn, and each recent volume on one day in deleteRotationDays. A purge
// cycle of one day then costs the few cold volumes as much as a full disk, and the recent ones no more than by default.
func (w *workload) pickAgedForDelete(random *rand.Rand) *object {
	if random.Float64() >= coldDeleteShare {
		day := uint64(float64(w.images.countAdded()+w.clips.countAdded()) / w.aging.dailyUploadCount)
		for range maxRejectionCount {
			if picked := w.pickObject(random, KeysUniform); (uint64(picked.Key.Volume)+day)%deleteRotationDays == 0 {
				return picked
			}
		}
	}
	return w.cold.pickFromNextVolume(random)
}

// SetAgeCurve makes later reads follow getReadRate and a popularity, and later deletes hit objects of all ages. A day
// passes with every dailyUploadCount uploads. MarkCold must precede it.
func (g *Generator) SetAgeCurve(getReadRate AgeCurve, dailyUploadCount float64) {
	g.workload.aging, g.workload.config.HotCount = newAgingModel(getReadRate, dailyUploadCount), 0
}

// DeleteFromColdVolumes deletes one object of each cold volume.
func (g *Generator) DeleteFromColdVolumes(ctx context.Context) error {
	return g.executeUnmeasured(ctx, len(g.workload.cold.volumes), func(random *rand.Rand) operation {
		return operation{class: Delete, object: g.workload.cold.pickFromNextVolume(random)}
	})
}

// SendReads sends readCount reads of the workload, and stops at the first failure.
func (g *Generator) SendReads(ctx context.Context, readCount int) error {
	return g.executeUnmeasured(ctx, readCount, g.workload.drawRead)
}

func (g *Generator) executeUnmeasured(ctx context.Context, count int, drawOperation func(*rand.Rand) operation) error {
	operations := make([]operation, count)
	for index := range operations {
		operations[index] = drawOperation(g.random)
	}
	return g.runInParallel(ctx, count, func(index int) error {
		return retryRefusals(ctx, func() error { return g.executeOperation(operations[index]).err })
	})
}
