package store

import (
	"context"
	"errors"
	"syscall"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// IsDamage tells lost bytes from a failure to look at them.
func IsDamage(err error) bool {
	return errors.Is(err, volume.ErrCorrupt) || vfs.IsMediumError(err) || errors.Is(err, syscall.ENOENT)
}

// ClassifyReadError records the error of a read, and gives it the code that callers act on.
func (s *Shard) ClassifyReadError(err error) error {
	s.Disk.RecordError(err)
	switch {
	case errors.Is(err, volume.ErrClosed):
		return errcode.ErrNotHeld
	case errors.Is(err, volume.ErrOutOfRange):
		return errcode.Errorf(errcode.Invalid, "%v", err)
	case IsDamage(err):
		return errcode.Errorf(errcode.Corrupt, "%v", err)
	}
	return err
}

// NewPacer returns the pacer of one priority. countBytes observes each finished transfer and may be nil.
func (d *Disk) NewPacer(priority metadata.JobPriority, countBytes func(int)) volume.Pacer {
	return func(ctx context.Context, access iosched.Access, length int, transfer func(start, end int) error) error {
		return d.Scheduler.Transfer(ctx, priority, access, length, func(start, end int) error {
			if countBytes != nil && access != iosched.SyncAccess {
				defer countBytes(end - start)
			}
			return transfer(start, end)
		})
	}
}

// GetOutcomeLabel returns the metric label for the result of a job or decode.
func GetOutcomeLabel(err error) string {
	if errors.Is(err, context.Canceled) {
		return "cancelled"
	}
	switch errcode.GetCode(err) {
	case errcode.OK:
		return "ok"
	case errcode.Deleted:
		return "deleted"
	case errcode.Corrupt:
		return "corrupt"
	case errcode.NoSpace:
		return "no_space"
	case errcode.Overloaded, errcode.Busy:
		return "overloaded"
	default:
		return "failed"
	}
}
