package gateway

import (
	"context"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/cluster"
)

// manifestTimeout bounds the read of the manifest of a deleted object.
const manifestTimeout = time.Second

func (g *Gateway) serveDelete(request *fasthttp.RequestCtx, idText []byte) error {
	id, _, err := g.verifyID(idText)
	if err != nil {
		return err
	}
	// A condition that would answer a read with 304 or 412 stops a delete (RFC 9110, section 13.2.2).
	status, _ := evaluateConditions(&request.Request.Header, appendETag(nil, id), id.Size)
	if status != fasthttp.StatusOK {
		return errPreconditionFailed
	}
	if err := g.link.CheckLink(); err != nil {
		return err
	}
	needles := []cluster.NeedleKey{id.Needle}
	if id.IsManifest {
		// The directory's collector deletes the parts of a manifest that cannot be read.
		ctx, cancel := context.WithTimeout(context.Background(), manifestTimeout)
		defer cancel()
		decoded, _, _ := g.readManifest(ctx, id)
		for _, part := range decoded.Parts {
			needles = append(needles, part.Needle)
		}
	}
	// A repeat is committed too: the first attempt may have reached only one site.
	if err := g.deletion.DeleteNeedles(context.Background(), needles...); err != nil {
		return err
	}
	g.reader.MarkDeleted(id.Needle)
	request.SetStatusCode(fasthttp.StatusNoContent)
	return nil
}
