package native

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/gateway/resumable"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// loseTwoRegisterLogs empties the tables of stores 0 and 1, and records that in the gateway's layout.
func (f *fixture) loseTwoRegisterLogs(lostAt time.Time) {
	lossEpoch := uint64(lostAt.UnixMilli())
	layout := &metadata.RegisterLayout{Revision: lossEpoch, Epochs: []uint64{1, lossEpoch}, Members: slices.Clone(f.Objects.Registers.GetLayout().Members)}
	for index, store := range f.stores[:2] {
		store.registers.Store(f.newReadyTable())
		layout.Members[index].EndEpoch, layout.Members[index].IsLost = lossEpoch, true
		layout.Members = append(layout.Members, metadata.RegisterMember{Name: store.node.Name, Endpoint: store.node.Endpoint, FirstEpoch: lossEpoch})
	}
	f.Objects.Registers.SetLayout(layout)
}

func TestTusOffsetDoesNotDecreaseAfterARecordedLoss(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.stores[0].registerFault.Store(new(registerFault(failAllCalls)))
	location, completed := f.createTusUpload(signedurl.UploadsPath), f.createTusUpload(signedurl.UploadsPath)
	f.sendLastPatch(completed).requireOffset(t, 2)
	f.setRegisterFault(nil)
	f.stores[2].registerFault.Store(new(registerFault(failChunkRecords)))
	f.sendFirstPatch(location, "1").requireOffset(t, 1)
	inProgress, err := resumable.Open(t.Context(), f.Objects, strings.TrimPrefix(location, signedurl.UploadsPath+"/"))
	require.NoError(t, err)

	f.loseTwoRegisterLogs(time.Now())
	f.setRegisterFault(nil)
	for _, store := range f.stores {
		store.registers.Load().SetLayout(f.Objects.Registers.GetLayout())
	}
	require.Equal(t, http.StatusServiceUnavailable, f.sendRequest(http.MethodHead, location, nil, headerTusResumable, tusVersion).status)
	require.Equal(t, http.StatusServiceUnavailable, f.sendLastPatch(location).status)
	require.ErrorIs(t, inProgress.Terminate(t.Context()), register.ErrMayBeLost)
	require.Equal(t, "2", f.sendRequest(http.MethodHead, completed, nil, headerTusResumable, tusVersion).header.Get(headerUploadOffset))
	f.sendLastPatch(f.createTusUpload(signedurl.UploadsPath)).requireOffset(t, 2) // within protocol.ClockTolerance of the loss
}

func TestRepeatGetsNoRevokedIDAfterARecordedLoss(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.setRegisterFault(newLostAcceptFault())
	require.Equal(t, http.StatusServiceUnavailable, f.sendWithKey().status)
	f.stores[2].registerFault.Store(new(registerFault(func(request protocol.RegisterRequest, serve func() error) error {
		if record, _ := objects.DecodeRecord[map[int]any](request.Value, nil); record[7] != nil { // idempotencyState.RevocationCount
			return errInjectedHolderFailure
		}
		return serve()
	})))
	f.stores[0].registerFault.Store(nil)
	f.stores[1].registerFault.Store(nil)
	waittest.WaitUntil(t, "the revoked object is deleted", func() bool { return f.isAppendDeleted(0) })
	for _, store := range f.stores {
		store.failure.Store(errcode.ErrDeleted)
	}

	f.loseTwoRegisterLogs(time.Now())
	require.Equal(t, http.StatusServiceUnavailable, f.sendWithKey().status)
}

func TestGatewayWhoseClockIsAheadRefusesALostKey(t *testing.T) {
	f, siteTime := newIdempotencyFixture(t), time.Now().Add(-2*idempotencyLifetime)
	f.Objects.ExpiryClock.RecordSiteTime(siteTime.UnixMilli(), siteTime.UnixMilli())
	f.loseTwoRegisterLogs(siteTime)
	require.Equal(t, http.StatusServiceUnavailable, f.sendWithKey().status)
}
