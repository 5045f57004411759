package node

import (
	"cmp"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/reconstruction"
	"github.com/mipic/haystore/internal/sys/machine"
)

// MinMemoryLimit leaves room for minBudget on a node with one disk.
const MinMemoryLimit = 256 * units.MiB

const (
	// minBudget holds the reserves of all pools, and the largest job. Each further disk adds diskReserve to it, and
	// diskMemory to the least limit.
	minBudget, diskReserve, diskMemory = 222 * units.MiB, 27 * units.MiB, 40 * units.MiB
	// reservedMemory is about what the least budgets take beyond their shares. Connections and free buffers get none of it.
	reservedMemory = 128 * units.MiB
	// connectionShare is the part of the limit that permits one client connection.
	connectionShare = 256 * units.KiB
	// descriptorShare is the part of the descriptor limit that permits one client connection, which may have a spool file too.
	descriptorShare = 4
	// jobShare is the part of the limit that permits one repair and one rewrite. Each holds up to four needles.
	jobShare = 320 * units.MiB
)

// memoryPlan divides a node's memory. What the caches and budgets leave goes to the indexes and to the page cache.
// See journal/decisions/system/memory-limit.md.
type memoryPlan struct {
	// budget is the total of the memory.Budget.
	budget units.Bytes
	// heapLimit is the soft limit of the Go runtime, which holds everything but the record cache.
	heapLimit units.Bytes
	// registerLimit bounds the idempotency keys and resumable uploads that the node remembers.
	registerLimit units.Bytes
	// flashCacheLimit bounds the index of the flash cache. Like the other indexes it is outside the budget.
	flashCacheLimit units.Bytes
	// freeBufferLimit bounds the pooled buffers that are not in use.
	freeBufferLimit units.Bytes
	// idleConnectionLimit bounds the connections that are not in use.
	idleConnectionLimit units.Bytes
}

// GetMinMemoryLimit returns the least MemoryLimit for the node's disks.
func (c Config) GetMinMemoryLimit() units.Bytes {
	return MinMemoryLimit + diskMemory*units.Bytes(len(c.getDiskPaths())-1)
}

// fitToMemory lowers the defaults of the caches and pools to their shares of MemoryLimit. It leaves other values as
// they are, except that the record cache and the connections never exceed their shares.
func (c *Config) fitToMemory() memoryPlan {
	limit, defaults := cmp.Or(c.MemoryLimit, machine.GetMemoryLimit()), DefaultConfig()
	lowerDefault := func(setting *units.Bytes, defaultValue, share units.Bytes) {
		if *setting == defaultValue {
			*setting = min(defaultValue, share)
		}
	}
	poolShare := limit / 8
	lowerDefault(&c.Gateway.UploadMemory, defaults.Gateway.UploadMemory, max(poolShare, gateway.MinUploadMemory))
	lowerDefault(&c.Gateway.ReadMemory, defaults.Gateway.ReadMemory, max(poolShare, gateway.MinReadMemory))
	lowerDefault(&c.Gateway.Reader.CacheSize, defaults.Gateway.Reader.CacheSize, limit/32)
	lowerDefault(&c.Jobs.DecodeMemory, defaults.Jobs.DecodeMemory, max(poolShare, reconstruction.MinMemory))
	diskShare := limit / units.Bytes(len(c.getDiskPaths()))
	lowerDefault(&c.Store.MaxPendingReadBytes, defaults.Store.MaxPendingReadBytes, max(diskShare/8, store.MinPendingReadBytes))
	lowerDefault(&c.Store.MaxPendingAppendBytes, defaults.Store.MaxPendingAppendBytes, max(diskShare/4, protocol.MaxAppendBacklog))
	if c.Gateway.MaxConnections == defaults.Gateway.MaxConnections {
		c.Gateway.MaxConnections = min(c.Gateway.MaxConnections, int((limit-reservedMemory)/connectionShare))
	}
	// Clients must leave descriptors for the shards, the peers and the reload of the token files.
	c.Gateway.MaxConnections = min(c.Gateway.MaxConnections, machine.GetDescriptorLimit()/descriptorShare)
	if c.Jobs.MaxJobs == defaults.Jobs.MaxJobs {
		c.Jobs.MaxJobs = min(c.Jobs.MaxJobs, max(int(limit/jobShare), 1))
	}
	plan := memoryPlan{registerLimit: min(limit/16, units.GiB), heapLimit: limit * 3 / 4, freeBufferLimit: (limit - reservedMemory) / 16, idleConnectionLimit: limit / 16, flashCacheLimit: limit / 32}
	leastBudget := minBudget + diskReserve*units.Bytes(len(c.getDiskPaths())-1)
	plan.budget = max(limit-c.Gateway.Reader.CacheSize-plan.freeBufferLimit-plan.registerLimit-plan.idleConnectionLimit, leastBudget)
	c.Store.CacheSize = min(c.Store.CacheSize, (plan.budget-leastBudget)/units.MiB*units.MiB)
	c.Store.CacheSize = c.Store.LimitCacheSize(limit)
	if c.EnableStore {
		plan.heapLimit -= c.Store.CacheSize
		plan.budget -= c.Store.CacheSize
	}
	return plan
}
