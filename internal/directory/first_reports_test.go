package directory_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// electLeaderWithoutHeartbeats restarts the site's only member. The nodes stay silent for a second of its term.
func (s *testSite) electLeaderWithoutHeartbeats() (hasResumed *atomic.Bool) {
	setPaused := func(isPaused bool) {
		for _, node := range s.nodes {
			node.editLocked(func() { node.isPaused = isPaused })
		}
	}
	setPaused(true)
	time.Sleep(2 * fakeHeartbeatInterval) // virtual
	s.stopDirectory()
	s.startMember(s.members[0])
	s.getStatus()
	hasResumed = new(atomic.Bool)
	time.AfterFunc(time.Second, func() {
		hasResumed.Store(true)
		setPaused(false)
	})
	return hasResumed
}

func TestNewLeaderConvertsNothingBeforeItKnowsTheDisks(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 7)
		id := site.nodes[0].writeVolume().ID
		site.awaitVolume(id, "replicated")
		hasResumed := site.electLeaderWithoutHeartbeats()
		var startedEarly atomic.Bool
		site.interceptJobs(func(context.Context) error {
			startedEarly.CompareAndSwap(false, !hasResumed.Load())
			return nil
		})
		site.runOperation(protocol.OperationConvert)
		site.awaitVolume(id, "striped")
		require.False(t, startedEarly.Load())
	})
}

func TestNewLeaderChecksADrainOnceItKnowsTheDisks(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 3)
		site.electLeaderWithoutHeartbeats()
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: "a-0", Draining: true})
	})
}
