package fleet

import (
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
)

func (f *Fleet) findReplayInterval(name string) (interval metadata.ReplayInterval, err error) {
	// Only a directory that has imported another history has more than one key for each site.
	if len(f.options.State.GetMeta().Keys) <= 2 {
		return interval, nil
	}
	err = f.options.State.View(func(view state.View) error {
		interval, err = view.FindReplayInterval(f.options.Site, name)
		return err
	})
	return interval, err
}

// listReplayedGateways returns the record names of the unsettled gateways that have replayed their logs, are removed,
// or run without the gateway role and have nothing to replay.
func (f *Fleet) listReplayedGateways() (recordNames []string, err error) {
	var names []string
	err = f.options.State.View(func(view state.View) error {
		names, err = view.ListUnreplayedGateways(f.options.Site)
		return err
	})
	for _, name := range names {
		interval, err := f.findReplayInterval(name)
		if err != nil {
			return nil, err
		}
		f.readSite(func(topology *replicated.Topology, _ time.Time) {
			node, isRegistered := topology.Nodes[name]
			latest, hasHeartbeat := f.heartbeats[name]
			hasNoEntries := node.Node.URL == "" && hasHeartbeat && latest.disabledLogEndUnix <= interval.StartUnix
			if isRegistered && (node.Removed || hasNoEntries || interval.EndUnix != 0 && latest.replayedUnix == interval.EndUnix) {
				recordNames = append(recordNames, metadata.SkippedGatewayPrefix+name)
			}
		})
	}
	return recordNames, err
}
