package native

import (
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/uploadtoken"
)

// parsedAttempt is zero for a request without uploadtoken.AttemptHeader.
type parsedAttempt struct {
	uploadtoken.Attempt
	arrivedAt time.Time
}

func (a parsedAttempt) hasToken() bool { return a.Token.Process != 0 }

func (g *Gateway) parseAttempt(header *fasthttp.RequestHeader, terms uploadTerms) (parsedAttempt, error) {
	fields := header.PeekAll(uploadtoken.AttemptHeader)
	if len(fields) == 0 {
		return parsedAttempt{}, nil
	} else if len(fields) > 1 || !terms.idempotency.IsKey {
		return parsedAttempt{}, frontend.NewBadRequest("invalid_attempt", "%s must be one value, and needs an Idempotency-Key and no signed path", uploadtoken.AttemptHeader)
	}
	attempt, err := uploadtoken.ParseAttempt(string(fields[0]))
	if err != nil {
		return parsedAttempt{}, frontend.NewBadRequest("invalid_attempt", "%v", err)
	}
	return parsedAttempt{attempt, g.Objects.ExpiryClock.GetUploadTime()}, nil
}

// addUploadToken omits the token after a first attempt for another process, so that a client behind a balancer stops sending tokens.
func (g *Gateway) addUploadToken(request *fasthttp.RequestCtx, parsed parsedUpload) {
	if attempt := parsed.attempt; !parsed.terms.idempotency.IsKey || attempt.hasToken() && !attempt.IsRetry && attempt.Token.Process != g.Node.Process {
		return
	}
	if token := g.Objects.IssueUploadToken(parsed.terms.tenant); token != "" {
		httpserver.GetConn(request).AddField(uploadtoken.TokenHeader, []byte(token))
	}
}
