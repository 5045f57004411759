package gateway

import (
	"context"

	"github.com/valyala/fasthttp"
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
	if err := g.objects.DeleteObject(context.Background(), id); err != nil {
		return err
	}
	request.SetStatusCode(fasthttp.StatusNoContent)
	return nil
}
