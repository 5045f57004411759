package native

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/gateway/restorelog"
	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/peerstats"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

const (
	writeToken = "write-token-for-tests-0123456789"
	adminToken = "admin-token-for-tests-0123456789"
	// testTimeout only keeps a failing test from hanging.
	testTimeout = 30 * time.Second
)

// fixtureOptions describes site A. Its gateway shares a process with store 0.
type fixtureOptions struct {
	// holders lists the stores with a replica, by default 1 and 2. If isStriped is set, store 1 has the data
	// fragment and stores 2 and 3 have parity.
	holders   []int
	isStriped bool
	configure func(*gateway.Config)
	// cutsLink lets unanswered probes cause an outage. Without it, a stall of the test's process cannot.
	cutsLink bool
	// remoteURL, unless empty, makes site B's node count as a gateway.
	remoteURL string
}

// fixture is a real gateway in each site, with fake stores, directories and writer. Site B has one store.
type fixture struct {
	t testing.TB
	*Gateway
	url     string
	client  *http.Client
	network *rpctest.Cluster

	stores      [4]*fakeStore
	remoteStore *fakeStore
	// decodable stands for the fragments that a parity holder decodes from.
	decodable      *fakeStore
	directories    [2]*fakeDirectory
	fakeWriter     *fakeWriter
	fallbackMux    *http.ServeMux
	logs           logBuffer
	stopGateway    func()
	cutsLink       bool
	isCPUSaturated atomic.Bool
	// remoteRegisters has site B's layout.
	remoteRegisters *register.Table
	// remote is site B's gateway, whose loops do not run.
	remote *Gateway
}

