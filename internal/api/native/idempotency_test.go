package native

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// registerFault replaces a holder's handling of request, which serve performs.
type registerFault func(request protocol.RegisterRequest, serve func() error) error

var errInjectedHolderFailure = errors.New("injected holder failure")

func failAllCalls(protocol.RegisterRequest, func() error) error { return errInjectedHolderFailure }

// newLostAcceptFault lets each holder accept a value with an object ID, and fails that call and all later ones.
func newLostAcceptFault() registerFault {
	return newLostAcceptFaultFor(func(record map[int]any) bool { return record[6] == true }) // idempotencyState.IsRevocable
}

func newLostAcceptFaultFor(isAffected func(record map[int]any) bool) registerFault {
	var mutex sync.Mutex
	var ballot uint64
	return func(request protocol.RegisterRequest, serve func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		if record, _ := objects.DecodeRecord[map[int]any](request.Value, nil); ballot == 0 && record != nil && isAffected(record) {
			ballot = request.Ballot
		}
		if ballot == 0 {
			return serve()
		} else if request.Ballot == ballot {
			_ = serve()
		}
		return errInjectedHolderFailure
	}
}

func (s *fakeStore) serveRegister(ctx context.Context, request protocol.RegisterRequest) (state protocol.RegisterState, _ error) {
	serve := func() (err error) {
		state, err = s.registers.Load().ServeRequest(ctx, request)
		return err
	}
	fault := registerFault(func(protocol.RegisterRequest, func() error) error { return serve() })
	if injected := s.registerFault.Load(); injected != nil && *injected != nil {
		fault = *injected
	}
	err := fault(request, serve)
	return state, err
}

func (f *fixture) setRegisterFault(fault registerFault) {
	for _, store := range f.stores {
		store.registerFault.Store(&fault)
	}
}

// newReadyTable returns a restarted table, which votes at once. Stores 0 to 2 hold all registers.
func (f *fixture) newReadyTable() (table *register.Table) {
	layout, fileSystem := &metadata.RegisterLayout{Revision: 1, Epochs: []uint64{1}}, vfs.NewMemory()
	for _, store := range f.stores[:3] {
		layout.Members = append(layout.Members, metadata.RegisterMember{Name: store.node.Name, Endpoint: store.node.Endpoint})
	}
	for range 2 {
		table = register.NewTable(1<<20, time.Now(), nil)
		f.t.Cleanup(table.OpenLog(fileSystem, "/registers", slog.New(slog.DiscardHandler)))
		table.SetLayout(layout)
		_, err := table.TransferValues(f.t.Context(), nil) // syncs the layout
		require.NoError(f.t, err)
		fileSystem = fileSystem.CloneAfterPowerLoss(0, 0)
	}
	table.RecordStartRevision(0) // as a node's LayoutFollower does
	return table
}

// resetRegisters restarts the holders with empty tables in the same epoch, as after a rollback of their logs.
func (f *fixture) resetRegisters() {
	for _, store := range f.stores {
		store.registers.Store(f.newReadyTable())
	}
}

func newIdempotencyFixture(t *testing.T) *fixture {
	t.Parallel()
	f := newFixture(t, heldLocally)
	f.resetRegisters()
	f.confirmClock()
	return f
}

func (f *fixture) confirmClock() {
	f.Objects.RecordClusterVersion(cluster.NewestVersion) // the same heartbeat has the cluster version
	now := f.Clock.GetWallTime().UnixMilli()
	f.Objects.ExpiryClock.RecordSiteTime(now, now)
}

// findLocalName returns a name for which getText gives a slot of site A.
func findLocalName(purpose string, getText func(name string) []byte) string {
	for index := 0; ; index++ {
		if name := fmt.Sprint("slot-name-", index); deriveIdempotencyName(objects.DeriveRegisterKey(purpose, getText(name))).Site == cluster.SiteA {
			return name
		}
	}
}

