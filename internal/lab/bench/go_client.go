package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/format/signedurl"
)

const copyBufferSize = 64 << 10

var copyBufferPool = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// GoClientTarget sends each request through its site's Go client, which has default settings and chooses the gateway
// itself. Use it with RouteAny.
type GoClientTarget struct {
	*HaystoreTarget
	clients []*client.Client
}

// NewGoClientTarget takes a target with two sites. The caller must close the result.
func NewGoClientTarget(direct *HaystoreTarget, token string) (*GoClientTarget, error) {
	target := &GoClientTarget{HaystoreTarget: direct}
	for index, urls := range direct.sites {
		store, err := client.New(client.Options{URLs: urls, FallbackURLs: direct.sites[1-index], Token: token})
		if err != nil {
			return nil, err
		}
		target.clients = append(target.clients, store)
	}
	return target, nil
}

// Close closes the clients' connections.
func (t *GoClientTarget) Close() {
	for _, store := range t.clients {
		store.Close()
	}
}

func (t *GoClientTarget) findClient(url string) *client.Client {
	return t.clients[slices.IndexFunc(t.sites, func(urls []string) bool { return slices.Contains(urls, url) })]
}

// sendThroughClient presents the client's result as a response, so that the same checks apply to it.
func (s *Server) sendThroughClient(request Request, handleHeader headerHandler) error {
	ctx, cancel := context.WithTimeout(context.Background(), s.timeout)
	defer cancel()
	var header fasthttp.ResponseHeader
	body, err := callClient(ctx, s.goClient, request, &header)
	if errors.Is(err, client.ErrChecksum) {
		return fmt.Errorf("%w: %w", ErrWrongAnswer, err)
	} else if status, isStatus := errors.AsType[*client.StatusError](err); isStatus {
		header.SetStatusCode(status.StatusCode)
		body = http.NoBody
	} else if err != nil {
		return err
	}
	defer body.Close()
	destination, err := handleHeader(&header)
	if err == nil {
		buffer := copyBufferPool.Get().(*[copyBufferSize]byte)
		defer copyBufferPool.Put(buffer)
		_, err = io.CopyBuffer(destination, body, buffer[:])
	}
	if errors.Is(err, client.ErrChecksum) {
		return fmt.Errorf("%w: %w", ErrWrongAnswer, err)
	}
	return err
}

func callClient(ctx context.Context, store *client.Client, request Request, header *fasthttp.ResponseHeader) (_ io.ReadCloser, err error) {
	id := client.ID(path.Base(request.Path))
	var reader *client.Reader
	switch request.Method {
	case http.MethodPost:
		body, err := postThroughClient(ctx, store, request)
		return io.NopCloser(bytes.NewReader(body)), err
	case http.MethodDelete:
		return http.NoBody, store.Delete(ctx, id)
	case http.MethodHead:
		info, err := store.Head(ctx, id)
		header.SetContentType(info.ContentType)
		header.SetContentLength(int(info.Size))
		return http.NoBody, err
	}
	size := int(id.GetSize())
	first, last := 0, size-1
	if count, _ := fmt.Sscanf(request.Header, "Range: bytes=%d-%d", &first, &last); count > 0 {
		header.SetContentRange(first, last, size)
		header.SetStatusCode(http.StatusPartialContent)
		reader, err = store.GetRange(ctx, id, int64(first), int64(last+1-first))
	} else {
		reader, err = store.Get(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	header.SetContentType(reader.ContentType)
	header.SetContentLength(last + 1 - first)
	return reader, nil
}

// postThroughClient returns the JSON body of an upload's response, or of a request for a signed path.
func postThroughClient(ctx context.Context, store *client.Client, request Request) ([]byte, error) {
	var limits client.UploadLimits
	var options []client.PutOption
	if _, err := fmt.Sscanf(request.Path, uploadURLsPath+"?max_size=%d", &limits.MaxSize); err == nil {
		signedPath, err := store.CreateUploadURL(ctx, limits, signedPathLifetime)
		return fmt.Appendf(nil, `{"url":%q}`, signedPath), err
	} else if strings.HasPrefix(request.Path, signedurl.UploadsPath) {
		options = append(options, client.WithUploadURL(request.Path))
	} else if request.callerKey != "" {
		options = append(options, client.WithIdempotencyKey(request.callerKey))
	}
	content := bytes.NewBuffer(make([]byte, 0, request.Payload.Size))
	_ = request.Payload.writeAfter(nil, content) // a bytes.Buffer cannot fail
	info, err := store.Put(ctx, bytes.NewReader(content.Bytes()), request.Payload.ContentType, options...)
	return fmt.Appendf(nil, `{"id":%q,"size":%d}`, info.ID, info.Size), err
}
