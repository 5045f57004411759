package s3

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/spool"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestStalledBodiesWithoutASpoolLeaveMemoryToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodyMemoryBytes = 16 << 20
		api := &API{
			server:      &frontend.Server{Service: &gateway.Service{Objects: &objects.Service{}}},
			writeMemory: memory.NewPool(memory.Options{Limit: 32 << 20}), bodyMemory: memory.NewPool(memory.Options{Limit: bodyMemoryBytes}),
		}
		api.server.Objects.Spool = spool.New(vfs.NewMemory(), "/", 0, nil)
		receiveBody := func(body io.Reader) (string, error) {
			r := &request{API: api, ctx: t.Context(), operation: gateway.OperationDelete}
			defer r.documentMemory.Release()
			encoded, err := r.receiveDocument(body, maxListBytes)
			return string(encoded), err
		}
		stalled, stallEnd := io.Pipe()
		defer stallEnd.CloseWithError(io.ErrUnexpectedEOF)
		for range 16 {
			go func() {
				_, err := receiveBody(io.MultiReader(strings.NewReader(strings.Repeat(" ", 100_000)), stalled))
				assert.Error(t, err)
			}()
		}
		synctest.Wait()

		document := strings.Repeat("<Object/>", maxListBytes/len("<Object/>"))
		received, err := receiveBody(strings.NewReader(document))
		require.NoError(t, err)
		require.True(t, received == document, "the received document differs")

		occupied := api.bodyMemory.ForceAcquire(bodyMemoryBytes)
		_, err = receiveBody(strings.NewReader(document))
		require.ErrorIs(t, err, limiter.ErrOverloaded)
		occupied.Release()
		stallEnd.CloseWithError(io.ErrUnexpectedEOF)
		synctest.Wait()
		require.Zero(t, api.bodyMemory.GetStatus().Used+api.writeMemory.GetStatus().Used)
	})
}
