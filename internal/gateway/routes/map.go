// Package routes keeps a gateway's copy of its site's volume map, nodes and MAC keys, so that reads need no
// directory, even after a restart.
//
// The file is a log of the directory's pages of changes, rewritten once most of it is superseded. It is a cache:
// whatever is missing, damaged or of an unknown version is fetched again. Integers are little-endian.
//
//	file:  "haystore routes 1 " | the gateway's identity | "\n" | frame ...
//	frame: body length (4) | CRC32C of the body (4) | body
//	body:  CBOR protocol.FollowRoutesResponse without routes | route ...
//	route: volume ID (8) | disk count, plus 0x80 + 16 x (width - 4) for a stripe (1) | its width + 1 bounds (4 each) | disk IDs (8 each)
package routes

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// followInterval batches changes, so that a member answers each gateway at most this often.
	followInterval = 20 * time.Millisecond
	// followTimeout is how long after the requested wait a member counts as stalled.
	followTimeout = 5 * time.Second
	retryInterval = 500 * time.Millisecond
	// saveRetryInterval spaces the attempts to rewrite the file on a failing disk.
	saveRetryInterval = 30 * time.Second
	lookupTimeout     = time.Second
	keySaveTimeout    = 500 * time.Millisecond
	// firstPageTimeout covers a retryInterval and a call.
	firstPageTimeout = time.Second
	// applyBatch bounds how many routes are applied while readers wait.
	applyBatch = 1024
)

// Options are a Map's dependencies.
type Options struct {
	FS            vfs.FS
	DataDirectory string
	Directory     *rpc.DirectoryClient
	PeerDirectory *rpc.DirectoryClient
	Logger        *slog.Logger
}

// Map follows the directory. It is safe for concurrent use.
type Map struct {
	options Options
	keyring keyring
	lookups singleflight.Group
	// hasAllNodes is set once the feed of the current incarnation has been read to its end.
	hasAllNodes atomic.Bool
	// hasFirstPage is closed once the file or the site's directory has given a page with keys.
	hasFirstPage chan struct{}

	// Only Run's goroutine modifies table, so it reads it without the mutex.
	mutex sync.RWMutex
	table *table

	// keySaves has the function that SaveKey runs once for each cluster.Incarnation.
	keySaves sync.Map

	// fileMutex guards the fields below. Run also holds it while it modifies table, and is the only writer of cursor.
	fileMutex    sync.Mutex
	cursor       metadata.Cursor
	file         *logFile
	isClosed     bool
	savedKeys    int
	saveFailedAt time.Time
}

// Open returns a map with whatever the file holds.
func Open(options Options) *Map {
	owner := options.Directory.Client.GetIdentity().String()
	m := &Map{options: options, table: newTable(), hasFirstPage: make(chan struct{}), file: newLogFile(options.FS, options.DataDirectory, owner)}
	if err := m.file.loadPages(m.applyPage); err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Warn("fetching the rest of the volume map again", "error", err)
	}
	m.savedKeys = len(m.keyring.listKeys())
	return m
}

// IsReady reports whether the map has ever applied a response of the directory.
func (m *Map) IsReady() bool {
	select {
	case <-m.hasFirstPage:
		return true
	default:
		return false
	}
}

// AwaitReady returns an error unless IsReady holds within firstPageTimeout. Until then only the settings name the other
// site, which a substitute may have replaced, so no answer may rest on that site.
func (m *Map) AwaitReady() error {
	if m.IsReady() {
		return nil
	}
	select {
	case <-m.hasFirstPage:
		return nil
	case <-time.After(firstPageTimeout):
		return errcode.Errorf(errcode.Unavailable, "the gateway has not reached its directory yet")
	}
}

// HasAllNodes reports whether ListNodes is complete. A saved map may be old, so only the directory can show that.
func (m *Map) HasAllNodes() bool { return m.hasAllNodes.Load() }

// CountRoutes returns the number of volumes that have a route.
func (m *Map) CountRoutes() int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.table.routeCount
}

// CountNodes returns the number of the site's nodes.
func (m *Map) CountNodes() int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return len(m.table.nodes)
}

// ListNodes returns the site's nodes in no particular order. The records are read-only.
func (m *Map) ListNodes() []*metadata.NodeRecord {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.AppendSeq(make([]*metadata.NodeRecord, 0, len(m.table.nodes)), maps.Values(m.table.nodes))
}

// FindNode returns a read-only record, or nil.
func (m *Map) FindNode(name string) *metadata.NodeRecord {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.table.nodes[name]
}

// ListKeys returns the keys of both sites. The result is read-only.
func (m *Map) ListKeys() []*Key { return m.keyring.listKeys() }

// LocateNeedle answers from memory.
func (m *Map) LocateNeedle(needle cluster.NeedleKey) Location {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.table.locateNeedle(m.table.getRoute(needle.Volume), needle.Sequence)
}

// LookupNeedle asks the site's directory, and returns errcode.ErrDeleted if it has a tombstone. Concurrent calls for
// one needle share a request. The answer is not stored, because it may be older than what Run has applied.
func (m *Map) LookupNeedle(needle cluster.NeedleKey) (Location, error) {
	return m.lookupAt(m.options.Directory, needle)
}

// CheckPeerTombstone returns errcode.ErrDeleted if the other site's directory has a tombstone.
func (m *Map) CheckPeerTombstone(needle cluster.NeedleKey) error {
	_, err := m.lookupAt(m.options.PeerDirectory, needle)
	return err
}

