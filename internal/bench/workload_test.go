package bench

import (
	"math/rand/v2"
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
	require.InEpsilon(t, meanImageSize, byteCounts[ImageUpload]/counts[ImageUpload], 0.01)
	require.InEpsilon(t, meanClipSize, byteCounts[ClipUpload]/counts[ClipUpload], 0.03)

	images := mix.images.objects
	median := readCounts[images[len(images)/2]]
	require.Greater(t, readCounts[images[len(images)-1]], 100*median, "newest image")
	require.Greater(t, readCounts[images[0]], 100*median, "most popular image")
}
