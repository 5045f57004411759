// Package locations defines the answer of GET /v1/objects/{id}/locations, and a cache of such answers.
package locations

import (
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	maxVolumeCount      = 1 << 16
	maxEntriesPerVolume = 8
	maxLookupCount      = 16
	// failureLifetime spaces out the lookups for a volume while they fail.
	failureLifetime = time.Second
)

// Response lists the gateways of one site that hold an object's bytes.
type Response struct {
	URLs []string `json:"urls"`
	// The answer holds for the sequence numbers in [SequenceStart, SequenceEnd) of the object's volume.
	// A SequenceEnd of 0 means the whole volume.
	SequenceStart cluster.Sequence `json:"sequence_start,omitempty"`
	SequenceEnd   cluster.Sequence `json:"sequence_end,omitempty"`
}

func (r Response) coversSequence(sequence cluster.Sequence) bool {
	return r.SequenceEnd == 0 || (r.SequenceStart <= sequence && sequence < r.SequenceEnd)
}

type entry struct {
	Response
	expiry time.Time
}

// Cache remembers the holders in one site. Locations are hints, so Get never waits for a lookup, and an expired
// entry is used until its replacement arrives. It is safe for concurrent use.
type Cache struct {
	lookUp   func(id string) (Response, error)
	lifetime time.Duration
	// volumes holds immutable slices, newest entry first.
	volumes *otter.Cache[cluster.VolumeID, []entry]

	mutex   sync.Mutex
	pending map[cluster.VolumeID]bool
}

// NewCache returns a cache that calls lookUp, which must have a timeout, for missing and expired entries.
func NewCache(lifetime time.Duration, lookUp func(id string) (Response, error)) *Cache {
	return &Cache{
		lookUp:   lookUp,
		lifetime: lifetime,
		volumes:  otter.Must(&otter.Options[cluster.VolumeID, []entry]{MaximumSize: maxVolumeCount}),
		pending:  map[cluster.VolumeID]bool{},
	}
}

// Get returns the known holders of the object with the given key and ID, or nil. The caller must not modify them.
func (c *Cache) Get(key cluster.NeedleKey, id string) []string {
	found := c.findEntry(key)
	if time.Until(found.expiry) <= 0 && c.beginLookup(key.Volume) {
		go func() {
			defer c.endLookup(key.Volume)
			c.Load(key, id)
		}()
	}
	return found.URLs
}

// Load looks up the object's holders unless a current entry has them, and waits for the answer.
func (c *Cache) Load(key cluster.NeedleKey, id string) {
	previous := c.findEntry(key)
	if time.Until(previous.expiry) > 0 {
		return
	}
	response, err := c.lookUp(id)
	loaded := entry{response, time.Now().Add(c.lifetime)}
	if err != nil || !response.coversSequence(key.Sequence) {
		loaded = entry{previous.Response, time.Now().Add(failureLifetime)}
	}
	c.volumes.Compute(key.Volume, func(entries []entry, _ bool) ([]entry, otter.ComputeOp) {
		kept := slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return e.coversSequence(key.Sequence) })
		return append([]entry{loaded}, kept[:min(len(kept), maxEntriesPerVolume-1)]...), otter.WriteOp
	})
}

func (c *Cache) findEntry(key cluster.NeedleKey) entry {
	entries, _ := c.volumes.GetIfPresent(key.Volume)
	for _, candidate := range entries {
		if candidate.coversSequence(key.Sequence) {
			return candidate
		}
	}
	return entry{}
}

func (c *Cache) beginLookup(volume cluster.VolumeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending[volume] || len(c.pending) == maxLookupCount {
		return false
	}
	c.pending[volume] = true
	return true
}

func (c *Cache) endLookup(volume cluster.VolumeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.pending, volume)
}
