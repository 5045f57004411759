package inventory

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	checkpointVersion  = 1
	checkpointInterval = 2 * time.Second
	partialSuffix      = ".partial"
	checkpointSuffix   = ".checkpoint"
)

// checkpoint says that the first ByteCount bytes of a partial file list exactly the objects before Cursor.
type checkpoint struct {
	Version   int    `json:"version"`
	Arguments string `json:"arguments"`
	// Since and Before keep a filter that was given as an age from moving.
	Since     time.Time `json:"since"`
	Before    time.Time `json:"before"`
	Cursor    Cursor    `json:"cursor"`
	ByteCount int64     `json:"byte_count"`
	Checksum  uint32    `json:"checksum"`
}

func (c checkpoint) computeChecksum() uint32 {
	c.Checksum = 0
	encoded, _ := json.Marshal(c) // the times were parsed from, or are checked by, the same encoding
	return needle.UpdateChecksum(0, encoded)
}

// ListFile is a list that survives the end of its process or machine.
type ListFile struct {
	Path   string
	Format Format
	// Arguments identifies the selection of objects. A run with other arguments refuses to resume.
	Arguments string
}

// WriteList runs scan into a partial file, from its checkpoint if there is one, and finally renames it to Path.
// A checkpoint also makes everything else on that file system durable, which covers the files of scan.ProcessPage.
func (f ListFile) WriteList(ctx context.Context, scan *Scan) error {
	if info, err := os.Lstat(f.Path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", f.Path)
	}
	file, err := os.OpenFile(f.Path+partialSuffix, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("lock %s, which another run may be writing: %w", file.Name(), err)
	}
	progress, err := f.restoreCheckpoint(file, scan.Filter)
	if err != nil {
		return fmt.Errorf("%w; remove %s to start again", err, f.Path+checkpointSuffix)
	}
	scan.Filter.Since, scan.Filter.Before, scan.Cursor = progress.Since, progress.Before, progress.Cursor
	appendBytes := func(data []byte) error {
		_, err := file.Write(data)
		if err == nil {
			progress.ByteCount += int64(len(data))
			return nil
		}
		return errors.Join(err, file.Close()) // no later page may follow a torn one
	}
	scan.CommitPage = func(objects []admin.Object) error { return appendBytes(f.Format.EncodeObjects(objects)) }
	if progress.ByteCount == 0 {
		if err := appendBytes(f.Format.EncodeHeader()); err != nil {
			return err
		}
	} else { // the first tenant may have been created since the header was written
		header, err := bufio.NewReader(io.NewSectionReader(file, 0, progress.ByteCount)).ReadBytes('\n')
		if err != nil {
			return fmt.Errorf("read the header of %s: %w", file.Name(), err)
		}
		f.Format.HasTenants = bytes.Equal(header, Format{HasTenants: true}.EncodeHeader())
	}
	if err := runWithCheckpoints(ctx, scan, func() error { return f.saveCheckpoint(file, scan, &progress) }); err != nil {
		return fmt.Errorf("%s is incomplete; the same command continues it: %w", f.Path, err)
	}
	// A checkpoint without its partial file would stop the next run.
	if err := os.Remove(f.Path + checkpointSuffix); err != nil {
		return err
	}
	return os.Rename(file.Name(), f.Path)
}

// restoreCheckpoint truncates file to its checkpoint, or to nothing.
func (f ListFile) restoreCheckpoint(file *os.File, filter admin.ObjectFilter) (saved checkpoint, err error) {
	encoded, err := os.ReadFile(f.Path + checkpointSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return checkpoint{Version: checkpointVersion, Arguments: f.Arguments, Since: filter.Since.UTC(), Before: filter.Before.UTC()}, file.Truncate(0)
	}
	info, statErr := file.Stat()
	switch err = errors.Join(err, statErr); {
	case err != nil:
		return saved, err
	case json.Unmarshal(encoded, &saved) != nil || saved.Version != checkpointVersion || saved.Checksum != saved.computeChecksum():
		return saved, fmt.Errorf("the checkpoint is damaged or not of version %d", checkpointVersion)
	case saved.Arguments != f.Arguments:
		return saved, fmt.Errorf("the checkpoint is of a run with %q, not %q", saved.Arguments, f.Arguments)
	case info.Size() < saved.ByteCount:
		return saved, fmt.Errorf("%s has %d bytes, expected at least %d", file.Name(), info.Size(), saved.ByteCount)
	}
	return saved, file.Truncate(saved.ByteCount)
}

func (f ListFile) saveCheckpoint(file *os.File, scan *Scan, progress *checkpoint) error {
	scan.mutex.Lock()
	progress.Cursor = scan.Cursor
	progress.Checksum = progress.computeChecksum()
	encoded, err := json.Marshal(progress)
	scan.mutex.Unlock()
	if err == nil {
		err = file.Sync()
	}
	if err == nil && scan.ProcessPage != nil {
		err = os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd())))
	}
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS{}, f.Path+checkpointSuffix, encoded)
}

// runWithCheckpoints calls save periodically, and after the scan has ended.
func runWithCheckpoints(ctx context.Context, scan *Scan, save func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- scan.Run(ctx) }()
	for {
		select {
		case err := <-result:
			return errors.Join(err, save())
		case <-time.After(checkpointInterval):
			if err := save(); err != nil {
				cancel()
				return errors.Join(err, <-result)
			}
		}
	}
}
