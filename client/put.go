package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"github.com/mipic/haystore/internal/sys/contextio"
)

// maxBufferedSize is how much of a stream Put keeps in memory in order to retry.
const maxBufferedSize = 8 << 20

// Put uploads the rest of body, and returns once it is durable in both sites and its ID has the checksum of the bytes
// that were read. An empty contentType means application/octet-stream.
//
// A body that implements io.ReaderAt and io.Seeker, such as a file, is read once for its checksum, is then streamed, and
// can always be retried. Any other body can be retried until more than 8 MiB of it have been read. A retry after a lost
// acknowledgement has the same idempotency key, and so gets the first ID in either site.
//
// A failed call leaves the offset of a file unchanged, but may have consumed any other body.
// Put returns when ctx ends, even if a Read of body is blocked. Close body to release that Read.
func (c *Client) Put(ctx context.Context, body io.Reader, contentType string, options ...PutOption) (Info, error) {
	settings, err := applyPutOptions(objectsPath, options)
	if err != nil {
		return Info{}, err
	}
	if strings.ContainsFunc(contentType, unicode.IsControl) {
		return Info{}, fmt.Errorf("content type %q contains a control character", contentType)
	}
	source, err := newUploadSource(ctx, body)
	if err != nil {
		return Info{}, fmt.Errorf("read upload body: %w", err)
	}
	info := Info{ContentType: cmp.Or(contentType, "application/octet-stream"), storedHeaders: settings.storedHeaders}
	call := &call{client: c, isWrite: true}
	if source.stream == nil && !settings.hasCallerKey { // no attempt follows one that has sent a whole stream
		settings.idempotencyKey = c.gateways.keys.generateKey()
	}
	var keys keyTracker
	err = call.retry(ctx, func(gateway gateway) error {
		content, isRepeatable := source.openAttempt(), settings.idempotencyKey != ""
		err := c.sendUpload(ctx, gateway, &settings, content, &info)
		sentBytes, _, _ := content.getProgress()
		isBodySent := sentBytes >= source.getSize()
		if call.hasFreeRetry = keys.replaceRefusedKey(&settings, err, isBodySent); !call.hasFreeRetry {
			err = call.recordOutcome(gateway, err)
		}
		// Without a key, only the gateway's own refusal, or an incomplete body, proves that nothing was stored.
		if status, _ := errors.AsType[*StatusError](err); err != nil && (status == nil || status.Code == "") && isBodySent {
			if call.pinnedSite = cmp.Or(call.pinnedSite, &gateway.site); !isRepeatable && source.stream == nil && isRetryable(err) {
				return finalError{fmt.Errorf("%w, and a retry without a key could store a second object: %w", ErrUnavailable, err)}
			}
		}
		if isReplayable := content.detachStream(); err != nil && !isReplayable && isRetryable(err) {
			return finalError{fmt.Errorf("%w, and the stream cannot be replayed: %w", ErrUnavailable, err)}
		}
		return err
	})
	if err != nil {
		return Info{}, err
	}
	if !settings.hasCallerKey && !settings.hasUploadURL {
		c.gateways.keys.recordUpload(info.ID)
	}
	source.markConsumed()
	return info, nil
}

// sendUpload makes one attempt, and fills in info.
func (c *Client) sendUpload(ctx context.Context, gateway gateway, settings *putSettings, content *uploadAttempt, info *Info) error {
	upload := request{method: http.MethodPost, path: settings.path, contentType: info.ContentType, body: contextio.NewReader(ctx, content), size: content.source.getSize()}
	if upload.header = settings.header.Clone(); settings.idempotencyKey != "" {
		upload.header.Set("Idempotency-Key", settings.idempotencyKey)
	}
	if upload.size >= 0 {
		upload.header.Set("Content-Digest", formatContentDigest(content.source.checksum))
	}
	reply, err := c.fetchUploadReply(ctx, gateway, upload)
	size, checksum, readError := content.getProgress()
	switch status, isStatus := errors.AsType[*StatusError](err); {
	case readError != nil:
		return finalError{fmt.Errorf("read upload body: %w", readError)}
	case isStatus && status.Code == codeDigestMismatch && checksum != content.source.checksum:
		return finalError{errBodyChanged}
	case err != nil:
		return err
	case upload.size >= 0:
		size = upload.size // so that the acknowledgement of a prefix fails the check
	case !content.isComplete.Load():
		size = -1
	}
	if err := reply.ID.checkContent(size, checksum); err != nil {
		// The gateway had no digest to check: the body is a long stream, or a proxy removed the header.
		settings.idempotencyKey = c.gateways.keys.generateKey() // the old one belongs to that object
		return fmt.Errorf("upload to %s: %w", gateway.url, c.discardCorruptObject(ctx, reply.ID, settings.hasCallerKey || settings.hasUploadURL, err))
	}
	info.ID, info.Size, info.ETag = reply.ID, size, reply.ETag
	return nil
}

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
	return a.streamState.CompareAndSwap(streamUntouched, streamDetached)
}

func (a *uploadAttempt) getProgress() (size int64, checksum uint32, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.offset, a.checksum.Sum32(), a.err
}