type logBuffer struct {
	mutex sync.Mutex
	text  bytes.Buffer
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(line)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// getMetric returns the sum of a metric's series that have labelValue, or of all if it is empty.
func (f *fixture) getMetric(name, labelValue string) (sum int) {
	families, err := f.Registerer.(prometheus.Gatherer).Gather()
	require.NoError(f.t, err)
	index := slices.IndexFunc(families, func(family *dto.MetricFamily) bool { return family.GetName() == name })
	for _, series := range families[index].GetMetric() {
		if labelValue == "" || series.GetLabel()[0].GetValue() == labelValue {
			sum += int(series.GetGauge().GetValue() + series.GetCounter().GetValue())
		}
	}
	return sum
}

func (f *fixture) getUsed(resource string) int { return f.getMetric("haystore_limiter_used", resource) }

func newFixture(t testing.TB, options fixtureOptions) *fixture {
	f := &fixture{t: t, cutsLink: options.cutsLink, decodable: &fakeStore{}, remoteStore: &fakeStore{}}
	f.client = &http.Client{Timeout: testTimeout, Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 64}}
	t.Cleanup(f.client.CloseIdleConnections)
	t.Cleanup(f.checkNoLeaks)
	network := rpctest.NewCluster(t)
	f.network = network
	key := cluster.Key{Secret: [32]byte{1}}
	f.fakeWriter = &fakeWriter{key: key, volume: cluster.NewVolumeID(key.GetIncarnation(), 7), stores: []*fakeStore{f.remoteStore, f.decodable}}
	route := cluster.Route{Volume: f.fakeWriter.volume}
	switch {
	case options.isStriped:
		options.holders = []int{1}
		route.Disks = []cluster.DiskID{getDiskID(1), 0, 0, 0, getDiskID(2), getDiskID(3)}
		route.Stripe = &cluster.Stripe{Bounds: cluster.StripeBounds{0, 1000, 2000, 3000, 4000}}
	case options.holders == nil:
		options.holders = []int{1, 2}
	}
	local := &fakeDirectory{keys: []cluster.Key{key}}
	for index := range f.stores {
		store := &fakeStore{node: cluster.Node{Name: fmt.Sprint("a-", index), Process: cluster.ProcessID(index + 1), URL: fmt.Sprint("http://a-", index), Disks: []cluster.DiskID{getDiskID(index)}}}
		store.node.Endpoint, store.stop = network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) { store.registerHandlers(server, f.decodable) })
		store.shardID.Store(uint64(1 + index))
		f.fakeWriter.confirmers[index/2] = append(f.fakeWriter.confirmers[index/2], store.node.Endpoint)
		f.stores[index], local.nodes = store, append(local.nodes, metadata.NodeRecord{Node: store.node})
	}
	for _, index := range options.holders {
		f.fakeWriter.stores = append(f.fakeWriter.stores, f.stores[index])
		if !options.isStriped {
			route.Disks = append(route.Disks, getDiskID(index))
		}
	}
	local.followed, local.current = route, route
	remoteListener := listenOnLoopback(t)
	f.remoteStore.node = cluster.Node{Name: "b-0", URL: options.remoteURL, Endpoint: cluster.Endpoint{Site: cluster.SiteB, Address: remoteListener.Addr().String()}}
	f.directories = [2]*fakeDirectory{local, {keys: []cluster.Key{key}, gateway: f.remoteStore.node, link: &f.remoteStore.pause}}
	var addresses [2][]string
	for site, directory := range f.directories {
		endpoint, stop := network.StartServer(cluster.Site(site), cluster.DirectoryRole, func(server *rpc.Server) { directory.registerHandlers(server, f.addTombstone) })
		addresses[site], directory.stop = []string{endpoint.Address}, stop
	}
	newOptions := func(site cluster.Site, store *fakeStore) gateway.Options {
		client, registry := network.NewClient(site, cluster.NodeRole), prometheus.NewRegistry()
		config := gateway.DefaultConfig()
		// Hedges would make call counts depend on timing. The tests of hedging shorten this.
		config.Reader.MinHedgeDelay = units.Duration(testTimeout)
		fileSystem := vfs.NewMemory()
		require.NoError(t, fileSystem.CreateDirectory("/gateway"))
		return gateway.Options{
			Config: config, FS: fileSystem, DataDirectory: "/gateway", Node: store.node, Store: store, Client: client, Registers: f.newReadyTable(),
			Directory: rpc.NewDirectoryClient(client, site, addresses[site]), PeerDirectory: rpc.NewDirectoryClient(client, site.GetPeer(), addresses[site.GetPeer()]),
			Peers: &peerstats.Recorder{}, Tokens: auth.NewTokens([]string{writeToken}, []string{adminToken}),
			Logger: slog.New(slog.NewTextHandler(&f.logs, &slog.HandlerOptions{Level: slog.LevelDebug})), Registerer: registry,
		}
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(f.logs.String())
		}
	})
	remote, err := f.newAPI(newOptions(cluster.SiteB, f.remoteStore))
	require.NoError(t, err)
	f.remote, f.remoteRegisters = remote, remote.Registers
	f.remoteStore.stop = network.ServeListener(remoteListener, cluster.SiteB, cluster.NodeRole, func(server *rpc.Server) {
		f.remoteStore.registerHandlers(server, nil)
		remote.RegisterHandlers(server)
	})
	localOptions := newOptions(cluster.SiteA, f.stores[0])
	if options.configure != nil {
		options.configure(&localOptions.Config)
	}
	f.startGateway(localOptions)
	f.confirmClock()
	waittest.WaitUntil(t, "the gateway knows its site and a remote peer", func() bool { return f.Routes.IsReady() && len(f.Link.ListPeers()) > 0 })
	return f
}

func (f *fixture) newAPI(options gateway.Options) (*Gateway, error) {
	server, err := frontend.New(options)
	if err != nil {
		return nil, err
	}
	fallback := http.NewServeMux()
	fallback.Handle("/metrics", promhttp.HandlerFor(options.Registerer.(prometheus.Gatherer), promhttp.HandlerOpts{}))
	fallback.HandleFunc("/echo", func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) })
	fallback.HandleFunc("/panic", func(http.ResponseWriter, *http.Request) { panic("injected") })
	f.fallbackMux = fallback
	api := New(server, fallback)
	api.PreloadTimeout = time.Hour // no result depends on the machine's load
	server.SelectAPI = func(*fasthttp.RequestCtx) frontend.API { return api }
	return api, nil
}

