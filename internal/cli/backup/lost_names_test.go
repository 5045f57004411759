package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/restorelog"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// loggingGateway is a registered gateway that serves only its logs.
type loggingGateway struct {
	log *restorelog.Log
	// response is that of the last heartbeat.
	response protocol.HeartbeatResponse
	isDown   atomic.Bool
	// nameLogStartUnix replaces that of its pages.
	nameLogStartUnix atomic.Int64
	// omitsAcceptances makes its pages those of a gateway that did not get the rows of accepted losses.
	omitsAcceptances atomic.Bool
	// omitsDeletions does the same for those of objects.
	omitsDeletions atomic.Bool
	queuedDiscard  atomic.Pointer[cluster.NeedleKey]
}

func (p directoryPair) startLoggingGateway(site cluster.Site, name string) *loggingGateway {
	log := restorelog.New(vfs.OS{}, p.t.TempDir(), slog.New(slog.DiscardHandler))
	g := &loggingGateway{log: log}
	errDown := errors.New("the gateway is down")
	endpoint, _ := p.network.StartServer(site, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.LogNameRows, func(ctx context.Context, rows []protocol.TableRow) (protocol.Empty, error) {
			if g.isDown.Load() {
				return protocol.Empty{}, errDown
			}
			return log.AppendNameRows(ctx, rows)
		})
		rpc.Handle(server, protocol.LogGatewayRemoval, func(ctx context.Context, removal protocol.GatewayRemoval) (protocol.Empty, error) {
			if g.isDown.Load() {
				return protocol.Empty{}, errDown
			}
			return log.AppendGatewayRemoval(ctx, removal)
		})
		rpc.Handle(server, protocol.LogGatewayRegistrations, log.AppendGatewayRegistrations)
		rpc.Handle(server, protocol.ListGatewayRecords, func(_ context.Context, request protocol.ListGatewayRecordsRequest) (protocol.GatewayRecords, error) {
			if g.isDown.Load() {
				return protocol.GatewayRecords{}, errDown
			}
			page, err := log.ReadRestorePage(request)
			page.NameLogStartUnix = g.nameLogStartUnix.Load()
			if needle := g.queuedDiscard.Load(); needle != nil {
				page.QueuedDiscards = []cluster.NeedleKey{*needle}
			}
			if g.omitsDeletions.Load() {
				page.NameRows = slices.DeleteFunc(page.NameRows, func(row protocol.TableRow) bool { return row.IsDeleted && row.Key[0] == protocol.ObjectRowPrefix })
			}
			if g.omitsAcceptances.Load() {
				page.NameRows = slices.DeleteFunc(page.NameRows, func(row protocol.TableRow) bool { return string(row.Key) == protocol.LossAcceptanceKey })
			}
			return page, err
		})
	})
	node := cluster.Node{Name: name, Process: cluster.NewRandomID[cluster.ProcessID](), Machine: endpoint.Address, Endpoint: endpoint, URL: "http://gateway"}
	sendHeartbeat := func() {
		waittest.WaitUntil(p.t, "the gateway is registered", func() bool {
			response, err := callDirectory(p.t.Context(), protocol.Heartbeat, p.NewDirectoryClients(site)[site], protocol.HeartbeatRequest{Node: node, Build: cluster.GetBuild()})
			g.response = response
			return err == nil
		})
	}
	p.heartbeatSenders[metadata.SkippedStore{Site: site, Name: name}] = sendHeartbeat
	sendHeartbeat()
	return g
}

// startLoggingPair returns a bucket of a cluster with a gateway in each site.
func startLoggingPair(t *testing.T) (p directoryPair, gateways [2]*loggingGateway, client *names.Client, bucket names.Bucket) {
	p = startDirectoryPair(t)
	for site := range cluster.Site(2) {
		waittest.WaitUntil(t, "the newest cluster version is committed", func() bool {
			status, err := callDirectory(t.Context(), protocol.GetSiteStatus, p.newClient(site, site), protocol.SiteStatusRequest{})
			return err == nil && status.Versions.Committed == cluster.NewestVersion
		})
		gateways[site] = p.startLoggingGateway(site, fmt.Sprint("gateway-", site))
	}
	client = tabletest.NewClients(p.Pair)[cluster.SiteA]
	bucket, err := client.CreateBucket(t.Context(), names.Bucket{Name: "photos"})
	require.NoError(t, err)
	return p, gateways, client, bucket
}

func listETags(t *testing.T, client *names.Client, bucket names.Bucket) map[string]string {
	page, err := client.ListObjects(t.Context(), bucket, names.ListQuery{Limit: names.MaxPageSize})
	require.NoError(t, err)
	etagByName := map[string]string{}
	for _, object := range page.Items {
		etagByName[object.Name] = object.ETag
	}
	return etagByName
}

