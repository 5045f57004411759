package native

import (
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/uploadtoken"
)

// parseAttempt returns the zero value for a request without uploadtoken.AttemptHeader.
func parseAttempt(header *fasthttp.RequestHeader, terms uploadTerms) (attempt uploadtoken.Attempt, err error) {
	fields := header.PeekAll(uploadtoken.AttemptHeader)
	if len(fields) == 0 {
		return attempt, nil
	} else if len(fields) > 1 || !terms.idempotency.IsKey {
		return attempt, frontend.NewBadRequest("invalid_attempt", "%s must be one value, and needs an Idempotency-Key and no signed path", uploadtoken.AttemptHeader)
	}
	if attempt, err = uploadtoken.ParseAttempt(string(fields[0])); err != nil {
		return attempt, frontend.NewBadRequest("invalid_attempt", "%v", err)
	}
	return attempt, nil
}

// addUploadToken omits the token after a first attempt for another process, so that the client drops its stale tokens, or stops sending any.
func (g *Gateway) addUploadToken(request *fasthttp.RequestCtx, parsed parsedUpload) {
	if attempt := parsed.attempt; !parsed.terms.idempotency.IsKey || attempt.HasToken() && !attempt.IsRetry && attempt.Token.Process != g.Node.Process {
		return
	}
	if token := g.Objects.IssueUploadToken(parsed.terms.tenant); token != "" {
		httpserver.GetConn(request).AddField(uploadtoken.TokenHeader, []byte(token))
	}
}
