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
func newAgedWorkload(aging Aging) *workload {
	w := &workload{config: DefaultConfig()}
	w.config.ClipFraction = 0
	newObject := func(volume, ageDays int) *object {
		return &object{Reference: Reference{Key: cluster.NeedleKey{Volume: cluster.VolumeID(volume)}}, payload: Payload{Size: 1, key: uint64(ageDays)}}
	}
	group := &coldGroup{site: &site{gateways: []*Server{{}}}, readCount: new(atomic.Uint64)}
	for index := range 1000 {
		group.objects = append(group.objects, newObject(index%testColdVolumeCount, testRecentDays))
	}
	w.cold = coldSet{objects: group.objects, imageGroups: []*coldGroup{group}, volumes: groupByVolume(group.objects), deleteCount: new(atomic.Uint64)}
	for index := range testRecentDays * testDailyUploadCount {
		w.addObject(newObject(firstRecentVolume+index%(4*deleteRotationDays), testRecentDays-1-index/testDailyUploadCount))
	}
	aging.DailyUploadCount = testDailyUploadCount
	w.setAging(aging)
	return w
}

func TestReadsFollowTheAgeCurveAndAPopularity(t *testing.T) {
	const readCount = 100_000
	random, w := rand.New(rand.NewPCG(1, 1)), newAgedWorkload(Aging{GetReadRate: GetSteepReadRate})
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
	require.InDelta(t, 0.3, newAgedWorkload(Aging{GetReadRate: GetF4ReadRate}).aging.getReadShare(7), 0.05)
}

func TestDeletesHitEveryColdVolumeAndFewRecentOnesEachDay(t *testing.T) {
	random, w := rand.New(rand.NewPCG(1, 1)), newAgedWorkload(Aging{GetReadRate: GetSteepReadRate})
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

func TestStretchedCurveKeepsMoreDaysOnTheSameFlash(t *testing.T) {
	stretched := newAgedWorkload(Aging{GetReadRate: StretchAgeCurve(GetSteepReadRate, 3)}).aging
	require.InDelta(t, newAgedWorkload(Aging{GetReadRate: GetSteepReadRate}).aging.getReadShare(60), stretched.getReadShare(20), 0.001)
}

func TestPopularColdImagesGetTheReadsOfTheFleetsMostPopularOldImages(t *testing.T) {
	random, w := rand.New(rand.NewPCG(1, 1)), newAgedWorkload(Aging{GetReadRate: GetSteepReadRate, HasPopularColdImages: true})
	var fleetRates []float64
	var totalRate float64
	for index := testRecentDays * testDailyUploadCount; index < fleetAgeDays*testDailyUploadCount; index++ {
		rate := GetSteepReadRate(float64(index)/testDailyUploadCount) * math.Exp(popularitySigma*random.NormFloat64())
		fleetRates, totalRate = append(fleetRates, rate), totalRate+rate
	}
	slices.Sort(fleetRates)
	slices.Reverse(fleetRates)

	const readCount = 100_000
	readShares := map[*object]float64{}
	for range readCount {
		picked, coldSite := w.aging.pickOldObject(random, false)
		require.Equal(t, coldSite == nil, slices.Contains(w.aging.popularImages, picked), "only unpopular images count as cold")
		readShares[picked] += 1.0 / readCount
	}
	require.Len(t, w.aging.popularImages, 250)
	var share, expectedShare float64
	for rank, image := range w.aging.popularImages {
		if share, expectedShare = share+readShares[image], expectedShare+fleetRates[rank]/totalRate; rank >= 50 {
			require.InEpsilon(t, expectedShare, share, 0.2, "rank %d", rank)
		}
	}
}

func TestAgedReadsSkipMostDeletedObjects(t *testing.T) {
	random, w := rand.New(rand.NewPCG(1, 1)), newAgedWorkload(Aging{GetReadRate: GetSteepReadRate})
	for _, stored := range w.listObjects() {
		stored.isDeleteStarted.Store(random.IntN(4) == 0)
	}
	classCounts := map[Class]int{}
	for range 10_000 {
		classCounts[w.drawRead(random).class]++
	}
	require.InDelta(t, 100, classCounts[DeletedRead], 60)
}

func TestReadRoutedByIDGoesToTheSiteOfItsVolumeUnlessThatIsDark(t *testing.T) {
	r := &router{config: Config{Route: RouteAny}, isRoutedByID: true}
	for range 2 {
		r.sites = append(r.sites, &site{gateways: []*Server{{}}})
	}
	for _, isSiteADark := range []bool{false, true} {
		r.sites[cluster.SiteA].gateways[0].isAvoided.Store(isSiteADark)
		for range 64 {
			volume := cluster.VolumeID(rand.Uint64())
			expectedSite := volume.GetReadSite()
			if isSiteADark {
				expectedSite = cluster.SiteB
			}
			server, _, err := r.pickForRead(Reference{Key: cluster.NeedleKey{Volume: volume}}, nil)
			require.NoError(t, err)
			require.Same(t, r.sites[expectedSite].gateways[0], server)
		}
	}
}
