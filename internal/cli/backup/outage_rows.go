package backup

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// A site acknowledges a write of the other group before that one has logged it. If the link then fails, that group logs its outbox
// with a protocol.LoggedOutage. Complete logs have each acknowledged write without that flag, so only incomplete ones need those rows.

// outageBatch has rows of one page of a log of site, with one protocol.LoggedOutage.
type outageBatch struct {
	protocol.LoggedOutage
	site cluster.Site
	rows []protocol.TableRow
}

// outageRows is filled by the first pass over the logs, and filtered by the later ones.
type outageRows struct {
	batches []*outageBatch
	// isCollected is set after the first pass, and isSelected once the restore replays the remaining batches.
	isCollected, isSelected bool
}

// takeRows returns the confirmed rows of a page of a log of site.
func (o *outageRows) takeRows(site cluster.Site, rows []protocol.TableRow) (confirmedRows []protocol.TableRow) {
	var batch *outageBatch
	for _, row := range rows {
		switch outage := row.Outage; {
		case outage == nil:
			if confirmedRows = append(confirmedRows, row); o.isCollected && !o.isSelected {
				o.dropSupersededBatches(row)
			}
		case !o.isCollected && string(row.Key) != protocol.LossAcceptanceKey:
			if batch == nil || batch.RowVersion != outage.RowVersion || !batch.Bounds.Equals(outage.Bounds) {
				batch = &outageBatch{LoggedOutage: *outage, site: site}
				o.batches = append(o.batches, batch)
			}
			row.Outage = nil
			batch.rows = append(batch.rows, row)
		}
	}
	return confirmedRows
}

// dropSupersededBatches drops those that a confirmed write of their group follows. That group has logged them again, or lost them.
func (o *outageRows) dropSupersededBatches(confirmed protocol.TableRow) {
	o.batches = slices.DeleteFunc(o.batches, func(batch *outageBatch) bool {
		return batch.site == getHomeSite(confirmed) && batch.RowVersion < confirmed.Version && batch.Bounds.Overlaps(getLoggedBounds(confirmed))
	})
}
