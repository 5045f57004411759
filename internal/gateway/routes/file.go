package routes

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	fileName      = "routes"
	formatVersion = 1
	// minRewriteBytes keeps a small file from being rewritten often.
	minRewriteBytes = 1 << 20
	// syncInterval spaces the syncs. Keys are synced at once, since no read works without them.
	syncInterval = 10 * time.Second
)

// logFile is the map's file. Only one goroutine uses it.
type logFile struct {
	fileSystem vfs.FS
	// watchdog keeps a hung disk from stopping the updates of the map.
	watchdog *vfs.Watchdog
	path     string
	header   string
	// file is nil if the file has to be rewritten before the next append.
	file     vfs.File
	size     int64
	syncedAt time.Time
}

func newLogFile(fileSystem vfs.FS, directory, owner string) *logFile {
	return &logFile{
		fileSystem: fileSystem, watchdog: vfs.NewWatchdog(), path: filepath.Join(directory, fileName),
		header: fmt.Sprintf("haystore routes %d %s\n", formatVersion, owner),
	}
}

// loadPages passes on the frames that precede the first damaged one. Each holds the cursor from which to go on.
func (l *logFile) loadPages(apply func(protocol.FollowRoutesResponse)) (err error) {
	if l.file, err = l.fileSystem.Open(l.path, vfs.ReadWrite); err != nil {
		l.file = nil
		return err
	}
	defer func() {
		if err != nil {
			l.closeFile()
		}
	}()
	if l.size, err = l.file.GetSize(); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(l.file, 0, l.size), int(min(l.size, 1<<20)))
	if header, _ := reader.ReadSlice('\n'); string(header) != l.header {
		return fmt.Errorf("%s does not start with %q: it is damaged, or of another version, site or cluster", l.path, l.header)
	}
	for offset := int64(len(l.header)); offset < l.size; {
		page, length, err := readFrame(reader, l.size-offset)
		if err != nil {
			return fmt.Errorf("%s at offset %d: %w", l.path, offset, err)
		}
		apply(page)
		offset += length
	}
	return nil
}

func readFrame(reader io.Reader, remaining int64) (page protocol.FollowRoutesResponse, length int64, err error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return page, 0, err
	}
	if length = frameHeaderSize + int64(endian.Uint32(header[:])); length > remaining {
		return page, 0, errDamagedFrame
	}
	body := make([]byte, length-frameHeaderSize)
	if _, err := io.ReadFull(reader, body); err != nil {
		return page, 0, err
	}
	if needle.UpdateChecksum(0, body) != endian.Uint32(header[4:]) {
		return page, 0, errDamagedFrame
	}
	page, err = decodeFrameBody(body)
	return page, length, err
}

// needsRewrite reports whether the file is unusable, or mostly superseded changes.
func (l *logFile) needsRewrite(liveBytes int64) bool {
	return l.file == nil || l.size > 2*liveBytes+minRewriteBytes
}

func (l *logFile) appendPage(page protocol.FollowRoutesResponse, mustSync bool) error {
	err := l.writeBytes(appendFrame(nil, page))
	if err == nil && (mustSync || time.Since(l.syncedAt) > syncInterval) {
		l.syncedAt = time.Now()
		err = l.runOperation(l.file.Sync)
	}
	if err != nil {
		l.closeFile()
	}
	return err
}

func (l *logFile) writeBytes(data []byte) error {
	file, offset := l.file, l.size
	l.size += int64(len(data))
	return l.runOperation(func() error { return file.WriteAt(offset, data) })
}

func (l *logFile) runOperation(operation func() error) error {
	return l.watchdog.RunOperation(nil, operation)
}

// rewriteFile atomically replaces the file with the pages that writePages emits.
func (l *logFile) rewriteFile(writePages func(emit func(protocol.FollowRoutesResponse) error) error) (err error) {
	l.closeFile()
	directory, partial := filepath.Dir(l.path), l.path+vfs.PartialSuffix
	file, err := l.watchdog.OpenFile(nil, func() (vfs.File, error) {
		if err := errors.Join(vfs.CreateDirectories(l.fileSystem, directory), vfs.RemoveIfExists(l.fileSystem, partial)); err != nil {
			return nil, err
		}
		return l.fileSystem.Open(partial, vfs.Create)
	})
	if err != nil {
		return err
	}
	l.file, l.size = file, 0
	defer func() {
		if err != nil {
			l.closeFile()
			_ = l.runOperation(func() error { return l.fileSystem.Remove(partial) }) // otherwise the next attempt removes it
		}
	}()
	if err := l.writeBytes([]byte(l.header)); err != nil {
		return err
	}
	var frame []byte
	err = writePages(func(page protocol.FollowRoutesResponse) error {
		frame = appendFrame(frame[:0], page)
		return l.writeBytes(frame)
	})
	if err != nil {
		return err
	}
	if err := l.runOperation(l.file.Sync); err != nil {
		return err
	}
	if err := l.runOperation(func() error { return l.fileSystem.Rename(partial, l.path) }); err != nil {
		return err
	}
	return l.runOperation(func() error { return l.fileSystem.SyncDirectory(directory) })
}

func (l *logFile) closeFile() {
	if l.file != nil {
		l.watchdog.StartOperation(l.file.Close) // lost changes are fetched again
		l.file = nil
	}
}
