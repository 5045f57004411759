package tenants

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

const (
	defaultToken, chatToken, absentToken = "token-of-default", "token-of-tenant-chat", "token-of-tenant-absent"
	keySecret                            = auth.KeySecretPrefix + "AAAAAAAAAAAAAAAAAAAAAAAAAA"
	chatID                               = cluster.TenantID(7)
)

// fakeDirectory is unreachable while records is nil.
type fakeDirectory struct {
	records atomic.Pointer[metadata.TenancySet]
}

func (d *fakeDirectory) registerHandlers(server *rpc.Server) {
	rpc.Handle(server, protocol.SyncTenancy, func(_ context.Context, digests metadata.TenancyDigests) (response protocol.SyncTenancyResponse, _ error) {
		records := d.records.Load()
		if records == nil {
			return response, errors.New("no quorum")
		}
		return protocol.SyncTenancyResponse{Records: records.ListDifferingRecords(digests), Digests: records.Digests}, nil
	})
	rpc.Handle(server, protocol.MergeTenancy, func(_ context.Context, records metadata.TenancyRecords) (protocol.TenancyChange, error) {
		d.records.Store(d.records.Load().MergeRecords(records))
		return protocol.TenancyChange{}, nil
	})
}

func newRecords(revokedUnix int64) *metadata.TenancySet {
	key := metadata.Credential{AccessKey: auth.DeriveAccessKey(keySecret), Secret: keySecret, TenantName: "chat", Name: "key", Scopes: 0xff, RevokedUnix: revokedUnix}
	return metadata.NewTenancySet().MergeRecords(metadata.TenancyRecords{Tenants: []metadata.Tenant{{ID: chatID, Name: "chat"}}, Credentials: []metadata.Credential{key.MergeWith(key)}})
}

type fixture struct {
	*Registry
	t           *testing.T
	own, peer   fakeDirectory
	stopGateway func()
}

func newFixture(t *testing.T) *fixture {
	f, network := &fixture{t: t}, rpctest.NewMemoryCluster(t)
	client := network.NewClient(cluster.SiteA, cluster.NodeRole)
	startDirectory := func(site cluster.Site, directory *fakeDirectory) *rpc.DirectoryClient {
		endpoint, _ := network.StartServer(site, cluster.DirectoryRole, directory.registerHandlers)
		return rpc.NewDirectoryClient(client, site, []string{endpoint.Address})
	}
	lines, err := auth.ParseTokenFile([]byte(defaultToken + "\n" + chatToken + " tenant=chat\n" + absentToken + " tenant=absent"))
	require.NoError(t, err)
	tokens := auth.NewTokens(nil, nil)
	tokens.Replace(lines, nil)
	f.startGateway(Options{
		FileTokens: tokens, Directory: startDirectory(cluster.SiteA, &f.own), PeerDirectory: startDirectory(cluster.SiteB, &f.peer),
		Clock: clock.Clock{ReadInstant: func() clock.Instant { return clock.Instant(time.Now().UnixNano()) }},
		FS:    vfs.OS{}, DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	return f
}

func (f *fixture) startGateway(options Options) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	registry := Open(options)
	running.Go(func() { registry.Run(ctx) })
	f.Registry, f.stopGateway = registry, func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(f.stopGateway)
}

// requireGrant checks a secret both as a bearer token and by its S3 access key.
func (f *fixture) requireGrant(secret string, expectedErr error) auth.Grant {
	f.t.Helper()
	grant, err := f.AuthenticateToken([]byte("Bearer " + secret))
	require.ErrorIs(f.t, err, expectedErr)
	credential, err := f.AuthenticateAccessKey(auth.DeriveAccessKey(secret))
	require.ErrorIs(f.t, err, expectedErr)
	require.Equal(f.t, grant, credential.Grant)
	return grant
}

func TestOnlyTheDefaultTenantIsServedBeforeTheFirstSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := newFixture(t), time.Now()
		require.Equal(t, auth.DefaultScopes, f.requireGrant(defaultToken, nil).Scopes)
		require.Zero(t, f.requireGrant("unknown-token-of-a-file", nil))
		_, err := f.GetTenant(cluster.DefaultTenant)
		require.NoError(t, err)
		require.Zero(t, time.Since(start))

		require.Zero(t, f.requireGrant(chatToken, ErrNoLease))
		require.Zero(t, f.requireGrant(keySecret, ErrNoLease))
		_, err = f.GetTenant(chatID)
		require.ErrorIs(t, err, ErrNoLease)
	})
}

func TestNewKeyAndTenantWorkAtTheirFirstUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.own.records.Store(metadata.NewTenancySet())
		require.Zero(t, f.requireGrant(keySecret, nil))
		_, err := f.GetTenant(chatID)
		require.ErrorIs(t, err, ErrLostTenant)
		f.own.records.Store(newRecords(0))
		require.Equal(t, auth.Grant{Name: "key", AccessKey: auth.DeriveAccessKey(keySecret), Scopes: auth.DefaultScopes, TenantID: chatID, TenantName: "chat"}, f.requireGrant(keySecret, nil))
		require.Equal(t, chatID, f.requireGrant(chatToken, nil).TenantID)
		require.Zero(t, f.requireGrant(absentToken, ErrUnknownTenant))
	})
}

func TestKeyNeedsALeaseFromEitherDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.peer.records.Store(newRecords(0))
		f.RecordClusterVersion(cluster.Version4)
		time.Sleep(2 * time.Minute)
		require.NotZero(t, f.requireGrant(keySecret, nil))
		f.peer.records.Store(nil)
		time.Sleep(55 * time.Second)
		f.requireGrant(keySecret, ErrNoLease)
		require.NotZero(t, f.requireGrant(defaultToken, nil))
	})
}

func TestRestartedGatewayReturnsARevocationToARestoredDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.own.records.Store(newRecords(0))
		require.NotZero(t, f.requireGrant(keySecret, nil))
		f.own.records.Store(newRecords(1))
		time.Sleep(2 * syncInterval)
		require.Zero(t, f.requireGrant(keySecret, nil))
		f.stopGateway()

		f.own.records.Store(newRecords(0))
		f.startGateway(f.options)
		require.Zero(t, f.requireGrant(keySecret, nil))
		time.Sleep(syncInterval)
		require.Equal(t, newRecords(1).Digests, f.own.records.Load().Digests)
	})
}
