package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestReadHoldsNoCPUUnitWhileItWaitsForAKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	usedCounts, directory := make(chan int64, 16), f.directories[cluster.SiteA]
	directory.withLock(func() { directory.observeKeyFetch = func() { usedCounts <- f.cpu.GetStatus().Used } })
	id := objectid.ID{Needle: cluster.NeedleKey{Volume: 1}, MediaCode: 1}
	f.sendRequest(http.MethodGet, "/v1/objects/"+id.String(), nil)
	waittest.WaitUntil(t, "the keys are fetched", func() bool { return len(usedCounts) > 0 })
	require.Zero(t, <-usedCounts)
}
