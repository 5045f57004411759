package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

const (
	// popularColdShare of the cold images stand, one for one, for the fleet's most popular old images.
	popularColdShare = 0.25
	// The read rates of a popularityTable form a geometric series.
	popularityStepRatio = 1.05
	coarseAgeBinRatio   = 1.05
)

// popularityStep describes the old images above one read rate.
type popularityStep struct{ imageCount, readShare float64 }

// popularityTable is the cumulative distribution of the reads of old images by rank. Both fields ascend from zero.
type popularityTable []popularityStep

// newPopularityTable ranks the images that are older than fromDays by their read rate, which is getReadRate times a
// log-normal popularity. It ends at the first step beyond rankCount images.
func newPopularityTable(getReadRate AgeCurve, fromDays, dailyImageCount float64, rankCount int) popularityTable {
	type ageBin struct{ imageCount, readRate float64 }
	var bins []ageBin
	var totalReads float64
	for ageDays := fromDays; ageDays < fleetAgeDays; ageDays *= coarseAgeBinRatio {
		bin := ageBin{dailyImageCount * ageDays * (coarseAgeBinRatio - 1), getReadRate(ageDays * math.Sqrt(coarseAgeBinRatio))}
		bins, totalReads = append(bins, bin), totalReads+bin.imageCount*bin.readRate
	}
	getUpperTail := func(deviate float64) float64 { return math.Erfc(deviate/math.Sqrt2) / 2 }
	const maxDeviate = 6
	table := popularityTable{{}}
	for rate := getReadRate(fromDays) * math.Exp(maxDeviate*popularitySigma); totalReads > 0 && rate > math.SmallestNonzeroFloat32; rate /= popularityStepRatio {
		var step popularityStep
		for _, bin := range bins {
			deviate := math.Log(rate/bin.readRate) / popularitySigma
			step.imageCount += bin.imageCount * getUpperTail(deviate)
			step.readShare += bin.imageCount * bin.readRate / totalReads * getUpperTail(deviate-popularitySigma)
		}
		if table = append(table, step); step.imageCount >= float64(rankCount) {
			break
		}
	}
	return table
}

// drawRank returns the rank of the image of one read, or math.MaxInt if that is beyond the table.
func (t popularityTable) drawRank(random *rand.Rand) int {
	share := random.Float64()
	index := sort.Search(len(t), func(index int) bool { return t[index].readShare > share })
	if index == len(t) {
		return math.MaxInt
	}
	return int(t[index-1].imageCount + random.Float64()*(t[index].imageCount-t[index-1].imageCount))
}

// splitPopularImages returns popularColdShare of the images in a random order that seed fixes, and the set without them.
func (s coldSet) splitPopularImages(seed uint64) (popular []*object, unpopular coldSet) {
	images := slices.DeleteFunc(slices.Clone(s.objects), func(cold *object) bool { return cold.payload.IsClip() })
	isPopular := map[*object]bool{}
	for _, index := range rand.New(rand.NewPCG(seed, 2)).Perm(len(images))[:int(popularColdShare*float64(len(images)))] {
		popular, isPopular[images[index]] = append(popular, images[index]), true
	}
	unpopular = s
	unpopular.imageGroups = nil
	for _, group := range s.imageGroups {
		if objects := slices.DeleteFunc(slices.Clone(group.objects), func(cold *object) bool { return isPopular[cold] }); len(objects) > 0 {
			remaining := &coldGroup{site: group.site, objects: objects, readCount: group.readCount}
			unpopular.imageGroups = append(unpopular.imageGroups, remaining)
		}
	}
	return popular, unpopular
}
