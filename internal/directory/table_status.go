package directory

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/mipic/haystore/internal/protocol"
)

// tableWarningPercent of the table's limit gives a warning.
const tableWarningPercent = 80

// listTableWarnings returns none while the table is empty and has lost no name, because nothing else depends on it.
func listTableWarnings(member protocol.MemberStatus) (warnings []protocol.Warning) {
	table := member.Table
	if table == nil || table.RowCount == 0 && !table.HasLostNames {
		return nil
	}
	addWarning := func(name, text string) {
		if text != "" {
			warnings = append(warnings, protocol.Warning{Node: name, Text: text})
		}
	}
	addWarning(member.Name, table.Problem)
	addWarning(member.Name, table.WriteProblem)
	if table.StoredBytes >= table.MaxBytes/100*tableWarningPercent {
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

// listTableObstacles is listMemberObstacles for a table that has rows. statuses has those of the members that answered.
func listTableObstacles(statuses map[string]protocol.MemberStatus, stopped []string) []string {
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
