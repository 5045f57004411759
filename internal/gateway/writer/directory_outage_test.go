package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
)

func TestOnlyAManifestNeedsTheDirectory(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.runLocked(func() { f.directoryErr = errcode.Errorf(errcode.Unavailable, "injected outage") })
		f.appendDurably(1000)
		builder := needletest.NewRecordBuilder([]byte("manifest"), "")
		defer builder.Release()
		builder.Header.Kind = needle.KindManifest
		_, err := f.Append(t.Context(), builder)
		require.Equal(t, errcode.Unavailable, errcode.GetCode(err), "error: %v", err)
	})
}
