package volume

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// LocateRange returns the offset in the record area of a range of a needle's padded record. It reads no disk.
func (sh *Shard) LocateRange(sequence cluster.Sequence, offset, length int) (int64, error) {
	fileOffset, err := sh.locateRange(sequence, offset, length)
	return fileOffset - areaOffset, err
}

// ReadRangePaced is ReadRange in the pieces that pace chooses. It keeps a range that lies wholly within the record
// area out of the page cache if bypassesCache is set.
func (sh *Shard) ReadRangePaced(ctx context.Context, offset int64, length int, pace Pacer, bypassesCache bool) (buffer.Ref, error) {
	storedLength, err := sh.clampRange(offset, length)
	switch {
	case err != nil:
		return buffer.Ref{}, err
	case bypassesCache && storedLength == length:
		return sh.readUncached(areaOffset+offset, length, pace.bindContext(ctx))
	}
	data := buffer.Get(length)
	clear(data.Bytes[storedLength:])
	if storedLength > 0 {
		err = pace.bindContext(ctx)(iosched.ReadAccess, storedLength, func(start, end int) error {
			return sh.readCached(data.Bytes[start:end], areaOffset+offset+int64(start))
		})
	}
	return releaseOnError(data, err)
}
