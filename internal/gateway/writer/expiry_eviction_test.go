package writer

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/format/needle"
)

func TestEvictedPoolFinishesItsAppends(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		var appends sync.WaitGroup
		for index := range 2 * maxExpiringPools {
			appends.Go(func() {
				builder := needle.NewRecordBuilder(0, "")
				defer builder.Release()
				builder.Header.ExpiresUnix = uint32(time.Now().AddDate(0, index+1, 0).Unix())
				_, err := f.Append(t.Context(), builder)
				assert.NoError(t, err)
			})
			synctest.Wait()
		}
		appends.Wait()
		time.Sleep(time.Second)
		var openVolumes dto.Metric
		assert.NoError(t, f.metrics.openVolumes.Write(&openVolumes))
		assert.EqualValues(t, 2*maxExpiringPools+2, openVolumes.GetGauge().GetValue(), "two are for images")
	})
}