func getDiskID(storeIndex int) cluster.DiskID { return cluster.DiskID(100 + storeIndex) }

func (f *fixture) startGateway(options gateway.Options) {
	if options.Registerer == nil {
		options.Registerer = prometheus.NewRegistry()
	}
	options.Scheduler = admission.New(admission.Options{
		MaxWait: options.Config.MaxQueueDelay.Get(), Registerer: options.Registerer, WaitUntilIdle: f.waitUntilIdle,
	})
	started, err := f.newAPI(options)
	require.NoError(f.t, err)
	if !f.cutsLink {
		started.Link.RecordRoundTrip(time.Now().Add(24 * time.Hour))
	}
	started.ReplaceWriter(f.fakeWriter)
	// No other gateway logs this one's deletes.
	(&restorelog.Replayer{Log: started.Trash.Log}).HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{IsRegistrationLogged: true})
	listener := listenOnLoopback(f.t)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { started.Run(ctx) })
	running.Go(func() { require.NoError(f.t, started.Serve(ctx, listener)) })
	f.Gateway, f.url = started, "http://"+listener.Addr().String()
	f.stopGateway = func() {
		f.client.CloseIdleConnections()
		cancel()
		running.Wait()
	}
	f.t.Cleanup(f.stopGateway)
}

// checkNoLeaks runs after every test.
func (f *fixture) checkNoLeaks() {
	require.Zero(f.t, f.getUsed(""), "units of all limiters")
	f.stores[0].pause.setClosed(false)
	for _, store := range append(f.stores[:], f.remoteStore, f.decodable) {
		waittest.WaitUntil(f.t, "every buffer is released", func() bool { return store.lentReferences.Load() == 0 })
	}
}

// addTombstone reaches the directories. Stores get tombstones from pushTombstone.
func (f *fixture) addTombstone(key cluster.NeedleKey) {
	for _, directory := range f.directories {
		directory.tombstones.addNeedle(key)
	}
}

func (f *fixture) pushTombstone(key cluster.NeedleKey) {
	f.addTombstone(key)
	for _, store := range f.fakeWriter.stores {
		store.tombstones.addNeedle(key)
	}
}

// response is an HTTP response with its whole body.
type response struct {
	status int
	header http.Header
	body   []byte
}

func (r response) getField(t testing.TB, name string) string {
	t.Helper()
	var fields map[string]any
	require.NoError(t, json.Unmarshal(r.body, &fields), "body: %s", r.body)
	return fmt.Sprint(fields[name])
}

// requireError checks the form that all errors share.
func (r response) requireError(t testing.TB, status int, code string) {
	t.Helper()
	require.Equal(t, status, r.status, "body: %.200s", r.body)
	require.Equal(t, code, r.getField(t, "code"))
	require.True(t, strings.Contains(loadManual(), fmt.Sprintf("| %d | `%s` |", status, code)), "api.md lacks error %s", code)
	require.Equal(t, r.header.Get("X-Request-Id"), r.getField(t, "request_id"))
	require.Equal(t, "application/json", r.header.Get("Content-Type"))
	require.Equal(t, "no-store", r.header.Get("Cache-Control"))
	require.Equal(t, status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests, r.header.Get("Retry-After") != "")
}

