package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAllocationMarksAFailedStoreAsFailing(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{isFailing: true}, "a0")
		f.appendImages(10, 20*time.Millisecond)
		f.runLocked(func() {
			request := f.requests[len(f.requests)-1]
			require.Equal(t, [2]int{1, 0}, request.FailingCounts)
			require.Equal(t, "a0", request.Avoid[0][0])
		})
	})
}
