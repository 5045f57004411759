package gateway

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestTusOffsetDoesNotDecreaseAfterARecordedLoss(t *testing.T) {
	f := newSlotFixture(t)
	f.stores[0].registerFault.Store(new(registerFault(failAllCalls)))
	location := f.createTusUpload(signedurl.UploadsPath)
	f.setRegisterFault(nil)
	f.stores[2].registerFault.Store(new(registerFault(failChunkRecords)))
	f.sendFirstPatch(location, "1").requireOffset(t, 1)

	lossEpoch := uint64(time.Now().UnixMilli())
	layout := &metadata.RegisterLayout{Revision: lossEpoch, Epochs: []uint64{1, lossEpoch}, Members: slices.Clone(f.objects.Registers.GetLayout().Members)}
	for index, store := range f.stores[:2] {
		store.registers.Store(f.newReadyTable())
		layout.Members[index].EndEpoch, layout.Members[index].IsLost = lossEpoch, true
		layout.Members = append(layout.Members, metadata.RegisterMember{Name: store.node.Name, Endpoint: store.node.Endpoint, FirstEpoch: lossEpoch})
	}
	f.objects.Registers.SetLayout(layout)
	head := f.sendRequest(http.MethodHead, location, nil, headerTusResumable, tusVersion)
	require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, head.status)
	knownbug.ExpectFailure(t, "stale-tus-state-after-loss", func(t require.TestingT) {
		require.NotEqual(t, "0", head.header.Get(headerUploadOffset))
	})
}
