package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/sys/panics"
)

const (
	objectsPath = "/v1/objects"
	// maxFallbackBody bounds the requests for Options.Fallback, which are read into memory.
	maxFallbackBody = 64 << 10
)

// endpoint is one method on one path.
type endpoint struct {
	method string
	// path is as in docs/openapi.yaml.
	path      string
	operation operation
	// scope is zero if the endpoint needs no token.
	scope auth.Scope
	// serve receives the text in place of {id}. It sets a response or returns an error, never both.
	serve func(g *Gateway, request *fasthttp.RequestCtx, idText []byte) error
}

// endpoints is searched in order, so the busiest comes first.
var endpoints = []endpoint{
	{fasthttp.MethodGet, objectsPath + "/{id}", operationRead, 0, (*Gateway).serveDownload},
	{fasthttp.MethodHead, objectsPath + "/{id}", operationRead, 0, (*Gateway).serveDownload},
	{fasthttp.MethodPost, objectsPath, operationUpload, auth.ScopeUpload, (*Gateway).serveUpload},
	{fasthttp.MethodDelete, objectsPath + "/{id}", operationDelete, auth.ScopeDelete, (*Gateway).serveDelete},
	{fasthttp.MethodPost, "/v1/deletes", operationDelete, auth.ScopeDelete, (*Gateway).serveBatchDelete},
	{fasthttp.MethodGet, objectsPath + "/{id}/locations", operationOther, 0, (*Gateway).serveLocations},
	{fasthttp.MethodPost, objectsPath + "/{id}/signed-url", operationOther, auth.ScopeSign, (*Gateway).serveSignedURL},
	{fasthttp.MethodPost, "/v1/upload-urls", operationOther, auth.ScopeSign, (*Gateway).serveUploadURL},
	{fasthttp.MethodPost, signedurl.UploadsPath, operationUpload, 0, (*Gateway).serveUploadCreation},
	{fasthttp.MethodPatch, signedurl.UploadsPath + "/{id}", operationUpload, 0, (*Gateway).serveResumableUpload},
	{fasthttp.MethodHead, signedurl.UploadsPath + "/{id}", operationUpload, 0, (*Gateway).serveResumableUpload},
	{fasthttp.MethodDelete, signedurl.UploadsPath + "/{id}", operationUpload, 0, (*Gateway).serveResumableUpload},
	{fasthttp.MethodPost, signedurl.UploadsPath + "/{id}", operationUpload, 0, (*Gateway).serveResumableUpload},
	{fasthttp.MethodGet, "/healthz", operationOther, 0, (*Gateway).serveHealth},
	{fasthttp.MethodHead, "/healthz", operationOther, 0, (*Gateway).serveHealth},
	{fasthttp.MethodGet, "/readyz", operationOther, 0, (*Gateway).serveReadiness},
	{fasthttp.MethodHead, "/readyz", operationOther, 0, (*Gateway).serveReadiness},
	{fasthttp.MethodGet, "/readyz/uploads", operationOther, 0, (*Gateway).serveUploadReadiness},
	{fasthttp.MethodHead, "/readyz/uploads", operationOther, 0, (*Gateway).serveUploadReadiness},
	{fasthttp.MethodGet, "/startupz", operationOther, 0, (*Gateway).serveStartup},
	{fasthttp.MethodHead, "/startupz", operationOther, 0, (*Gateway).serveStartup},
}

// matchPath returns the part of path that stands for {id}, without a file extension.
func (e *endpoint) matchPath(path []byte) (idText []byte, isMatch bool) {
	prefix, suffix, hasID := strings.Cut(e.path, "{id}")
	if !hasID || len(path) < len(prefix)+len(suffix) {
		return nil, string(path) == e.path
	}
	idText = path[len(prefix) : len(path)-len(suffix)]
	isMatch = string(path[:len(prefix)]) == prefix && string(path[len(path)-len(suffix):]) == suffix && bytes.IndexByte(idText, '/') < 0
	idText, _, _ = bytes.Cut(idText, []byte("."))
	return idText, isMatch
}

// otherEndpoint takes the requests that match none of endpoints.
var otherEndpoint = endpoint{operation: operationOther, serve: (*Gateway).serveOther}

func findEndpoint(request *fasthttp.RequestCtx) (found *endpoint, idText []byte) {
	method, path := request.Method(), request.Path()
	for index := range endpoints {
		if found = &endpoints[index]; found.method == string(method) {
			if idText, isMatch := found.matchPath(path); isMatch {
				return found, idText
			}
		}
	}
	return &otherEndpoint, nil
}

func isHealthCheck(request *fasthttp.RequestCtx) bool {
	return slices.Contains([]string{"/healthz", "/startupz", "/readyz", "/readyz/uploads"}, string(request.Path()))
}

func (g *Gateway) handleRequest(request *fasthttp.RequestCtx) {
	start := time.Now()
	g.link.PollIfOverdue()
	found, idText := findEndpoint(request)
	if found.operation == operationUpload || found.operation == operationDelete {
		g.link.BeginRequest()
		defer g.link.EndRequest()
	}
	hasReturned := false
	err := panics.Catch("request", func() (err error) {
		err, hasReturned = g.serveEndpoint(request, found, idText), true
		return err
	})
	if !hasReturned {
		httpserver.ResetResponse(request)
	}
	g.finishRequest(request, found.operation, start, err)
}

