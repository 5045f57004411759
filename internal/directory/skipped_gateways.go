package directory

import (
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

// findUnreplayedLog returns protocol.LocateDeletedResponse.UnreplayedLog.
func (l *leader) findUnreplayedLog(view state.View, volume *state.Volume) (string, error) {
	if !l.mayPredateDirectory(volume) {
		return "", nil
	}
	for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		if names, err := view.ListUnreplayedGateways(site); err != nil {
			return "", err
		} else if len(names) > 0 {
			return fmt.Sprintf("the restore skipped gateway %s, whose logs may name copies and takedowns: start it with this build and enable_gateway = true, "+
				"or if it is gone, run \"admin remove-node %[1]s --only-site %s\"", names[0], site), nil
		}
	}
	return "", nil
}

func (l *leader) isGatewayUnreplayed(name string) bool {
	var names []string
	err := l.state.View(func(view state.View) (err error) {
		names, err = view.ListUnreplayedGateways(l.options.Endpoint.Site)
		return err
	})
	return err == nil && slices.Contains(names, name)
}

// isAllocatedAfterRestore reports whether one of the two current directories has allocated the volume since this one's import.
func (l *leader) isAllocatedAfterRestore(volume *state.Volume) bool {
	meta, incarnation := l.state.GetMeta(), volume.Volume.ID.GetIncarnation()
	return (incarnation == meta.Incarnation || incarnation == meta.Peer) && volume.Volume.WriterProcess != 0 && volume.Volume.CreatedUnix >= meta.RebuiltUnix
}
