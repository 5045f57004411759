package native

import (
	"fmt"
	"math"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/registerlayout"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// readAppend returns what the directory reads from the needle of a dead writer.
func (f *fixture) readAppend(index cluster.Sequence) metadata.UnacknowledgedNeedle {
	stored, _ := f.fakeWriter.stores[0].records.Load(cluster.NeedleKey{Volume: f.fakeWriter.volume, Sequence: index})
	record := stored.([]byte)
	header, err := needle.ParseHeader(record, 0)
	require.NoError(f.t, err)
	attributes, err := header.Layout.VerifyAttributes(header.Key, record[header.Layout.LocateAttributes().Offset:])
	require.NoError(f.t, err)
	return metadata.UnacknowledgedNeedle{ID: objectid.FromHeader(header).FormatUnsigned(), Origin: metadata.DecodeUploadOrigin(attributes.FindValue(needle.AttributeUploadOrigin))}
}

// isUnacknowledged reports whether the check of an erasure would get the append from the gateway or the directory.
func (f *fixture) isUnacknowledged(index cluster.Sequence) bool {
	unreported, err := f.Objects.Ledger.ListUnreportedNeedles(f.t.Context(), protocol.Empty{})
	require.NoError(f.t, err)
	f.directories[0].withLock(func() { unreported.Needles = append(unreported.Needles, f.directories[0].unacknowledged...) })
	expected := f.readAppend(index)
	return slices.ContainsFunc(unreported.Needles, func(needle metadata.UnacknowledgedNeedle) bool { return reflect.DeepEqual(needle, expected) })
}

func (f *fixture) findWinnerOfFirstAppend() []metadata.Duplicate {
	duplicates, err := f.Objects.FindWinners(f.t.Context(), []metadata.UnacknowledgedNeedle{f.readAppend(0)})
	require.NoError(f.t, err)
	return duplicates
}

func (f *fixture) setDirectoryFailing(isFailing bool) {
	f.directories[0].withLock(func() {
		if f.directories[0].deleteFailure = nil; isFailing {
			f.directories[0].deleteFailure = errcode.Errorf(errcode.Overloaded, "injected failure")
		}
	})
}

// crashBeforeProposal leaves append 0 live and unknown to its key's register, and replaces the gateway by one with an empty disk.
func (f *fixture) crashBeforeProposal(downtime time.Duration) {
	f.setDirectoryFailing(true)
	f.setRegisterFault(failAllCalls)
	require.Equal(f.t, http.StatusServiceUnavailable, f.sendWithKey().status)
	f.restartWithOptions(func(options *gateway.Options) {
		options.FS, options.Clock.ReadWallTime = vfs.NewMemory(), func() time.Time { return time.Now().Add(downtime) }
	})
	f.setRegisterFault(nil)
	f.setDirectoryFailing(false)
}

func TestNeedleOfACrashedUploadLeadsToTheWinnerOfItsKey(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.crashBeforeProposal(0)
	require.Empty(t, f.findWinnerOfFirstAppend(), "the key is undecided")
	repeat := f.uploadWithKey()
	require.False(t, f.isUnacknowledged(1))
	var isIrrevocable atomic.Bool
	f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
		if record, _ := objects.DecodeRecord[map[int]any](request.Value, nil); record != nil {
			isIrrevocable.Store(record[6] == nil) // idempotencyState.IsRevocable
		}
		return serve()
	})
	require.Equal(t, repeat.id.Needle, f.findWinnerOfFirstAppend()[0].Winner)
	require.True(t, isIrrevocable.Load())
	require.False(t, f.isAppendDeleted(0))
}

func TestNeedleThatMayBeAcknowledgedHasNoWinner(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"the key has the needle": func(f *fixture) { f.uploadWithKey() },
		"the key has expired":    func(f *fixture) { f.crashBeforeProposal(3 * idempotencyLifetime) },
		"the key is used again after its lifetime": func(f *fixture) {
			f.crashBeforeProposal(idempotencyLifetime)
			f.uploadWithKey()
		},
		"the key has other content": func(f *fixture) {
			f.crashBeforeProposal(0)
			f.parseCreated(f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("34"), headerIdempotencyKey, localKey), []byte("34"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newIdempotencyFixture(t)
			prepare(f)
			require.Zero(t, f.findWinnerOfFirstAppend()[0].Winner)
			require.False(t, f.isAppendDeleted(0))
		})
	}
}

