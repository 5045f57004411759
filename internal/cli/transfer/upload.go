package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/sys/contextio"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// signalDeliveryDelay is how long the end of a stream waits for a signal that may have caused it.
const signalDeliveryDelay = 100 * time.Millisecond

var errFileChanged = errors.New("file changed during its upload")

// PutStream uploads the rest of input.
func (b Batch) PutStream(ctx context.Context, input io.Reader, contentType string) (client.ID, error) {
	return b.uploadContent(ctx, input, contentType, func(int) {})
}

func (b Batch) uploadFile(ctx context.Context, localPath, contentType string, addBytes func(int)) (client.ID, error) {
	file, err := os.Open(localPath)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return b.uploadContent(ctx, file, contentType, addBytes)
}

// uploadContent stops sending when ctx ends, so an incomplete upload stores nothing. A complete one still waits for
// its ID, without which the object could never be deleted.
func (b Batch) uploadContent(ctx context.Context, input io.Reader, contentType string, addBytes func(int)) (client.ID, error) {
	callContext, mayBeStored, cancel := newUploadContext(ctx)
	defer cancel()

	options := []client.PutOption{client.WithTTL(b.TTL), client.WithIdempotencyKey(b.IdempotencyKey), client.WithUploadURL(b.UploadURL)}
	options = append(options, b.Headers...)
	file, _ := input.(*os.File)
	before, err := file.Stat()
	if err != nil || !before.Mode().IsRegular() {
		info, err := b.Client.Put(callContext, interruptibleStream{ctx, contextio.NewReader(ctx, input)}, contentType, options...)
		if err == nil && ctx.Err() != nil {
			return "", b.discardObject(ctx, info.ID, fmt.Errorf("the input may be incomplete: %w", context.Cause(ctx)))
		}
		return info.ID, err
	}
	put := b.Client.Put
	if b.IsResumable {
		put = b.Client.PutResumable
	}
	source := &interruptibleFile{File: file, ctx: ctx, wasSentWhole: mayBeStored, initial: before, addBytes: addBytes}
	info, err := put(callContext, source, contentType, options...)
	if err != nil {
		return "", err
	}
	if err := source.checkStoredContent(info.ID); err != nil {
		_, _ = file.Seek(-info.Size, io.SeekCurrent) // a repeat of "put -" may inherit the offset
		return "", b.discardObject(ctx, info.ID, err)
	}
	return info.ID, nil
}

// discardObject deletes the object of an upload that failed with cause, unless an earlier run may have created it.
func (b Batch) discardObject(ctx context.Context, id client.ID, cause error) error {
	if b.IdempotencyKey != "" || b.UploadURL != "" {
		return fmt.Errorf("%w; object %s is kept, because an earlier run may have stored it", cause, id)
	}
	ctx, _, cancel := newUploadContext(ctx)
	defer cancel()
	if err := b.Client.Delete(ctx, id); err != nil {
		// Wrapping the 403 of a token without the scope "delete" would end the whole batch.
		return fmt.Errorf("%w, and the inconsistent object %s remains: %s", cause, id, err.Error())
	}
	return cause
}

type interruptibleStream struct {
	ctx    context.Context
	stream io.Reader
}

// Read checks ctx last, because the same interrupt ends the producer of a pipe, which looks like the end of the data.
func (s interruptibleStream) Read(buffer []byte) (int, error) {
	count, err := s.stream.Read(buffer)
	if errors.Is(err, io.EOF) {
		wakeup.Sleep(s.ctx, signalDeliveryDelay)
	}
	return count, cmp.Or(s.ctx.Err(), err)
}

type interruptibleFile struct {
	*os.File
	ctx       context.Context
	initial   fs.FileInfo
	addBytes  func(int)
	readBytes atomic.Int64

	// Once this is true, the object may exist and only a further request returns its ID, so the end of ctx stops no read.
	wasSentWhole *atomic.Bool
}

// ReadAt withholds the last bytes of a file that has changed, so that its upload stores nothing.
func (f *interruptibleFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.ctx.Err(); err != nil && !f.wasSentWhole.Load() {
		return 0, err
	}
	count, err := f.File.ReadAt(buffer, offset)
	isLast := offset+int64(count) >= f.initial.Size()
	if isLast {
		if err := f.checkUnchanged(); err != nil {
			return 0, err
		}
	}
	if f.readBytes.Add(int64(count)) > f.initial.Size() { // the client's first pass only computes the checksum
		f.addBytes(count)
		f.wasSentWhole.CompareAndSwap(false, isLast)
	}
	return count, err
}

// checkStoredContent also finds an edit that restored the modification time. A new ctime alone proves none, since
// chmod and rename set it too.
func (f *interruptibleFile) checkStoredContent(id client.ID) error {
	current, err := f.Stat()
	if err = cmp.Or(err, f.checkUnchanged()); err != nil || current.Sys().(*syscall.Stat_t).Ctim == f.initial.Sys().(*syscall.Stat_t).Ctim {
		return err
	}
	if err := id.Verify(io.NewSectionReader(f.File, current.Size()-id.GetSize(), id.GetSize())); err != nil {
		return fmt.Errorf("%w: %w", errFileChanged, err)
	}
	return nil
}

func (f *interruptibleFile) checkUnchanged() error {
	current, err := f.Stat()
	if err == nil && (current.Size() != f.initial.Size() || !current.ModTime().Equal(f.initial.ModTime())) {
		return errFileChanged
	}
	return err
}
