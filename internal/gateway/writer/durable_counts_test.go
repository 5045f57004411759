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

func (f *fixture) CommitManifest(_ context.Context, count metadata.DurableCount) (err error) {
	f.runLocked(func() {
		if err = f.directoryErr; err == nil {
			f.committedCounts = append(f.committedCounts, count)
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
