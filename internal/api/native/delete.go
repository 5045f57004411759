package native

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/trash"
)

const (
	maxBatchDeletes     = trash.MaxDeleteIDs
	maxBatchDeleteBytes = 256 * maxBatchDeletes
)

var errUploadTimeUnknown = frontend.NewError(fasthttp.StatusServiceUnavailable, "unavailable", "If-Unmodified-Since needs the object's upload time, which is unavailable; If-Match does not")

func (g *Gateway) serveDelete(request *fasthttp.RequestCtx, idText []byte) error {
	err := g.deleteObjects(request, []string{string(idText)}, func(id objectid.ID) error {
		// A condition that would answer a read with 304 or 412 stops a delete (RFC 9110, section 13.2.2).
		if status, _ := frontend.EvaluateConditions(&request.Request.Header, id.AppendETag(nil), 0, id.Size); status != fasthttp.StatusOK {
			return errPreconditionFailed
		}
		return g.checkUnmodifiedSince(request, id)
	})[0]
	if err == nil {
		request.SetStatusCode(fasthttp.StatusNoContent)
	}
	return err
}

// checkUnmodifiedSince evaluates the If-Unmodified-Since of a delete. It fails if either time is unknown.
func (g *Gateway) checkUnmodifiedSince(request *fasthttp.RequestCtx, id objectid.ID) error {
	header := &request.Request.Header
	if isExpired, _ := g.Objects.ExpiryClock.IsExpired(id); isExpired || !frontend.HasUnmodifiedSinceCondition(header) {
		return nil
	}
	limit, err := http.ParseTime(string(header.Peek(fasthttp.HeaderIfUnmodifiedSince)))
	if err != nil {
		return newPreconditionError("If-Unmodified-Since is not an HTTP date")
	}
	// The end of the context refuses the delete within 2 s of a link cut.
	switch uploadUnix, err := g.Objects.ReadUploadTime(g.Link.WatchLinkContext(), id); {
	case errors.Is(err, errcode.ErrDeleted):
		return nil // a repeat succeeds
	case err != nil:
		return cmp.Or(g.Link.GetOutage(), err)
	case uploadUnix == 0:
		return errUploadTimeUnknown
	case uploadUnix > limit.Unix():
		return errPreconditionFailed
	}
	return nil
}

func newPreconditionError(message string) error {
	return frontend.NewError(errPreconditionFailed.Status, errPreconditionFailed.Code, message)
}

var (
	writeConditions = []string{fasthttp.HeaderIfMatch, fasthttp.HeaderIfNoneMatch, fasthttp.HeaderIfUnmodifiedSince}
	// creationConditions omits If-None-Match, which is true for an object that does not exist yet.
	creationConditions = []string{fasthttp.HeaderIfMatch, fasthttp.HeaderIfUnmodifiedSince}
)

// refuseConditions fails if the request has one of headerNames.
func refuseConditions(request *fasthttp.RequestCtx, operationName string, headerNames []string) error {
	for _, name := range headerNames {
		if len(request.Request.Header.Peek(name)) > 0 {
			return newPreconditionError(operationName + " cannot evaluate " + name)
		}
	}
	return nil
}

type deleteResult struct {
	ID     string `json:"id"`
	Status int    `json:"status"`
}

func (g *Gateway) serveBatchDelete(request *fasthttp.RequestCtx, _ []byte) error {
	encoded, err := io.ReadAll(frontend.NewRequestBody(request, maxBatchDeleteBytes))
	if err != nil {
		return err
	}
	if err := refuseConditions(request, "a batch of deletes", writeConditions); err != nil {
		return err
	}
	texts, isValid := parseBatch(encoded)
	if !isValid {
		return frontend.NewBadRequest("invalid_batch", `the body must be {"ids": [...]} with at most %d strings`, maxBatchDeletes)
	}
	ids, results := make([]string, len(texts)), make([]deleteResult, len(texts))
	for index, text := range texts {
		ids[index], _, _ = strings.Cut(text, ".")
	}
	for index, err := range g.deleteObjects(request, ids, nil) {
		results[index] = deleteResult{texts[index], g.getDeleteStatus(err)}
	}
	respondJSON(request, fasthttp.StatusOK, map[string][]deleteResult{"results": results})
	return nil
}

// parseBatch reads tokens, because json.Unmarshal accepts null elements and repeated or unknown members, such as "dry_run".
func parseBatch(encoded []byte) (texts []string, isValid bool) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	readToken := func() json.Token {
		token, _ := decoder.Token() // nil after an error
		return token
	}
	if !json.Valid(encoded) || readToken() != json.Delim('{') {
		return nil, false
	}
	if name, _ := readToken().(string); !strings.EqualFold(name, "ids") || readToken() != json.Delim('[') {
		return nil, false
	}
	for decoder.More() {
		text, isString := readToken().(string)
		if texts = append(texts, text); !isString || len(texts) > maxBatchDeletes {
			return nil, false
		}
	}
	return texts, readToken() == json.Delim(']') && !decoder.More()
}

func (g *Gateway) getDeleteStatus(err error) int {
	if err != nil {
		return g.ClassifyError(gateway.OperationDelete, err).Status
	}
	return fasthttp.StatusNoContent
}

func (g *Gateway) deleteObjects(request *fasthttp.RequestCtx, ids []string, checkCondition func(objectid.ID) error) []error {
	grant, err := g.authorizeToken(request, auth.ScopeDelete)
	if err != nil {
		return slices.Repeat([]error{err}, len(ids))
	}
	return g.Trash.DeleteObjects(&httpserver.GetConn(request).Trace, trash.DeleteRequest{
		IDs: ids, CheckCondition: checkCondition,
		Grant: grant, Client: request.RemoteIP().String(), RequestID: string(frontend.AssignRequestID(request)),
	})
}
