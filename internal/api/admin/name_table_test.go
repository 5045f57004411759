package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusSaysThatSeveralRangesHaveNoBackup(t *testing.T) {
	formatRanges := func(rangeCount int) string {
		var text strings.Builder
		table := NewTable(&text)
		addTableRanges(table, nil, &NameTable{RangeCount: rangeCount})
		require.NoError(t, table.Flush())
		return text.String()
	}
	require.NotContains(t, formatRanges(1), "name backups")
	require.Regexp(t, "name backups +IMPOSSIBLE", formatRanges(2))
}