func (g *Gateway) serveEndpoint(request *fasthttp.RequestCtx, found *endpoint, idText []byte) error {
	if err := g.checkToken(request, found.scope); err != nil {
		return err
	}
	// Reads and uploads have their own admission, and health checks must not wait.
	if found.operation == operationDelete {
		if err := g.cpu.passRequest(httpserver.GetConn(request)); err != nil {
			return err
		}
	}
	return found.serve(g, request, idText)
}

// admitBody refuses a request before its body arrives, if the refusal depends only on its headers.
func (g *Gateway) admitBody(request *fasthttp.RequestCtx, isClientWaiting bool) bool {
	start := time.Now()
	found, idText := findEndpoint(request)
	err := g.checkToken(request, found.scope)
	if err == nil && found.operation == operationUpload {
		err = g.admitUploadBody(request, idText, isClientWaiting)
	}
	if err != nil {
		g.finishRequest(request, found.operation, start, err)
	}
	return err == nil
}

func (g *Gateway) handleMalformed(request *fasthttp.RequestCtx, cause error) {
	conn := httpserver.GetConn(request)
	conn.ExpectUnreadInput()
	op := operationOther
	if conn.GetUploadError() != nil {
		op = operationUpload
	}
	err := classifyInputError(conn, cause)
	if conn.IsResumableUpload && errors.Is(err, errRequestTimeout) {
		err = errTusStalled
	}
	g.finishRequest(request, op, time.Now(), err)
}

func (g *Gateway) finishRequest(request *fasthttp.RequestCtx, op operation, start time.Time, err error) {
	if err != nil {
		g.respondError(request, op, err)
	}
	g.addCORSHeaders(request)
	if op != operationRead {
		g.addTusHeaders(request)
	}
	assignRequestID(request)
	if g.withdrawal.isStopping.Load() {
		request.SetConnectionClose()
	}
	latency := time.Since(start)
	g.traffic.recordRequest(request, op, latency)
	g.logRequest(request, op, latency, err)
}

func (g *Gateway) checkToken(request *fasthttp.RequestCtx, required auth.Scope) error {
	if required == 0 {
		return nil
	}
	switch grant := g.getGrant(request); {
	case grant == auth.Grant{}:
		return g.getCredentialError(errUnauthorized)
	case !grant.Permits(required):
		return errForbidden
	}
	return nil
}

// getCredentialError returns refusal, or a retryable error if the credential may be in a file that cannot be read.
func (g *Gateway) getCredentialError(refusal error) error {
	if g.options.Tokens.HasReadFailure.Load() {
		return &apiError{fasthttp.StatusServiceUnavailable, "unavailable", auth.ReadFailureMessage}
	}
	return refusal
}

func (g *Gateway) getGrant(request *fasthttp.RequestCtx) auth.Grant {
	return g.options.Tokens.GetGrant(request.Request.Header.Peek(fasthttp.HeaderAuthorization))
}

// verifyID returns errNotFound only with evidence that the ID was never issued.
func (g *Gateway) verifyID(idText []byte) (objectid.ID, *routes.Key, error) {
	return g.verifyIDUnless(idText, nil)
}

// verifyIDUnless suits a delete, which must be refused soon after a link cut even if its key is unknown.
func (g *Gateway) verifyIDUnless(idText []byte, linkDown <-chan struct{}) (objectid.ID, *routes.Key, error) {
	id, parseErr := objectid.Parse(idText)
	if errors.Is(parseErr, objectid.ErrMalformed) {
		return id, nil, errNotFound
	}
	key, err := g.routes.FindKeyUnless(id.Needle.Volume, linkDown)
	if err = cmp.Or(err, parseErr); errors.Is(err, routes.ErrUnknownKey) || err == nil && !key.Signer.Verify(id) {
		return id, nil, errNotFound
	}
	return id, key, err
}

func (g *Gateway) serveOther(request *fasthttp.RequestCtx, _ []byte) error {
	var methods []string
	for index := range endpoints {
		if _, isMatch := endpoints[index].matchPath(request.Path()); isMatch {
			methods = append(methods, endpoints[index].method)
		}
	}
	if len(methods) == 0 {
		return g.serveFallback(request)
	}
	allowed := strings.Join(append(methods, fasthttp.MethodOptions), ", ")
	request.Response.Header.Set(fasthttp.HeaderAllow, allowed)
	if !request.IsOptions() {
		return errMethodNotAllowed
	}
	g.servePreflight(request, allowed)
	return nil
}

func (g *Gateway) serveFallback(request *fasthttp.RequestCtx) error {
	if target, err := url.ParseRequestURI(string(request.RequestURI())); err != nil || !strings.HasPrefix(target.Path, "/") {
		return newBadRequest("malformed_request", "the request target is not a valid path")
	}
	if request.RequestBodyStream() != nil {
		body, err := io.ReadAll(newRequestBody(request, maxFallbackBody))
		if err != nil {
			return err
		}
		request.Request.SetBody(body)
	}
	g.fallback(request)
	return nil
}
