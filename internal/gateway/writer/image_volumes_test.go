package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle"
)

// The gateway completes a tus upload whose chunks went to other gateways.
func TestMarkerAppendSucceedsWithoutADirectoryAfterOnlyOtherClasses(t *testing.T) {
	for name, appendObject := range map[string]func(*fixture){
		"clips": func(f *fixture) { f.appendDurably(2 << 20) },
		"expiring images": func(f *fixture) {
			builder := needle.NewRecordBuilder(0, "")
			defer builder.Release()
			builder.Header.ExpiresUnix = uint32(time.Now().AddDate(1, 0, 0).Unix())
			_, err := f.Append(f.t.Context(), builder)
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithWriter(t, func(_ *testing.T, f *fixture) {
				for range 2 { // the second append restarts the idle timeout
					appendObject(f)
					time.Sleep(20 * time.Minute)
					f.assertVolumeCounts(4, 0)
				}
				f.runLocked(func() { f.directoryErr = errors.New("injected failure") })
				appendObject(f)
				f.appendDurably(100)
			})
		})
	}
}
