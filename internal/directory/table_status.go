package directory

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mipic/haystore/internal/protocol"
)

// tableWarningPercent of the table's limit gives a warning.
const tableWarningPercent = 80

func isTableInUse(table *protocol.TableStatus) bool {
	return table != nil && (table.RowCount > 0 || table.HasLostNames)
}

// fetchTableStatus returns the status of the site's group, and its warnings. It asks the other members if the leader's
// table is empty, as it is while it catches up or has stopped.
func (l *leader) fetchTableStatus(ctx context.Context, own protocol.MemberStatus) (*protocol.TableStatus, []protocol.Warning) {
	if table := own.Table; table != nil && table.RangeCount > 0 {
		return table, listRangeWarnings(table)
	} else if isTableInUse(table) {
		return own.Table, listTableWarnings(own)
	}
	ctx, cancel := context.WithTimeout(ctx, memberWarningTimeout)
	defer cancel()
	others := callVoters(ctx, l, protocol.GetMemberStatus, protocol.Empty{})
	return cmp.Or(selectTableSource(own, others), &own).Table, listWarningsOfEmptyTable(own, others)
}

// selectTableSource returns one of others whose table is in use, if possible its leader, or nil.
func selectTableSource(own protocol.MemberStatus, others map[string]protocol.MemberStatus) (source *protocol.MemberStatus) {
	for _, name := range slices.Sorted(maps.Keys(others)) {
		if other := others[name]; isTableInUse(other.Table) && (source == nil || other.Table.Leader == name) {
			source = &protocol.MemberStatus{Name: name, Members: own.Members, Table: other.Table}
		}
	}
	return source
}

// listWarningsOfEmptyTable returns none if the tables of others are empty too, because nothing else depends on them.
func listWarningsOfEmptyTable(own protocol.MemberStatus, others map[string]protocol.MemberStatus) (warnings []protocol.Warning) {
	source := selectTableSource(own, others)
	// A member that has stopped reports no limit, and cannot tell whether it has rows.
	if table := own.Table; table != nil && table.Problem != "" && (source != nil || table.MaxBytes == 0 && len(table.Members) == 0) {
		warnings = append(warnings, protocol.Warning{Node: own.Name, Text: table.Problem})
	}
	if source != nil {
		warnings = append(warnings, listTableWarnings(*source)...)
	}
	return warnings
}

// listRangeWarnings takes the summary of a directory that records ranges.
func listRangeWarnings(table *protocol.TableStatus) (warnings []protocol.Warning) {
	if isTableInUse(table) || table.Leader == "" {
		warnings = listTableWarnings(protocol.MemberStatus{Name: strings.TrimPrefix(table.Leader, protocol.TableServerPrefix), Table: table})
	}
	for _, server := range table.Servers {
		if !server.IsLive {
			warnings = append(warnings, protocol.Warning{Node: server.Server.Name, Text: fmt.Sprintf(
				"the table server has been silent for %s, and has %d replicas left; if it is gone for good, run \"haystore admin remove-node\"", server.Silence.Round(time.Second), server.ReplicaCount)})
		}
	}
	if table.DegradedCount > 0 {
		warnings = append(warnings, protocol.Warning{Text: fmt.Sprintf("%d of %d ranges of the name table lack a replica", table.DegradedCount, table.RangeCount)})
	}
	return warnings
}

// listTableWarnings requires a member.Table that is in use.
func listTableWarnings(member protocol.MemberStatus) (warnings []protocol.Warning) {
	table := member.Table
	addWarning := func(name, text string) {
		if text != "" {
			warnings = append(warnings, protocol.Warning{Node: name, Text: text})
		}
	}
	addWarning(member.Name, table.Problem)
	addWarning(member.Name, table.WriteProblem)
	if table.StoredBytes > 0 && table.StoredBytes >= table.MaxBytes/100*tableWarningPercent {
		addWarning(member.Name, fmt.Sprintf("the name table takes %s, and refuses new names from %s; raise table.max_size, or enlarge the disk",
			humanize.IBytes(uint64(table.StoredBytes)), humanize.IBytes(uint64(table.MaxBytes))))
	}
	for _, process := range member.Members {
		if process.Voter && process.Live && !slices.ContainsFunc(table.Members, func(other protocol.DirectoryMember) bool {
			return other.Name == process.Name && other.Voter && other.Live
		}) {
			addWarning(process.Name, "its member of the name table does not vote; it is catching up, or its log says why not")
		}
	}
	return warnings
}

// listTableBlockers is listMemberBlockers for a table that has rows. statuses has those of the members that answered.
func listTableBlockers(statuses map[string]protocol.MemberStatus, stopped []string) []string {
	var members []protocol.DirectoryMember
	hasRows := false
	for name, status := range statuses {
		if status.Table != nil {
			if hasRows = hasRows || status.Table.RowCount > 0; status.Table.Leader == name {
				members = status.Table.Members
			}
		}
	}
	voterCount, liveCount := 0, 0
	for _, member := range members {
		if member.Voter {
			voterCount++
		}
		if table := statuses[member.Name].Table; member.Voter && member.Live && !slices.Contains(stopped, member.Name) && table != nil && table.Leader != "" {
			liveCount++
		}
	}
	switch {
	case !hasRows || liveCount > voterCount/2:
		return nil
	case voterCount == 0:
		return []string{"the name table has no leader"}
	}
	return []string{fmt.Sprintf("%d other voting members of the name table are live and not reserved, and a quorum is %d", liveCount, voterCount/2+1)}
}
