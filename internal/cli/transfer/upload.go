package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/mipic/haystore/client"
)

// replyTimeout bounds the wait for an upload's reply after an interrupt. It exceeds the client's stall timeout.
const replyTimeout = 15 * time.Second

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
	callContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(replyTimeout, cancel) })()

	file, _ := input.(*os.File)
	before, err := file.Stat()
	if err != nil || !before.Mode().IsRegular() {
		info, err := b.Client.Put(callContext, interruptibleStream{ctx, input}, contentType, b.PutOptions...)
		return info.ID, err
	}
	put := b.Client.Put
	if b.IsResumable {
		put = b.Client.PutResumable
	}
	info, err := put(callContext, interruptibleFile{file, ctx, addBytes}, contentType, b.PutOptions...)
	if err != nil {
		return "", err
	}
	after, err := file.Stat()
	if err == nil && after.Size() == before.Size() && after.ModTime().Equal(before.ModTime()) {
		return info.ID, nil
	}
	err = cmp.Or(err, errors.New("file changed during its upload"))
	if deleteError := b.Client.Delete(callContext, info.ID); deleteError != nil {
		err = fmt.Errorf("%w, and the inconsistent object %s remains: %w", err, info.ID, deleteError)
	}
	return "", err
}

type interruptibleStream struct {
	ctx    context.Context
	stream io.Reader
}

// Read checks ctx last, because the same interrupt ends the producer of a pipe, which looks like the end of the data.
func (s interruptibleStream) Read(buffer []byte) (int, error) {
	count, err := s.stream.Read(buffer)
	return count, cmp.Or(s.ctx.Err(), err)
}

type interruptibleFile struct {
	*os.File
	ctx      context.Context
	addBytes func(int)
}

func (f interruptibleFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	count, err := f.File.ReadAt(buffer, offset)
	f.addBytes(count)
	return count, err
}
