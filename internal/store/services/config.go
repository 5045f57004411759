package services

import (
	"errors"
	"time"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/store/reconstruction"
)

// Config holds the settings of a store's background work and degraded reads.
type Config struct {
	// MaxJobs bounds the repairs, and separately the rewrites, that a store coordinates at once. Further jobs wait.
	MaxJobs int `toml:"max_jobs"`
	// SourceTimeout is how long a source may take to answer one read before a job turns to other shards.
	SourceTimeout units.Duration `toml:"source_timeout"`
	// StallTimeout ends a job that makes no progress, and a build whose coordinator does not answer.
	StallTimeout units.Duration `toml:"stall_timeout"`
	// ScrubPeriod is the time from the build or verification of a shard to its next one. Zero turns continuous scrubbing off.
	ScrubPeriod units.Duration `toml:"scrub_period"`
	// MaxScrubRate bounds the mean bytes per second of continuous scrubbing on each disk. Zero sets no bound, and is the
	// default because any bound can lengthen ScrubPeriod. It fixes the load of a disk whose content changes quickly; see
	// journal/measurements/production-benchmark.md.
	MaxScrubRate units.Bytes `toml:"max_scrub_rate"`
	// RepairTimeout is how long a bad needle's other shards may be unreachable before its shard counts as damaged.
	RepairTimeout units.Duration `toml:"repair_timeout"`
	// DecodeMemory bounds the buffers of concurrent degraded reads. Further reads are refused as overloaded.
	DecodeMemory units.Bytes `toml:"decode_memory"`
	// DecodeHedgeDelay is the least time that a degraded read waits for a fragment before it reads the spare one.
	DecodeHedgeDelay units.Duration `toml:"decode_hedge_delay"`
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{
		MaxJobs:          4,
		SourceTimeout:    units.Duration(15 * time.Second),
		StallTimeout:     units.Duration(time.Minute),
		ScrubPeriod:      units.Duration(30 * 24 * time.Hour),
		RepairTimeout:    units.Duration(2 * time.Minute),
		DecodeMemory:     256 * units.MiB,
		DecodeHedgeDelay: units.Duration(10 * time.Millisecond),
	}
}

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(
		validation.CheckMinimum("max_jobs", c.MaxJobs, 1),
		validation.CheckPositive("source_timeout", c.SourceTimeout),
		validation.Check(c.StallTimeout > c.SourceTimeout, "stall_timeout", c.StallTimeout, "more than source_timeout, which is "+c.SourceTimeout.String()),
		validation.CheckPositive("repair_timeout", c.RepairTimeout),
		validation.CheckMinimum("decode_memory", c.DecodeMemory, reconstruction.MinMemory),
	)
}

// extendTimeouts lets a read wait behind those of other jobs on a disk whose max_iops makes each take requestTime.
func (c Config) extendTimeouts(requestTime time.Duration) Config {
	const queuedRequestCount = 8
	c.SourceTimeout = max(c.SourceTimeout, units.Duration(queuedRequestCount*requestTime))
	c.StallTimeout = max(c.StallTimeout, units.Duration(2*queuedRequestCount*requestTime))
	return c
}
