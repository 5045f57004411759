package native

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

func TestPausedGatewayKeepsTheNeedleOfAnUploadInProgress(t *testing.T) {
	f := newIdempotencyFixture(t)
	var pausedSeconds atomic.Int64
	f.restartWithOptions(func(options *gateway.Options) {
		options.Clock.ReadInstant = func() clock.Instant {
			return clock.Clock{}.Now().Add(time.Duration(pausedSeconds.Load()) * time.Second)
		}
	})
	f.uploadObject(1)
	f.setRegisterFault(func(_ protocol.RegisterRequest, serve func() error) error {
		if f.fakeWriter.appendCount.Load() > 1 {
			pausedSeconds.Store(4)
			f.Objects.Deletion.Resumption.IsKept(f.getNeedleKey(1)) // detects the pause before the upload ends
		}
		return serve()
	})
	stored := f.uploadWithKey()
	require.True(t, f.Objects.Deletion.Resumption.IsKept(stored.id.Needle))
}
