package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/protocol"
)

const maxKeptStripeWarnings = 20

// keptStripeTable has a warning for each examined volume whose surplus fragments stay for the decode of a lost needle.
type keptStripeTable map[cluster.VolumeID]string

func (t keptStripeTable) recordVolume(input *planner.Input) {
	var needle cluster.NeedleKey
	var nodes []string
	for _, stored := range input.Volume.Shards {
		if key, isFound := planner.FindNeedleAwaitingDecode(input.Volume, input.Tombstones, stored); isFound {
			needle, nodes = key, append(nodes, input.Disks[stored.Disk].Node)
		}
	}
	if len(nodes) == 0 {
		delete(t, input.Volume.Volume.ID)
		return
	}
	slices.Sort(nodes)
	t[needle.Volume] = fmt.Sprintf("fragments on %s may still decode the lost needle %s: until it is restored or deleted, they keep their deleted bytes, and a drain waits for them",
		strings.Join(slices.Compact(nodes), ", "), needle)
}

func (t keptStripeTable) addWarnings(status *protocol.SiteStatus) {
	for _, id := range slices.Sorted(maps.Keys(t))[:min(len(t), maxKeptStripeWarnings)] {
		status.Warnings = append(status.Warnings, protocol.Warning{Node: status.Directory.Name, Text: t[id]})
	}
}
