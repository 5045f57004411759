package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/recordcache"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/lease"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// hungDiskTimeout is how long one operation on a disk may delay the start of the store.
const hungDiskTimeout = 20 * time.Second

// Options are the settings and dependencies of a Store.
type Options struct {
	Config Config
	Memory *memory.Budget
	Clock  clock.Clock
	// GetCPULoad returns the busy share of the machine's cores. If it is nil, they count as idle.
	GetCPULoad func() float64
	FS         vfs.FS
	DiskPaths  []string
	// FlashDiskPaths is the subset of DiskPaths that belongs to the flash tier.
	FlashDiskPaths []string
	// FlashCacheMemory bounds the index of the flash cache, in bytes.
	FlashCacheMemory int64
	// RegistryPath is a file outside the disks that remembers their mount points. It may be empty.
	RegistryPath string
	// Node describes this process, without its Disks.
	Node cluster.Node
	// Directory's credentials determine the cluster and site. PeerDirectory only grants leases, and may be nil.
	Directory, PeerDirectory *rpc.DirectoryClient
	Logger                   *slog.Logger
	Registerer               prometheus.Registerer
}

// Store is safe for concurrent use.
type Store struct {
	memory     *memory.Budget
	config     Config
	node       cluster.Node
	directory  *rpc.DirectoryClient
	logger     *slog.Logger
	metrics    metrics
	clock      clock.Clock
	getCPULoad func() float64

	registry *diskRegistry
	// flashPaths is a subset of configuredPaths.
	configuredPaths, flashPaths []string
	// diskChangeMutex serializes additions and releases of disks.
	diskChangeMutex sync.Mutex
	// diskMutex guards node.Disks and the next three fields. They are replaced, never modified.
	diskMutex    sync.RWMutex
	disks        []*Disk
	refusedDisks []protocol.RefusedDisk
	// disksChanged is closed when disks is replaced.
	disksChanged chan struct{}

	// inventoryMutex lets the disks' inventories share one connection to the leader, which serves every store.
	inventoryMutex sync.Mutex

	leases     *lease.Client
	catalog    catalog
	cache      *recordcache.Cache // nil if it is off
	claims     *claimTable
	badNeedles badNeedleQueue
	readRates  readRates
	popularity popularity
	// hasStarted is set once the shards that the disks held at start have been mounted and leased.
	hasStarted atomic.Bool
	isAtPeak   atomic.Bool
	// hasVersion6 follows the committed cluster version.
	hasVersion6      atomic.Bool
	flashCacheMemory int64
}

var _ protocol.LocalStore = (*Store)(nil)

// Open locks the disks and formats the empty ones. It logs and omits a disk that it cannot use, and fails only
// if none remains. Run mounts the shards.
func Open(options Options) (*Store, error) {
	if err := options.Config.Validate(); err != nil {
		return nil, err
	}
	cache, err := openCache(options.Config.CacheSize)
	if err != nil {
		return nil, err
	}
	leases := lease.NewClient(lease.Options{
		Site: options.Directory.Client.GetIdentity().Site, Directory: options.Directory, PeerDirectory: options.PeerDirectory,
		Clock: options.Clock, Logger: options.Logger, Registerer: options.Registerer,
	})
	if options.GetCPULoad == nil {
		options.GetCPULoad = func() float64 { return 0 }
	}
	s := &Store{
		config: options.Config, memory: options.Memory, node: options.Node, directory: options.Directory, logger: options.Logger,
		metrics: newMetrics(options.Registerer), leases: leases, clock: options.Clock, getCPULoad: options.GetCPULoad,
		catalog: catalog{leases: leases},
		cache:   cache, flashCacheMemory: options.FlashCacheMemory,
		disksChanged: make(chan struct{}),
		claims:       newClaimTable(),
		badNeedles:   badNeedleQueue{keys: make(chan cluster.NeedleKey, maxBadNeedles)},
	}
	s.readRates.since = s.clock.Now()
	s.registry = loadRegistry(options.FS, options.RegistryPath, options.Logger)
	for _, path := range options.DiskPaths {
		s.configuredPaths = append(s.configuredPaths, filepath.Clean(path))
		if slices.Contains(options.FlashDiskPaths, path) {
			s.flashPaths = append(s.flashPaths, filepath.Clean(path))
		}
	}
	refusals := s.openDisks(options.FS, slices.Concat(s.configuredPaths, s.registry.listAddedPaths(s.configuredPaths)))
	if len(s.disks) == 0 {
		return nil, errors.Join(append([]error{fmt.Errorf("none of the %d disks is usable", len(refusals))}, refusals...)...)
	}
	for _, refusal := range refusals {
		s.logger.Error("disk refused", "error", refusal)
	}
	s.registerDiskGauges(options.Registerer)
	return s, nil
}

