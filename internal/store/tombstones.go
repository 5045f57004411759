package store

import (
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/store/lease"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// minSaveInterval batches the writes of a stream of deletes. They go to the page cache, and cost no seek.
	minSaveInterval = time.Second
	// A written tombstone is synced after syncDelayFactor times the duration of the previous sync, within these bounds.
	// At the minimum, the syncs would take a hard disk 0.7% of its time.
	syncDelayFactor = 1000
	minSyncDelay    = 5 * time.Second
	maxSyncDelay    = 30 * time.Second
	// cursorSaveInterval spaces the frames that only advance the cursor, which reveals a rollback of both directories.
	cursorSaveInterval = 30 * time.Second
	saveBackoff        = 30 * time.Second
)

// tombstoneSaver keeps one disk's tombstone file current. No request waits for it.
type tombstoneSaver struct {
	lease.Disk
	disk *Disk
	file *tombstonefile.File

	savedCursor metadata.Cursor
	savedAt     time.Time
	// syncAt is zero unless the file has unsynced tombstones.
	syncAt           time.Time
	lastSyncDuration time.Duration
	// hasFailed is set while the file may lack a frame.
	hasFailed bool
}

// loadTombstones must precede the mount of any shard.
func (d *Disk) loadTombstones() {
	var contents tombstonefile.Contents
	err := d.trackPending(func() (err error) {
		d.tombstones.file, contents, err = tombstonefile.Open(d.FS, d.Path, d.store.directory.Client.GetIdentity().Cluster)
		return err
	})
	if err != nil {
		d.logger.Warn("part of the tombstone file is unusable, and is fetched from the directory", "error", err)
		d.RecordError(err)
	}
	d.tombstones.Disk, d.tombstones.disk = d.store.leases.AddDisk(contents), d
	d.tombstones.savedCursor, d.tombstones.savedAt, d.tombstones.hasFailed = contents.Cursor, time.Now(), err != nil
}

// saveChanges runs until ctx ends, and then saves and syncs once more.
func (s *tombstoneSaver) saveChanges(ctx context.Context) {
	for isFinal := false; !isFinal; {
		isFinal = ctx.Err() != nil
		hasWritten, err := s.writeFrame(time.Now(), isFinal)
		if err == nil && !s.syncAt.IsZero() && (isFinal || !time.Now().Before(s.syncAt)) {
			startedAt := time.Now()
			err = s.file.Sync()
			s.syncAt, s.lastSyncDuration = time.Time{}, time.Since(startedAt)
		}
		if err != nil && !s.hasFailed {
			s.disk.logger.Warn("cannot save tombstones", "error", err)
		}
		if s.hasFailed = err != nil; s.hasFailed {
			s.disk.RecordError(err)
			wakeup.Sleep(ctx, saveBackoff)
			continue
		}
		if hasWritten {
			wakeup.Sleep(ctx, minSaveInterval)
		}
		timeout := cursorSaveInterval
		if !s.syncAt.IsZero() {
			timeout = time.Until(s.syncAt)
		}
		s.GetSignal().Wait(ctx, timeout)
	}
}

func (s *tombstoneSaver) writeFrame(now time.Time, isFinal bool) (hasWritten bool, _ error) {
	frame, isDue := s.TakeChanges()
	isCursorDue := frame.Cursor != s.savedCursor && (isFinal || now.Sub(s.savedAt) >= cursorSaveInterval)
	if !isDue && !isCursorDue && !s.hasFailed {
		return false, nil
	}
	s.savedCursor, s.savedAt = frame.Cursor, now
	if s.file.NeedsRewrite() {
		if err := s.disk.checkIdentityExists(); err != nil {
			return false, err
		}
		s.syncAt = time.Time{}
		return true, s.file.Rewrite(s.GetSnapshot())
	}
	if s.syncAt.IsZero() && slices.ContainsFunc(frame.Entries, func(entry tombstonefile.Entry) bool { return entry.Tombstones != nil }) {
		s.syncAt = now.Add(min(max(syncDelayFactor*s.lastSyncDuration, minSyncDelay), maxSyncDelay))
	}
	return true, s.file.Append(frame)
}
