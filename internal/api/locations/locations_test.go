package locations

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestCacheFollowsAVolumeIntoFragments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response, lookupError, lookupCount := Response{URLs: []string{"replica"}}, error(nil), 0
		cache := NewCache(time.Minute, func(string) (Response, error) {
			lookupCount++
			return response, lookupError
		})
		get := func(sequence cluster.Sequence) []string {
			defer synctest.Wait()
			return cache.Get(cluster.NeedleKey{Volume: 1, Sequence: sequence}, "id")
		}
		require.Nil(t, get(5))
		require.Equal(t, []string{"replica"}, get(500))
		require.Equal(t, 1, lookupCount)

		time.Sleep(time.Minute)
		lookupError = errors.New("unavailable")
		require.Equal(t, []string{"replica"}, get(5))
		require.Equal(t, []string{"replica"}, get(5), "a failed lookup keeps the hint")
		require.Equal(t, 2, lookupCount)

		time.Sleep(failureLifetime)
		response, lookupError = Response{URLs: []string{"first"}, SequenceEnd: 100}, nil
		get(5)
		response = Response{URLs: []string{"second"}, SequenceStart: 100, SequenceEnd: 200}
		require.Nil(t, get(100))
		require.Equal(t, []string{"first"}, get(99))
		require.Equal(t, []string{"second"}, get(199))
		require.Equal(t, 4, lookupCount)
	})
}