// The needle may be recorded as the duplicate of a winner whose key has expired since.
func TestGatewayThatPausesForTheLifetimeOfAKeyDoesNotProposeItsNeedle(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.restartWithOptions(func(options *gateway.Options) {
		options.Clock.ReadInstant = func() clock.Instant {
			return clock.Clock{}.Now().Add(time.Duration(f.fakeWriter.appendCount.Load()) * idempotencyLifetime)
		}
	})
	require.Equal(t, http.StatusServiceUnavailable, f.sendWithKey().status)
}

func TestWithdrawnObjectIsUnacknowledgedWhileItsProofWaitsForAHolder(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
		record, _ := objects.DecodeRecord[map[int]any](request.Value, nil)
		if id, err := objectid.Parse(fmt.Sprint(record[1])); err == nil && id.Needle.Sequence == 0 { // idempotencyState.ObjectID
			return errInjectedHolderFailure
		}
		return serve()
	})
	f.stores[0].registerFault.Store(new(registerFault(failAllCalls)))
	f.sendWithKey().requireError(t, http.StatusServiceUnavailable, "unavailable")
	f.uploadWithKey()
	require.True(t, f.isUnacknowledged(0))
	require.False(t, f.isAppendDeleted(0))
	f.setRegisterFault(nil)
	waittest.WaitUntil(t, "the duplicate is deleted", func() bool { return f.isAppendDeleted(0) })
}

func TestRestoreFindsAnUnacknowledgedNeedleInTheGatewaysLog(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.setRegisterFault(failAllCalls)
	require.Equal(t, http.StatusServiceUnavailable, f.sendWithKey().status)
	expected := protocol.OutcomeReport{Needles: []metadata.UnacknowledgedNeedle{f.readAppend(0)}}.ListLinks()[0]
	waittest.WaitUntil(t, "the log has the needle's link", func() bool {
		page, err := f.Trash.Log.ReadRestorePage(protocol.ListGatewayRecordsRequest{
			ListDeletesRequest: protocol.ListDeletesRequest{BeforeUnixMilli: math.MaxInt64}, CopyLinkLogName: protocol.CopyLogName,
		})
		return err == nil && slices.Contains(page.CopyLinks, expected)
	})
}

func TestDuplicateOfARepeatDuringADirectoryOutageIsLinkedAndDeletedAfterwards(t *testing.T) {
	f := newIdempotencyFixture(t)
	first := f.uploadWithKey()
	f.setDirectoryFailing(true)
	require.Equal(t, first.id, f.uploadWithKey().id)
	require.True(t, f.isUnacknowledged(1))
	f.setDirectoryFailing(false)
	waittest.WaitUntil(t, "the duplicate is deleted", func() bool { return f.isAppendDeleted(1) })
	require.Equal(t, f.readAppend(1).ID, f.directories[0].listCopyLinks(first.id.Needle)[0].CopyID)
}

// completeAfterUnrecordedChunk returns the object of a tus upload whose first chunk, append 0, was stored but not recorded.
func (f *fixture) completeAfterUnrecordedChunk(beforeCompletion func()) objectid.ID {
	location := f.createTusUpload(signedurl.UploadsPath)
	f.setRegisterFault(failChunkRecords)
	f.sendFirstPatch(location, "1").requireError(f.t, http.StatusServiceUnavailable, "unavailable")
	f.setRegisterFault(nil)
	beforeCompletion()
	id, err := objectid.Parse(f.sendLastPatch(location).header.Get(headerObjectID))
	require.NoError(f.t, err)
	return id
}

