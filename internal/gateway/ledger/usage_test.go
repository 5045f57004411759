package ledger

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

func TestUsageRangeIsRepeatedUnchangedUntilItsReportSucceeds(t *testing.T) {
	var ranges []metadata.UsageRange
	f := &fixture{reportErr: errors.New("the response is lost")}
	f.Ledger = New(1, func(_ context.Context, report protocol.OutcomeReport) error {
		ranges = report.Counts[0].Usage
		return f.reportErr
	})
	f.startAppend(0, 1).RecordOutcome(true)
	f.startAppend(2).RecordOutcome(false)
	part := f.NewEntry(metadata.UploadOrigin{PartGroup: 1})
	part.AddAttempt(newID(3))
	part.RecordOutcome(true)
	f.sendOneReport()
	f.startAppend(4).RecordOutcome(true)
	f.reportErr = nil
	f.sendOneReport()
	oneObject := []metadata.UsageCounter{{Usage: metadata.Usage{ObjectCount: 1}}}
	require.Equal(t, []metadata.UsageRange{{End: 4, Counters: oneObject}, {End: 5, Counters: oneObject}}, ranges)
	require.Empty(t, f.usage)
}
