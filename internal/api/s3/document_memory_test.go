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

const unreadResponseBytes, fullPageBytes = 5 << 20, 1000 * listedObjectBytes

// listingFixture runs listings in a pool that has room for four full pages.
type listingFixture struct {
	*testing.T
	api    *API
	bodies []*documentBody
}

func newListingFixture(t *testing.T, spoolBytes int64) *listingFixture {
	api := &API{
		server:     &frontend.Server{Service: &gateway.Service{Objects: &objects.Service{}}},
		readMemory: memory.NewPool(memory.Options{Limit: 32 << 20}),
	}
	api.server.Objects.Spool = spool.New(vfs.NewMemory(), "/", spoolBytes, nil)
	f := &listingFixture{T: t, api: api}
	t.Cleanup(f.closeBodies)
	return f
}

func (f *listingFixture) startListing(tenant string) (*request, error) {
	r := &request{API: f.api, ctx: f.Context(), operation: gateway.OperationRead}
	r.credential.Tenant = tenant
	return r, r.reserveMemory(fullPageBytes)
}

func (f *listingFixture) respondToSlowClient(r *request, byteCount int) {
	body := r.newDocumentBody(make([]byte, byteCount))
	r.documentMemory.Release()
	if !body.SpillToSpool(byteCount) {
		body.SpillToSpool(byteCount) // the server repeats the call
	}
	f.bodies = append(f.bodies, body)
}

// sendUnreadListings returns how many of listingCount consecutive listings were answered.
func (f *listingFixture) sendUnreadListings(tenant string, listingCount, byteCount int) (answeredCount int) {
	for range listingCount {
		r, err := f.startListing(tenant)
		if err != nil {
			require.ErrorIs(f, err, limiter.ErrOverloaded)
			continue
		}
		f.respondToSlowClient(r, byteCount)
		answeredCount++
	}
	return answeredCount
}

func (f *listingFixture) closeBodies() {
	for _, body := range f.bodies {
		body.Close()
	}
	f.bodies = nil
	require.Zero(f, f.api.readMemory.GetStatus().Used)
	require.Empty(f, f.api.shares.usages)
}

func TestUnreadListingsWithoutASpoolLeaveMemoryToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newListingFixture(t, 0)
		require.Equal(t, 4, f.sendUnreadListings("slow", 10, unreadResponseBytes))
		require.Equal(t, 10, f.sendUnreadListings("other", 10, 100<<10))
		f.closeBodies()
		require.Equal(t, 1, f.sendUnreadListings("slow", 1, unreadResponseBytes))
	})
}

func TestShareRefusesNoOrdinaryListingOfALoneTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 10, newListingFixture(t, 1<<30).sendUnreadListings("lone", 10, unreadResponseBytes))

		f := newListingFixture(t, 0)
		inProgress := f.api.readMemory.ForceAcquire(fullPageBytes)
		defer inProgress.Release()
		require.Equal(t, 50, f.sendUnreadListings("lone", 50, 300<<10))
	})
}

func TestBurstOfUnreadListingsWithoutASpoolLeavesMemoryToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newListingFixture(t, 0)
		f.sendUnreadListings("slow", 3, unreadResponseBytes)
		var admitted []*request
		for range 2 {
			if r, err := f.startListing("slow"); err == nil {
				admitted = append(admitted, r)
			}
		}
		for _, r := range admitted {
			f.respondToSlowClient(r, unreadResponseBytes)
		}
		answeredCount := f.sendUnreadListings("other", 1, 100<<10)
		knownbug.ExpectFailure(t, "s3-unread-listings-without-spool", func(t require.TestingT) { require.Equal(t, 1, answeredCount) })
	})
}

func TestUnreadListingsWithoutASpoolLeaveMemoryOfASmallPoolToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newListingFixture(t, 0)
		f.api.readMemory = memory.NewPool(memory.Options{Limit: 16 << 20})
		require.Positive(t, f.sendUnreadListings("slow", 3, 4<<20))
		answeredCount := f.sendUnreadListings("other", 1, 100<<10)
		knownbug.ExpectFailure(t, "s3-unread-listings-without-spool", func(t require.TestingT) { require.Equal(t, 1, answeredCount) })
	})
}
