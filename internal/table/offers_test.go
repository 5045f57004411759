package table_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// storeDelay is how long the fake stores take to confirm a needle.
const storeDelay = 20 * time.Millisecond

// offerFixture has the client of one site, and three stores in the other. A needle's sequence number modulo 4 is the number
// of stores that confirm it. All names have their home in site a, so that site's offers are delegated.
type offerFixture struct {
	*fixture
	client *names.Client
	remote protocol.RemoteAppend
}

func runWithOffers(t *testing.T, run func(*testing.T, offerFixture)) {
	for site := range cluster.Site(2) {
		t.Run("gateway in site "+site.String(), func(t *testing.T) {
			runWithShortGarbageDelay(t, func(t *testing.T, base *fixture) {
				directories := base.NewDirectoryClients(site)
				f := offerFixture{fixture: base, remote: protocol.RemoteAppend{Site: site.GetPeer()}, client: names.NewClient(names.Options{
					Directory: directories[site], PeerDirectory: directories[site.GetPeer()], GetLinkRoundTrip: func() time.Duration { return time.Second },
				})}
				for position := range cluster.Sequence(cluster.MaxWriteReplicasPerSite) {
					store := base.StartNode(site.GetPeer(), func(server *rpc.Server) {
						rpc.Handle(server, protocol.AwaitAppend, func(ctx context.Context, request protocol.AwaitedAppend) (protocol.Empty, error) {
							if time.Sleep(storeDelay); request.Needle.Sequence%4 <= position {
								<-ctx.Done()
							}
							return protocol.Empty{}, ctx.Err()
						})
					})
					f.remote.Replicas = append(f.remote.Replicas, protocol.RemoteReplica{Address: store.Address})
				}
				run(t, f)
				time.Sleep(10 * time.Second) // ends the calls that have outlasted a pushed response
			})
		})
	}
}

func (f offerFixture) offerObject(ctx context.Context, name string, sequence int, condition names.Condition) error {
	id, remote := newContentID(sequence, uint32(sequence)), f.remote
	remote.Needle = id.Needle
	object := names.Object{Name: name, ETag: fmt.Sprint(sequence), IDs: []objectid.ID{id}}
	return f.client.PutObject(names.WithOffer(names.WithTokenName(ctx, "test"), id, remote), f.bucket, object, condition)
}

func (f offerFixture) requireETag(name, expected string) {
	for _, client := range f.clients {
		_, object, err := client.GetObject(f.t.Context(), f.bucket.Name, name)
		require.True(f.t, err == nil || errors.Is(err, names.ErrObjectNotFound), err)
		require.Equal(f.t, expected, object.ETag)
	}
}

func TestOfferTakesEffectOnlyWithTwoStoresAndTrueConditions(t *testing.T) {
	runWithOffers(t, func(t *testing.T, f offerFixture) {
		name := findHomeName("key")
		require.ErrorIs(t, f.offerObject(t.Context(), name, 1, names.Condition{}), names.ErrOfferDeclined)
		f.requireETag(name, "")
		require.NoError(t, f.offerObject(t.Context(), name, 2, names.Condition{IfAbsent: true}))
		require.ErrorIs(t, f.offerObject(t.Context(), name, 3, names.Condition{IfAbsent: true}), names.ErrPreconditionFailed)
		require.ErrorIs(t, f.offerObject(t.Context(), name, 4, names.Condition{}), names.ErrOfferDeclined)
		f.requireETag(name, "2")
		require.NoError(t, f.offerObject(t.Context(), name, 6, names.Condition{IfETag: "2"}))
		f.requireETag(name, "6")
		time.Sleep(10 * time.Second)
		for site := range cluster.Site(2) {
			require.Equal(t, 2, f.readFeedNames(site, true)["s3://bucket/"+name])
		}
	})
}

