package bench

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMixHasTheDocumentedShape(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	mix := &workload{config: DefaultConfig()}
	for range 10_000 {
		mix.addObject(&object{payload: newPayload(mix.drawUpload(random).length)})
	}
	counts, byteCounts, readCounts := map[Class]float64{}, map[Class]float64{}, map[*object]int{}
	for range 1_500_000 {
		op := mix.drawOperation(random)
		counts[op.class]++
		byteCounts[op.class] += float64(op.length)
		if op.class == ImageRead {
			readCounts[op.object]++
		}
	}
	uploadCount, clipReadCount := counts[ImageUpload]+counts[ClipUpload], counts[ClipRead]+counts[RangeRead]
	require.InEpsilon(t, 14, (counts[ImageRead]+clipReadCount)/uploadCount, 0.02)
	require.InEpsilon(t, 0.25, counts[Delete]/uploadCount, 0.03)
	require.InEpsilon(t, 0.05, counts[ClipUpload]/uploadCount, 0.05)
	require.InEpsilon(t, 0.05, clipReadCount/(counts[ImageRead]+clipReadCount), 0.02)
	require.InEpsilon(t, 0.5, counts[RangeRead]/clipReadCount, 0.02)
	require.InEpsilon(t, MeanImageSize, byteCounts[ImageUpload]/counts[ImageUpload], 0.01)
	require.InEpsilon(t, MeanClipSize, byteCounts[ClipUpload]/counts[ClipUpload], 0.03)

	images := mix.images.objects
	median := readCounts[images[len(images)/2]]
	require.Greater(t, readCounts[images[len(images)-1]], 100*median, "newest image")
	require.Greater(t, readCounts[images[0]], 100*median, "most popular image")
}

func TestBurstsKeepTheUploadRate(t *testing.T) {
	const arrivalCount = 200_000
	random, mix := rand.New(rand.NewPCG(1, 2)), &workload{config: DefaultConfig()}
	mix.config.Mode, mix.config.MeanBurstLength = ModeUpload, 4
	var burstCount, uploadCount int
	for range arrivalCount {
		if burst := mix.drawArrival(random, nil); len(burst) > 0 {
			burstCount, uploadCount = burstCount+1, uploadCount+len(burst)
		}
	}
	require.InEpsilon(t, arrivalCount, uploadCount, 0.02)
	require.InEpsilon(t, arrivalCount/4, burstCount, 0.02)
}

func TestColdReadsLoadDisksEquallyAndRepeatNoObjectEarly(t *testing.T) {
	const readCount = 40_000
	random, mix := rand.New(rand.NewPCG(1, 2)), &workload{config: DefaultConfig()}
	mix.config.ColdFraction, mix.config.ClipFraction = 0.25, 0
	mix.addObject(&object{payload: newPayload(1)})
	for _, objectCount := range []int{6000, 60_000} {
		group := &coldGroup{readCount: new(atomic.Uint64), site: &site{gateways: []*Server{{}}}}
		for range objectCount {
			group.objects = append(group.objects, &object{payload: newPayload(1)})
		}
		mix.cold.imageGroups = append(mix.cold.imageGroups, group)
	}
	isRead := map[*object]bool{}
	for range readCount {
		if read := mix.drawRead(random); read.coldSite != nil {
			require.False(t, isRead[read.object])
			isRead[read.object] = true
		}
	}
	for _, group := range mix.cold.imageGroups {
		require.InEpsilon(t, readCount/8, group.readCount.Load(), 0.05)
	}
}
