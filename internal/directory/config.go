package directory

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/detector"
	"github.com/mipic/haystore/internal/directory/state"
)

// Config holds the settings of a directory member. The leader's values apply, so all members should agree.
type Config struct {
	// MemberNames lists the members' names in the order of their addresses. If it is empty, each member is named
	// by its address, which then cannot change.
	MemberNames []string `toml:"member_names"`
	// MaxClusterVersion, unless zero, is the newest cluster version that is committed. It keeps a rollback possible.
	MaxClusterVersion int `toml:"max_cluster_version"`
	// UnattendedRestart lets a site serve without "admin confirm-disks" after all its processes have restarted while the
	// other site is unreachable. It is off because a site on old disks then serves deleted objects. Turn it on only where
	// no data_dir is ever restored and no replaced site can start. See journal/decisions/directory/isolated-restart.md.
	UnattendedRestart bool `toml:"unattended_restart"`

	// VolumeSize is the size at which a writer closes a volume.
	VolumeSize units.Bytes `toml:"volume_size"`
	// WriteReplicasPerSite is 2 or 3, of which two confirm an append, or 0 for 3 on the fast disks of a large site. With 3, a
	// paused store delays no upload, and open volumes take 50% more writes. See journal/decisions/gateway/two-of-three.md.
	WriteReplicasPerSite int `toml:"write_replicas_per_site"`
	// DeletesPerSecond throttles the needles that this site's gateways delete.
	DeletesPerSecond int `toml:"deletes_per_second"`
	// DeleteHistorySize bounds the part of the delete history that is in the state. Older records move to archives.
	DeleteHistorySize units.Bytes `toml:"delete_history_size"`

	// SealDelay is how long the directory waits for the writer's final length after a write replica was closed.
	SealDelay units.Duration `toml:"seal_delay"`
	// MaxOpenDuration is the age at which an open volume is sealed, in case its writer never learned of it.
	MaxOpenDuration units.Duration `toml:"max_open_duration"`
	// RemovalDelay is how long a replaced shard stays on disk, so that gateways learn the new route first.
	RemovalDelay units.Duration `toml:"removal_delay"`

	// FlashFreeShare is the share of a flash disk that is kept free, by moving its oldest volumes to hard disks.
	FlashFreeShare float64 `toml:"flash_free_share"`
	// ConvertAfter is the time from sealing to the conversion of a volume's replicas into a stripe.
	ConvertAfter units.Duration `toml:"convert_after"`
	// WideStripesAfter is the time from sealing at which a stripe becomes 10+2, in a site with enough machines and racks.
	// Zero widens none.
	WideStripesAfter units.Duration `toml:"wide_stripes_after"`
	// ConvertMaxReadRate is the number of reads per second on one replica above which a volume stays replicated.
	ConvertMaxReadRate float64 `toml:"convert_max_read_rate"`
	// ConvertMinSize is the size below which a volume stays replicated.
	ConvertMinSize units.Bytes `toml:"convert_min_size"`
	// CompactGarbageShare is the share of deleted bytes at which a volume is rewritten without them.
	CompactGarbageShare float64 `toml:"compact_garbage_share"`
	// EraseDeadline bounds how long the bytes of a deleted needle stay on disk, given the capacity for the jobs.
	EraseDeadline units.Duration `toml:"erase_deadline"`
	// TrashRetention is the least time for which the bytes of a deleted needle stay.
	TrashRetention units.Duration `toml:"trash_retention"`
	// RebalanceTolerance is how far a disk's used share may lie from the site's mean before shards are moved.
	// Zero turns rebalancing off.
	RebalanceTolerance float64 `toml:"rebalance_tolerance"`

	// JobsPerNode bounds the repairs, and separately the other jobs, that write to one node.
	JobsPerNode int `toml:"jobs_per_node"`

	Consensus consensus.Config `toml:"consensus"`
	Detector  detector.Config  `toml:"detector"`
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{
		VolumeSize:          32 * units.GiB,
		DeletesPerSecond:    200_000,
		DeleteHistorySize:   4 * units.GiB,
		SealDelay:           units.Duration(5 * time.Second),
		MaxOpenDuration:     units.Duration(7 * 24 * time.Hour),
		RemovalDelay:        units.Duration(3 * time.Second),
		FlashFreeShare:      0.25,
		ConvertAfter:        units.Duration(7 * 24 * time.Hour),
		WideStripesAfter:    units.Duration(180 * 24 * time.Hour),
		ConvertMaxReadRate:  20,
		ConvertMinSize:      64 * units.MiB,
		CompactGarbageShare: 0.2,
		EraseDeadline:       units.Duration(30 * 24 * time.Hour),
		TrashRetention:      units.Duration(72 * time.Hour),
		RebalanceTolerance:  0.1,
		JobsPerNode:         4,
		Consensus:           consensus.DefaultConfig(),
		Detector:            detector.DefaultConfig(),
	}
}

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(
		validation.CheckRange("max_cluster_version", cmp.Or(c.MaxClusterVersion, math.MaxUint8), int(cluster.OldestWritableVersion), math.MaxUint8),
		validation.CheckRange("volume_size", c.VolumeSize, 64*units.KiB, 1024*units.GiB),
		validation.CheckRange("write_replicas_per_site", cmp.Or(c.WriteReplicasPerSite, cluster.ReplicasPerSite), cluster.ReplicasPerSite, cluster.MaxWriteReplicasPerSite),
		validation.CheckMinimum("deletes_per_second", c.DeletesPerSecond, 1),
		validation.CheckMinimum("delete_history_size", c.DeleteHistorySize, units.KiB),
		validation.CheckPositive("max_open_duration", c.MaxOpenDuration),
		validation.CheckRange("flash_free_share", c.FlashFreeShare, 0, 1),
		validation.CheckMinimum("wide_stripes_after", c.WideStripesAfter, 0),
		validation.CheckMinimum("convert_max_read_rate", c.ConvertMaxReadRate, 0),
		validation.Check(c.CompactGarbageShare > 0 && c.CompactGarbageShare <= 1, "compact_garbage_share", c.CompactGarbageShare, "more than 0 and at most 1"),
		validation.CheckPositive("erase_deadline", c.EraseDeadline),
		validation.CheckRange("trash_retention", c.TrashRetention, 0, units.Duration(state.MaxTrashRetention)),
		validation.Check(c.TrashRetention <= c.GetMaxTrashRetention(), "trash_retention", c.TrashRetention, "at most half of erase_deadline"),
		validation.Check(c.RebalanceTolerance >= 0 && c.RebalanceTolerance < 1, "rebalance_tolerance", c.RebalanceTolerance, "at least 0 and less than 1"),
		validation.CheckMinimum("jobs_per_node", c.JobsPerNode, 1),
		validation.AddSection("consensus", c.Consensus.Validate()),
		validation.AddSection("detector", c.Detector.Validate()),
	)
}

// GetMaxTrashRetention leaves time for the erasure within EraseDeadline.
func (c Config) GetMaxTrashRetention() units.Duration { return max(c.EraseDeadline/2, 0) }

func (c Config) getAdoptionDelay() time.Duration {
	return min(c.Detector.RepairGrace.Get(), maxAdoptionDelay)
}
