package store

import (
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/protocol"
)

// maxReadLength exceeds the length of the largest record.
const maxReadLength = 32 << 20

// maxFlashCacheShare leaves room for the open volumes and the default flash_free_share.
const maxFlashCacheShare = 0.5

// MinPendingReadBytes is the least MaxPendingReadBytes, which admits the longest read.
const MinPendingReadBytes = maxReadLength

// Config holds a store's settings. Each but CacheSize applies to every disk separately.
type Config struct {
	// CacheSize bounds the record cache, as does a third of the node's memory limit. Appends then bypass the page
	// cache. A size below 64 MiB leaves all caching to the kernel.
	CacheSize units.Bytes `toml:"cache_size"`
	// FlashCacheShare of each flash disk may hold the most read images of the store's hard disks.
	FlashCacheShare float64 `toml:"flash_cache_share"`
	// ReserveFraction of a disk, but at most MaxReserve, is kept free of appends and of incoming shards, so that
	// a full disk can still compact its volumes. The reserve should exceed the size of a volume.
	ReserveFraction float64     `toml:"reserve_fraction"`
	MaxReserve      units.Bytes `toml:"max_reserve"`
	// MaxPendingReads bounds the reads that wait for the disk, each of which occupies a thread. Further reads are refused
	// as overloaded. MaxPendingReadBytes bounds other nodes' reads until they have been sent.
	MaxPendingReads     int         `toml:"max_pending_reads"`
	MaxPendingReadBytes units.Bytes `toml:"max_pending_read_bytes"`
	// MaxOpenVolumes bounds the shards that take appends, and MaxPendingAppendBytes their unsynced records.
	MaxOpenVolumes        int            `toml:"max_open_volumes"`
	MaxPendingAppendBytes units.Bytes    `toml:"max_pending_append_bytes"`
	Background            iosched.Config `toml:"background"`
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{
		CacheSize: 64 * units.GiB, FlashCacheShare: 0.1,
		ReserveFraction: 0.01, MaxReserve: 64 * units.GiB,
		MaxPendingReads: 256, MaxPendingReadBytes: 256 * units.MiB,
		MaxOpenVolumes: 1024, MaxPendingAppendBytes: units.GiB,
		Background: iosched.DefaultConfig(),
	}
}

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(
		validation.Check(c.ReserveFraction >= 0 && c.ReserveFraction < 1, "reserve_fraction", c.ReserveFraction, "at least 0 and less than 1"),
		validation.Check(c.FlashCacheShare >= 0 && c.FlashCacheShare <= maxFlashCacheShare, "flash_cache_share", c.FlashCacheShare, fmt.Sprint("0 to ", maxFlashCacheShare)),
		validation.CheckMinimum("max_pending_reads", c.MaxPendingReads, 1),
		validation.CheckMinimum("max_pending_read_bytes", c.MaxPendingReadBytes, MinPendingReadBytes),
		validation.CheckMinimum("max_open_volumes", c.MaxOpenVolumes, 1),
		validation.CheckMinimum("max_pending_append_bytes", c.MaxPendingAppendBytes, protocol.MaxAppendBacklog),
		validation.AddSection("background", c.Background.Validate()),
	)
}

// GetBackgroundConfig returns the settings of the disks' schedulers.
func (s *Store) GetBackgroundConfig() iosched.Config { return s.config.Background }
