package table

import (
	"cmp"
	"context"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// ScanGarbage visits the objects in both sites' garbage queues, as this member has them.
func (t *Table) ScanGarbage(ctx context.Context, visit func(objectid.ID)) (err error) {
	m := t.member.Load()
	scan := protocol.TableScan{Prefix: []byte{protocol.GarbageKeyPrefix}, Limit: maxGarbageBatchRows}
	for hasMore := m != nil; hasMore && err == nil; err = cmp.Or(err, ctx.Err()) {
		var rows []protocol.TableRow
		err = m.viewState(func(view state.View) (err error) {
			rows, hasMore, err = view.ScanRows(scan, maxGarbageBatchBytes)
			return err
		})
		for _, row := range rows {
			for _, text := range row.ObjectIDs {
				if id, err := objectid.Parse(text); err == nil {
					visit(id)
				}
			}
			scan.Start = row.GetNextStart()
		}
	}
	return err
}
