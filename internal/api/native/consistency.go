package native

import (
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
)

const headerConsistency = "Haystore-Consistency"

// checkTombstone serves "Haystore-Consistency: strong" by asking the directory, since stores and caches learn of a
// delete after its acknowledgement. The token keeps anonymous readers from loading the directory.
func (g *Gateway) checkTombstone(request *fasthttp.RequestCtx, idText []byte) error {
	if string(request.Request.Header.Peek(headerConsistency)) != "strong" {
		return nil
	}
	id, _, err := g.verifyOwnID(request, idText, auth.ScopeUpload)
	if err != nil {
		return err
	}
	return g.CheckTombstone(id)
}
