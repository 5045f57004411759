package client

import (
	"context"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"net/http"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// Head returns an object's description.
func (c *Client) Head(ctx context.Context, id ID) (Info, error) {
	reader, err := c.openReader(ctx, http.MethodHead, id, 0, id.GetSize())
	if err != nil {
		return Info{}, err
	}
	return reader.Info, reader.Close()
}

// CheckExistence returns ErrNotFound if the object has expired or a delete of it has been acknowledged, whereas a read
// may succeed for up to 60 s after a delete. It costs a call to the directory, and needs a token with the scope "upload",
// and also "read" if reads need a token.
func (c *Client) CheckExistence(ctx context.Context, id ID) error {
	if _, err := id.decode(); err != nil {
		return err
	}
	check := request{method: http.MethodHead, path: id.getPath(), header: http.Header{"Haystore-Consistency": {"strong"}, "Cache-Control": {"no-cache"}}}
	call := &call{client: c}
	return call.retry(ctx, func(ctx context.Context, gateway gateway) error {
		response, err := c.sendRequest(ctx, gateway, check)
		if err == nil {
			response.Body.Close()
		}
		return call.recordOutcome(gateway, err)
	})
}

// Get starts to download an object. The caller must close the reader. ctx applies until then.
func (c *Client) Get(ctx context.Context, id ID) (*Reader, error) {
	return c.openReader(ctx, http.MethodGet, id, 0, id.GetSize())
}

// GetRange is Get for length bytes from offset. A negative length, or one past the end, reads to the end.
// The gateway verifies a range; the client cannot, because the ID has only the whole object's checksum.
func (c *Client) GetRange(ctx context.Context, id ID, offset, length int64) (*Reader, error) {
	decoded, err := id.decode()
	if err != nil {
		return nil, err
	}
	if offset < 0 || offset >= decoded.Size || length == 0 {
		return nil, fmt.Errorf("%w: offset %d, length %d, object size %d", ErrInvalidRange, offset, length, decoded.Size)
	}
	if length < 0 || length > decoded.Size-offset {
		length = decoded.Size - offset
	}
	return c.openReader(ctx, http.MethodGet, id, offset, offset+length)
}

// Reader streams an object or a range. If the connection breaks, it continues from another gateway.
// The last bytes of a whole object are returned only after its checksum has matched.
// It is not safe for concurrent use; to interrupt a Read, cancel the context.
type Reader struct {
	// Info describes the whole object.
	Info
	// LastModified is the time of the upload, or zero if the gateway has not sent it.
	LastModified time.Time

	ctx         context.Context
	call        *call
	method      string
	offset, end int64
	checksum    hash.Hash32 // nil for a partial range
	attempt     *readAttempt
	err         error
	needle      cluster.NeedleKey
	// rerouteBudget is how often gateways may still refer the read to another.
	rerouteBudget int
	// isDirect is set for the sites in which the read should go to a holder.
	isDirect [siteCount]bool
}

func (c *Client) openReader(ctx context.Context, method string, id ID, offset, end int64) (*Reader, error) {
	decoded, err := id.decode()
	if err != nil {
		return nil, err
	}
	c = c.getReadClient(decoded.Needle.Volume)
	r := &Reader{Info: Info{ID: id, Size: decoded.Size}, ctx: ctx, call: &call{client: c, queue: c.reads}, needle: decoded.Needle, method: method, offset: offset, end: end}
	// The route is chosen after the wait, with what the reads ahead have learned.
	queueError := r.call.acquireSlot(ctx)
	defer r.call.releaseSlot()
	if !c.options.DisableDirectReads && !decoded.IsManifest {
		r.loadHolders()
	}
	if end-offset == r.Size {
		r.checksum = newChecksum()
	}
	if err := r.call.retryAfterFailure(ctx, queueError, r.requestRemainder); err != nil {
		return nil, err
	}
	header := r.attempt.response.Header
	r.ContentType, r.ETag, r.storedHeaders = header.Get("Content-Type"), header.Get("ETag"), selectStoredHeaders(header)
	r.LastModified, _ = http.ParseTime(header.Get("Last-Modified")) // zero if it is absent
	return r, nil
}

// requestRemainder opens a response for the bytes not yet read.
func (r *Reader) requestRemainder(first gateway) error {
	read := request{method: r.method, path: r.ID.getPath()}
	expectedLength, expectedRange := r.end-r.offset, ""
	if expectedLength != r.Size {
		read.byteRange = fmt.Sprintf("bytes=%d-%d", r.offset, r.end-1)
		expectedRange = fmt.Sprintf("bytes %d-%d/%d", r.offset, r.end-1, r.Size)
	}
	mayReroute, holders := r.mayReroute(first), r.call.holders
	hedged := &hedgedRead{ctx: r.ctx, call: r.call, isPaced: expectedLength <= maxPacedReadBytes || r.method == http.MethodHead}
	hedged.send = func(attempt *readAttempt) (*http.Response, error) {
		read, gateway := read, attempt.gateway
		read.mayReroute, read.cancel = mayReroute && gateway.url == first.url, attempt.cancel
		response, err := r.call.client.sendRequest(attempt.ctx, gateway, read)
		if err != nil {
			return nil, err
		}
		if actualRange := response.Header.Get("Content-Range"); response.ContentLength != expectedLength || actualRange != expectedRange {
			response.Body.Close()
			return nil, fmt.Errorf("%s sent Content-Length %d and Content-Range %q, expected %d and %q",
				gateway.url, response.ContentLength, actualRange, expectedLength, expectedRange)
		}
		return response, nil
	}
	r.attempt = hedged.run(first)
	r.updateRoute(holders)
	return r.attempt.err
}

func (r *Reader) Read(buffer []byte) (int, error) {
	for r.err == nil {
		count, err := r.attempt.response.Body.Read(buffer)
		r.offset += int64(count)
		if r.checksum != nil {
			r.checksum.Write(buffer[:count])
		}
		switch {
		case r.offset == r.end:
			if r.checksum != nil {
				if r.err = r.ID.checkContent(r.Size, r.checksum.Sum32()); r.err != nil {
					return 0, r.err
				}
			}
			r.err = io.EOF
			return count, io.EOF
		case count > 0:
			r.call.failureCount = 0
			return count, nil // a failed body repeats its error in the next read
		case err == nil:
			return 0, nil
		}
		r.closeAttempt()
		// Only this gateway stays excluded, so that a long download does not run out of gateways.
		r.call.usedURLs = append(r.call.usedURLs[:0], r.attempt.gateway.url)
		if err = fmt.Errorf("read from %s at offset %d: %w", r.attempt.gateway.url, r.offset, err); r.ctx.Err() == nil {
			err = r.call.recordOutcome(r.attempt.gateway, err)
		}
		r.err = r.call.retryAfterFailure(r.ctx, err, r.requestRemainder)
		r.call.releaseSlot()
	}
	return 0, r.err
}

// Close ends the download. It always returns nil.
func (r *Reader) Close() error {
	r.closeAttempt()
	r.err = fs.ErrClosed
	return nil
}

func (r *Reader) closeAttempt() {
	if r.attempt.err == nil {
		r.attempt.response.Body.Close()
		r.attempt.cancel(nil)
	}
}
