package writer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
)

func (f *fixture) CommitManifest(ctx context.Context, count metadata.DurableCount) error {
	return f.ReportDurableCounts(ctx, []metadata.DurableCount{count})
}

func (f *fixture) ReportDurableCounts(_ context.Context, counts []metadata.DurableCount) (err error) {
	f.runLocked(func() {
		if err = f.directoryErr; err == nil {
			f.committedCounts = append(f.committedCounts, counts...)
		}
	})
	return err
}

func TestManifestIsCommittedBeforeItsAcknowledgement(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		builder := needletest.NewRecordBuilder([]byte("manifest"), "")
		defer builder.Release()
		builder.Header.Kind = needle.KindManifest
		f.runLocked(func() { f.directoryErr = errcode.Errorf(errcode.LinkDown, "injected election") })
		_, err := f.Append(t.Context(), builder)
		require.Equal(t, errcode.Unavailable, errcode.GetCode(err))
		f.runLocked(func() { require.Len(t, f.isDeleted, 1) })

		time.AfterFunc(5*time.Second, func() { f.runLocked(func() { f.directoryErr = nil }) })
		receipt, err := f.Append(t.Context(), builder)
		require.NoError(t, err)
		require.Equal(t, []metadata.DurableCount{{Volume: receipt.Needle.Volume, NeedleCount: receipt.Needle.Sequence + 1}}, f.committedCounts)
	})
}

func TestDurableCountIsReportedUntilTheDirectoryHasIt(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.runLocked(func() { f.directoryErr = errcode.Errorf(errcode.Overloaded, "injected overload") })
		last := f.appendImages(3, time.Second)[2].key
		time.Sleep(3 * countReportInterval)
		f.runLocked(func() { f.directoryErr, f.committedCounts = nil, nil })
		time.Sleep(3 * countReportInterval)
		f.runLocked(func() {
			require.Equal(t, []metadata.DurableCount{{Volume: last.Volume, NeedleCount: last.Sequence + 1}}, f.committedCounts)
		})
	})
}
