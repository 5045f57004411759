package gateway

import (
	"context"
	"errors"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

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
		// A deleted manifest cannot be read, but its parts were in the same record as its tombstone.
		decoded, _, err := g.readManifest(id)
		if err != nil && !errors.Is(err, rpc.ErrDeleted) {
			return err
		}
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
