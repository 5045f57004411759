package model_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

// listDeletedWorlds returns volumes whose needles are all deleted: before the sites drop them, and after, with an old disk
// that brings a write replica back.
func listDeletedWorlds(faultBudget int) map[string]*world {
	worlds := map[string]*world{}
	for _, machineCount := range []int{4, maxMachines} {
		deleted := newHealedWorld(machineCount, true, faultBudget)
		deleted.deleted = newPrefixMask(acknowledgedCount)
		dropped := *deleted
		dropped.healInFixedOrder()
		siteA := &dropped.sites[0]
		siteA.replaceFiles(&siteA.machines[0], getOldImage(&siteA.machines[0]))
		worlds[fmt.Sprintf("deleted, %d machines", machineCount)], worlds[fmt.Sprintf("dropped, %d machines", machineCount)] = deleted, &dropped
	}
	return worlds
}

func TestDroppedVolumeStaysErasedThroughEverySequenceOfFaults(t *testing.T) {
	dropped := listDeletedWorlds(0)["dropped, 4 machines"]
	require.True(t, dropped.sites[0].syncRecord.IsSummary && dropped.sites[1].syncRecord.IsSummary)
	searchWithinBounds(t, listDeletedWorlds, bound{1, false}, bound{2, true})
}

// Three write replicas are rolled back to one needle, which is deleted. The stopped one has a second needle.
func TestModelFindsTheLossFromDroppingAProvisionalVolume(t *testing.T) {
	t.Parallel()
	w := listCrashedWorlds(0)["stopped, rolled back; rolled back, rolled back"]
	w.deleted, w.hasFixedOrder = newPrefixMask(1), true
	w.healInFixedOrder()
	require.True(t, w.sites[cluster.SiteB].isEmpty && w.sites[cluster.SiteB].shardCount == 0)
	rules := currentRules
	_, err := exploreWorld(new(*w), rules)
	require.NoError(t, err)

	w.sites[cluster.SiteB].editRecord((*state.Volume).ReduceToSummary)
	rules.soughtViolation = unsafeRemoval
	_, err = exploreWorld(w, rules)
	require.ErrorContains(t, err, unsafeRemoval)
}