var localKey = findLocalName("idempotency key", func(name string) []byte { return []byte(name) })

func (f *fixture) signLocalPath() string {
	signed := signedurl.Upload{MaxSize: 1 << 30, ExpiresUnix: time.Now().Unix() + 600}
	findLocalName("upload URL", func(nonce string) []byte { signed.Nonce = nonce; return signed.GetSignedText() })
	return signed.SignPath(f.listUploadSecrets(metadata.Tenant{})[0])
}

func (f *fixture) sendWithKey() response {
	return f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("12"), headerIdempotencyKey, localKey)
}

func (f *fixture) uploadWithKey() object { return f.parseCreated(f.sendWithKey(), []byte("12")) }

func (f *fixture) createTusUpload(path string) string {
	created := f.sendWithToken(http.MethodPost, path, nil, headerTusResumable, tusVersion, headerUploadLength, "2")
	require.Equal(f.t, http.StatusCreated, created.status, "body: %s", created.body)
	return created.header.Get("Location")
}

func (f *fixture) sendLastPatch(location string) response { return f.sendFirstPatch(location, "12") }

func (f *fixture) sendFirstPatch(location, body string) response {
	return f.sendRequest(http.MethodPatch, location, strings.NewReader(body), headerTusResumable, tusVersion, headerUploadOffset, "0", "Content-Type", tusContentType)
}

func (f *fixture) isAppendDeleted(index int) bool {
	return f.directories[0].tombstones.hasNeedle(cluster.NeedleKey{Volume: f.fakeWriter.volume, Sequence: cluster.Sequence(index)})
}

func (f *fixture) waitUntilSettled() {
	waittest.WaitUntil(f.t, "no object is unsettled", func() bool {
		withdrawnCount := f.getMetric("haystore_gateway_withdrawn_objects", "")
		list, _ := f.Objects.Deletion.ListOrphanVolumes(f.t.Context(), protocol.Empty{})
		return withdrawnCount == 0 && len(list.Volumes) == 0
	})
}

// restartWithOptions passes the new process's options to change, unless that is nil.
func (f *fixture) restartWithOptions(change func(*gateway.Options)) {
	options := f.Options
	f.stopGateway()
	if options.Registerer = nil; change != nil {
		change(&options)
	}
	f.startGateway(options)
	f.confirmClock()
	waittest.WaitUntil(f.t, "the gateway knows its site", f.Routes.IsReady)
}

func TestKeyWithoutAMajorityIsRefusedAndStoresNothing(t *testing.T) {
	f := newIdempotencyFixture(t)
	first := f.uploadWithKey()
	f.setRegisterFault(failAllCalls)
	f.sendWithKey().requireError(t, http.StatusServiceUnavailable, "idempotency_key_unavailable")
	f.waitUntilSettled()
	require.True(t, f.isAppendDeleted(1))
	f.setRegisterFault(nil)
	require.Equal(t, first.id, f.uploadWithKey().id)
}

func TestUnknownOutcomeIsRefusedAndItsObjectDeletedOnceTheHoldersAnswer(t *testing.T) {
	f := newIdempotencyFixture(t)
	path := f.signLocalPath()
	f.setRegisterFault(newLostAcceptFault())
	f.sendRequest(http.MethodPost, path, strings.NewReader("12")).requireError(t, http.StatusServiceUnavailable, "unavailable")
	require.True(t, f.isUnacknowledged(0))
	require.False(t, f.isAppendDeleted(0))
	f.setRegisterFault(nil)
	f.waitUntilSettled()
	require.True(t, f.isAppendDeleted(0))
	repeat := f.parseCreated(f.sendRequest(http.MethodPost, path, strings.NewReader("12")), []byte("12"))
	require.EqualValues(t, 1, repeat.id.Needle.Sequence, "the repeat has the ID of the deleted object")
	f.requireContent(repeat)
}

