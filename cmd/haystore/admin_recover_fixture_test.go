package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/deletehistory"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

var recoverBinary = flag.String("recover-binary", "", `absolute path of another build, which then runs "admin recover"`)

type loggedDelete struct {
	sequence  int
	site      cluster.Site
	tokenName string
	time      time.Time
}

// recoveryFixture serves the admin API of two sites. Each has a real directory state, and the log of one gateway, a-0 or b-0.
type recoveryFixture struct {
	t                 *testing.T
	client            clientFixture
	url               string
	directories       [2]*statetest.Machine
	key               cluster.Key
	tenantsBySequence map[int]cluster.TenantID
	logs              [2][]loggedDelete
	// checkpoints has the times of each log's entries that the other gateway knows. Only a build of cluster version 3 asks for them.
	checkpoints [2][]time.Time
	downGateway string
	rebuiltUnix [2]int64
	// afterLogSearch, unless nil, is called after each search of a log.
	afterLogSearch func()
	mutex          sync.Mutex
}

func newRecoveryFixture(t *testing.T, version cluster.Version) *recoveryFixture {
	f := &recoveryFixture{t: t, client: startClientFixture(t)}
	for site := range f.directories {
		f.directories[site] = statetest.NewMachineAt(t, cluster.Site(site), byte(site+1), version)
	}
	f.key = f.directories[cluster.SiteA].MustGetMeta().Keys[0]
	f.sendScan(cluster.SiteA)
	f.sendScan(cluster.SiteB)
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/admin/sites/{site}/nodes/{name}/delete-searches", f.serveLogSearch)
	mux.HandleFunc("/v1/admin/sites/{site}/delete-searches", f.serveHistorySearch)
	mux.HandleFunc("/v1/admin/sites/{site}/tenants", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `[{"name": "default"}, {"name": "chat", "id": 7}]`)
	})
	mux.HandleFunc("/v1/admin/version-searches", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"versions": []}`) })
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		const format = `{"name": %q, "cluster_version": {"committed": %d}, "rebuilt_unix": %d, "nodes": [{"name": "%[1]s-0", "url": "url"}]}`
		metaA, metaB := f.directories[0].MustGetMeta(), f.directories[1].MustGetMeta()
		fmt.Fprintf(w, `{"sites": [%s, %s]}`, fmt.Sprintf(format, "a", metaA.ClusterVersion, f.rebuiltUnix[0]), fmt.Sprintf(format, "b", metaB.ClusterVersion, f.rebuiltUnix[1]))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	f.url = server.URL
	return f
}

func (f *recoveryFixture) getID(sequence int) objectid.ID {
	key := cluster.NeedleKey{Volume: cluster.NewVolumeID(f.key.GetIncarnation(), 1), Sequence: cluster.Sequence(sequence)}
	return objectid.NewSigner(f.key).Sign(objectid.ID{Needle: key, Tenant: f.tenantsBySequence[sequence], MediaCode: 1, ExpiresUnix: uint32(sequence%2) * math.MaxUint32})
}

// importBatch does what sitesync.ImportSyncRecords does.
func importBatch(receiver *statetest.Machine, batch metadata.SyncBatch, wallTime time.Time) {
	receiver.MustApply(state.RaiseClusterVersion{Version: batch.ClusterVersion})
	batch.MarkHistoryGap(wallTime)
	receiver.MustApply(state.ImportSyncRecords(batch))
}

func (f *recoveryFixture) sendBatch(site cluster.Site, batch metadata.SyncBatch) {
	meta, receiver := f.directories[site].MustGetMeta(), f.directories[site.GetPeer()]
	batch.Sender, batch.ClusterVersion = meta.GetIdentity(), meta.ClusterVersion
	importBatch(receiver, batch, receiver.Now)
}

// readScan returns small pages, so that a scan has many.
func (f *recoveryFixture) readScan(site cluster.Site) (batches []metadata.SyncBatch) {
	for position := (metadata.ScanPosition{}); !position.Complete; {
		syncRecords, end, err := f.directories[site].ReadScanPage(position, 500)
		require.NoError(f.t, err)
		batches, position = append(batches, metadata.SyncBatch{SyncRecords: syncRecords, Page: &metadata.ScanPage{Start: position, End: end}}), end
	}
	return batches
}

func (f *recoveryFixture) sendScan(site cluster.Site) {
	f.sendBatch(site.GetPeer(), metadata.SyncBatch{})
	for _, batch := range f.readScan(site) {
		batch.Page.Receiver = f.directories[site.GetPeer()].MustGetMeta().Incarnation
		f.sendBatch(site, batch)
	}
}

// sendOutbox sends each entry twice, as a new leader does.
func (f *recoveryFixture) sendOutbox(site cluster.Site) {
	sender := f.directories[site]
	syncRecords, end, err := sender.ReadOutbox(sender.MustGetMeta().OutboxStart, math.MaxInt)
	require.NoError(f.t, err)
	for range 2 {
		f.sendBatch(site, metadata.SyncBatch{SyncRecords: syncRecords})
	}
	sender.MustApply(state.TrimOutbox{Peer: sender.MustGetMeta().Peer, End: end})
}

// commitDelete commits a delete in one site, whose wall clocks show entry.time.
func (f *recoveryFixture) commitDelete(entry loggedDelete, isTakedown bool) {
	id := f.getID(entry.sequence)
	command := state.NewDeleteNeedles([]cluster.NeedleKey{id.Needle})
	command.Requests = []metadata.DeleteRequest{{TokenName: entry.tokenName, IsTakedown: isTakedown, IDs: objectid.AppendUnsigned(nil, id)}}
	command.WallUnixMilli = entry.time.UnixMilli()
	f.directories[entry.site].MustApply(command)
}

// deleteObject is an acknowledged delete under right clocks.
func (f *recoveryFixture) deleteObject(entry loggedDelete) {
	f.directories[0].Now, f.directories[1].Now = entry.time, entry.time
	f.commitDelete(entry, false)
	f.sendOutbox(entry.site)
	f.logs[entry.site] = append(f.logs[entry.site], entry)
}

func (f *recoveryFixture) decodeRequest(r *http.Request, request any) (site cluster.Site) {
	assert.NoError(f.t, errors.Join(site.UnmarshalText([]byte(r.PathValue("site"))), json.NewDecoder(r.Body).Decode(request)))
	return site
}

func (f *recoveryFixture) serveHistorySearch(w http.ResponseWriter, r *http.Request) {
	var search protocol.HistorySearch
	directory := f.directories[f.decodeRequest(r, &search)]
	page, err := deletehistory.SearchPage(r.Context(), directory.View, nil, search, directory.Now)
	assert.NoError(f.t, errors.Join(err, json.NewEncoder(w).Encode(page)))
}

func (f *recoveryFixture) serveLogSearch(w http.ResponseWriter, r *http.Request) {
	if r.PathValue("name") == f.downGateway {
		http.Error(w, "injected failure", http.StatusConflict)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var request protocol.ListDeletesRequest
	var page struct {
		protocol.ListDeletesResponse
		Checkpoints []any `json:"checkpoints"`
	}
	site := f.decodeRequest(r, &request)
	_, later, err := f.directories[site].GetTrash(f.getID(0).Needle.Volume, request.SinceUnixMilli/1000, math.MaxInt64)
	for _, entry := range f.logs[site] {
		isInRange := entry.time.UnixMilli() >= request.SinceUnixMilli && entry.time.UnixMilli() < request.BeforeUnixMilli
		switch id := f.getID(entry.sequence).String(); {
		case !isInRange || request.TokenName != "" && request.TokenName != entry.tokenName:
		case later.ContainsInt(entry.sequence) || r.URL.Query().Has("with_repeats"):
			page.IDs = append(page.IDs, id)
		default:
			page.AlreadyDeletedIDs = append(page.AlreadyDeletedIDs, id)
		}
	}
	for _, entryTime := range f.checkpoints[site.GetPeer()] {
		if r.URL.Query().Has("checkpoints") && entryTime.UnixMilli() >= request.SinceUnixMilli {
			position := map[string]any{"site": site.GetPeer(), "node": site.GetPeer().String() + "-0", "unix_milli": entryTime.UnixMilli()}
			page.Checkpoints = append(page.Checkpoints, map[string]any{"position": position})
		}
	}
	if f.afterLogSearch != nil {
		f.afterLogSearch()
	}
	assert.NoError(f.t, errors.Join(err, json.NewEncoder(w).Encode(page)))
}

// selectObjects returns the sorted sequence numbers of the objects that "admin recover" selects.
func (f *recoveryFixture) selectObjects(since time.Time, flags ...string) (sequences []int, progress string, err error) {
	arguments := append([]string{"admin", "recover", "--dry-run", "--since", since.Format(time.RFC3339), "--url", f.url}, flags...)
	var output string
	if *recoverBinary == "" {
		output, progress, err = f.client.runCommand("", arguments...)
	} else {
		var stdout []byte
		stdout, err = exec.CommandContext(f.t.Context(), *recoverBinary, arguments...).Output()
		output = string(stdout)
	}
	for text := range strings.FieldsSeq(output) {
		id, err := objectid.Parse(text)
		require.NoError(f.t, err)
		require.Equal(f.t, f.getID(int(id.Needle.Sequence)), id)
		sequences = append(sequences, int(id.Needle.Sequence))
	}
	slices.Sort(sequences)
	return sequences, progress, err
}
