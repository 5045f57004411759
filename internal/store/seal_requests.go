package store

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/mipic/haystore/internal/protocol"
)

// A store asks a writer to continue in a new volume before the disk is full, when open volumes take too much of a flash
// disk, and when the flash tier has room again. See journal/decisions/store/seal-requests.md.

// maxOpenFlashShare of a flash disk may be open write replicas, which no job can demote.
const maxOpenFlashShare = 0.5

// sealRequest is an appender's state of protocol.ErrSealRequested.
type sealRequest struct {
	// newVolumeBytes is that of protocol.OpenAppendRequest. The seal is requested below minFreeBytes.
	newVolumeBytes, minFreeBytes int64
	// awaitsFlash is set once a replica on a hard disk has seen the store's flash without room.
	awaitsFlash atomic.Bool
	isRequested atomic.Bool
	// isReported belongs to the appender's goroutine.
	isReported bool
}

func (r *sealRequest) isUnreported() bool { return r.isRequested.Load() && !r.isReported }

// initializeSealRequest leaves each replica half of the free space that it finds, so that no sequence of volumes ends at once.
func (a *appender) initializeSealRequest(newVolumeBytes int64) {
	if a.seal.newVolumeBytes = min(newVolumeBytes, protocol.MaxNewVolumeBytes); newVolumeBytes > 0 {
		a.seal.minFreeBytes = min(a.seal.newVolumeBytes, a.disk.space.getFreeBytes()) / 2
		a.checkFlashSpace()
	}
}

func (a *appender) requestSeal(reason string) {
	if a.seal.isRequested.CompareAndSwap(false, true) {
		a.disk.logger.Info("requesting the seal of a volume", "volume", a.info.Volume, "reason", reason)
		a.wakeup.Notify()
	}
}

// takeSealRequest returns the err for the observer of a running appender.
func (a *appender) takeSealRequest() error {
	if a.checkFreeSpace(); !a.seal.isRequested.Load() {
		return nil
	}
	a.seal.isReported = true
	return protocol.ErrSealRequested
}

func (a *appender) checkFreeSpace() {
	if a.seal.newVolumeBytes > 0 && a.disk.space.getFreeBytes()-a.disk.inflow.byteCount.Load() < a.seal.minFreeBytes {
		a.requestSeal("the disk is nearly full")
	}
}

// checkFlashSpace needs a change from no room to room. If the directory has another reason to choose a hard disk, it would
// choose one for the successor too.
func (a *appender) checkFlashSpace() {
	if a.disk.IsFlash {
		return
	}
	hasRoom := slices.ContainsFunc(a.disk.store.ListDisks(), func(disk *Disk) bool {
		return disk.IsFlash && disk.space.getFreeBytes() >= 2*a.seal.newVolumeBytes && disk.checkWritable() == nil
	})
	if !hasRoom {
		a.seal.awaitsFlash.Store(true)
	} else if a.seal.awaitsFlash.Load() {
		a.requestSeal("flash has room again")
	}
}

// watchAppender includes a in requestSeals until the call of stop.
func (d *Disk) watchAppender(a *appender, shard *Shard) (stop func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if a.seal.newVolumeBytes > 0 {
		d.appenders[a] = shard
	}
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.appenders, a)
	}
}

// flashInflow is what a flash disk has stored for uploads between the last two heartbeats. It is zero on a hard disk.
type flashInflow struct {
	byteCount atomic.Int64
	// appendedBytes is Disk.appendedBytes at the last heartbeat.
	appendedBytes int64
}

// requestSeals checks the disk's write replicas at each heartbeat, also those that get no appends. It performs no I/O.
func (d *Disk) requestSeals() {
	if appendedBytes := d.appendedBytes.Load(); d.IsFlash {
		d.inflow.byteCount.Store(appendedBytes - d.inflow.appendedBytes)
		d.inflow.appendedBytes = appendedBytes
	}
	d.mutex.Lock()
	shards := maps.Clone(d.appenders)
	d.mutex.Unlock()
	sizes, openBytes := map[*appender]int64{}, int64(0)
	for a, shard := range shards {
		a.checkFreeSpace()
		if a.checkFlashSpace(); d.IsFlash && !a.seal.isRequested.Load() {
			sizes[a] = shard.GetState().SizeBytes
			openBytes += sizes[a]
		}
	}
	maxOpenBytes := int64(maxOpenFlashShare * float64(d.space.capacityBytes.Load()))
	for _, a := range slices.SortedFunc(maps.Keys(sizes), func(left, right *appender) int { return cmp.Compare(sizes[right], sizes[left]) }) {
		if openBytes > maxOpenBytes && maxOpenBytes > 0 {
			a.requestSeal("open volumes take too much of the flash disk")
		}
		openBytes -= sizes[a]
	}
}