func TestRestoreKeepsTheWritesOfNamesSinceTheBackup(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, gateways, client, bucket := startLoggingPair(t)
		ctx := t.Context()
		putObject := func(bucket names.Bucket, name, etag string) {
			require.NoError(t, client.PutObject(ctx, bucket, names.Object{Name: name, ETag: etag}, names.Condition{}))
		}
		recreated, err := client.CreateBucket(ctx, names.Bucket{Name: "recreated"})
		require.NoError(t, err)
		putObject(recreated, "first", "old")
		for _, name := range []string{"kept", "overwritten", "deleted", "deleted before"} {
			putObject(bucket, name, "old")
		}
		require.NoError(t, client.DeleteObject(ctx, bucket, "deleted before", names.Condition{}))
		upload, err := client.CreateUpload(ctx, bucket, "completed", nil, names.Properties{})
		require.NoError(t, err)
		file := p.saveBackup()

		putObject(bucket, "created", "new")
		require.NoError(t, client.DeleteObject(ctx, bucket, "deleted", names.Condition{}))
		gateways[cluster.SiteA].isDown.Store(true)
		putObject(bucket, "overwritten", "new")
		require.NoError(t, client.CompleteUpload(ctx, bucket, upload.ID, names.Object{Name: "completed", ETag: "new"}, nil, names.Condition{}))
		gateways[cluster.SiteA].isDown.Store(false)
		gateways[cluster.SiteB].isDown.Store(true)
		require.NoError(t, errors.Join(client.DeleteObject(ctx, recreated, "first", names.Condition{}), client.DeleteBucket(ctx, recreated)))
		recreated, err = client.CreateBucket(ctx, names.Bucket{Name: "recreated", Settings: []byte(`{"public_acl":true}`)})
		require.NoError(t, err)
		putObject(recreated, "second", "new")
		gateways[cluster.SiteB].isDown.Store(false)

		client, totals := p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(file)})
		require.Equal(t, map[string]string{"kept": "old", "overwritten": "new", "created": "new", "completed": "new"}, listETags(t, client, bucket))
		require.Equal(t, map[string]string{"second": "new"}, listETags(t, client, recreated))
		_, err = client.GetUpload(ctx, bucket, "completed", upload.ID)
		require.ErrorIs(t, err, names.ErrUploadNotFound)
		require.Equal(t, []string{"recreated"}, totals.FormerlyPublicBuckets)
		require.Empty(t, totals.NameLogProblems)
	})
}

func TestWriteOfANameFailsUntilAGatewayLogsIt(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, gateways, client, bucket := startLoggingPair(t)
		file := p.saveBackup()
		for _, gateway := range gateways {
			gateway.isDown.Store(true)
		}
		require.Error(t, client.PutObject(t.Context(), bucket, names.Object{Name: "failed"}, names.Condition{}))
		for _, gateway := range gateways {
			gateway.isDown.Store(false)
		}
		// A condition shows that the failed write has committed, so the restore must have it too.
		waittest.WaitUntil(t, "writes are answered", func() bool {
			return errors.Is(client.PutObject(t.Context(), bucket, names.Object{Name: "failed"}, names.Condition{IfAbsent: true}), names.ErrPreconditionFailed)
		})
		client, _ = p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(file)})
		require.Contains(t, listETags(t, client, bucket), "failed")
	})
}

func TestRestoreRefusesIncompleteNameLogsWithoutTheFlag(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, gateways, client, bucket := startLoggingPair(t)
		file := p.saveBackup()
		require.NoError(t, client.PutObject(t.Context(), bucket, names.Object{Name: "created"}, names.Condition{}))
		p.replaceDirectories()
		gateways[cluster.SiteA].nameLogStartUnix.Store(1 << 32)
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(file)), "the backup is too old")
		gateways[cluster.SiteA].nameLogStartUnix.Store(0)

		gateways[cluster.SiteA].isDown.Store(true)
		options := RestoreOptions{
			Lost: p.newClient(cluster.SiteB, cluster.SiteB), Target: p.newClient(cluster.SiteB, cluster.SiteA), File: bytes.NewReader(file), SkippedStores: []string{"gateway-a"},
		}
		_, err := Restore(t.Context(), options)
		require.ErrorContains(t, err, "--accept-incomplete")

		options.File, options.AcceptsIncomplete = bytes.NewReader(file), true
		client, totals := p.restoreAndAcceptLoss(options)
		require.Equal(t, []string{"gateway a=gateway-a was not read"}, totals.NameLogProblems)
		require.Contains(t, listETags(t, client, bucket), "created", "the other site's gateway has the write")
	})
}

func TestRestoreKeepsANameThatOnlyTheBackupHas(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p := startDirectoryPair(t) // without gateways nothing is logged
		client := tabletest.NewClients(p.Pair)[cluster.SiteA]
		bucket, err := client.CreateBucket(t.Context(), names.Bucket{Name: "photos"})
		require.NoError(t, errors.Join(err, client.PutObject(t.Context(), bucket, names.Object{Name: "kept", ETag: "old"}, names.Condition{})))
		client, totals := p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(p.saveBackup())})
		require.Zero(t, totals.LoggedRowCount)
		require.Equal(t, map[string]string{"kept": "old"}, listETags(t, client, bucket))
	})
}
