package admin

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestStatusShowsTheUsedShareAndTheJobsThatWaitForSpace(t *testing.T) {
	site := convertSite(protocol.SiteStatus{UsedShare: new(0.953), Jobs: protocol.JobSummary{NoSpaceCounts: map[string]int{"repair": 24, "drain": 0}}})
	var text strings.Builder
	require.NoError(t, Status{Sites: [2]Site{site}}.WriteText(&text))
	require.Regexp(t, `space +95% full, [^%]*\n`, text.String(), "site b has reported no share")
	require.Regexp(t, `needs space +24 repair +none`, text.String())
	encoded, err := json.Marshal(site)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"used_share":0.953`)
	require.Contains(t, string(encoded), `"waiting_for_space":{"drain":0,"repair":24}`)
}
