package native

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestEachKindOfPeerReadIsChargedToABoundedPoolOfItsOwn(t *testing.T) {
	const length = 4 << 20
	for pool, isHot := range map[string]bool{"clip_site_reply_memory": false, "group_reply_memory": true} {
		t.Run(pool, func(t *testing.T) {
			t.Parallel()
			f, method, callerSite := newFixture(t, fixtureOptions{holders: []int{0}, configure: limitMemory}), protocol.ReadFromSite, cluster.SiteB
			if isHot {
				method, callerSite = protocol.ReadHotNeedle, cluster.SiteA
			}
			request := protocol.SiteReadRequest{
				Needle: f.uploadObject(length).id.Needle, Layout: needle.Layout{ContentLength: length}, Content: needle.Span{Length: length}, WithContent: true,
			}
			endpoint, _ := f.network.StartServer(cluster.SiteA, cluster.NodeRole, f.RegisterHandlers)
			f.stores[0].pause.setClosed(true)
			f.stores[0].isCold.Store(true)
			f.remoteStore.records.Clear() // so that no hedge ends the read
			client, results := f.network.NewClient(callerSite, cluster.NodeRole), make(chan error, 1)
			go func() {
				_, err := rpc.Call(t.Context(), client, endpoint, method, request)
				results <- err
			}()
			waittest.WaitUntil(t, "the reply is charged", func() bool {
				if len(results) > 0 {
					t.Fatalf("the read ended although its store is paused: %v", <-results)
				}
				return f.getUsed(pool) >= length
			})
			require.LessOrEqual(t, f.getMetric("haystore_limiter_limit", pool), int(gateway.MinReadMemory))
			require.Zero(t, f.getUsed("clip_read_memory"))
			f.stores[0].pause.setClosed(false)
			waittest.WaitUntil(t, "the reply is released", func() bool { return f.getUsed(pool) == 0 })
		})
	}
}
