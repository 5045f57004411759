package table

import (
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// ReadGarbage returns this member's first rows of the garbage queue whose keys have prefix and are at least start.
func (t *Table) ReadGarbage(prefix, start []byte) (rows []protocol.TableRow, hasMore bool, err error) {
	if m := t.member.Load(); m != nil {
		err = m.viewState(func(view state.View) (err error) {
			rows, hasMore, err = view.ScanRows(protocol.TableScan{Prefix: prefix, Start: start, Limit: maxGarbageBatchRows}, maxGarbageBatchBytes)
			return err
		})
	}
	return rows, hasMore, err
}