// trySend takes headers as alternating names and values.
func (f *fixture) trySend(method, path string, body io.Reader, headers ...string) (response, error) {
	request, err := http.NewRequest(method, f.url+path, body)
	if err != nil {
		return response{}, err
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	received, err := f.client.Do(request)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	checkDocumented(f.t, request, response{received.StatusCode, received.Header, content})
	return response{received.StatusCode, received.Header, content}, err
}

func (f *fixture) sendRequest(method, path string, body io.Reader, headers ...string) response {
	f.t.Helper()
	received, err := f.trySend(method, path, body, headers...)
	require.NoError(f.t, err)
	return received
}

func (f *fixture) sendWithToken(method, path string, body io.Reader, headers ...string) response {
	f.t.Helper()
	return f.sendRequest(method, path, body, append(headers, "Authorization", "Bearer "+writeToken)...)
}

// object is an acknowledged upload.
type object struct {
	id      objectid.ID
	path    string
	etag    string
	content []byte
}

func (f *fixture) uploadObject(size int, headers ...string) object {
	f.t.Helper()
	content := needletest.GenerateContent(uint64(size)+uint64(f.fakeWriter.appendCount.Load()), size)
	return f.parseCreated(f.sendWithToken(http.MethodPost, objectsPath, bytes.NewReader(content), headers...), content)
}

func (f *fixture) parseCreated(created response, content []byte) object {
	f.t.Helper()
	require.Equal(f.t, http.StatusCreated, created.status, "body: %s", created.body)
	var fields struct {
		ID, ETag string
		Size     int
	}
	require.NoError(f.t, json.Unmarshal(created.body, &fields))
	id, err := objectid.Parse(fields.ID)
	require.NoError(f.t, err)
	require.Equal(f.t, len(content), fields.Size)
	require.Equal(f.t, objectsPath+"/"+fields.ID, created.header.Get("Location"))
	require.Equal(f.t, fields.ETag, created.header.Get("ETag"))
	return object{id, created.header.Get("Location"), fields.ETag, content}
}

func (f *fixture) getObject(stored object, headers ...string) response {
	f.t.Helper()
	return f.sendRequest(http.MethodGet, stored.path, nil, headers...)
}

func (f *fixture) requireContent(stored object) {
	f.t.Helper()
	received := f.getObject(stored)
	require.Equal(f.t, http.StatusOK, received.status, "body: %.200s", received.body)
	require.True(f.t, bytes.Equal(stored.content, received.body), "content differs")
}

func (f *fixture) requireRange(stored object, start, end int) {
	f.t.Helper()
	received := f.getObject(stored, "Range", fmt.Sprintf("bytes=%d-%d", start, end-1))
	require.Equal(f.t, http.StatusPartialContent, received.status, "body: %.200s", received.body)
	require.Equal(f.t, fmt.Sprintf("bytes %d-%d/%d", start, end-1, len(stored.content)), received.header.Get("Content-Range"))
	require.True(f.t, bytes.Equal(stored.content[start:end], received.body), "range %d to %d differs", start, end)
}

// rawClient writes exact bytes to the gateway.
type rawClient struct {
	t testing.TB
	*net.TCPConn
	reader *bufio.Reader
}

func (f *fixture) dialGateway() *rawClient {
	conn, err := net.Dial("tcp", f.url[len("http://"):])
	require.NoError(f.t, err)
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	f.t.Cleanup(func() { _ = conn.Close() })
	return &rawClient{f.t, conn.(*net.TCPConn), bufio.NewReader(conn)}
}

func (c *rawClient) sendText(format string, arguments ...any) *rawClient {
	c.t.Helper()
	require.NoError(c.t, c.SetWriteDeadline(time.Now().Add(testTimeout)))
	_, err := fmt.Fprintf(c, format, arguments...)
	require.NoError(c.t, err)
	return c
}

// beginUpload sends the request's head, with further header lines.
func (c *rawClient) beginUpload(lines string) *rawClient { return c.sendUpload(lines, "") }

// sendUpload is beginUpload with body in the same write.
func (c *rawClient) sendUpload(lines, body string) *rawClient {
	return c.sendText("POST /v1/objects HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n%s", writeToken, lines, body)
}

func (c *rawClient) readResponse() response {
	c.t.Helper()
	require.NoError(c.t, c.SetReadDeadline(time.Now().Add(testTimeout)))
	received, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	require.NoError(c.t, err)
	return response{received.StatusCode, received.Header, content}
}
