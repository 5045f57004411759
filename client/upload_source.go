package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"sync/atomic"

	"github.com/mipic/haystore/internal/sys/contextio"
)

// uploadSource is a body split into a part that can be read again and an optional stream that cannot.
type uploadSource struct {
	replayable *io.SectionReader
	stream     io.Reader
	checksum   uint32 // of replayable, if stream is nil
	// file is nil unless the body can seek. Its offset stays at the start of replayable until markConsumed.
	file io.Seeker
}

func (s uploadSource) markConsumed() {
	if s.file != nil {
		_, _ = s.file.Seek(s.replayable.Size(), io.SeekCurrent) // a failure must not hide the ID
	}
}

func newUploadSource(ctx context.Context, body io.Reader) (uploadSource, error) {
	source, err := splitBody(ctx, body)
	if err == nil && source.stream == nil {
		source.checksum, err = source.computeChecksum(ctx)
	}
	return source, err
}

func splitBody(ctx context.Context, body io.Reader) (uploadSource, error) {
	if file, ok := body.(interface {
		io.ReaderAt
		io.Seeker
	}); ok {
		// Pipes and terminals are files too, but fail here. Files in /proc report a size of 0.
		if start, err := file.Seek(0, io.SeekCurrent); err == nil {
			if end, err := file.Seek(0, io.SeekEnd); err == nil && end > start {
				_, err := file.Seek(start, io.SeekStart)
				return uploadSource{replayable: io.NewSectionReader(file, start, end-start), file: file}, err
			}
		}
	}
	prefix, err := io.ReadAll(io.LimitReader(contextio.NewReader(ctx, body), maxBufferedSize))
	source := uploadSource{replayable: io.NewSectionReader(bytes.NewReader(prefix), 0, int64(len(prefix)))}
	if len(prefix) == maxBufferedSize {
		source.stream = body
	}
	return source, err
}

// getSize returns -1 if the size is unknown.
func (s uploadSource) getSize() int64 {
	if s.stream != nil {
		return -1
	}
	return s.replayable.Size()
}

func (s uploadSource) openAttempt() *uploadAttempt {
	return &uploadAttempt{source: s, checksum: newChecksum()}
}

// The states of an attempt's access to the stream.
const (
	streamUntouched int32 = iota
	streamStarted
	streamDetached
)

// uploadAttempt reads the source once. The transport may still be reading after the attempt has failed, so every
// field that Read changes is synchronized.
type uploadAttempt struct {
	source      uploadSource
	streamState atomic.Int32
	isComplete  atomic.Bool

	mutex    sync.Mutex
	offset   int64
	checksum hash.Hash32
	err      error // of the source
}

func (a *uploadAttempt) Read(buffer []byte) (count int, err error) {
	switch replayable := a.source.replayable; {
	case a.offset < replayable.Size():
		buffer = buffer[:min(int64(len(buffer)), replayable.Size()-a.offset)]
		if count, err = replayable.ReadAt(buffer, a.offset); count == len(buffer) {
			err = nil
		} else if errors.Is(err, io.EOF) {
			err = fmt.Errorf("size shrank from %d bytes: %w", replayable.Size(), io.ErrUnexpectedEOF)
		}
	case a.source.stream == nil:
		return 0, io.EOF
	case a.streamState.CompareAndSwap(streamUntouched, streamStarted), a.streamState.Load() == streamStarted:
		count, err = a.source.stream.Read(buffer)
	default:
		return 0, io.ErrClosedPipe
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.offset += int64(count)
	a.checksum.Write(buffer[:count])
	if err == io.EOF { //nolint:errorlint // a wrapped EOF is a failure, not the end
		a.isComplete.Store(true)
	} else if err != nil {
		a.err = err
	}
	return count, err
}

// detachStream keeps this attempt from starting on the stream, and reports whether it was in time.
func (a *uploadAttempt) detachStream() bool {
	return a.streamState.CompareAndSwap(streamUntouched, streamDetached) || a.streamState.Load() == streamDetached
}

func (a *uploadAttempt) getProgress() (size int64, checksum uint32, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.offset, a.checksum.Sum32(), a.err
}
