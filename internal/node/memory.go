package node

import (
	"cmp"

	"github.com/mipic/haystore/internal/api/gateway"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/reconstruction"
	"github.com/mipic/haystore/internal/sys/machine"
)

// MinMemoryLimit leaves room for the least budgets, with which one transfer of each kind can proceed.
const MinMemoryLimit = 256 * units.MiB

const (
	// reservedMemory is about what the least budgets take beyond their shares. Connections and free buffers get none of it.
	reservedMemory = 128 * units.MiB
	// connectionShare is the part of the limit that permits one client connection.
	connectionShare = 256 * units.KiB
	// descriptorShare is the part of the descriptor limit that permits one client connection, which may have a spool file too.
	descriptorShare = 4
	// jobShare is the part of the limit that permits one repair and one rewrite. Each holds up to four needles.
	jobShare = 320 * units.MiB
	// minDecodeBudget holds the fragments of one part. With less, a part takes several reads of each fragment.
	minDecodeBudget = 100 * units.MiB
)

// memoryPlan divides a node's memory. What the caches and budgets leave goes to the indexes and to the page cache.
// See journal/memory-limit.md.
type memoryPlan struct {
	// heapLimit is the soft limit of the Go runtime, which holds everything but the record cache.
	heapLimit units.Bytes
	// registerLimit bounds the idempotency keys and resumable uploads that the node remembers.
	registerLimit units.Bytes
	// freeBufferLimit bounds the pooled buffers that are not in use.
	freeBufferLimit units.Bytes
	// idleConnectionLimit bounds the pooled connections that are not in use.
	idleConnectionLimit units.Bytes
}

// fitToMemory lowers the defaults of the caches and budgets to their shares of MemoryLimit. It leaves other values as
// they are, except that the record cache and the connections never exceed their shares.
func (c *Config) fitToMemory() memoryPlan {
	limit, defaults := cmp.Or(c.MemoryLimit, machine.GetMemoryLimit()), DefaultConfig()
	lowerDefault := func(setting *units.Bytes, defaultValue, share units.Bytes) {
		if *setting == defaultValue {
			*setting = min(defaultValue, share)
		}
	}
	budget := limit / 8
	uploadBudget := max(budget, gateway.MinUploadMemory)
	// The gateway's reads and the decodes share what the uploads and one disk leave.
	remaining := limit - uploadBudget - max(budget, store.MinPendingReadBytes) - protocol.MaxAppendBacklog
	readBudget := max(min(budget, remaining-reconstruction.MinMemory), gateway.MinReadMemory)
	lowerDefault(&c.Gateway.UploadMemory, defaults.Gateway.UploadMemory, uploadBudget)
	lowerDefault(&c.Gateway.ReadMemory, defaults.Gateway.ReadMemory, readBudget)
	lowerDefault(&c.Gateway.Reader.CacheSize, defaults.Gateway.Reader.CacheSize, limit/32)
	decodeBudget := min(max(budget, minDecodeBudget), remaining-readBudget)
	lowerDefault(&c.Jobs.DecodeMemory, defaults.Jobs.DecodeMemory, max(decodeBudget, reconstruction.MinMemory))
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
	c.Store.CacheSize = c.Store.LimitCacheSize(limit)
	plan := memoryPlan{registerLimit: min(limit/16, units.GiB), heapLimit: limit * 3 / 4, freeBufferLimit: (limit - reservedMemory) / 16, idleConnectionLimit: limit / 16}
	if c.EnableStore {
		plan.heapLimit -= c.Store.CacheSize
	}
	return plan
}
