package directory

import (
	"fmt"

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
			return fmt.Sprintf("the restore skipped gateway %s, whose logs may name copies and takedowns: start it, or if it is gone, "+
				"run \"admin remove-node %[1]s --only-site %s\" (\"confirm-destroyed\" if the site has no such node)", names[0], site), nil
		}
	}
	return "", nil
}
