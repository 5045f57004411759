package directory_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestReservationExcludesThePartnerUntilItEnds(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _, holders := startAuditedSite(t, 4)
		reserveHolder := func(index int, duration time.Duration) bool {
			return mustCall(site, protocol.CheckRestart, protocol.CheckRestartRequest{Name: holders[index].node.Name, Reservation: duration}).Safe
		}
		var isGranted [2]bool
		var calls sync.WaitGroup
		for index := range holders {
			calls.Go(func() { isGranted[index] = reserveHolder(index, time.Hour) })
		}
		calls.Wait()
		require.NotEqual(t, isGranted[0], isGranted[1])
		winner := slices.Index(isGranted[:], true)
		isPartnerSafe := func() bool { return reserveHolder(1-winner, 0) }

		site.stopDirectory()
		site.startMember(site.members[0])
		waittest.WaitUntil(t, "the new leader approves the reserved node", func() bool { return reserveHolder(winner, 0) })
		require.False(t, isPartnerSafe())

		holders[winner].restartWith(func() {})
		waittest.WaitUntil(t, "the restart has ended the reservation", isPartnerSafe)
		require.True(t, reserveHolder(winner, time.Hour))
		mustCall(site, protocol.ReleaseRestart, protocol.CheckRestartRequest{Name: holders[winner].node.Name})
		require.True(t, isPartnerSafe())
		require.True(t, reserveHolder(winner, time.Second))
		waittest.WaitUntil(t, "the reservation has expired", isPartnerSafe)
	})
}

func TestRackWithBothReplicasIsUnsafeToRestart(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume, holders := startAuditedSite(t, 4)
		for _, holder := range holders {
			holder.editLocked(func() { holder.node.Rack = "rack" })
			mustCall(site, protocol.Heartbeat, holder.newHeartbeat())
		}
		waittest.WaitUntil(t, "the check names the volume", func() bool {
			check, _ := callSite(site, protocol.CheckRestart, protocol.CheckRestartRequest{Rack: "rack"})
			return len(check.Reasons) == 2 && strings.Contains(check.Reasons[0], "one at a time") && strings.Contains(check.Reasons[1], volume.ID.String())
		})
		_, err := callSite(site, protocol.CheckRestart, protocol.CheckRestartRequest{Rack: "unknown"})
		require.Equal(t, errcode.Invalid, errcode.GetCode(err))
	})
}
