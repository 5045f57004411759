package native

import (
	"bytes"
	"io"
	"net/url"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway"
)

const (
	objectsPath = "/v1/objects"
	// maxFallbackBody bounds the requests for the fallback, which are read into memory.
	maxFallbackBody = 64 << 10
)

// endpoint is one method on one path.
type endpoint struct {
	method string
	// path is as in docs/reference/openapi.yaml.
	path      string
	operation gateway.Operation
	// scope is zero if the endpoint needs no token.
	scope auth.Scope
	// serve receives the text in place of {id}. It sets a response or returns an error, never both.
	serve func(g *Gateway, request *fasthttp.RequestCtx, idText []byte) error
}

// endpoints is searched in order, so the busiest comes first.
var endpoints = []endpoint{
	{fasthttp.MethodGet, objectsPath + "/{id}", gateway.OperationRead, 0, (*Gateway).serveDownload},
	{fasthttp.MethodHead, objectsPath + "/{id}", gateway.OperationRead, 0, (*Gateway).serveDownload},
	{fasthttp.MethodPost, objectsPath, gateway.OperationUpload, auth.ScopeUpload, (*Gateway).serveUpload},
	{fasthttp.MethodDelete, objectsPath + "/{id}", gateway.OperationDelete, auth.ScopeDelete, (*Gateway).serveDelete},
	{fasthttp.MethodPost, "/v1/deletes", gateway.OperationDelete, auth.ScopeDelete, (*Gateway).serveBatchDelete},
	{fasthttp.MethodGet, "/v1/deletes", gateway.OperationOther, auth.ScopeRead, (*Gateway).serveDeleteFeed},
	{fasthttp.MethodGet, signedurl.UploadsPath, gateway.OperationOther, auth.ScopeRead, (*Gateway).serveUploadFeed},
	{fasthttp.MethodGet, objectsPath + "/{id}/locations", gateway.OperationOther, 0, (*Gateway).serveLocations},
	{fasthttp.MethodGet, gatewayLookupPath, gateway.OperationOther, 0, (*Gateway).serveGatewayLookup},
	{fasthttp.MethodPost, objectsPath + "/{id}/signed-url", gateway.OperationOther, auth.ScopeSign, (*Gateway).serveSignedURL},
	{fasthttp.MethodPost, "/v1/upload-urls", gateway.OperationOther, auth.ScopeSign, (*Gateway).serveUploadURL},
	{fasthttp.MethodPost, signedurl.UploadsPath, gateway.OperationUpload, 0, (*Gateway).serveUploadCreation},
	{fasthttp.MethodPatch, signedurl.UploadsPath + "/{id}", gateway.OperationUpload, 0, (*Gateway).serveResumableUpload},
	{fasthttp.MethodHead, signedurl.UploadsPath + "/{id}", gateway.OperationUpload, 0, (*Gateway).serveResumableUpload},
	{fasthttp.MethodDelete, signedurl.UploadsPath + "/{id}", gateway.OperationUpload, 0, (*Gateway).serveResumableUpload},
	{fasthttp.MethodPost, signedurl.UploadsPath + "/{id}", gateway.OperationUpload, 0, (*Gateway).serveResumableUpload},
	{fasthttp.MethodGet, "/healthz", gateway.OperationOther, 0, (*Gateway).serveHealth},
	{fasthttp.MethodHead, "/healthz", gateway.OperationOther, 0, (*Gateway).serveHealth},
	{fasthttp.MethodGet, "/readyz", gateway.OperationOther, 0, (*Gateway).serveReadiness},
	{fasthttp.MethodHead, "/readyz", gateway.OperationOther, 0, (*Gateway).serveReadiness},
	{fasthttp.MethodGet, "/readyz/uploads", gateway.OperationOther, 0, (*Gateway).serveUploadReadiness},
	{fasthttp.MethodHead, "/readyz/uploads", gateway.OperationOther, 0, (*Gateway).serveUploadReadiness},
	{fasthttp.MethodGet, "/startupz", gateway.OperationOther, 0, (*Gateway).serveStartup},
	{fasthttp.MethodHead, "/startupz", gateway.OperationOther, 0, (*Gateway).serveStartup},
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
var otherEndpoint = endpoint{operation: gateway.OperationOther, serve: (*Gateway).serveOther}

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

// GetOperation implements frontend.API.
func (*Gateway) GetOperation(request *fasthttp.RequestCtx) gateway.Operation {
	found, _ := findEndpoint(request)
	return found.operation
}

// ServeRequest implements frontend.API.
func (g *Gateway) ServeRequest(request *fasthttp.RequestCtx) error {
	found, idText := findEndpoint(request)
	if err := g.checkToken(request, found.scope); err != nil {
		return err
	}
	// Health checks and operators must not wait. A balancer's lookup costs no more than its refusal would.
	if found.operation != gateway.OperationOther || found != &otherEndpoint && found.path != gatewayLookupPath && !frontend.IsHealthCheck(request.Path()) {
		if err := g.admitRequest(request, found.operation, idText); err != nil {
			httpserver.RefuseBody(request, 0)
			return err
		}
	}
	return found.serve(g, request, idText)
}

// admitRequest need not verify the ID, since a forged size only selects the queue in which the request waits for its 404.
func (g *Gateway) admitRequest(request *fasthttp.RequestCtx, op gateway.Operation, idText []byte) error {
	description := gateway.Request{Operation: op, Grant: g.getAdmissionGrant(request), IsWholeUpload: op == gateway.OperationUpload && isPlainUpload(request)}
	if op == gateway.OperationRead && !request.IsHead() {
		id, _ := objectid.Parse(idText)
		description.ReadSize = id.Size
	}
	return g.AdmitRequest(request, description)
}

// AdmitBody implements frontend.API.
func (g *Gateway) AdmitBody(request *fasthttp.RequestCtx, isClientWaiting bool) error {
	found, idText := findEndpoint(request)
	if err := g.checkToken(request, found.scope); err != nil || found.operation != gateway.OperationUpload {
		return err
	}
	return g.admitUploadBody(request, idText, isClientWaiting)
}

// AddHeaders implements frontend.API.
func (g *Gateway) AddHeaders(request *fasthttp.RequestCtx, op gateway.Operation) {
	if g.addCORSHeaders(request); op != gateway.OperationRead {
		g.addTusHeaders(request)
	}
}

// GetIDText implements frontend.API.
func (*Gateway) GetIDText(request *fasthttp.RequestCtx, op gateway.Operation) []byte {
	_, idText := findEndpoint(request)
	if op == gateway.OperationUpload {
		idText = bytes.TrimPrefix(request.Response.Header.Peek(fasthttp.HeaderLocation), []byte(objectsPath+"/"))
	}
	return idText
}

func (g *Gateway) checkToken(request *fasthttp.RequestCtx, required auth.Scope) error {
	if required == 0 {
		return nil
	}
	_, err := g.authorizeToken(request, required)
	return err
}

// authorizeToken returns the grant of the request's token, if that has the required scopes.
func (g *Gateway) authorizeToken(request *fasthttp.RequestCtx, required auth.Scope) (auth.Grant, error) {
	grant, err := g.Tenants.AuthenticateToken(request.Request.Header.Peek(fasthttp.HeaderAuthorization))
	frontend.AttributeRequest(request, grant)
	switch {
	case err != nil:
		return grant, err
	case grant == auth.Grant{}:
		return grant, g.getCredentialError(errUnauthorized)
	case !grant.Permits(required):
		return grant, errForbidden
	}
	return grant, nil
}

// getCredentialError returns refusal, or a retryable error if the credential may be in a file that cannot be read.
func (g *Gateway) getCredentialError(refusal error) error {
	if g.Tokens.HasReadFailure.Load() {
		return frontend.NewError(fasthttp.StatusServiceUnavailable, "unavailable", auth.ReadFailureMessage)
	}
	return refusal
}

func (g *Gateway) getAdmissionGrant(request *fasthttp.RequestCtx) auth.Grant {
	return g.Tenants.GetAdmissionGrant(request.Request.Header.Peek(fasthttp.HeaderAuthorization))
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
		return frontend.NewBadRequest("malformed_request", "the request target is not a valid path")
	}
	if request.RequestBodyStream() != nil {
		body, err := io.ReadAll(frontend.NewRequestBody(request, maxFallbackBody))
		if err != nil {
			return err
		}
		request.Request.SetBody(body)
	}
	httpserver.AttachClientSocket(request)
	g.fallback(request)
	return nil
}
