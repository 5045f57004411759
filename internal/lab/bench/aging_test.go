package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	testDailyUploadCount = 1024
	testRecentDays       = 8
	testColdVolumeCount  = 10
	firstRecentVolume    = 100
)

// newAgedWorkload returns a workload of images. The key of a recent object's payload is its age in whole days.
func newAgedWorkload(getReadRate AgeCurve) *workload {
	w := &workload{config: DefaultConfig(), aging: newAgingModel(getReadRate, testDailyUploadCount)}
	w.config.ClipFraction = 0
	newObject := func(volume, ageDays int) *object {
		return &object{Reference: Reference{Key: cluster.NeedleKey{Volume: cluster.VolumeID(volume)}}, payload: Payload{Size: 1, key: uint64(ageDays)}}
	}
	group := &coldGroup{site: &site{gateways: []*Server{{}}}}
	for index := range 1000 {
		group.objects = append(group.objects, newObject(index%testColdVolumeCount, testRecentDays))
	}
	w.cold = coldSet{imageGroups: []*coldGroup{group}, volumes: groupByVolume(group.objects), deleteCount: new(atomic.Uint64)}
	for index := range testRecentDays * testDailyUploadCount {
		w.addObject(newObject(firstRecentVolume+index%(4*deleteRotationDays), testRecentDays-1-index/testDailyUploadCount))
	}
	return w
}

func TestReadsFollowTheAgeCurveAndAPopularity(t *testing.T) {
	const readCount = 100_000
	random, w := rand.New(rand.NewPCG(1, 1)), newAgedWorkload(GetSteepReadRate)
	readShares, readCounts := make([]float64, testRecentDays+1), map[*object]int{}
	for range readCount {
		read := w.drawRead(random)
		readShares[read.object.payload.key] += 1.0 / readCount
		readCounts[read.object]++
	}
	integrateCurve := func(fromDays, toDays float64) float64 { return 1/math.Sqrt(fromDays+0.5) - 1/math.Sqrt(toDays+0.5) }
	for day := range testRecentDays {
		require.InDelta(t, integrateCurve(float64(day), float64(day+1))/integrateCurve(0, fleetAgeDays), readShares[day], 0.02, "day %d", day)
	}
	require.InDelta(t, integrateCurve(testRecentDays, fleetAgeDays)/integrateCurve(0, fleetAgeDays), readShares[testRecentDays], 0.005, "cold objects")

	var oldestDayCounts []int
	for _, image := range w.images.objects[:testDailyUploadCount] {
		oldestDayCounts = append(oldestDayCounts, readCounts[image])
	}
	slices.Sort(oldestDayCounts)
	topDecileShare := 0.0
	for _, count := range oldestDayCounts[testDailyUploadCount*9/10:] {
		topDecileShare += float64(count) / readCount / readShares[testRecentDays-1]
	}
	require.InDelta(t, 0.6, topDecileShare, 0.05)
}

func TestF4CurveLeavesMostReadsToOldObjects(t *testing.T) {
	require.InEpsilon(t, 549, GetF4ReadRate(0.1)/GetF4ReadRate(365), 0.001)
	require.InDelta(t, 0.3, newAgingModel(GetF4ReadRate, 1).getReadShare(7), 0.05)
}

func TestDeletesHitEveryColdVolumeAndFewRecentOnesEachDay(t *testing.T) {
	random, w := rand.New(rand.NewPCG(1, 1)), newAgedWorkload(GetSteepReadRate)
	hitDayCounts := map[cluster.VolumeID]int{}
	for range deleteRotationDays {
		isHit := map[cluster.VolumeID]bool{}
		for range testDailyUploadCount / 4 {
			isHit[w.drawDelete(random).object.Key.Volume] = true
		}
		for volume := range isHit {
			hitDayCounts[volume]++
		}
		for _, image := range w.images.objects[:testDailyUploadCount] {
			w.addObject(image) // a day passes
		}
	}
	require.Len(t, hitDayCounts, testColdVolumeCount+4*deleteRotationDays)
	for volume, dayCount := range hitDayCounts {
		if volume < firstRecentVolume {
			require.Equal(t, deleteRotationDays, dayCount)
		} else {
			require.Equal(t, 1, dayCount)
		}
	}
}
