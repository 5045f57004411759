package index

// BlockSize is the largest unit that a disk may destroy when it loses power during a write.
const BlockSize = 4096

// Layout determines where a record starts, given only its end and that of its predecessor. Its value is the format
// version of the index.
type Layout uint8

// The layouts.
const (
	// Packed records are contiguous.
	Packed Layout = 1
	// BlockAligned records start at a multiple of BlockSize, unless they fit into the rest of their predecessor's last
	// block. A writer can thus leave that rest empty, and never write the block again.
	BlockAligned Layout = 2
)

// RoundUpToBlock returns the first multiple of BlockSize at or after offset.
func RoundUpToBlock(offset int64) int64 { return (offset + BlockSize - 1) / BlockSize * BlockSize }

// FindStart returns the offset of the record that ends at end.
func (l Layout) FindStart(previousEnd, end int64) int64 {
	if boundary := RoundUpToBlock(previousEnd); l == BlockAligned && end > boundary {
		return boundary
	}
	return previousEnd
}

// PlaceRecord returns the first extent that a record of length bytes can have after previousEnd.
func (l Layout) PlaceRecord(previousEnd, length int64) Extent {
	return Extent{Offset: l.FindStart(previousEnd, previousEnd+length), Length: length}
}
