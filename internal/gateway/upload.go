package gateway

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/httpserver"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/manifest"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/objectid"
)

const (
	defaultMediaType = "application/octet-stream"
	// firstChunkedCapacity holds most images. The buffer of a chunked body grows by chunkedGrowth from there.
	firstChunkedCapacity = 256 << 10
	chunkedGrowth        = 4
	// uploadOverhead is charged to the budget besides the content, so that it bounds tiny uploads too.
	uploadOverhead = 16 << 10
)

// upload is one request to store an object.
type upload struct {
	gateway *Gateway
	request *fasthttp.RequestCtx
	body    *requestBody
	// input reads body, and can look ahead for its end.
	input   *bufio.Reader
	digests digestChecker
	// storedMediaType is empty if mediaCode is set.
	mediaCode       uint8
	storedMediaType string
	reservedBytes   int
	// stored lists the needles that are durable.
	stored []cluster.NeedleKey
}

// prepareUpload makes every check that needs no body.
func (g *Gateway) prepareUpload(request *fasthttp.RequestCtx) (u *upload, err error) {
	header := &request.Request.Header
	u = &upload{gateway: g, request: request, body: newRequestBody(request, int64(g.options.Config.MaxObjectSize))}
	if err := u.body.checkLimit(); err != nil {
		return nil, err
	}
	if err := checkBodyIsWhole(header); err != nil {
		request.SetConnectionClose()
		return nil, err
	}
	// fasthttp has refused control characters in the value.
	mediaType := string(header.ContentType())
	if mediaType == "" {
		mediaType = defaultMediaType
	}
	if len(mediaType) > needle.MaxMediaTypeLength {
		return nil, newBadRequest("invalid_content_type", "Content-Type has %d bytes, the limit is %d", len(mediaType), needle.MaxMediaTypeLength)
	}
	if u.mediaCode = objectid.FindMediaCode(mediaType); u.mediaCode == 0 {
		u.storedMediaType = mediaType
	}
	if u.digests, err = newDigestChecker(header); err != nil {
		return nil, err
	}
	if err := g.link.CheckLink(); err != nil {
		return nil, err
	}
	if !g.admitUpload(u.getFirstCapacity()) {
		return nil, errAppendsBacklog
	}
	if !g.uploadBudget.hasRoom(u.getFirstCapacity()) {
		return nil, errMemoryExhausted
	}
	return u, nil
}

func (g *Gateway) serveUpload(request *fasthttp.RequestCtx, _ []byte) error {
	u, err := g.prepareUpload(request)
	if err != nil {
		httpserver.RefuseBody(request, 0)
		return err
	}
	defer func() { g.uploadBudget.Release(u.reservedBytes) }()
	id, err := u.storeObject()
	if err == nil && u.body.conn.IsClientGone() {
		err = errClientGone
	}
	if err != nil {
		if len(u.stored) > 0 {
			g.deletion.DiscardNeedles(u.stored...)
		}
		httpserver.RefuseBody(request, u.body.size)
		return err
	}
	idText, etag := id.String(), appendETag(nil, id)
	request.Response.Header.Set(fasthttp.HeaderLocation, objectsPath+"/"+idText)
	httpserver.GetConn(request).AddField(fasthttp.HeaderETag, etag)
	g.traffic.recordBytes(request, operationUpload, id.Size)
	respondJSON(request, fasthttp.StatusCreated, struct {
		ID   string `json:"id"`
		Size int64  `json:"size"`
		ETag string `json:"etag"`
	}{idText, id.Size, string(etag)})
	return nil
}

func (u *upload) storeObject() (objectid.ID, error) {
	u.body.conn.BeginUpload(u.gateway.link.CheckLink)
	if len(u.digests) > 0 {
		u.body.observer = u.digests
	}
	u.input = bufio.NewReaderSize(u.body, 0) // the minimum, so that reads go straight to the draft
	draft, err := u.readFirstNeedle()
	if err != nil {
		return objectid.ID{}, err
	}
	hasMore, err := u.hasMoreInput()
	if hasMore {
		return u.storeParts(draft)
	}
	defer draft.Release()
	if err != nil {
		return objectid.ID{}, err
	}
	return u.commitObject(draft)
}

func (u *upload) getFirstCapacity() int {
	if u.body.declaredSize < 0 {
		return firstChunkedCapacity
	}
	return int(min(u.body.declaredSize, manifest.PartSize))
}

func (u *upload) reserveMemory(size int) bool {
	isReserved := u.gateway.uploadBudget.tryReserve(size)
	if isReserved {
		u.reservedBytes += size
	}
	return isReserved
}

// readFirstNeedle reads the whole body, or its first part.
func (u *upload) readFirstNeedle() (*needle.Draft, error) {
	capacity := u.getFirstCapacity()
	if !u.reserveMemory(capacity + uploadOverhead) {
		return nil, errMemoryExhausted
	}
	draft := needle.NewDraft(capacity, u.storedMediaType)
	err := draft.FillContent(u.input, capacity)
	for err == nil && u.body.declaredSize < 0 && capacity < manifest.PartSize {
		grown := min(capacity*chunkedGrowth, manifest.PartSize)
		if err = errMemoryExhausted; u.reserveMemory(grown - capacity) {
			err = draft.FillContent(u.input, grown)
		}
		capacity = grown
	}
	if err != nil && !errors.Is(err, io.EOF) {
		draft.Release()
		return nil, err
	}
	return draft, nil
}

func (u *upload) hasMoreInput() (bool, error) {
	_, err := u.input.Peek(1)
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return err == nil, err
}

// commitObject appends the needle that holds the object or its manifest, and issues the ID.
func (u *upload) commitObject(draft *needle.Draft) (objectid.ID, error) {
	header := &draft.Header
	if err := u.digests.verifyDigests(&u.request.Request.Header, header.ObjectChecksum); err != nil {
		return objectid.ID{}, err
	}
	header.MediaCode = u.mediaCode
	receipt, err := u.gateway.appendNeedle(context.Background(), draft)
	if err != nil {
		return objectid.ID{}, err
	}
	u.stored = append(u.stored, receipt.Needle)
	return receipt.Signer.Sign(objectid.ID{
		Needle: receipt.Needle, IsManifest: header.Kind == needle.KindManifest, Size: header.ObjectSize,
		Checksum: header.ObjectChecksum, MediaCode: u.mediaCode, MediaTypeLength: uint8(len(u.storedMediaType)),
	}), nil
}

func (g *Gateway) appendNeedle(ctx context.Context, draft *needle.Draft) (writer.Receipt, error) {
	draft.Header.UploadUnixMilli = time.Now().UnixMilli()
	return g.writer.Append(ctx, draft)
}
