package writer

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
)

func TestNoObjectOutlivesItsVolumeAndPoolsAreBounded(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		random := rand.New(rand.NewPCG(1, 1))
		for range 2000 {
			time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
			ttlSeconds, hadRoom := uint32(math.Exp2(28*random.Float64())), len(f.expiring.pools) < maxExpiringPools
			expiresUnix := uint32(time.Now().Unix()) + ttlSeconds
			chosen := f.expiring.choosePool(f.images, expiresUnix, time.Now())
			require.GreaterOrEqual(t, chosen.expiresUnix, expiresUnix)
			require.True(t, !hadRoom || chosen.expiresUnix-expiresUnix < max(ttlSeconds/2, minExpiryStep))
		}
		require.Len(t, f.expiring.pools, maxExpiringPools)
	})
}

func TestObjectsThatExpireTogetherShareVolumes(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		for range 24 * 6 {
			builder := needle.NewRecordBuilder(0, "")
			builder.Header.ExpiresUnix = uint32(time.Now().Add(24 * time.Hour).Unix())
			_, err := f.Append(t.Context(), builder)
			require.NoError(t, err)
			f.runLocked(func() {
				latest := slices.MaxFunc(f.requests, func(a, b protocol.AllocateVolumeRequest) int { return cmp.Compare(a.ExpiresUnix, b.ExpiresUnix) })
				require.GreaterOrEqual(t, latest.ExpiresUnix, builder.Header.ExpiresUnix)
			})
			builder.Release()
			time.Sleep(10 * time.Minute)
		}
		f.runLocked(func() {
			require.LessOrEqual(t, len(f.requests), 8+2, "a primary and a spare for each 9.1 hours, and for images")
		})
	})
}

func TestExpiredVolumesAreClosedBeforeTheDefaultRemovalDelayEnds(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		builder := needle.NewRecordBuilder(0, "")
		defer builder.Release()
		builder.Header.ExpiresUnix = uint32(time.Now().Add(time.Minute).Unix())
		_, err := f.Append(t.Context(), builder)
		require.NoError(t, err)
		time.Sleep(time.Until(time.Unix(int64(f.expiring.pools[0].expiresUnix), 0)) - time.Second)
		f.assertVolumeCounts(4, 0) // two are for images
		time.Sleep(3 * time.Second)
		f.assertVolumeCounts(4, 2)
	})
}