func TestWriteOfTheHomeSiteIsOrderedWithAnOffer(t *testing.T) {
	runWithOffers(t, func(t *testing.T, f offerFixture) {
		name := findHomeName("key")
		require.NoError(t, f.offerObject(t.Context(), findHomeName("first"), 6, names.Condition{})) // learns the base
		offerResult := make(chan error, 1)
		go func() { offerResult <- f.offerObject(t.Context(), name, 2, names.Condition{IfAbsent: true}) }()
		time.Sleep(storeDelay / 2)
		err := f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: name, ETag: "plain"}, names.Condition{IfAbsent: true})
		if f.remote.Site == cluster.SiteB { // the delegation has reserved the key
			require.ErrorIs(t, err, names.ErrPreconditionFailed)
			require.NoError(t, <-offerResult)
			f.requireETag(name, "2")
		} else {
			require.NoError(t, err)
			require.ErrorIs(t, <-offerResult, names.ErrPreconditionFailed)
			f.requireETag(name, "plain")
		}
	})
}

func TestOffersOfAHotKeyDoNotQueue(t *testing.T) {
	runWithOffers(t, func(t *testing.T, f offerFixture) {
		name, start := findHomeName("key"), time.Now()
		var writers sync.WaitGroup
		for index := range 50 {
			writers.Go(func() {
				if err := f.offerObject(t.Context(), name, 4*index+2, names.Condition{}); err != nil {
					assert.ErrorIs(t, err, names.ErrOfferDeclined)
				}
			})
		}
		writers.Wait()
		require.Less(t, time.Since(start), 10*storeDelay)
	})
}

func TestCancelledOfferHasTheEffectThatItsCancellationReports(t *testing.T) {
	runWithOffers(t, func(t *testing.T, f offerFixture) {
		require.NoError(t, f.offerObject(t.Context(), findHomeName("first"), 6, names.Condition{}))
		for index, delay := range []time.Duration{0, 2 * storeDelay} {
			name := findHomeName(fmt.Sprint("key", index))
			ctx, cancel := context.WithTimeout(t.Context(), storeDelay/2)
			pending, isPending := errors.AsType[*names.PendingWriteError](f.offerObject(ctx, name, 2, names.Condition{}))
			cancel()
			require.True(t, isPending)
			time.Sleep(delay)
			hasEffect, err := f.client.CancelWrite(t.Context(), pending.Write)
			require.NoError(t, err)
			require.Equal(t, delay > 0 && f.remote.Site == cluster.SiteB, hasEffect, "only a delegation outlasts its caller")
			time.Sleep(time.Second)
			f.requireETag(name, map[bool]string{true: "2"}[hasEffect])
		}
	})
}

func TestOfferSucceedsWithABaseFromBeforeARebuild(t *testing.T) {
	runWithOffers(t, func(t *testing.T, f offerFixture) {
		name := findHomeName("key")
		require.NoError(t, f.offerObject(t.Context(), name, 2, names.Condition{}))
		f.BootstrapSite(cluster.SiteB)
		f.AwaitService()
		time.Sleep(time.Minute) // the new directory commits the cluster version
		require.NoError(t, f.offerObject(t.Context(), name, 6, names.Condition{IfETag: "2"}))
		f.requireETag(name, "6")
	})
}

func TestPushCarriesTheResponseToAWriteOfTheOtherSite(t *testing.T) {
	runWithKeyHistory(t, func(t *testing.T, f *fixture) {
		write := protocol.TableWrite{Rows: []protocol.TableRow{{Key: []byte("row")}}, IsAwaited: true}
		stale, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.WriteTable, write)
		require.NoError(t, err)
		write.ID = protocol.WriteID{Base: stale.Base, Nonce: [16]byte{1}}
		pushed := make(chan protocol.TableWriteResponse, 1)
		go func() {
			response, err := rpc.CallDirectory(t.Context(), f.NewDirectoryClients(cluster.SiteB)[cluster.SiteB], protocol.AwaitTableWrite, protocol.AwaitedWrite{Nonce: write.ID.Nonce})
			assert.NoError(t, err)
			pushed <- response
		}()
		synctest.Wait()
		expected, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.WriteTable, write)
		require.NoError(t, err)
		actual := <-pushed
		require.True(t, actual.Outcome.HasEffect())
		require.Equal(t, expected.LatestWrite.Version, actual.LatestWrite.Version)
		require.Equal(t, expected.SharedVersion, actual.SharedVersion)
	})
}

