package ledger

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

func TestUsageBehindAnUnfinishedUploadIsReported(t *testing.T) {
	const tenant, size = 7, 100
	var last protocol.OutcomeReport
	f := &fixture{reportErr: errors.New("no quorum")}
	f.Ledger = New(1, func(_ context.Context, report protocol.OutcomeReport) error {
		last = report
		return f.reportErr
	})
	slow, fast, id := f.startAppend(0), f.NewEntry(metadata.UploadOrigin{}), newID(1)
	id.Tenant, id.Size = tenant, size
	fast.AddAttempt(id)
	fast.RecordOutcome(true)
	f.sendOneReport()
	require.EqualValues(t, size, f.GetUnreportedBytes(tenant))

	f.reportErr = nil
	f.sendOneReport()
	expected := []metadata.UsageCounter{{Key: metadata.UsageKey{Tenant: tenant}, Usage: metadata.Usage{ObjectCount: 1, ByteCount: size}}}
	require.Equal(t, []protocol.UnsettledUsage{{Start: id.Needle, Counters: expected}}, last.UnsettledUsage)
	require.Empty(t, last.Counts[0].Usage)
	require.Zero(t, f.GetUnreportedBytes(tenant))

	slow.RecordOutcome(false)
	f.sendOneReport()
	require.Empty(t, last.UnsettledUsage)
	require.Equal(t, expected, last.Counts[0].Usage[0].Counters)
}
