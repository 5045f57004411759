package direct

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/sys/clock"
)

// fakeSite has that many nodes, of which only "holder" can serve a needle.
type fakeSite int

func (s fakeSite) CountNodes() int { return int(s) }

func (fakeSite) LocateNeedle(cluster.NeedleKey) routes.Location {
	return routes.Location{Holders: []*metadata.NodeRecord{
		{Node: cluster.Node{Name: "store"}},
		{Node: cluster.Node{Name: "suspect", URL: "http://suspect"}, Health: cluster.Suspect},
		{Node: cluster.Node{Name: "down", URL: "http://down"}, Health: cluster.Down},
		{Node: cluster.Node{Name: "holder", URL: "http://holder"}},
	}}
}

// measureAdmittedRate calls admit requestRate times a second for an hour, and returns the rate of true results.
func measureAdmittedRate(nodeCount int, requestRate float64, admit func(*Router) bool) float64 {
	now, admittedCount := time.Duration(0), 0.0
	router := &Router{NodeName: "self", Routes: fakeSite(nodeCount), GetTime: func() clock.Instant { return clock.Instant(now) }}
	for ; now < time.Hour; now += time.Duration(float64(time.Second) / requestRate) {
		if admit(router) {
			admittedCount++
		}
	}
	return admittedCount / time.Hour.Seconds()
}

func TestLookupsOfAllGatewaysStayWithinTheRateOfAHolder(t *testing.T) {
	const nodeCount, imageSize, holderRate = 4100, 160 << 10, 200
	choosesHolder := func(router *Router) bool {
		name := router.ChooseGateway(objectid.ID{Size: imageSize})
		require.True(t, name == "self" || name == "holder", name)
		return name == "holder"
	}
	for siteRate, expected := range map[float64]float64{50: 50, 1000: holderRate, 100_000: holderRate} {
		require.InEpsilon(t, expected, nodeCount*measureAdmittedRate(nodeCount, siteRate/nodeCount, choosesHolder), 0.05)
	}
}

func TestHolderRefusesReadsBeyondItsRateIfOtherGatewaysExist(t *testing.T) {
	admitClip := func(router *Router) bool { return router.AdmitRead(cluster.NeedleKey{}, 4<<20) }
	require.InEpsilon(t, 5, measureAdmittedRate(3, 5, admitClip), 0.05)
	require.InEpsilon(t, 8, measureAdmittedRate(3, 100, admitClip), 0.05)
	require.InEpsilon(t, 100, measureAdmittedRate(2, 100, admitClip), 0.05)
}

func TestObjectWithPartsIsServedByAnyGateway(t *testing.T) {
	router := &Router{NodeName: "self", Routes: fakeSite(10)}
	require.Equal(t, "self", router.ChooseGateway(objectid.ID{IsManifest: true}))
}

func TestSuspectHolderServesTheReadsThatReachIt(t *testing.T) {
	for name, expected := range map[string]bool{"suspect": true, "down": false, "self": false} {
		_, isLocal := (&Router{NodeName: name, Routes: fakeSite(4)}).FindHolders(objectid.ID{})
		require.Equal(t, expected, isLocal, name)
	}
}