func TestTimerOfADelegatedWriteIsInTheQueueOfItsHome(t *testing.T) {
	runWithOffers(t, func(t *testing.T, f offerFixture) {
		key, remote := tabletest.MakeObjectKey("bucket", findHomeName("key")), f.remote
		remote.Needle.Sequence = 2
		write := protocol.TableWrite{
			Key: key, Hash: protocol.HashTableKey(key), Rows: []protocol.TableRow{{Key: key}}, Append: &remote, Timers: []protocol.RowTimer{{Key: key, DueUnixMilli: 1}},
		}
		for range 2 { // the first learns the base
			response, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.WriteTable, write)
			require.NoError(t, err)
			write.ID.Base = cmp.Or(response.DelegateBase, response.Base)
		}
		timers, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.TakeDueTimers, protocol.DueTimerQuery{UnixMilli: 1})
		require.NoError(t, err)
		require.Len(t, timers, 1)
	})
}

func TestNewLeaderImportsTheDelegatedWritesOfItsPredecessorBeforeItWrites(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		const writeCount = 70   // exceeds twice the pushes in flight, each of which waits for the slow name log
		time.Sleep(time.Minute) // every member applies the cluster version
		gateway := f.StartNode(cluster.SiteB, func(server *rpc.Server) {
			rpc.Handle(server, protocol.LogNameRows, func(ctx context.Context, _ []protocol.TableRow) (protocol.Empty, error) {
				wakeup.Sleep(ctx, 400*time.Millisecond)
				return protocol.Empty{}, nil
			})
		})
		node := cluster.Node{Name: "gateway", Process: cluster.NewRandomID[cluster.ProcessID](), Machine: gateway.Address, Endpoint: gateway, URL: "http://gateway"}
		_, err := rpc.CallDirectory(t.Context(), f.NewDirectoryClients(cluster.SiteB)[cluster.SiteB], protocol.Heartbeat, protocol.HeartbeatRequest{Node: node, Build: cluster.GetBuild()})
		require.NoError(t, err)
		peer, remote := rpc.NewDirectoryClient(f.NewMemberClient(cluster.SiteA).Client, cluster.SiteB, f.directories[cluster.SiteB].ListAddresses()), protocol.RemoteAppend{Site: cluster.SiteB}
		for range 2 {
			store := f.StartNode(cluster.SiteB, func(server *rpc.Server) {
				rpc.Handle(server, protocol.AwaitAppend, func(context.Context, protocol.AwaitedAppend) (protocol.Empty, error) { return protocol.Empty{}, nil })
			})
			remote.Replicas = append(remote.Replicas, protocol.RemoteReplica{Address: store.Address})
		}
		marks, err := rpc.CallDirectory(t.Context(), peer, protocol.OpenTableSession, protocol.TableSessionRequest{})
		require.NoError(t, err)
		position, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteB], protocol.WriteTable, protocol.TableWrite{Hash: 1})
		require.NoError(t, err)
		var name string
		var writers sync.WaitGroup
		for index := range writeCount { // each needs a push of its own
			name = findHomeName(fmt.Sprint("key", index))
			key := tabletest.MakeObjectKey("bucket", name)
			write := protocol.TableWrite{
				ID: protocol.WriteID{Base: position.Base, Nonce: [16]byte{byte(index + 1)}}, Key: key, Hash: protocol.HashTableKey(key).GetDelegatedHash(),
				Rows: []protocol.TableRow{{Key: key, Value: make([]byte, pair.MaxPushBytes)}}, Append: &remote,
			}
			writers.Go(func() {
				_, err := rpc.CallDirectory(t.Context(), peer, protocol.DelegateTableWrite, protocol.DelegatedWrite{Write: write, SenderEpoch: marks.SenderMark.Epoch, ReceiverEpoch: marks.Receiver.Epoch})
				assert.Contains(t, []errcode.Code{errcode.OK, errcode.LinkDown}, errcode.GetCode(err), err)
			})
			synctest.Wait()
		}
		defer writers.Wait()
		leaderName := f.getStatus(cluster.SiteA).Directory.Table.Leader
		f.Members[cluster.SiteA][slices.IndexFunc(f.Members[cluster.SiteA], func(member *tabletest.Member) bool { return member.Name == leaderName })].Stop()
		waittest.WaitUntil(t, "the write is answered", func() bool {
			err = f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: name}, names.Condition{IfAbsent: true})
			return err == nil || errors.Is(err, names.ErrPreconditionFailed)
		})
		require.ErrorIs(t, err, names.ErrPreconditionFailed)
	})
}
