package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// listSkippedStores returns the names of this site's unsettled ones.
func (f *Fleet) listSkippedStores() (names []string, err error) {
	err = f.options.State.View(func(view state.View) error {
		stores, err := view.ListSkippedStores()
		for _, store := range stores {
			if store.Site == f.options.Site && !store.IsSettled {
				names = append(names, store.Name)
			}
		}
		return err
	})
	return names, err
}

// findSkippedRestoreUnix returns protocol.HeartbeatResponse.SkippedRestoreUnix.
func (f *Fleet) findSkippedRestoreUnix(name string) (int64, error) {
	rebuiltUnix := f.options.State.GetMeta().RebuiltUnix
	if rebuiltUnix == 0 {
		return 0, nil
	}
	var isSkipped bool
	err := f.options.State.View(func(view state.View) error {
		stores, err := view.ListSkippedStores()
		for _, store := range stores {
			isSkipped = isSkipped || store.Site == f.options.Site && store.Name == name
		}
		return err
	})
	if !isSkipped {
		return 0, err
	}
	return rebuiltUnix, err
}

func (f *Fleet) checkSkippedStores() error {
	names, err := f.listSkippedStores()
	if len(names) == 0 {
		return err
	}
	return fmt.Errorf("%s that the restore skipped may hold unknown volumes, so no abandoned parts are collected: "+
		"start each with all its disks, or run \"admin remove-node --only-site %s\" for it: %q",
		english.Plural(len(names), "store", ""), f.options.Site, names[:min(len(names), protocol.MaxNamedFiles)])
}

func (f *Fleet) settleSkippedStores(ctx context.Context) error {
	names, err := f.listSkippedStores()
	f.readSite(func(topology *replicated.Topology, _ time.Time) {
		names = slices.DeleteFunc(names, func(name string) bool {
			node, isRegistered := topology.Nodes[name]
			latest, hasHeartbeat := f.heartbeats[name]
			return !isRegistered || !hasHeartbeat || len(latest.refusedDisks) > 0 || !topology.IsInventoried(node.Node)
		})
	})
	gatewayRecords, gatewayErr := f.listReplayedGateways()
	if names = append(names, gatewayRecords...); len(names) > 0 {
		_, err = f.options.State.Propose(ctx, state.SettleSkippedStores{Names: names})
	}
	return errors.Join(err, gatewayErr)
}
