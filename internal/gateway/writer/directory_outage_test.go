package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestManifestIsAppendedToAnOpenVolumeWithoutADirectory(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.runLocked(func() { f.directoryErr = errcode.Errorf(errcode.Unavailable, "injected outage") })
		f.appendDurably(1000)
		builder := needletest.NewRecordBuilder([]byte("manifest"), "")
		defer builder.Release()
		builder.Header.Kind = needle.KindManifest
		_, err := f.Append(t.Context(), builder)
		if err != nil {
			require.Equal(t, errcode.Unavailable, errcode.GetCode(err), "a refusal must be retryable; error: %v", err)
		}
		knownbug.ExpectFailure(t, "large-upload-needs-directory", func(t require.TestingT) { require.NoError(t, err) })
	})
}