func TestUnrecordedChunkIsLinkedAndFollowsTheDeleteOfItsObject(t *testing.T) {
	f := newIdempotencyFixture(t)
	id := f.completeAfterUnrecordedChunk(func() {
		require.True(t, f.isUnacknowledged(0))
		f.restartWithOptions(func(options *gateway.Options) { options.FS = vfs.NewMemory() })
		require.Empty(t, f.findWinnerOfFirstAppend())
		require.False(t, f.isAppendDeleted(0), "the chunk may be in the chain")
	})
	group := objects.NewChunkGroupID(f.readAppend(0).Origin.ChunkOwner)
	require.Equal(t, []metadata.CopyLink{{Object: id.Needle, CopyID: group.FormatUnsigned()}}, f.directories[0].listCopyLinks(id.Needle))
	require.Equal(t, id.Needle, f.findWinnerOfFirstAppend()[0].Winner)
	require.False(t, f.isAppendDeleted(1))
}

func TestTusUploadResumesAfterACrashBetweenItsProposalAndItsCompletion(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	f.sendFirstPatch(location, "1").requireOffset(t, 1)
	f.failMarkerAppend()
	f.setDirectoryFailing(true)
	require.Equal(t, http.StatusServiceUnavailable, f.startPatch(location, 1, "2").readResponse().status)
	f.restartWithOptions(func(options *gateway.Options) { options.FS = vfs.NewMemory() })
	f.setDirectoryFailing(false)
	require.Len(t, f.findWinnerOfFirstAppend(), 1)
	require.False(t, f.isAppendDeleted(0), "the completion has to list the chain")
	f.requireOnlyObject(f.sendRequest(http.MethodHead, location, nil, headerTusResumable, tusVersion), "12")
}

func TestRegisterThatMayHaveLostAChangeNamesNoWinner(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.crashBeforeProposal(0)
	f.uploadWithKey()
	f.reviseLayout(func(layout *metadata.RegisterLayout) { registerlayout.RecordSiteLoss(layout, time.Now().Unix()+1) })
	require.Zero(t, f.findWinnerOfFirstAppend()[0].Winner)
}

// The holders return with the state from the creation of a tus upload. Only the remote copy has the path's object.
func TestSearchForAWinnerKeepsTheObjectOfAPathAfterTwoOldLogs(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.remoteRegisters.SetLayout(&metadata.RegisterLayout{Revision: 2, Epochs: []uint64{2}, Members: []metadata.RegisterMember{{Name: "b-0", Endpoint: f.remoteStore.node.Endpoint}}})
	f.remoteStore.registers.Store(f.remoteRegisters)
	path := f.signLocalPath()
	f.stores[2].registerFault.Store(new(registerFault(failAllCalls)))
	var oldAccept atomic.Pointer[protocol.RegisterRequest]
	f.stores[0].registerFault.Store(new(registerFault(func(request protocol.RegisterRequest, serve func() error) error {
		if len(request.Value) > 0 {
			oldAccept.CompareAndSwap(nil, &request)
		}
		return serve()
	})))
	f.createTusUpload(path)
	f.parseCreated(f.sendRequest(http.MethodPost, path, strings.NewReader("12")), []byte("12"))
	f.setRegisterFault(nil)
	f.resetRegisters()
	for _, store := range f.stores[:2] {
		_, err := store.registers.Load().ServeRequest(t.Context(), *oldAccept.Load())
		require.NoError(t, err)
	}
	f.reviseLayout(func(layout *metadata.RegisterLayout) { layout.Epochs = []uint64{layout.Revision} })
	f.findWinnerOfFirstAppend()
	f.sendRequest(http.MethodPost, path, strings.NewReader("34")).requireError(t, http.StatusConflict, "upload_url_used")
}

func TestTusUploadWithoutAMarkerCompletesOnlyOnceItsChunksAreLinked(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	f.sendFirstPatch(location, "1").requireOffset(t, 1)
	f.failMarkerAppend()
	f.setDirectoryFailing(true)
	require.Equal(t, http.StatusServiceUnavailable, f.startPatch(location, 1, "2").readResponse().status)
	require.True(t, f.isUnacknowledged(1))
	f.setDirectoryFailing(false)
	f.requireOnlyObject(f.sendRequest(http.MethodHead, location, nil, headerTusResumable, tusVersion), "12")
	require.Contains(t, f.directories[0].listCopyLinks(f.getNeedleKey(1)), metadata.CopyLink{Object: f.getNeedleKey(1), CopyID: f.readAppend(0).ID})
}