func (m *Map) lookupAt(directory *rpc.DirectoryClient, needle cluster.NeedleKey) (Location, error) {
	location, err, _ := m.lookups.Do(directory.Site.String()+needle.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		response, err := rpc.CallDirectory(ctx, directory, protocol.LookupNeedle, needle)
		if response.Deleted {
			err = errcode.ErrDeleted
		}
		holders := newTable()
		for _, record := range response.Nodes {
			holders.setNode(record)
		}
		return holders.locateNeedle(response.Route, needle.Sequence), err
	})
	return location.(Location), err
}

// Run follows the directory until ctx ends.
func (m *Map) Run(ctx context.Context) {
	defer func() {
		m.fileMutex.Lock()
		defer m.fileMutex.Unlock()
		m.isClosed = true
		m.file.closeFile()
	}()
	// After a start or a failure the first poll does not wait, so that a stalled member is left sooner.
	for wait := time.Duration(0); ctx.Err() == nil; {
		callCtx, cancel := context.WithTimeout(ctx, wait+followTimeout)
		page, err := rpc.CallDirectory(callCtx, m.options.Directory, protocol.FollowRoutes, protocol.FollowRoutesRequest{Cursor: m.cursor, Wait: wait})
		cancel()
		if err != nil {
			m.options.Logger.Debug("cannot follow the volume map", "error", err)
			wait = 0
			wakeup.Sleep(ctx, retryInterval)
			continue
		}
		hadAllNodes := m.HasAllNodes() && page.Cursor.Incarnation == m.cursor.Incarnation
		m.fileMutex.Lock()
		m.applyPage(page)
		m.hasAllNodes.Store(hadAllNodes || !page.More)
		m.savePage(page)
		m.fileMutex.Unlock()
		if wait = protocol.MaxLongPoll; !page.More {
			wakeup.Sleep(ctx, followInterval)
		}
	}
}

func (m *Map) applyPage(page protocol.FollowRoutesResponse) {
	m.mutex.Lock()
	for _, record := range page.Nodes {
		m.table.setNode(record)
	}
	m.mutex.Unlock()
	for batch := range slices.Chunk(page.Routes, applyBatch) {
		m.mutex.Lock()
		for _, route := range batch {
			m.table.setRoute(route)
		}
		m.mutex.Unlock()
	}
	for _, dropped := range page.Dropped {
		m.mutex.Lock()
		for volume := range dropped.IterateVolumes() {
			m.table.setRoute(cluster.Route{Volume: volume})
		}
		m.mutex.Unlock()
	}
	m.keyring.addKeys(page.Keys)
	if m.cursor = page.Cursor; len(page.Keys) > 0 && !m.IsReady() {
		close(m.hasFirstPage)
	}
}

// savePage records a page that has been applied. A failure costs only a longer fetch after a restart.
func (m *Map) savePage(page protocol.FollowRoutesResponse) {
	keyCount := len(m.keyring.listKeys())
	hasNewKeys := keyCount > m.savedKeys
	// Encoded sizes of a replicated route, of what a stripe adds for each word, and roughly of a node.
	liveBytes := 25*m.table.routeCount + 5*m.table.countWords() + 400*(len(m.table.nodes)+len(m.table.departedDisks))
	var err error
	switch {
	case m.file.needsRewrite(int64(liveBytes)):
		if time.Since(m.saveFailedAt) < saveRetryInterval {
			return
		}
		err = m.file.rewriteFile(m.emitSnapshot)
	case hasNewKeys || len(page.Nodes)+len(page.Routes)+len(page.Dropped) > 0:
		if page.Keys = nil; hasNewKeys {
			page.Keys = m.listKeySources()
		}
		err = m.file.appendPage(page, hasNewKeys)
	}
	if err != nil {
		m.saveFailedAt = time.Now()
		m.options.Logger.Warn("cannot save the volume map", "error", err)
		return
	}
	m.savedKeys = keyCount
}

// SaveKey returns once the file has key, so that a restore finds it. A new directory allocates volumes before it serves
// its routes. A failed or hung disk delays only the first call for a key, by at most keySaveTimeout.
func (m *Map) SaveKey(key cluster.Key) {
	save, _ := m.keySaves.LoadOrStore(key.GetIncarnation(), sync.OnceFunc(func() {
		m.keyring.addKeys([]cluster.Key{key})
		done := make(chan struct{})
		go func() {
			defer close(done)
			m.fileMutex.Lock()
			defer m.fileMutex.Unlock()
			if !m.isClosed {
				m.savePage(protocol.FollowRoutesResponse{Cursor: m.cursor})
			}
		}()
		select {
		case <-done:
		case <-time.After(keySaveTimeout):
		}
	}))
	save.(func())()
}

func (m *Map) listKeySources() (sources []cluster.Key) {
	for _, key := range m.keyring.listKeys() {
		sources = append(sources, key.source)
	}
	return sources
}

// emitSnapshot puts the cursor last, so that a damaged snapshot is fetched again from the start.
func (m *Map) emitSnapshot(emit func(protocol.FollowRoutesResponse) error) error {
	head := protocol.FollowRoutesResponse{Keys: m.listKeySources(), Nodes: m.table.encodeDepartedDisks()}
	for _, name := range slices.Sorted(maps.Keys(m.table.nodes)) {
		head.Nodes = append(head.Nodes, *m.table.nodes[name])
	}
	if err := emit(head); err != nil {
		return err
	}
	err := m.table.visitPages(func(routes []cluster.Route) error { return emit(protocol.FollowRoutesResponse{Routes: routes}) })
	if err != nil {
		return err
	}
	return emit(protocol.FollowRoutesResponse{Cursor: m.cursor})
}
