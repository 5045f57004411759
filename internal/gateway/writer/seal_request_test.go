package writer

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

func requestSeal(volume volumeStatus) {
	volume.log.RecordProgress(cluster.SiteB, 0, 0, protocol.ErrSealRequested)
}

func TestSealRequestReplacesVolumesWithoutDelayingAnUpload(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		var requests sync.WaitGroup
		requests.Go(func() {
			time.Sleep(100 * time.Millisecond)
			for _, volume := range f.images.listVolumes() {
				requestSeal(volume)
			}
		})
		require.Zero(t, countSlowerThan(f.appendImages(200, 5*time.Millisecond), roundTrip+syncTime))
		requests.Wait()
		f.assertVolumeCounts(4, 2)
		f.runLocked(func() {
			require.Equal(t, 201, f.recordCount, "no upload is repeated")
			require.Contains(t, f.requests[2].Avoid[cluster.SiteB], "b0")
			require.Equal(t, []bool{false, true}, []bool{f.requests[2].Spare, f.requests[3].Spare})
		})
	})
}

func TestVolumeOutlastsASealRequestUntilItHasASuccessor(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.runLocked(func() { f.directoryErr = errcode.Errorf(errcode.SiteFull, "site b is full") })
		requestSeal(f.images.listVolumes()[0])
		for _, appended := range f.appendImages(30, 100*time.Millisecond) {
			require.EqualValues(t, 1, appended.key.Volume)
		}
		f.runLocked(func() { f.directoryErr = nil })
		require.EqualValues(t, 3, f.appendImages(30, 100*time.Millisecond)[29].key.Volume)
		f.assertVolumeCounts(3, 1)
	})
}