func TestWithdrawnObjectStaysIfARepeatMayHaveItsID(t *testing.T) {
	for _, isIdempotencyRecordLost := range []bool{false, true} {
		t.Run(fmt.Sprint("slot lost ", isIdempotencyRecordLost), func(t *testing.T) {
			f := newIdempotencyFixture(t)
			f.setRegisterFault(newLostAcceptFault())
			f.sendWithKey().requireError(t, http.StatusServiceUnavailable, "unavailable")
			firstDisk := f.FS
			f.restartWithOptions(func(options *gateway.Options) { options.FS = vfs.NewMemory() })
			f.setRegisterFault(nil)
			require.Zero(t, f.uploadWithKey().id.Needle.Sequence)
			if isIdempotencyRecordLost {
				f.resetRegisters()
			}
			f.restartWithOptions(func(options *gateway.Options) { options.FS = firstDisk })
			f.waitUntilSettled()
			require.False(t, f.isAppendDeleted(0))
		})
	}
}

func TestWithdrawnObjectStaysIfItsHoldersForgetARepeat(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.setRegisterFault(newLostAcceptFault())
	f.sendWithKey().requireError(t, http.StatusServiceUnavailable, "unavailable")
	f.resetRegisters() // another gateway may have confirmed and returned the ID
	f.setRegisterFault(nil)
	f.waitUntilSettled()
	require.False(t, f.isAppendDeleted(0))
	require.True(t, f.isUnacknowledged(0))
	require.EqualValues(t, 1, f.getMetric("haystore_gateway_unreferenced_objects_total", ""))
}

func TestLosingProposalStaysIfItsHoldersForgetARepeat(t *testing.T) {
	for name, test := range map[string]struct {
		proposalDuration        time.Duration
		isIdempotencyRecordLost bool
	}{
		"prompt loser":                  {0, false},
		"slow loser":                    {register.RestartVoteDelay, false}, // needs the reconciler's proof
		"slow loser with a lost record": {register.RestartVoteDelay, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newIdempotencyFixture(t)
			advanceClock := f.stopMonotonicClock()
			var firstAccept atomic.Pointer[protocol.RegisterRequest]
			fillIdempotencyRecord := sync.OnceFunc(func() {
				if test.isIdempotencyRecordLost {
					f.resetRegisters() // another gateway may have confirmed and returned the ID
				}
				advanceClock(test.proposalDuration)
				prepare := *firstAccept.Load()
				prepare.Value, prepare.LogID = nil, 0
				for _, store := range f.stores[:3] { // so that the repeats use higher ballots
					_, _ = store.registers.Load().ServeRequest(t.Context(), prepare)
				}
				f.sendWithKey()
				f.sendWithKey() // makes append 1 irrevocable
			})
			f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
				if len(request.Value) > 0 && (firstAccept.CompareAndSwap(nil, &request) || firstAccept.Load().Ballot == request.Ballot) {
					fillIdempotencyRecord()
				}
				return serve()
			})
			require.EqualValues(t, 1, f.uploadWithKey().id.Needle.Sequence)
			f.waitUntilSettled()
			require.Equal(t, !test.isIdempotencyRecordLost, f.isAppendDeleted(0))
		})
	}
}

func TestObjectIsDeletedIfItsClientLeavesWhileTheSlotIsFilled(t *testing.T) {
	f := newIdempotencyFixture(t)
	client := f.dialGateway()
	resetConnection := sync.OnceFunc(func() { _, _ = client.SetLinger(0), client.Close() })
	f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
		if len(request.Value) > 0 {
			resetConnection()
		}
		return serve()
	})
	client.beginUpload("Content-Length: 2\r\nIdempotency-Key: " + localKey).sendText("12")
	waittest.WaitUntil(t, "the object is deleted", func() bool { return f.isAppendDeleted(0) })
	f.requireContent(f.uploadWithKey())
}

