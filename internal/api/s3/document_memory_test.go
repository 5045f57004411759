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
	"github.com/mipic/haystore/internal/testing/knownbug"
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

func TestUnreadListingsWithoutASpoolLeaveMemoryToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseBytes, pageBytes = 4 << 20, 1000 * listedObjectBytes
		api := &API{
			server:     &frontend.Server{Service: &gateway.Service{Objects: &objects.Service{}}},
			readMemory: memory.NewPool(memory.Options{Limit: 16 << 20}),
		}
		api.server.Objects.Spool = spool.New(vfs.NewMemory(), "/", 0, nil)
		newListing := func() *request { return &request{API: api, ctx: t.Context(), operation: gateway.OperationRead} }
		for range 3 {
			r := newListing()
			require.NoError(t, r.reserveMemory(pageBytes))
			body := r.newDocumentBody(make([]byte, responseBytes))
			defer body.Close()
			r.documentMemory.Release()
			body.SpillToSpool(responseBytes)
		}
		r := newListing()
		defer r.documentMemory.Release()
		err := r.reserveMemory(pageBytes)
		knownbug.ExpectFailure(t, "s3-unread-listings-without-spool", func(t require.TestingT) { require.NoError(t, err) })
	})
}
