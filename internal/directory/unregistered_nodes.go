package directory

import (
	"errors"
	"slices"

	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
)

// listUnregisteredNodes returns the value of protocol.SiteStatus.UnregisteredNodes.
func (l *leader) listUnregisteredNodes() (names []string, err error) {
	site := l.options.Endpoint.Site
	err = l.state.View(func(view state.View) error {
		ids, idsErr := l.listUnregisteredDisks(view, &state.Volume{}) // the zero volume predates any rebuild
		disks, disksErr := view.SelectDepartedDisks(site, ids)
		for _, disk := range disks {
			if !disk.IsDestroyed {
				names = append(names, disk.Node)
			}
		}
		stores, storesErr := view.ListSkippedStores()
		for _, store := range stores {
			if store.Site == site && !store.IsSettled {
				names = append(names, store.Name)
			}
		}
		gateways, gatewaysErr := view.ListUnreplayedGateways(site)
		names = append(names, gateways...)
		return errors.Join(idsErr, disksErr, storesErr, gatewaysErr)
	})
	l.state.ReadTopology(func(topology *replicated.Topology) {
		names = slices.DeleteFunc(names, func(name string) bool {
			_, isRegistered := topology.Nodes[name]
			return isRegistered
		})
	})
	slices.Sort(names)
	return slices.Compact(names), err
}
