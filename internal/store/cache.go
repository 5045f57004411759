package store

import (
	"math/rand/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/engine/recordcache"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

const (
	// minCacheSize holds a few clips. With less, most first reads would wait for the disk.
	minCacheSize = 64 * units.MiB
	// minOtherMemory is what the rest of a small node takes under overload. The kernel cannot reclaim the record cache.
	minOtherMemory = 320 * units.MiB
	// promotionPeriod is the mean number of page-cache hits after which a record enters the record cache. Sampling
	// keeps needles that are rarely read from displacing the others.
	promotionPeriod = 8
)

// LimitCacheSize returns CacheSize for a process that may use memoryLimit bytes. The rest is left to the indexes,
// transfers and the page cache.
func (c Config) LimitCacheSize(memoryLimit units.Bytes) units.Bytes {
	if size := min(c.CacheSize, memoryLimit/3/units.MiB*units.MiB, memoryLimit-minOtherMemory); size >= minCacheSize {
		return size
	}
	return 0
}

// openCache returns nil if size is zero.
func openCache(size units.Bytes) (cache *recordcache.Cache, err error) {
	if size > 0 {
		cache, err = recordcache.New(int(size))
	}
	return cache, err
}

// purgeCache drops the records of a volume's last shard, because the store then forgets the volume's tombstones.
func (s *Store) purgeCache(withdrawn *Shard) {
	id := withdrawn.GetInfo().Volume
	if s.cache == nil || s.catalog.findVolume(id) != nil {
		return
	}
	for sequence := range max(withdrawn.GetState().End, withdrawn.GetInfo().Stripe.GetLength()) {
		s.cache.RemoveRecord(cluster.NeedleKey{Volume: id, Sequence: sequence})
	}
}

// readFromMemory reads from the record cache or the page cache.
func (s *Store) readFromMemory(held *heldVolume, request protocol.ReadRequest) (buffer.Ref, error) {
	if s.cache != nil && request.Length > 0 {
		record := s.cache.FindRecord(request.Needle)
		if end := request.Offset + request.Length; end <= len(record.Bytes) {
			return record.Slice(request.Offset, end), nil
		}
		record.Release()
	}
	return held.readShards(request, (*Shard).readCached)
}

// tryReadAndPromote is TryReadNeedle that sometimes reads a whole record, if that adds few bytes, and caches it.
func (s *Shard) tryReadAndPromote(request protocol.ReadRequest) (buffer.Ref, error) {
	cache, sequence := s.Disk.store.cache, request.Needle.Sequence
	if cache == nil || rand.N(promotionPeriod) != 0 {
		return s.TryReadNeedle(sequence, request.Offset, request.Length)
	}
	extent, _ := s.GetIndex().Locate(sequence)
	length, end := int(extent.Length), request.Offset+request.Length
	if end > length || length-request.Length > 2*needle.Alignment {
		return s.TryReadNeedle(sequence, request.Offset, request.Length)
	}
	record, err := s.TryReadNeedle(sequence, 0, length)
	if err != nil {
		return record, err
	}
	if _, err := needle.VerifyRecord(record.Bytes, request.Needle, s.GetInfo().Salt); err == nil {
		cached := cache.GetBuffer(length)
		copy(cached.Bytes, record.Bytes)
		cache.AddRecord(request.Needle, cached)
		cached.Release()
	}
	return record.Slice(request.Offset, end), nil
}