// openDisks opens the disks in parallel, and fills s.disks in the order of paths.
func (s *Store) openDisks(fileSystem vfs.FS, paths []string) (refusals []error) {
	disks, errs := make([]*Disk, len(paths)), make([]error, len(paths))
	var opening sync.WaitGroup
	for index, path := range paths {
		opening.Go(func() { disks[index], errs[index] = s.openDiskWithTimeout(fileSystem, path) })
	}
	opening.Wait()
	var refused []protocol.RefusedDisk
	for index, err := range errs {
		if err == nil {
			s.admitDisk(disks[index])
			continue
		}
		refusals = append(refusals, fmt.Errorf("disk %s: %w", paths[index], err))
		refused = append(refused, protocol.RefusedDisk{Path: paths[index], Reason: err.Error()})
	}
	s.refusedDisks = refused
	return refusals
}

func (s *Store) openDiskWithTimeout(fileSystem vfs.FS, path string) (*Disk, error) {
	type outcome struct {
		disk *Disk
		err  error
	}
	outcomes, abandoned := make(chan outcome), make(chan struct{})
	go func() {
		disk, err := s.openDisk(fileSystem, path)
		select {
		case outcomes <- outcome{disk, err}:
		case <-abandoned:
			if err == nil {
				_ = disk.closeFiles() // the disk has already been reported as refused
			}
		}
	}()
	select {
	case result := <-outcomes:
		return result.disk, result.err
	case <-time.After(hungDiskTimeout):
		close(abandoned)
		return nil, fmt.Errorf("no response within %s", hungDiskTimeout)
	}
}

// RegisterHandlers makes server serve ReadNeedle, ReportBadNeedle and FenceShard.
func (s *Store) RegisterHandlers(server *rpc.Server) {
	rpc.Handle(server, protocol.ScanParts, s.scanParts)
	rpc.Handle(server, protocol.ConfirmParts, s.confirmParts)
	rpc.Handle(server, protocol.AwaitAppend, s.awaitAppend)
	rpc.Handle(server, protocol.ConfirmShards, s.confirmShards)
	rpc.Handle(server, protocol.OpenDisk, s.addDisk)
	rpc.Handle(server, protocol.ReleaseDisk, s.releaseDisk)
	rpc.Handle(server, protocol.ListStoreVolumes, s.listStoreVolumes)
	rpc.HandleRead(server, protocol.ReadNeedle, s.serveRead)
	rpc.HandleRead(server, protocol.ReadDeletedNeedle, s.readDeletedNeedle)
	rpc.Handle(server, protocol.FindStoredNeedles, s.findStoredNeedles)
	rpc.Handle(server, protocol.CheckLease, func(ctx context.Context, key cluster.NeedleKey) (protocol.Empty, error) {
		return protocol.Empty{}, s.CheckLease(ctx, key)
	})
	rpc.Handle(server, protocol.ReportBadNeedle, func(_ context.Context, key cluster.NeedleKey) (protocol.Empty, error) {
		s.ReportBadNeedle(key)
		return protocol.Empty{}, nil
	})
	rpc.Handle(server, protocol.CheckAttempts, s.checkAttempts)
	rpc.Handle(server, protocol.FenceShard, s.fenceShard)
	rpc.Handle(server, protocol.InspectShard, s.inspectShard)
	rpc.Handle(server, protocol.MeasureGarbage, s.measureGarbage)
	rpc.Handle(server, protocol.RemoveShard, s.removeShard)
}

// Run mounts the disks, and then renews leases and sends reports until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { s.RunOnEachDisk(ctx, func(ctx context.Context, disk *Disk) { disk.runLoops(ctx) }) })
	s.leases.Run(ctx)
	loops.Wait()
}

// Close ends all appends, writes their final indexes and unlocks the disks. Run must have returned, and every
// Build must be committed or aborted.
func (s *Store) Close() error {
	s.claims.closeClaims()
	var errs []error
	for _, disk := range s.ListDisks() {
		errs = append(errs, disk.closeFiles())
	}
	return errors.Join(errs...)
}

// IsReady reports whether the store has mounted its working disks and holds a lease on their volumes.
func (s *Store) IsReady() bool {
	if !s.hasStarted.Load() {
		for _, disk := range s.ListDisks() {
			if !disk.isMounted() && !disk.getReport().Failed && s.clock.Now().Sub(clock.Instant(disk.lastOpenedAt.Load())) < hungDiskTimeout {
				return false
			}
		}
		if !s.leases.IsSettled() {
			return false
		}
		s.hasStarted.Store(true)
	}
	return s.leases.GetRemainingTime() > 0
}

// GetNode returns this process's description, with its disks. The result is read-only.
func (s *Store) GetNode() cluster.Node {
	s.diskMutex.RLock()
	defer s.diskMutex.RUnlock()
	return s.node
}

// findWritableDisk returns the disk on which a new shard is to be created, after its mount.
func (s *Store) findWritableDisk(ctx context.Context, id cluster.DiskID, info cluster.ShardInfo) (*Disk, error) {
	disk := s.FindDisk(id)
	if disk == nil {
		return nil, errcode.Errorf(errcode.Conflict, "node %s has no disk %s", s.node.Name, id)
	}
	if err := disk.AwaitMount(ctx); err != nil {
		return nil, err
	}
	if disk.findShard(volume.Name{Volume: info.Volume, Shard: info.Shard}) != nil {
		return nil, errcode.Errorf(errcode.Conflict, "copy %s of volume %s exists", info.Shard, info.Volume)
	}
	return disk, disk.checkWritable()
}
