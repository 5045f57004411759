package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

const unconfirmedDisk = 99

// getTestEvidence puts each disk in a machine of its own.
func getTestEvidence(stored state.Shard) Evidence {
	evidence := Evidence{Node: fmt.Sprint("node-", uint64(stored.Disk)), Machine: stored.Disk.String()}
	if stored.Disk == unconfirmedDisk {
		evidence.Problem = "is unconfirmed"
	}
	return evidence
}

// newFragments places fragment i modulo 6 on disks[i].
func newFragments(disks ...cluster.DiskID) (fragments []state.Shard) {
	for index, disk := range disks {
		fragments = append(fragments, state.Shard{
			ID: cluster.ShardID(index + 1), Disk: disk, Fragment: uint8(index % cluster.NarrowFragments), Stripe: &cluster.Stripe{ID: 1},
		})
	}
	return fragments
}

func TestOnlyConfirmedDistinctShardsOnDistinctMachinesCount(t *testing.T) {
	const safe = -1
	for name, test := range map[string]struct {
		shards         []state.Shard
		expectedCount  int
		expectedReason string
	}{
		"two replicas":               {[]state.Shard{{ID: 1, Disk: 1}, {ID: 2, Disk: 2}}, safe, ""},
		"no replica":                 {nil, 0, "2 of 2 copies are on no known disk"},
		"unconfirmed replica":        {[]state.Shard{{ID: 1, Disk: 1}, {ID: 2, Disk: unconfirmedDisk}}, 1, "on node node-99 is unconfirmed"},
		"damaged replica":            {[]state.Shard{{ID: 1, Disk: 1}, {ID: 2, Disk: 2, Damaged: true}}, 1, "is damaged"},
		"one replica reported twice": {[]state.Shard{{ID: 1, Disk: 1}, {ID: 1, Disk: 2}}, 1, "duplicate"},
		"replicas on one machine":    {[]state.Shard{{ID: 1, Disk: 1}, {ID: 2, Disk: 1}}, 1, "share a machine"},
		"clone beside two replicas":  {[]state.Shard{{ID: 1, Disk: 1}, {ID: 1, Disk: 2}, {ID: 2, Disk: 1}}, safe, ""},
		"six fragments":              {newFragments(1, 2, 3, 4, 5, 6), safe, ""},
		"three fragments confirmed":  {newFragments(1, 2, 3, unconfirmedDisk, unconfirmedDisk, unconfirmedDisk), 3, "is unconfirmed"},
		"stripe on two machines":     {newFragments(1, 1, 1, 2, 2, 2), 4, "share a machine"},
		"duplicate hides no sharing": {newFragments(1, 2, 2, 3, 4, 5, 6), 5, "share a machine"},
	} {
		t.Run(name, func(t *testing.T) {
			underReplication := AssessVolume(&state.Volume{Shards: test.shards}, getTestEvidence)
			if test.expectedCount == safe {
				require.Nil(t, underReplication)
				return
			}
			require.NotNil(t, underReplication)
			require.Equal(t, test.expectedCount, underReplication.ReadableCount)
			require.Contains(t, underReplication.Reason, test.expectedReason)
		})
	}
}
