package scrub

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
)

// scrubTimes has the time at which each shard of a disk was last read in full, in Unix milliseconds. It is stored in the
// disk's root directory, with little-endian integers:
//
//	offset size
//	  0     3    magic "HSC"
//	  3     1    format version (2)
//	  4    16*n  shard ID and time, in order of ID
//	 -4     4    CRC32C of all preceding bytes
type scrubTimes map[cluster.ShardID]int64

const (
	scrubTimesHeader  = "HSC\x02"
	scrubEntrySize    = 16
	scrubChecksumSize = 4
)

func (t scrubTimes) encode() []byte {
	encoded := []byte(scrubTimesHeader)
	for _, id := range slices.Sorted(maps.Keys(t)) {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, uint64(id)), uint64(t[id]))
	}
	return binary.LittleEndian.AppendUint32(encoded, needle.UpdateChecksum(0, encoded))
}

func parseScrubTimes(encoded []byte) (scrubTimes, error) {
	endian, end := binary.LittleEndian, len(encoded)-scrubChecksumSize
	if end < len(scrubTimesHeader) || needle.UpdateChecksum(0, encoded[:end]) != endian.Uint32(encoded[end:]) {
		return nil, errors.New("scrub file has a wrong checksum")
	}
	header, entries := encoded[:len(scrubTimesHeader)], encoded[len(scrubTimesHeader):end]
	if string(header) != scrubTimesHeader || len(entries)%scrubEntrySize != 0 {
		return nil, fmt.Errorf("scrub file has the header %q and %d bytes, expected %q and whole entries", header, len(encoded), scrubTimesHeader)
	}
	times := scrubTimes{}
	for entry := range slices.Chunk(entries, scrubEntrySize) {
		times[cluster.ShardID(endian.Uint64(entry))] = int64(endian.Uint64(entry[8:]))
	}
	return times, nil
}

// getVerificationTime returns when a shard counts as verified. builtAt is zero unless this process has built it, which
// includes reading it back. A shard without a credible time gets one within the last period that depends on its ID, so
// that such shards fall due at an even rate, however often the store restarts.
func (t scrubTimes) getVerificationTime(id cluster.ShardID, builtAt, now time.Time, period time.Duration) time.Time {
	if stored, exists := t[id]; exists && stored <= now.UnixMilli() {
		return time.UnixMilli(stored)
	}
	if !builtAt.IsZero() {
		return now.Add(-now.Sub(builtAt)) // by the monotonic clock
	}
	phase := time.Duration(uint64(id) % uint64(period))
	return now.Add(-phase).Truncate(period).Add(phase)
}
