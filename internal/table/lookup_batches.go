package table

import (
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// readLookups answers protocol.TableRead.Lookups. It defers each that would have to wait, since the others would wait with it.
func (m *member) readLookups(view state.View, meta state.Meta, lookups []protocol.ObjectLookup, response *protocol.TableReadResponse) error {
	response.Rows, response.FenceTags = make([]protocol.TableRow, len(lookups)), make([]string, len(lookups))
	byteCount := 0
	for index, lookup := range lookups {
		if !meta.Bounds.ContainsKey(lookup.Key) || byteCount > maxScanBytes {
			response.DeferredIndexes = append(response.DeferredIndexes, index)
			continue
		}
		m.load.recordRequest(lookup.Key, lookupCost)
		keys, rows, err := readKeys(view, [][]byte{lookup.Key, lookup.FenceKey}, true)
		if err != nil {
			return err
		}
		recent, err := m.listRecentPrefixes(view, meta, protocol.TableRead{Keys: keys}, rows)
		if err != nil {
			return err
		}
		if _, isUnprobed := findUnprobedRow(keys, rows); isUnprobed || len(recent.Prefixes) > 0 {
			response.DeferredIndexes = append(response.DeferredIndexes, index)
		} else {
			response.Rows[index], response.FenceTags[index], byteCount = rows[0], rows[1].Tag, byteCount+estimateRowBytes(rows[0])
		}
	}
	return nil
}
