package tenants

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// leaseDuration keeps a revocation within 60 s. It counts from when a sync was sent.
	leaseDuration = 50 * time.Second
	syncInterval  = 5 * time.Second
	// minSyncInterval bounds the syncs that unknown credentials cause.
	minSyncInterval = 500 * time.Millisecond
	// callTimeout applies to each of the two directories.
	callTimeout = 3 * time.Second
	// waitTimeout leaves time to refuse an upload within 2 s.
	waitTimeout = 1500 * time.Millisecond
)

// Options are a Registry's dependencies.
type Options struct {
	// FileTokens has the tokens of the node's files.
	FileTokens               *auth.Tokens
	Directory, PeerDirectory *rpc.DirectoryClient
	Clock                    clock.Clock
	FS                       vfs.FS
	DataDirectory            string
	Logger                   *slog.Logger
	// GetUnreportedBytes is that of ledger.Ledger.
	GetUnreportedBytes func(cluster.TenantID) int64
}

// Registry only merges what it fetches, so no directory can undo a revocation. It is safe for concurrent use.
type Registry struct {
	options Options
	records atomic.Pointer[metadata.TenancySet]
	// keys has the credentials of records that are not revoked.
	keys auth.KeySet
	// freeBytes is that of the last sync.
	freeBytes atomic.Pointer[map[cluster.TenantID]int64]
	// leaseEnd is nil before the first sync.
	leaseEnd atomic.Pointer[clock.Instant]
	// nextSync has not been sent yet.
	nextSync atomic.Pointer[syncResult]
	// isPolling is set once the directories are known to serve protocol.SyncTenancy.
	isPolling       atomic.Bool
	isSyncRequested atomic.Bool
	// predatesTenants is set while heartbeats have a cluster version without tenants.
	predatesTenants atomic.Bool
	// hasFirstSyncFailed is set once a wait of AwaitFirstSync has ended without a lease.
	hasFirstSyncFailed     atomic.Bool
	syncSignal, saveSignal wakeup.Signal
	// mergeMutex orders the changes of records and keys, and fileMutex the writes of the file.
	mergeMutex, fileMutex sync.Mutex
	file                  savedFiles
	// mayAppend is set from cluster version 6, since a gateway of an earlier one would not read the log.
	mayAppend atomic.Bool
}

// syncResult has a valid err once done is closed.
type syncResult struct {
	done chan struct{}
	err  error
}

// Open returns a registry with whatever its file holds, and no lease.
func Open(options Options) *Registry {
	r := &Registry{options: options, syncSignal: wakeup.NewSignal(), saveSignal: wakeup.NewSignal()}
	r.records.Store(metadata.NewTenancySet())
	r.freeBytes.Store(&map[cluster.TenantID]int64{})
	r.nextSync.Store(&syncResult{done: make(chan struct{})})
	hasFile, hasLog := r.mergeRecords(r.loadFile()), r.mergeRecords(r.loadLog())
	r.isPolling.Store(hasFile || hasLog)
	return r
}

// RecordClusterVersion takes that of a heartbeat.
func (r *Registry) RecordClusterVersion(version cluster.Version) {
	r.predatesTenants.Store(version < cluster.Version4)
	r.mayAppend.Store(version >= cluster.Version6)
	if version >= cluster.Version4 && !r.isPolling.Swap(true) {
		r.syncSignal.Notify()
	}
}

// Run syncs until ctx ends.
func (r *Registry) Run(ctx context.Context) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { r.saveChanges(ctx) }) // a stalled disk must not delay a revocation
	for ; ctx.Err() == nil; r.syncSignal.Wait(ctx, syncInterval-minSyncInterval) {
		if r.isSyncRequested.Swap(false) || r.isPolling.Load() {
			result := r.nextSync.Swap(&syncResult{done: make(chan struct{})})
			if result.err = r.syncWith(ctx, r.options.Directory); result.err != nil {
				result.err = r.syncWith(ctx, r.options.PeerDirectory)
			}
			close(result.done)
			wakeup.Sleep(ctx, minSyncInterval)
		}
	}
}

func (r *Registry) syncWith(ctx context.Context, directory *rpc.DirectoryClient) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	sentAt := r.options.Clock.Now()
	response, err := rpc.CallDirectory(ctx, directory, protocol.SyncTenancy, r.records.Load().Digests)
	if err != nil {
		r.options.Logger.Debug("cannot fetch the tenants", "site", directory.Site, "error", err)
		return err
	}
	if r.mergeRecords(response.Records) {
		r.saveSignal.Notify()
	}
	r.freeBytes.Store(&response.FreeBytes)
	r.leaseEnd.Store(new(sentAt.Add(leaseDuration)))
	r.isPolling.Store(true)
	if records := r.records.Load(); records.Digests != response.Digests && directory == r.options.Directory {
		missing := metadata.NewTenancySet().MergeRecords(response.Records).SelectNewRecords(records.ListDifferingRecords(response.Digests))
		missing.Credentials = missing.Credentials[:min(len(missing.Credentials), protocol.MaxMergedCredentials)]
		_, err := rpc.CallDirectory(ctx, directory, protocol.MergeTenancy, missing)
		r.options.Logger.Info("sent the directory the tenants and keys that it lacks", "tenants", len(missing.Tenants), "keys", len(missing.Credentials), "error", err)
	}
	return nil
}

func (r *Registry) mergeRecords(records metadata.TenancyRecords) (isChanged bool) {
	r.mergeMutex.Lock()
	defer r.mergeMutex.Unlock()
	previous := r.records.Load()
	records = previous.SelectNewRecords(records)
	merged := previous.MergeRecords(records)
	r.records.Store(merged)
	for _, changed := range records.Credentials {
		if key, _ := merged.FindCredential(changed.AccessKey); key.IsRevoked() {
			r.keys.RemoveKey(key.AccessKey)
		} else {
			grant := auth.Grant{Name: key.Name, AccessKey: key.AccessKey, Scopes: auth.Scope(key.Scopes) & auth.DefaultScopes, IsBatch: key.IsBatch, Rate: key.Rate}
			grant.SetTenantName(key.TenantName)
			r.keys.PutKey(auth.Token{Secret: key.Secret, Grant: grant})
		}
	}
	return merged != previous
}

// AwaitFirstSync returns ErrNoLease if the default tenant's settings are still unknown after waitTimeout. After
// that failure it no longer waits, so that an outage of the directories does not delay every read.
func (r *Registry) AwaitFirstSync() error {
	if r.leaseEnd.Load() != nil || r.predatesTenants.Load() {
		return nil
	}
	if r.hasFirstSyncFailed.Load() {
		r.requestSync()
		return ErrNoLease
	}
	_, err := r.lookUp(func() bool { return true })
	r.hasFirstSyncFailed.Store(err != nil)
	return err
}

func (r *Registry) requestSync() {
	r.isSyncRequested.Store(true)
	r.syncSignal.Notify()
}

func (r *Registry) hasLease() bool {
	end := r.leaseEnd.Load()
	return end != nil && r.options.Clock.Now() < *end
}

// lookUp returns once find has succeeded under a lease, or has run after a sync that began during this call.
func (r *Registry) lookUp(find func() (isFound bool)) (isFound bool, _ error) {
	if r.hasLease() && find() {
		return true, nil
	}
	result := r.nextSync.Load()
	r.requestSync()
	select {
	case <-result.done:
		if result.err == nil && r.hasLease() {
			return find(), nil
		}
	case <-time.After(waitTimeout):
	}
	return false, ErrNoLease
}
