package diskemulator

import (
	"sync"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/config/validation"
)

// State is the condition of an emulated disk.
type State string

// The states.
const (
	Healthy State = "healthy"
	// Untimed serves every request at once, for loading data.
	Untimed State = "untimed"
	// Slow makes a hard disk slowFactor times slower.
	Slow State = "slow"
	// Stalled holds every request until the state changes.
	Stalled State = "stalled"
	// Dead fails every request with EIO.
	Dead State = "dead"
)

const slowFactor = 10

// device is a block device that takes its bytes from an image and its timing from a drive or a flashChannel.
type device struct {
	disk  Disk
	image image
	meter meter
	drive *drive
	flash flashChannel

	mutex       sync.Mutex
	stateChange sync.Cond
	state       State
}

// newDevice returns an untimed device, whose drive the caller closes.
func newDevice(disk Disk, sleepUntil func(time.Time)) *device {
	d := &device{disk: disk, state: Untimed, image: image{chunks: map[int64][]byte{}}, meter: meter{usage: Usage{}}}
	d.stateChange.L, d.drive = &d.mutex, startDrive(&d.meter, sleepUntil)
	return d
}

func (d *device) setState(state State) error {
	if err := validation.CheckChoice("state", state, Healthy, Untimed, Slow, Stalled, Dead); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state = state
	if state == Slow {
		d.drive.setSlowdown(slowFactor)
	} else {
		d.drive.setSlowdown(1)
	}
	d.stateChange.Broadcast()
	return nil
}

// admitRequest waits while the device is stalled. isTimed tells whether the request is delayed.
func (d *device) admitRequest() (isTimed bool, errno syscall.Errno) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for d.state == Stalled {
		d.stateChange.Wait()
	}
	if d.state == Dead {
		return false, syscall.EIO
	}
	return d.state != Untimed, 0
}

func (d *device) readAt(destination []byte, offset int64) syscall.Errno {
	isTimed, errno := d.admitRequest()
	if errno != 0 {
		return errno
	}
	if length := int64(len(destination)); isTimed && !d.disk.IsFlash {
		completion := d.drive.enqueueCommand(readCommand, offset, length)
		defer func() { <-completion }()
	} else {
		defer d.drive.sleepUntil(d.transferWithoutSeek(command{kind: readCommand, offset: offset, end: offset + length}, isTimed))
	}
	d.image.readAt(destination, offset)
	return 0
}

func (d *device) writeAt(source []byte, offset int64) syscall.Errno {
	isTimed, errno := d.admitRequest()
	if errno != 0 {
		return errno
	}
	if length := int64(len(source)); isTimed && !d.disk.IsFlash {
		defer d.drive.sleepUntil(d.drive.cacheWrite(offset, length))
	} else {
		defer d.drive.sleepUntil(d.transferWithoutSeek(command{kind: writeCommand, offset: offset, end: offset + length}, isTimed))
	}
	d.image.writeAt(source, offset)
	return 0
}

// transferWithoutSeek counts a transfer of a flash disk or an untimed disk, and returns the time of its completion.
func (d *device) transferWithoutSeek(transfer command, isTimed bool) (completionTime time.Time) {
	var duration time.Duration
	if isTimed {
		completionTime, duration = d.flash.scheduleTransfer(transfer)
	}
	d.meter.recordTransfer(transfer, duration)
	return completionTime
}

func (d *device) flushCache() syscall.Errno {
	isTimed, errno := d.admitRequest()
	if isTimed && !d.disk.IsFlash {
		<-d.drive.enqueueCommand(flushCommand, 0, 0)
	}
	return errno
}