func TestSignedPathOfADeletedObjectTakesNoOtherWhileOneHolderIsDown(t *testing.T) {
	f := newIdempotencyFixture(t)
	path := f.signLocalPath()
	f.stores[0].registerFault.Store(new(registerFault(failAllCalls)))
	f.pushTombstone(f.parseCreated(f.sendRequest(http.MethodPost, path, strings.NewReader("12")), []byte("12")).id.Needle)
	f.setRegisterFault(nil)
	f.stores[1].registerFault.Store(new(registerFault(failAllCalls)))
	f.sendRequest(http.MethodPost, path, strings.NewReader("34")).requireError(t, http.StatusConflict, "upload_url_used")
}

func TestTusCompletionWithAnUnknownOutcomeLeavesOneObject(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(f.signLocalPath())
	f.setRegisterFault(newLostAcceptFault())
	f.sendLastPatch(location).requireError(t, http.StatusServiceUnavailable, "unavailable")
	firstDisk := f.FS
	f.restartWithOptions(func(options *gateway.Options) { options.FS = vfs.NewMemory() })
	f.setRegisterFault(nil)
	id := f.sendRequest(http.MethodHead, location, nil, headerTusResumable, tusVersion).header.Get(headerObjectID)
	f.restartWithOptions(func(options *gateway.Options) { options.FS = firstDisk })
	f.waitUntilSettled()
	require.False(t, f.isAppendDeleted(0))
	f.requireContent(object{path: objectsPath + "/" + id, content: []byte("12")})
	require.EqualValues(t, 1, f.fakeWriter.appendCount.Load())
}

func TestGatewayWithAPartialListOfNodesChoosesNoHolders(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	directory, empty := f.directories[0], register.NewTable(1<<20, time.Now(), nil)
	directory.withLock(func() { directory.nodes, directory.hasMorePages = directory.nodes[3:], true })
	f.stores[3].registers.Store(empty)
	f.restartWithOptions(func(options *gateway.Options) { options.FS, options.Registers = vfs.NewMemory(), empty })
	require.Equal(t, http.StatusServiceUnavailable, f.sendRequest(http.MethodHead, location, nil, headerTusResumable, tusVersion).status)
}

func TestNodeHasNotStartedUntilItsRegistersVote(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.restartWithOptions(func(options *gateway.Options) { options.Registers = register.NewTable(1<<20, time.Now(), nil) })
	waittest.WaitUntil(t, "the node has started", func() bool { return f.FindStartupProblem() == "" })
	require.True(t, f.Registers.IsReady())
}

func TestRepeatOfATerminationWithAnUnknownOutcomeDeletesTheChunks(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	require.Equal(t, http.StatusNoContent, f.sendFirstPatch(location, "1").status)
	f.setRegisterFault(newLostAcceptFaultFor(func(record map[int]any) bool { return record[6] == uint64(0) })) // State.ExpiresUnix
	require.Equal(t, http.StatusServiceUnavailable, f.sendRequest(http.MethodDelete, location, nil, headerTusResumable, tusVersion).status)
	f.setRegisterFault(nil)
	require.Equal(t, http.StatusNotFound, f.sendRequest(http.MethodDelete, location, nil, headerTusResumable, tusVersion).status)
	f.waitUntilSettled()
	require.True(t, f.isAppendDeleted(0))
}

func TestSlotOfASignedPathOutlastsTheSlowestBody(t *testing.T) {
	const size = 24 << 20
	f := newIdempotencyFixture(t)
	lifetimes := make(chan time.Duration, 1)
	f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
		select {
		case lifetimes <- request.Lifetime:
		default:
		}
		return serve()
	})
	f.dialGateway().sendText("POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", f.signLocalPath(), size, make([]byte, 64<<10))
	require.GreaterOrEqual(t, <-lifetimes, size/time.Duration(f.Config.MinTransferRate)*time.Second)
}

