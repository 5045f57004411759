package store

import (
	"sync/atomic"

	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/units"
)

// diskSpace is the file system's last reported usage, less what the store has written since. Jobs allocate
// their files in advance, so it includes their reservations.
type diskSpace struct {
	capacityBytes, availableBytes, reserveBytes atomic.Int64
}

// getFreeBytes returns the space that appends and incoming copies may use. It is negative within the reserve.
func (s *diskSpace) getFreeBytes() int64 { return s.availableBytes.Load() - s.reserveBytes.Load() }

func (d *Disk) refreshSpace() {
	usage, err := d.FS.GetUsage(d.Path)
	if err != nil {
		d.RecordError(err)
		return
	}
	config := d.store.config
	d.space.capacityBytes.Store(usage.TotalBytes)
	d.space.reserveBytes.Store(min(int64(config.ReserveFraction*float64(usage.TotalBytes)), int64(config.MaxReserve)))
	d.space.availableBytes.Store(usage.AvailableBytes)
}

// takeSpace accounts for a write of byteCount bytes, or refuses it. It may wait for the disk.
func (d *Disk) takeSpace(byteCount int64, mayUseReserve bool) error {
	getUsableBytes := d.space.getFreeBytes
	if mayUseReserve {
		getUsableBytes = d.space.availableBytes.Load
	}
	if getUsableBytes() < byteCount {
		d.refreshSpace() // the estimate does not know of space that was freed
	}
	if usableBytes := getUsableBytes(); usableBytes < byteCount {
		return rpc.Errorf(rpc.CodeNoSpace, "disk %s has %s free for a write of %s", d.Path, units.Bytes(max(usableBytes, 0)), units.Bytes(byteCount))
	}
	d.space.availableBytes.Add(-byteCount)
	return nil
}
