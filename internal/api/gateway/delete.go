package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	maxBatchDeletes     = 1000
	maxBatchDeleteBytes = 256 * maxBatchDeletes
)

func (g *Gateway) serveDelete(request *fasthttp.RequestCtx, idText []byte) error {
	id, _, err := g.verifyIDUnless(idText, g.link.WatchLink())
	if err != nil {
		return err
	}
	// A condition that would answer a read with 304 or 412 stops a delete (RFC 9110, section 13.2.2).
	status, _ := evaluateConditions(&request.Request.Header, id.AppendETag(nil), id.Size)
	if status != fasthttp.StatusOK {
		return errPreconditionFailed
	}
	if err := g.deleteObjects(request, id); err != nil {
		return err
	}
	request.SetStatusCode(fasthttp.StatusNoContent)
	return nil
}

type deleteResult struct {
	ID     string `json:"id"`
	Status int    `json:"status"`
}

func (g *Gateway) serveBatchDelete(request *fasthttp.RequestCtx, _ []byte) error {
	encoded, err := io.ReadAll(newRequestBody(request, maxBatchDeleteBytes))
	if err != nil {
		return err
	}
	texts, isValid := parseBatch(encoded)
	if !isValid {
		return newBadRequest("invalid_batch", `the body must be {"ids": [...]} with at most %d strings`, maxBatchDeletes)
	}
	results := make([]deleteResult, len(texts))
	var ids []objectid.ID
	for index, text := range texts {
		idText, _, _ := strings.Cut(text, ".")
		id, _, err := g.verifyIDUnless([]byte(idText), g.link.WatchLink())
		if results[index] = (deleteResult{text, getDeleteStatus(err)}); err == nil {
			ids = append(ids, id)
		}
	}
	status := getDeleteStatus(g.deleteObjects(request, ids...))
	for index := range results {
		if results[index].Status == fasthttp.StatusNoContent {
			results[index].Status = status
		}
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

func getDeleteStatus(err error) int {
	if err != nil {
		return classifyError(operationDelete, err).status
	}
	return fasthttp.StatusNoContent
}

// deleteObjects logs a failed delete too, because it may have been committed.
func (g *Gateway) deleteObjects(request *fasthttp.RequestCtx, ids ...objectid.ID) error {
	if err := g.link.CheckLink(); err != nil || len(ids) == 0 {
		return err
	}
	err := g.objects.DeleteObjects(context.Background(), ids)
	entry := trash.LogEntry{
		Time: g.deleteLog.GetTime(), TokenName: g.getGrant(request).Name, Client: request.RemoteIP().String(),
		RequestID: string(assignRequestID(request)), Status: getDeleteStatus(err),
	}
	if logErr := g.deleteLog.RecordDeletes(entry, ids); err == nil {
		err, entry.Status = logErr, getDeleteStatus(logErr)
	}
	g.options.Logger.Info("delete", "token", entry.TokenName, "client", entry.Client, "request_id", entry.RequestID,
		"status", entry.Status, "count", len(ids), "first_needle", ids[0].Needle.String())
	return err
}

// listDeletes serves protocol.ListDeletes.
func (g *Gateway) listDeletes(_ context.Context, request protocol.ListDeletesRequest) (response protocol.ListDeletesResponse, _ error) {
	if request.ListsCheckpoints {
		return g.deleteLog.ListCheckpoints(request)
	}
	ids, next, err := g.deleteLog.ListDeletes(request)
	if errors.Is(err, trash.ErrLogIncomplete) {
		response.Problem, err = err.Error(), nil
	}
	for _, id := range ids {
		key, err := g.routes.FindKey(id.Needle.Volume)
		if err != nil {
			return response, err
		}
		response.IDs = append(response.IDs, key.Signer.Sign(id).String())
	}
	response.Next, response.RejoinedUnixMilli = next, g.deleteLog.GetRejoinedUnixMilli()
	return response, err
}

// NewTrashService returns the service behind the admin API's requests about deleted objects.
func (g *Gateway) NewTrashService() *trash.Service {
	return &trash.Service{
		Directory: g.options.Directory, PeerDirectory: g.options.PeerDirectory, Objects: g.objects, TakedownLog: g.deleteLog.Takedowns,
		VerifyID: func(text string, abort <-chan struct{}) (objectid.ID, error) {
			idText, _, _ := strings.Cut(text, ".")
			// Text such as a URL may name a live object, so it must not count as never issued.
			if id, err := objectid.Parse(idText); errors.Is(err, objectid.ErrMalformed) {
				return id, errcode.Errorf(errcode.Invalid, "the entry of ids that starts with %.16q is not an object ID", text)
			}
			id, _, err := g.verifyIDUnless([]byte(idText), abort)
			if errors.Is(err, errNotFound) {
				err = trash.ErrNeverIssued
			}
			return id, err
		},
	}
}
