package ledger

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// fixture is a ledger of one volume, and what its directory has committed.
type fixture struct {
	*Ledger
	reportErr    error
	settledCount cluster.Sequence
	reportedIDs  []string
}

func newFixture() *fixture {
	f := &fixture{}
	f.Ledger = New(1, func(_ context.Context, report protocol.OutcomeReport) error {
		if len(report.Needles) > protocol.MaxOutcomeBatch {
			return errors.New("report exceeds MaxOutcomeBatch")
		}
		if f.reportErr == nil {
			f.settledCount = max(f.settledCount, report.Counts[0].NeedleCount)
			for _, needle := range report.Needles {
				f.reportedIDs = append(f.reportedIDs, needle.ID)
			}
		}
		return f.reportErr
	})
	return f
}

func newID(sequence int) objectid.ID {
	return objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: cluster.Sequence(sequence)}, MediaCode: 1}
}

func (f *fixture) startAppend(sequences ...int) *Entry {
	entry := f.NewEntry(metadata.UploadOrigin{})
	for _, sequence := range sequences {
		entry.AddAttempt(newID(sequence))
	}
	return entry
}

func (f *fixture) sendOneReport() {
	counts, needles := f.beginReport()
	f.finishReport(context.Background(), counts, needles)
}

func TestCountStopsAtTheFirstUploadInProgress(t *testing.T) {
	f := newFixture()
	f.startAppend(0).RecordOutcome(true)
	slow := f.startAppend(1)
	f.startAppend(2, 3).RecordOutcome(true)
	f.sendOneReport()
	require.EqualValues(t, 1, f.settledCount)
	slow.RecordOutcome(true)
	f.sendOneReport()
	require.EqualValues(t, 4, f.settledCount)
	require.Empty(t, f.reportedIDs)
	require.Empty(t, f.appendedCounts)
}

func TestCountStopsAtANeedleThatIsAddedAfterItsSuccessor(t *testing.T) {
	f := newFixture()
	f.startAppend(1).RecordOutcome(true)
	counts, needles := f.beginReport()
	f.startAppend(0)
	f.finishReport(t.Context(), counts, needles)
	require.Zero(t, f.settledCount)
}

func TestFailedUploadIsListedUntilItsReportCommits(t *testing.T) {
	f := newFixture()
	f.startAppend(1).RecordOutcome(false)
	for expectedCount, reportErr := 1, errors.New("injected failure"); expectedCount >= 0; expectedCount, reportErr = expectedCount-1, nil {
		f.reportErr = reportErr
		f.sendOneReport()
		unreported, err := f.ListUnreportedNeedles(t.Context(), protocol.Empty{})
		require.NoError(t, err)
		require.Len(t, unreported.Needles, expectedCount)
	}
	require.Equal(t, []string{newID(1).FormatUnsigned()}, f.reportedIDs)
	require.EqualValues(t, 2, f.settledCount)
}

func TestFullLedgerRefusesUploadsAndCoversOnlyReportedNeedles(t *testing.T) {
	f := newFixture()
	for sequence := range maxFailedCount {
		require.NoError(t, f.CheckCapacity())
		f.startAppend(sequence).RecordOutcome(false)
	}
	require.Error(t, f.CheckCapacity())
	_, err := f.ListUnreportedNeedles(t.Context(), protocol.Empty{})
	require.Error(t, err)
	for range maxFailedCount/protocol.MaxOutcomeBatch + 1 {
		f.sendOneReport()
		require.LessOrEqual(t, int(f.settledCount), len(f.reportedIDs))
	}
	require.EqualValues(t, maxFailedCount, f.settledCount)
	require.NoError(t, f.CheckCapacity())
}

func TestOneReportDrainsAFullLedger(t *testing.T) {
	f := newFixture()
	for sequence := range maxFailedCount {
		f.startAppend(sequence).RecordOutcome(false)
	}
	f.sendOneReport()
	require.Len(t, f.reportedIDs, maxFailedCount)
	require.EqualValues(t, maxFailedCount, f.settledCount)
	require.Zero(t, f.tenantFailedCounts[cluster.DefaultTenant])
}

func TestAcknowledgementIsReportedAfterADelayOrAtTheShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reports := make(chan protocol.OutcomeReport, 8)
		f := &fixture{Ledger: New(1, func(ctx context.Context, report protocol.OutcomeReport) error {
			reports <- report
			return ctx.Err()
		})}
		ctx, stop := context.WithCancel(t.Context())
		go f.Run(ctx)
		time.Sleep(reportDelay - time.Millisecond)
		f.startAppend(0).RecordOutcome(true)
		acknowledgedAt := time.Now()
		require.EqualValues(t, 1, (<-reports).Counts[0].NeedleCount)
		require.GreaterOrEqual(t, time.Since(acknowledgedAt), reportDelay)
		f.startAppend(1).RecordOutcome(true)
		stop()
		synctest.Wait()
		require.Len(t, reports, 1)
		require.EqualValues(t, 2, (<-reports).Counts[0].NeedleCount)
	})
}

func BenchmarkAcknowledgedAppend(b *testing.B) {
	f := newFixture()
	for sequence := 0; b.Loop(); sequence++ {
		f.startAppend(sequence).RecordOutcome(true)
	}
}

func TestAcknowledgedRetryStaysUntilItsRecordIsReported(t *testing.T) {
	f, retry := newFixture(), metadata.Retry{Writer: 7}
	for sequence, finalRetry := range []metadata.Retry{{}, retry} {
		entry := f.NewEntry(metadata.UploadOrigin{})
		entry.SetRetry(retry)
		entry.AddAttempt(newID(sequence))
		entry.SetRetry(finalRetry)
		entry.RecordOutcome(true)
	}
	f.reportErr = errors.New("injected failure")
	f.sendOneReport()
	unreported, err := f.ListUnreportedNeedles(t.Context(), protocol.Empty{})
	require.NoError(t, err)
	require.Equal(t, protocol.OutcomeReport{Writer: 1, Retries: []metadata.CopyLink{retry.NewLink(newID(1).FormatUnsigned(), 0)}}, unreported)
	require.Empty(t, f.ListUnsettledNeedles())
	f.reportErr = nil
	f.sendOneReport()
	require.EqualValues(t, 2, f.settledCount)
	require.Empty(t, f.entries)
}
