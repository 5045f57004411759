package admin

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/mipic/haystore/internal/protocol"
)

// NameTable is a site's group of the name table.
type NameTable struct {
	Leader string `json:"leader"`
	// Problem says why the group refuses reads or writes.
	Problem     string `json:"problem,omitempty"`
	Rows        int64  `json:"rows"`
	StoredBytes int64  `json:"stored_bytes"`
	// MaxBytes is the StoredBytes from which new names are refused.
	MaxBytes int64 `json:"max_bytes"`
	// Lost is true while the group needs the other site or "admin accept-name-loss" to serve.
	Lost bool `json:"lost,omitempty"`
}

func convertNameTable(status *protocol.TableStatus) *NameTable {
	if status == nil {
		return nil
	}
	return &NameTable{
		Leader: status.Leader, Problem: cmp.Or(status.Problem, status.WriteProblem), Rows: status.RowCount, StoredBytes: status.StoredBytes, MaxBytes: status.MaxBytes,
		Lost: status.HasLostNames,
	}
}

// addNameTables adds nothing for a cluster that stores no name.
func addNameTables(table Table, groups ...*NameTable) {
	cells, hasRows := []string{"names"}, false
	for _, group := range groups {
		switch hasRows = hasRows || group != nil && (group.Rows > 0 || group.Lost); {
		case group == nil:
			cells = append(cells, "?")
		case group.Problem != "":
			cells = append(cells, fmt.Sprintf("%s rows, UNAVAILABLE", humanize.Comma(group.Rows)))
		default:
			cells = append(cells, fmt.Sprintf("%s rows, %d%% full", humanize.Comma(group.Rows), 100*group.StoredBytes/max(group.MaxBytes, group.StoredBytes, 1)))
		}
	}
	if hasRows {
		table.AddRow(cells...)
	}
}
