package inventory

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
)

// Cursor is the remaining work of a scan. The zero value is the start.
type Cursor struct {
	// next is where the volumes that have not been started begin.
	next cluster.NeedleKey
	// started has the next sequence number of each unfinished volume below next.
	started map[cluster.VolumeID]cluster.Sequence
}

// IsZero reports whether the cursor is the start.
func (c Cursor) IsZero() bool { return c.next == cluster.NeedleKey{} }

// String lists the positions in the started volumes, and then next. A cursor of the HTTP API is therefore valid too.
func (c Cursor) String() string {
	var positions []string
	for _, volume := range slices.Sorted(maps.Keys(c.started)) {
		positions = append(positions, admin.FormatPosition(cluster.NeedleKey{Volume: volume, Sequence: c.started[volume]}))
	}
	return strings.Join(append(positions, admin.FormatPosition(c.next)), ",")
}

// MarshalText returns String.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText is the inverse of String.
func (c *Cursor) UnmarshalText(text []byte) error {
	parsed := Cursor{started: map[cluster.VolumeID]cluster.Sequence{}}
	for index, element := range strings.Split(string(text), ",") {
		position, err := admin.ParsePosition(element)
		if err != nil || index > 0 && position.Volume <= parsed.next.Volume {
			return fmt.Errorf("position %d of the cursor is %q, expected VOLUME.SEQUENCE in ascending order", index+1, element)
		}
		if index > 0 {
			parsed.started[parsed.next.Volume] = parsed.next.Sequence
		}
		parsed.next = position
	}
	*c = parsed
	return nil
}

// Partition is one of Count disjoint sets of volumes, counted from 1. It implements pflag.Value.
type Partition struct {
	Number, Count uint64
}

func (p Partition) String() string { return fmt.Sprintf("%d/%d", p.Number, p.Count) }

// Type names the syntax.
func (Partition) Type() string { return "I/N" }

// Set is the inverse of String.
func (p *Partition) Set(text string) error {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.ParseUint(numberText, 10, 32)
	count, countErr := strconv.ParseUint(countText, 10, 32)
	if numberErr != nil || countErr != nil || number < 1 || number > count {
		return fmt.Errorf("partition is %q, expected I/N with I from 1 to N", text)
	}
	*p = Partition{Number: number, Count: count}
	return nil
}

// containsVolume hashes the ID, because large and small volumes alternate. Checkpoints depend on the hash function.
func (p Partition) containsVolume(id cluster.VolumeID) bool {
	index, _ := bits.Mul64(uint64(id)*0x9e3779b97f4a7c15, p.Count)
	return index+1 == p.Number
}