func TestSignedPathWhoseSlotExpiresDuringTheBodyTakesNoOtherObject(t *testing.T) {
	f := newIdempotencyFixture(t)
	path := f.signLocalPath()
	const promisedBallot = 1 << 50
	var mutex sync.Mutex
	var isAcknowledged bool
	var rejectionCount atomic.Int32
	firstBallots := map[uint64]bool{}
	f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case request.Ballot == 0:
		case !isAcknowledged:
			firstBallots[request.Ballot] = true
		case firstBallots[request.Ballot]: // the first upload did not wait for this call, which could refill a reset table
			return errInjectedHolderFailure
		case request.Ballot < promisedBallot:
			defer rejectionCount.Add(1)
		}
		return serve()
	})
	f.parseCreated(f.sendRequest(http.MethodPost, path, strings.NewReader("12")), []byte("12"))
	mutex.Lock()
	isAcknowledged = true
	mutex.Unlock()
	signed, _ := f.verifyUploadURL(path[strings.Index(path, "?")+1:], metadata.Tenant{Name: cluster.DefaultTenantName})
	for _, store := range f.stores {
		// The holders reject the next upload's first prepare, so it reads the slot again after its body.
		_, err := store.registers.Load().ServeRequest(t.Context(), protocol.RegisterRequest{Key: objects.DeriveRegisterKey("upload URL", signed.GetSignedText()), Ballot: promisedBallot, Epoch: 1, Lifetime: time.Hour})
		require.NoError(t, err)
	}
	f.fakeWriter.pause.setClosed(true)
	status := make(chan int)
	go func() { status <- f.sendRequest(http.MethodPost, path, strings.NewReader("34")).status }()
	waittest.WaitUntil(t, "the second upload has prepared and appends", func() bool { return rejectionCount.Load() >= 3 && f.fakeWriter.appendCount.Load() == 2 })
	f.resetRegisters()
	f.fakeWriter.pause.setClosed(false)
	require.Equal(t, http.StatusServiceUnavailable, <-status)
}

func TestStartingGatewayWaitsForAPeerToLocateARegisterOfTheOtherSite(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.remoteStore.pause.setClosed(true) // delays the sample of peers
	f.restartWithOptions(func(options *gateway.Options) {
		options.FS = vfs.NewMemory() // has no saved peers
	})
	require.Empty(t, f.Link.ListPeers())
	go f.remoteStore.pause.setClosed(false)
	_, err := f.Objects.OpenRegister(t.Context(), objects.RegisterName{Site: cluster.SiteB}, time.Hour)
	require.NoError(t, err)
}

func (f *fixture) fillRegisterTables(lifetime time.Duration) {
	for _, store := range f.stores {
		for index, err := byte(0), error(nil); err == nil; index++ {
			_, err = store.registers.Load().ServeRequest(f.t.Context(), protocol.RegisterRequest{
				Key: protocol.RegisterKey{index, byte(lifetime.Hours())}, Ballot: 2, Value: make([]byte, 16<<10), Epoch: 1, Lifetime: lifetime,
			})
		}
	}
}

func TestStartedTusUploadCompletesWhenTheRegisterTablesAreFull(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	f.fillRegisterTables(idempotencyLifetime)
	f.fillRegisterTables(24 * time.Hour)
	require.Equal(t, http.StatusNoContent, f.sendLastPatch(location).status)
	refused := f.sendWithToken(http.MethodPost, signedurl.UploadsPath, nil, headerTusResumable, tusVersion, headerUploadLength, "2")
	refused.requireError(t, http.StatusServiceUnavailable, "overloaded")
	require.Contains(t, string(refused.body), "memory_limit")
}

func TestKeysLeaveRoomForNewSignedPaths(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.fillRegisterTables(idempotencyLifetime)
	status := f.sendRequest(http.MethodPost, f.signLocalPath(), strings.NewReader("12")).status
	require.Equal(t, http.StatusCreated, status)
	require.Equal(t, http.StatusNoContent, f.sendLastPatch(f.createTusUpload(signedurl.UploadsPath)).status)
}
