package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestLeaderWithAnEmptyTableWarnsFromTheTablesOfOthers(t *testing.T) {
	voters := []protocol.DirectoryMember{{Name: "new", Voter: true, Live: true}, {Name: "old", Voter: true, Live: true}}
	listWarnings := func(ownTable *protocol.TableStatus, otherRowCount int64) []protocol.Warning {
		otherTable := &protocol.TableStatus{Leader: "old", Members: voters[1:], RowCount: otherRowCount, MaxBytes: 1 << 30}
		own := protocol.MemberStatus{Name: "new", Members: voters, Table: ownTable}
		return listWarningsOfEmptyTable(own, map[string]protocol.MemberStatus{"old": {Table: otherTable}})
	}
	for _, ownTable := range []*protocol.TableStatus{nil, {MaxBytes: 1 << 30}} {
		warnings := listWarnings(ownTable, 1)
		require.Len(t, warnings, 1)
		require.Equal(t, "new", warnings[0].Node)
		require.Contains(t, warnings[0].Text, "does not vote")
		require.Empty(t, listWarnings(ownTable, 0))
	}
	require.Empty(t, listWarnings(&protocol.TableStatus{Problem: "has no leader", MaxBytes: 1 << 30}, 0))
	require.Equal(t, []protocol.Warning{{Node: "new", Text: "has stopped"}}, listWarnings(&protocol.TableStatus{Problem: "has stopped"}, 0))
}
