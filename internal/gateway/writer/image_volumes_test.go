package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestOpenImageVolumesLetsALaterAppendSucceedWithoutADirectory(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		for range 2 { // the second call restarts the idle timeout
			f.OpenImageVolumes()
			time.Sleep(20 * time.Minute)
			f.assertVolumeCounts(2, 0)
		}
		f.runLocked(func() { f.directoryErr = errors.New("injected failure") })
		f.appendDurably(1)
	})
}

// The gateway completes a tus upload whose chunks went to other gateways.
func TestMarkerAppendSucceedsWithoutADirectoryAfterOnlyClips(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.appendDurably(2 << 20)
		f.runLocked(func() { f.directoryErr = errors.New("injected failure") })
		f.appendDurably(2 << 20)
		_, err := f.tryAppend(100)
		knownbug.ExpectFailure(t, "tus-marker-needs-default-volume", func(t require.TestingT) { require.NoError(t, err) })
	})
}
