package native

import (
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/resumable"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func failChunkRecords(request protocol.RegisterRequest, serve func() error) error {
	if state, _ := objects.DecodeRecord[resumable.State](request.Value, nil); state.LastChunk != "" {
		return errInjectedHolderFailure
	}
	return serve()
}

func (f *fixture) hasUnknownChunkLink() (isFound bool) {
	f.directories[0].withLock(func() {
		isFound = slices.ContainsFunc(f.directories[0].copyLinks, func(link metadata.CopyLink) bool {
			id, _ := objectid.Parse(link.CopyID)
			return id.Needle == link.Object && int64(id.ExpiresUnix) > time.Now().Add(resumable.Lifetime).Unix()
		})
	})
	return isFound
}

func TestChunkThatWasRecordedDespiteAnErrorIsKept(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	f.setRegisterFault(newLostAcceptFaultFor(func(record map[int]any) bool { return record[7] == uint64(1) })) // State.Offset
	f.sendFirstPatch(location, "1").requireError(t, http.StatusServiceUnavailable, "unavailable")
	f.setRegisterFault(nil)
	f.waitUntilSettled()
	require.False(t, f.isAppendDeleted(0))
	f.requireOnlyObject(f.startPatch(location, 1, "2").readResponse(), "12")
	require.False(t, f.hasUnknownChunkLink())
}

func TestKeyOfADeletedObjectRefusesOtherBytesWithTheSameChecksum(t *testing.T) {
	f := newIdempotencyFixture(t)
	sendBody := func(prefix string) response { // any bytes that end with their own CRC32C have the same one
		body := binary.LittleEndian.AppendUint32([]byte(prefix), needle.UpdateChecksum(0, []byte(prefix)))
		return f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader(string(body)), headerIdempotencyKey, localKey)
	}
	id, err := objectid.Parse(strings.TrimPrefix(sendBody("first").header.Get("Location"), objectsPath+"/"))
	require.NoError(t, err)
	f.pushTombstone(id.Needle)
	sendBody("other").requireError(t, http.StatusUnprocessableEntity, "idempotency_key_reused")
	sendBody("first").requireError(t, http.StatusGone, "object_deleted")
}

func TestStartingGatewayWaitsForTheSiteTimeOfATusRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	f.resetRegisters()
	defer time.AfterFunc(100*time.Millisecond, f.confirmClock).Stop() // the first heartbeat is late
	f.createTusUpload(signedurl.UploadsPath)
}

func TestStartingGatewayWaitsForTheSiteTimeOfAnUpload(t *testing.T) {
	for name, getPath := range map[string]func(*fixture) string{
		"signed path": func(f *fixture) string { return f.signLocalPath() },
		"ttl":         func(*fixture) string { return objectsPath + "?ttl=3600" },
	} {
		t.Run(name, func(t *testing.T) {
			f := newIdempotencyFixture(t)
			path, options := getPath(f), f.Options
			options.Registerer = nil
			f.stopGateway()
			f.startGateway(options)
			waittest.WaitUntil(t, "the gateway knows its site", f.Routes.IsReady)
			defer time.AfterFunc(100*time.Millisecond, f.confirmClock).Stop() // the first heartbeat is late
			f.parseCreated(f.sendWithToken(http.MethodPost, path, strings.NewReader("12")), []byte("12"))
		})
	}
}

func TestOvertakenRepeatIsDeletedWhileAHolderIsDown(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.stores[0].registerFault.Store(new(registerFault(failAllCalls)))
	body := strings.Repeat("1", 128<<10)
	late := f.dialGateway()
	late.beginUpload("Content-Length: 131072\r\nIdempotency-Key: "+localKey).sendText("%s", body[1:])
	waittest.WaitUntil(t, "the late request has prepared the slot", func() bool {
		return !slices.ContainsFunc(f.stores[1:3], func(store *fakeStore) bool {
			state, _ := store.serveRegister(t.Context(), protocol.RegisterRequest{Key: objects.DeriveRegisterKey("idempotency key", []byte(localKey)), Epoch: 1})
			return state.Promised == 0
		})
	})
	first := f.parseCreated(f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader(body), headerIdempotencyKey, localKey), []byte(body))
	require.Equal(t, first.id, f.parseCreated(late.sendText("1").readResponse(), []byte(body)).id)
	require.True(t, f.isAppendDeleted(1))
}

func TestPatchBeforeTheFirstHeartbeatDelaysNoErasure(t *testing.T) {
	f := newIdempotencyFixture(t)
	location, options := f.createTusUpload(signedurl.UploadsPath), f.Options
	f.stopGateway()
	options.Registerer = nil
	f.startGateway(options)
	waittest.WaitUntil(t, "the gateway knows its site", f.Routes.IsReady)
	now := f.Clock.GetWallTime().UnixMilli()
	f.Objects.ExpiryClock.RecordSiteTime(now, now) // as from the other site, without a cluster version
	f.setRegisterFault(failChunkRecords)
	f.sendFirstPatch(location, "1").requireError(t, http.StatusServiceUnavailable, "unavailable")
	f.setRegisterFault(nil)
	f.confirmClock()
	require.NotEmpty(t, f.sendLastPatch(location).header.Get(headerObjectID))
	require.False(t, f.hasUnknownChunkLink())
}
