package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/mipic/haystore/internal/protocol"
)

// NameTable is a site's name table. With several ranges, Leader is the first one's, and the sizes are the fullest one's.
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
	// The other fields are set from the first table server or split on. A degraded range lacks a replica.
	RangeCount    int           `json:"ranges,omitempty"`
	DegradedCount int           `json:"degraded_ranges,omitempty"`
	MovingCount   int           `json:"moving_ranges,omitempty"`
	Servers       []TableServer `json:"servers,omitempty"`
}

// TableServer is a process of "haystore table".
type TableServer struct {
	Name         string `json:"name"`
	Machine      string `json:"machine"`
	Rack         string `json:"rack,omitempty"`
	Live         bool   `json:"live"`
	Draining     bool   `json:"draining,omitempty"`
	ReplicaCount int    `json:"replicas"`
	LeaderCount  int    `json:"leaders"`
}

func convertNameTable(status *protocol.TableStatus) *NameTable {
	if status == nil {
		return nil
	}
	converted := &NameTable{
		Leader: strings.TrimPrefix(status.Leader, protocol.TableServerPrefix), Problem: cmp.Or(status.Problem, status.WriteProblem), Rows: status.RowCount, StoredBytes: status.StoredBytes, MaxBytes: status.MaxBytes,
		Lost: status.HasLostNames, RangeCount: status.RangeCount, DegradedCount: status.DegradedCount, MovingCount: status.MovingCount,
	}
	for _, listed := range status.Servers {
		server := listed.Server
		converted.Servers = append(converted.Servers, TableServer{
			Name: server.Name, Machine: server.Machine, Rack: server.Rack, Live: listed.IsLive, Draining: server.IsDraining,
			ReplicaCount: listed.ReplicaCount, LeaderCount: listed.LeaderCount,
		})
	}
	return converted
}

// addTableRanges adds nothing unless a directory records ranges.
func addTableRanges(table Table, groups ...*NameTable) {
	cells, hasRanges := []string{"name ranges"}, false
	for _, group := range groups {
		if group == nil {
			cells = append(cells, "?")
			continue
		}
		liveServers := slices.DeleteFunc(slices.Clone(group.Servers), func(server TableServer) bool { return !server.Live })
		cells = append(cells, fmt.Sprintf("%d (%d degraded, %d moving), %d/%d table servers", max(group.RangeCount, 1), group.DegradedCount, group.MovingCount, len(liveServers), len(group.Servers)))
		hasRanges = hasRanges || group.RangeCount > 0
	}
	if hasRanges {
		table.AddRow(cells...)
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
