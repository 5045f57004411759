package bench

import (
	"context"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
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

// StretchAgeCurve returns the curve of a fleet in which each day of getReadRate's takes the space of 1/factor days. It
// gives the same flash disks factor times as many days of uploads.
func StretchAgeCurve(getReadRate AgeCurve, factor float64) AgeCurve {
	return func(ageDays float64) float64 {
		if factor*ageDays > fleetAgeDays {
			return 0
		}
		return getReadRate(factor * ageDays)
	}
}

// Aging describes the reads of an aged fleet.
type Aging struct {
	GetReadRate AgeCurve
	// DailyUploadCount uploads make a day pass.
	DailyUploadCount float64
	// HasPopularColdImages gives the old images the popularity of the recent ones. Otherwise all are read in turn.
	HasPopularColdImages bool
	// IsRoutedByID sends each read to the site that its ID names, except those of the cold objects that are read in turn.
	IsRoutedByID bool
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
// uploads divided by DailyUploadCount. The cold objects stand for all that are older than the catalogs.
type agingModel struct {
	Aging
	// cumulativeReads is indexed by age bin.
	cumulativeReads []float64
	// popularImages is indexed by the ranks of popularity. unpopular has the other cold objects.
	popularImages []*object
	popularity    popularityTable
	unpopular     coldSet
}

func (w *workload) setAging(aging Aging) {
	model, total := &agingModel{Aging: aging, unpopular: w.cold}, 0.0
	for ageDays := minAgeDays; ageDays < fleetAgeDays; ageDays *= ageBinRatio {
		total += aging.GetReadRate(ageDays) * ageDays
		model.cumulativeReads = append(model.cumulativeReads, total)
	}
	if aging.HasPopularColdImages {
		dailyImageCount := (1 - w.config.ClipFraction) * aging.DailyUploadCount
		model.popularImages, model.unpopular = w.cold.splitPopularImages(w.config.Seed)
		model.popularity = newPopularityTable(aging.GetReadRate, max(float64(w.images.countAdded())/dailyImageCount, 1), dailyImageCount, len(model.popularImages))
	}
	w.aging, w.config.HotCount = model, 0
}

// pickOldObject returns a popular image without a site, or the next of the unpopular objects.
func (m *agingModel) pickOldObject(random *rand.Rand, isClip bool) (*object, *site) {
	if rank := m.popularity.drawRank(random); !isClip && rank < len(m.popularImages) {
		return m.popularImages[rank], nil
	}
	return m.unpopular.pickObject(random, isClip)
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
	objectCount, dailyCount := len(recent.objects), classShare*w.aging.DailyUploadCount
	recentShare := w.aging.getReadShare(float64(objectCount) / dailyCount)
	if objectCount == 0 || random.Float64() >= recentShare {
		return w.aging.pickOldObject(random, isClip)
	}
	for {
		rank := min(int(w.aging.drawAgeDays(random, recentShare)*dailyCount), objectCount-1)
		if uploadIndex := recent.addedCount - 1 - rank; random.Float64() < getRelativePopularity(uploadIndex, popularityBits) {
			return recent.objects[uploadIndex%catalogCapacity], nil
		}
	}
}

// pickAgedForDelete hits every cold volume in turn, and each recent volume on one day in deleteRotationDays. Under a
// shortened purge cycle, a recent volume is then purged no more often than by default.
func (w *workload) pickAgedForDelete(random *rand.Rand) *object {
	if random.Float64() >= coldDeleteShare {
		day := uint64(float64(w.images.countAdded()+w.clips.countAdded()) / w.aging.DailyUploadCount)
		for range maxRejectionCount {
			if picked := w.pickObject(random, KeysUniform); (uint64(picked.Key.Volume)+day)%deleteRotationDays == 0 {
				return picked
			}
		}
	}
	return w.cold.pickFromNextVolume(random)
}

// SetAging makes later reads follow aging and a popularity, and later deletes hit objects of all ages. MarkCold must precede it.
func (g *Generator) SetAging(aging Aging) {
	g.workload.setAging(aging)
	g.router.isRoutedByID = aging.IsRoutedByID
}

// SendDeletes sends deleteCount deletes of the workload, and stops at the first failure.
func (g *Generator) SendDeletes(ctx context.Context, deleteCount int) error {
	return g.executeUnmeasured(ctx, g.drawOperations(deleteCount, g.workload.drawDelete))
}

// SendReads draws readCount reads of the workload, and stops at the first failure. It omits the cold objects that are
// read in turn: they stand for objects that are never read again, so no cache may learn them.
func (g *Generator) SendReads(ctx context.Context, readCount int) error {
	return g.executeUnmeasured(ctx, slices.DeleteFunc(g.drawOperations(readCount, g.workload.drawRead), func(read operation) bool { return read.coldSite != nil }))
}

func (g *Generator) drawOperations(count int, drawOperation func(*rand.Rand) operation) []operation {
	operations := make([]operation, count)
	for index := range operations {
		operations[index] = drawOperation(g.random)
	}
	return operations
}

func (g *Generator) executeUnmeasured(ctx context.Context, operations []operation) error {
	return g.runInParallel(ctx, len(operations), func(index int) error {
		return retryRefusals(ctx, func() error { return g.executeOperation(operations[index]).err })
	})
}
