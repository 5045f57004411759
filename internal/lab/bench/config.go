// Package bench is a load generator that verifies every answer.
//
// A Generator draws operations from a workload (workload.go), sends them to a Target through a router (router.go)
// on a minimal HTTP client (transport.go), checks the answers (operations.go) and records a Result (result.go).
// By default it never retries. A failed request counts as a miss in every percentile.
package bench

import (
	"errors"
	"time"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
)

// Mode selects the kinds of request.
type Mode string

// The modes.
const (
	ModeMix    Mode = "mix"    // reads, range reads, uploads and deletes
	ModeRead   Mode = "read"   // whole objects
	ModeRange  Mode = "range"  // ranges of up to 1 MiB
	ModeHead   Mode = "head"   // HEAD requests
	ModeUpload Mode = "upload" // uploads
)

// Keys selects which objects are read.
type Keys string

// The key distributions.
const (
	KeysSkewed  Keys = "skewed"  // Zipf by recency and by popularity
	KeysUniform Keys = "uniform" // all objects alike
	KeysViral   Keys = "viral"   // one object
)

// Route selects the server that a read is sent to.
type Route string

// The routes.
const (
	RouteDirect    Route = "direct"     // a holder, from cached locations
	RouteAny       Route = "any"        // any gateway
	RouteNonHolder Route = "non-holder" // a gateway that lacks the object
)

// OnlyReads is a ReadsPerUpload at which the mix has, in effect, no uploads.
const OnlyReads = 1e15

// Config describes a workload and how it is sent.
type Config struct {
	Mode  Mode  `json:"mode"`
	Keys  Keys  `json:"keys"`
	Route Route `json:"route"`
	// ObjectSize is the size of every object. With 0, sizes are log-normal.
	ObjectSize units.Bytes `json:"object_size"`
	// SizeDivisor, if above 1, divides the sizes of objects and ranges. A clip remains a clip.
	SizeDivisor int64 `json:"size_divisor,omitempty"`
	// ClipFraction is the share of clips among log-normal objects, in uploads and in reads.
	ClipFraction float64 `json:"clip_fraction"`
	// ReadsPerUpload, DeletesPerUpload and RangeFraction (the share of clip reads that are ranges) shape ModeMix.
	ReadsPerUpload   float64 `json:"reads_per_upload"`
	DeletesPerUpload float64 `json:"deletes_per_upload"`
	RangeFraction    float64 `json:"range_fraction"`
	PreloadCount     int     `json:"preload_count"`
	// MeanBurstLength is the mean number of uploads that arrive together in an open loop. Lengths are geometric.
	MeanBurstLength float64 `json:"mean_burst_length"`
	// ColdFraction is the share of reads that go to the objects of Generator.MarkCold.
	ColdFraction float64 `json:"cold_fraction"`
	// HotCount, unless 0, limits skewed reads to that many of the newest objects and as many popular ones, and
	// deletes to those newest.
	HotCount int `json:"hot_count"`
	// IsCompressible makes the bytes between an object's tags periodic, for disks that are emulated in memory.
	IsCompressible bool `json:"compressible"`
	// Seed fixes sizes, arrival times and the order of operations. Object contents are new in every run.
	Seed uint64 `json:"seed"`

	// Concurrency is the number of clients in a closed loop, and in the preload.
	Concurrency int `json:"concurrency"`
	// MaxInFlight bounds an open loop. An arrival beyond it is not sent and counts as an error.
	MaxInFlight int           `json:"max_in_flight"`
	Warmup      time.Duration `json:"warmup_ns"`
	Duration    time.Duration `json:"duration_ns"`
	Timeout     time.Duration `json:"timeout_ns"`
	// RetryCount is how often an open loop repeats a failed request, at once.
	RetryCount int `json:"retry_count,omitempty"`
	// HealthInterval is the period and the timeout of health checks. With 0, every gateway counts as healthy.
	HealthInterval time.Duration `json:"health_interval_ns"`
	// ExcludedURLs are gateways that get no requests.
	ExcludedURLs []string `json:"excluded_urls,omitempty"`
}

// DefaultConfig returns the production mix.
func DefaultConfig() Config {
	return Config{
		Mode: ModeMix, Keys: KeysSkewed, Route: RouteDirect,
		ClipFraction: 0.05, ReadsPerUpload: 14, DeletesPerUpload: 0.25, RangeFraction: 0.5,
		PreloadCount: 1000, MeanBurstLength: 1, Seed: 1,
		Concurrency: 64, MaxInFlight: 4096,
		Warmup: 2 * time.Second, Duration: 10 * time.Second, Timeout: 10 * time.Second,
	}
}

func (c Config) scaleSize(size int64) int64 { return max(1, size/max(1, c.SizeDivisor)) }

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(
		validation.CheckChoice("mode", c.Mode, ModeMix, ModeRead, ModeRange, ModeHead, ModeUpload),
		validation.CheckChoice("keys", c.Keys, KeysSkewed, KeysUniform, KeysViral),
		validation.CheckChoice("route", c.Route, RouteDirect, RouteAny, RouteNonHolder),
		validation.CheckRange("size", c.ObjectSize, 0, 4*units.GiB),
		validation.CheckRange("size-divisor", c.SizeDivisor, 0, 1024),
		validation.CheckRange("clip-fraction", c.ClipFraction, 0, 1),
		validation.CheckRange("range-fraction", c.RangeFraction, 0, 1),
		validation.CheckRange("reads-per-upload", c.ReadsPerUpload, 0, OnlyReads),
		validation.CheckRange("deletes-per-upload", c.DeletesPerUpload, 0, 0.9),
		validation.CheckRange("preload", c.PreloadCount, 1, catalogCapacity),
		validation.CheckRange("burst", c.MeanBurstLength, 1, 1000),
		validation.CheckRange("cold-fraction", c.ColdFraction, 0, 1),
		validation.CheckRange("hot-count", c.HotCount, 0, catalogCapacity),
		validation.CheckRange("concurrency", c.Concurrency, 1, 1<<16),
		validation.CheckRange("max-in-flight", c.MaxInFlight, 1, 1<<20),
		validation.CheckRange("warmup", c.Warmup, 0, time.Hour),
		validation.CheckRange("duration", c.Duration, time.Millisecond, 30*24*time.Hour),
		validation.CheckRange("timeout", c.Timeout, time.Millisecond, maxLatency),
		validation.CheckRange("health-interval", c.HealthInterval, 0, time.Hour),
	)
}
