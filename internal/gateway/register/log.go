package register

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// flushDelay is how long an accepted value stays only in memory if no request waits for it.
	flushDelay = time.Second
	// syncTimeout bounds that wait. A holder whose disk fails or hangs votes from its memory.
	syncTimeout = 300 * time.Millisecond
	// maxPendingBytes bounds the records that wait for a hung disk.
	maxPendingBytes = 4 << 20

	previousFileSuffix = ".previous"
	// A record is the key, ballot, expiry and value length, followed by the value and a checksum.
	recordHeaderSize = 16 + 8 + 8 + 4
)

var (
	endian = binary.LittleEndian
	// checksumSeed makes the records of another format version invalid.
	checksumSeed = needle.UpdateChecksum(0, []byte("haystore registers 2"))
)

func appendRecord(encoded []byte, accepted entry) []byte {
	start := len(encoded)
	encoded = endian.AppendUint64(append(encoded, accepted.key[:]...), accepted.state.Accepted)
	encoded = endian.AppendUint32(endian.AppendUint64(encoded, uint64(accepted.expiresUnix)), uint32(len(accepted.state.Value)))
	encoded = append(encoded, accepted.state.Value...)
	return endian.AppendUint32(encoded, needle.UpdateChecksum(checksumSeed, encoded[start:]))
}

// parseRecords visits the records before the first invalid one, and returns their length.
func parseRecords(encoded []byte, visit func(entry)) (validBytes int) {
	for rest := encoded; len(rest) >= recordHeaderSize; rest = encoded[validBytes:] {
		end := recordHeaderSize + int(endian.Uint32(rest[32:]))
		if len(rest) < end+needle.SumSize || needle.UpdateChecksum(checksumSeed, rest[:end]) != endian.Uint32(rest[end:]) {
			break
		}
		ballot := endian.Uint64(rest[16:])
		state := protocol.RegisterState{Promised: ballot, Accepted: ballot, Value: bytes.Clone(rest[recordHeaderSize:end])}
		visit(entry{key: protocol.RegisterKey(rest), state: state, expiresUnix: int64(endian.Uint64(rest[24:]))})
		validBytes += end + needle.SumSize
	}
	return validBytes
}

// acceptLog keeps a table's accepted values for the next process. A full file replaces the previous one, so the log
// drops its oldest values as the table does, and needs no compaction.
type acceptLog struct {
	fileSystem              vfs.FS
	path                    string
	fileBytes, maxFileBytes int
	hasPending, hasWaiter   wakeup.Signal

	mutex   sync.Mutex
	pending []byte
	// flushed is closed when the write of the latest record has ended.
	flushed chan struct{}
}

// OpenLog loads the values that earlier processes have accepted, and logs further ones to path until closeLog is called.
// It must precede the first request.
func (t *Table) OpenLog(fileSystem vfs.FS, path string, logger *slog.Logger) (closeLog func()) {
	// A record takes less than half of its entry's memory.
	l := &acceptLog{fileSystem: fileSystem, path: path, maxFileBytes: t.capacity / 2, hasPending: wakeup.NewSignal(), hasWaiter: wakeup.NewSignal()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, suffix := range []string{previousFileSuffix, ""} {
		encoded, err := vfs.ReadFile(fileSystem, path+suffix)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("cannot load the registers; their other holders still have them", "error", err)
		}
		l.fileBytes = parseRecords(encoded, t.putEntryLocked)
	}
	t.log = l
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { l.flushRecords(ctx, logger) })
	return func() { cancel(); writer.Wait() }
}

func (l *acceptLog) addRecord(accepted entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.pending) == 0 {
		l.flushed = make(chan struct{})
		l.hasPending.Notify()
	}
	if len(l.pending) < maxPendingBytes {
		l.pending = appendRecord(l.pending, accepted)
	}
}

// awaitSync returns when all records so far are durable or their write has failed, or after syncTimeout.
func (l *acceptLog) awaitSync(ctx context.Context) {
	l.mutex.Lock()
	flushed := l.flushed
	l.mutex.Unlock()
	if flushed != nil {
		l.hasWaiter.Notify()
		wakeup.Signal(flushed).Wait(ctx, syncTimeout)
	}
}

func (l *acceptLog) flushRecords(ctx context.Context, logger *slog.Logger) {
	var previousErr error
	for isLast := false; !isLast; {
		l.hasPending.WaitIndefinitely(ctx)
		l.hasWaiter.Wait(ctx, flushDelay)
		isLast = ctx.Err() != nil
		l.mutex.Lock()
		records, flushed := l.pending, l.flushed
		l.pending = nil
		l.mutex.Unlock()
		if len(records) == 0 {
			continue
		}
		err := l.writeRecords(records)
		if close(flushed); err != nil && previousErr == nil {
			logger.Warn("cannot save the registers; a crash loses the new ones", "error", err)
		}
		previousErr = err
	}
}

func (l *acceptLog) writeRecords(records []byte) error {
	if l.fileBytes >= l.maxFileBytes {
		if err := l.fileSystem.Rename(l.path, l.path+previousFileSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	file, err := l.fileSystem.Open(l.path, vfs.ReadWrite)
	if errors.Is(err, fs.ErrNotExist) {
		l.fileBytes = len(records)
		return vfs.WriteFileAtomically(l.fileSystem, l.path, records)
	} else if err != nil {
		return err
	}
	defer file.Close()
	// The rest of a torn or failed write may hold older records, which would override the new ones.
	if size, err := file.GetSize(); err != nil || size > int64(l.fileBytes) {
		if err := file.Truncate(int64(l.fileBytes)); err != nil {
			return err
		}
	}
	if err := errors.Join(file.WriteAt(int64(l.fileBytes), records), file.Sync()); err != nil {
		return err
	}
	l.fileBytes += len(records)
	return nil
}
