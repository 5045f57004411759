package writer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The records that a fault has delayed stay pending after it, as they do during a TCP retransmission backoff.
func TestNewVolumeAvoidsTheStoreThatStalledLast(t *testing.T) {
	const storeCount = 4
	for combination := range storeCount * storeCount * storeCount {
		first, second, third := combination%storeCount, combination/storeCount%storeCount, combination/storeCount/storeCount
		if first == second || second == third || first == third {
			continue
		}
		t.Run(fmt.Sprint(first, second, third), func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, f *fixture) {
				f.storesPerSite = storeCount
				f.openBothVolumes()
				for _, index := range []int{first, second, third} {
					store := fmt.Sprint("b", index)
					f.setFault(storeFault{extraDelay: 20 * time.Second}, store)
					require.Zero(t, countSlowerThan(f.appendImages(3, time.Second), time.Second), store)
					f.setFault(storeFault{}, store)
				}
			})
		})
	}
}
