package jobs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/index"
)

func TestNeighbouringEndsOfFragmentsShareOneSample(t *testing.T) {
	var indexes volume.StripeIndexes
	for _, areaBytes := range []int64{8<<20 + 200<<10, 8 << 20, 12 << 20, 8<<20 + 100<<10} {
		builder := index.NewBuilder(0)
		require.NoError(t, builder.AppendEndingAt(areaBytes))
		indexes = append(indexes, builder.Finish())
	}
	require.Equal(t, []index.Extent{
		{Length: sampleBytes}, {Offset: 8<<20 - sampleBytes/2, Length: 200<<10 + sampleBytes}, {Offset: 12<<20 - sampleBytes/2, Length: sampleBytes},
	}, listSamples(indexes))
}
