package model_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/sealing"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// runningStoreFaults shorten a write replica under the process that created it.
var runningStoreFaults = []outcome{
	{"rolled back with its memory", func(_ *site, m *machine) {
		m.syncedCount = 0
		m.appendNeedles(1)
	}},
	{"old disk added again", func(_ *site, m *machine) { m.files[0], m.needsInventory = getOldImage(m), true }},
}

// listShortenedWorlds combines each of runningStoreFaults, in either site, with an outcome of the other write replicas.
func listShortenedWorlds(faultBudget int) map[string]*world {
	worlds := map[string]*world{}
	for _, fault := range runningStoreFaults {
		for id := range cluster.Site(2) {
			for _, intact := range outcomes[:3] {
				for _, remote := range outcomes {
					w := newOpenWorld(4)
					s, peer := &w.sites[id], &w.sites[id.GetPeer()]
					fault.apply(s, &s.machines[0])
					s.machines[0].isShortened = true
					intact.apply(s, &s.machines[1])
					remote.apply(peer, &peer.machines[0])
					remote.apply(peer, &peer.machines[1])
					w.faultBudget = faultBudget
					worlds[fmt.Sprintf("%s: %s, %s; %s", id, fault.name, intact.name, remote.name)] = w
				}
			}
		}
	}
	return worlds
}

func TestReplicaShortenedUnderItsProcessLosesNoNeedle(t *testing.T) {
	searchWithinBounds(t, listShortenedWorlds, bound{0, true})
}

func TestModelFindsTheLossIfOneCountIsExact(t *testing.T) {
	t.Parallel()
	rules := currentRules
	rules.decideSeal = func(w *world, id cluster.Site, results sealing.FenceResults) *state.SealVolume {
		command := currentRules.decideSeal(w, id, results)
		if first := results[cluster.SiteA][0].Responses[0]; first.LengthSource == protocol.Authoritative {
			command.FinalLength, command.IsExact = &first.NeedleCount, true
		}
		return command
	}
	_, err := exploreWorld(listShortenedWorlds(0)["a: rolled back with its memory, running; running"], rules)
	require.ErrorContains(t, err, "acknowledged needle")
}
