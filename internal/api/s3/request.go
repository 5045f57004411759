package s3

import (
	"cmp"
	"context"
	"math"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/s3source"
	"github.com/mipic/haystore/internal/latency/memory"
)

// request is the state of one S3 request.
type request struct {
	*API
	http      *fasthttp.RequestCtx
	conn      *httpserver.Conn
	body      *frontend.RequestBody
	ctx       context.Context
	operation gateway.Operation

	// path is decoded, and not normalized: "a//b" and "a/./b" are different keys.
	method, path, bucketName, key string
	// isVirtualHosted means that the host names the bucket, and path only the key.
	isVirtualHosted bool
	// header has lowercase names, and joins the values of a repeated field with commas.
	query, header map[string]string
	route         *route

	// credential is zero for an anonymous request. signer is set if it has a SigV4 signature.
	credential auth.Credential
	signer     *signer
	// addedScope is what the request needs besides the scope of its route.
	addedScope auth.Scope
	// form is set in a form upload.
	form *form

	// bucket and settings are set by the first lookup.
	bucket   names.Bucket
	settings bucketSettings
	// owner is set if the request is not of the bucket's tenant.
	owner metadata.Tenant

	// sourceContent is the open content of an uncopied object, until a download takes it.
	sourceContent *s3source.Content

	upload         preparedUpload
	documentMemory memory.Grant
	loggedIDs      []objectid.ID
}

// requestKey names the user value that carries a *request from AdmitBody to the later steps.
type requestKey struct{}

func findRequest(http *fasthttp.RequestCtx) *request {
	r, _ := http.UserValue(requestKey{}).(*request)
	return r
}

// getRequest parses, authenticates and routes a request once. Its result is not nil, even with an error.
func (a *API) getRequest(http *fasthttp.RequestCtx) (*request, error) {
	if r := findRequest(http); r != nil {
		*r.body = *frontend.NewRequestBody(http, r.body.Limit) // the stream did not exist in AdmitBody
		return r, nil
	}
	r := &request{
		API: a, http: http, conn: httpserver.GetConn(http), body: frontend.NewRequestBody(http, 0),
		operation: a.GetOperation(http), method: string(http.Method()),
	}
	http.SetUserValue(requestKey{}, r)
	hostedBucket := findHostedBucket(a.domains, http.Request.Header.Host())
	if err := cmp.Or(r.parseTarget(hostedBucket, string(http.Request.Header.RequestURI())), r.parseHeader(string(http.Request.Header.RawHeaders()))); err != nil {
		return r, err
	}
	if err := r.authenticateClient(); err != nil {
		return r, err
	}
	return r, r.selectRoute()
}

// splitTarget returns the encoded path and query of a request target, which a proxy may have made absolute.
func splitTarget(target string) (path, query string) {
	path, query, _ = strings.Cut(target, "?")
	if !strings.HasPrefix(path, "/") {
		_, path, _ = strings.Cut(path, "://")
		_, path, _ = strings.Cut(path, "/")
		path = "/" + path
	}
	return path, query
}

// parseQuery takes a semicolon as text.
func parseQuery(encoded string) (url.Values, error) {
	return url.ParseQuery(strings.ReplaceAll(encoded, ";", "%3B"))
}

// parseTarget takes the result of findHostedBucket.
func (r *request) parseTarget(hostedBucket, target string) error {
	encodedPath, encodedQuery := splitTarget(target)
	path, pathErr := url.PathUnescape(encodedPath)
	query, queryErr := parseQuery(encodedQuery)
	if pathErr != nil || queryErr != nil || !utf8.ValidString(path) {
		return newBadRequest("InvalidURI", "the request target must be percent-encoded UTF-8")
	}
	r.path, r.query = path, make(map[string]string, len(query))
	for name, values := range query {
		if r.query[name] = values[0]; len(values) > 1 {
			return newInvalidArgument("query parameter %q is repeated", name)
		}
	}
	r.bucketName, r.key = hostedBucket, path[1:]
	if r.isVirtualHosted = r.bucketName != ""; !r.isVirtualHosted {
		r.bucketName, r.key, _ = strings.Cut(path[1:], "/")
	}
	if (path != "/" || r.isVirtualHosted) && !isValidBucketName(r.bucketName) {
		return errInvalidBucketName
	}
	return checkKeyLength(r.key)
}

func checkKeyLength(key string) error {
	if len(key) > names.MaxNameBytes {
		return newBadRequest("KeyTooLongError", "the key has %d bytes, expected at most %d", len(key), names.MaxNameBytes)
	}
	return nil
}

// parseHeader reads the raw header, because fasthttp adds, drops and rewrites fields that a client may have signed.
func (r *request) parseHeader(raw string) error {
	r.header = make(map[string]string, strings.Count(raw, "\n"))
	for line := range strings.Lines(raw) {
		if line[0] == ' ' || line[0] == '\t' {
			return newInvalidRequest("a header field must not span several lines")
		}
		name, value, isField := strings.Cut(line, ":")
		if !isField {
			continue
		}
		name, value = strings.ToLower(name), strings.Trim(value, " \t\r\n")
		if previous, isRepeated := r.header[name]; isRepeated {
			value = previous + "," + value
		}
		r.header[name] = value
	}
	return nil
}

func (r *request) hasParameter(name string) bool {
	_, isPresent := r.query[name]
	return isPresent
}

func (r *request) hasHeader(name string) bool {
	_, isPresent := r.header[name]
	return isPresent
}

// parseCount returns a query parameter that is not negative, or defaultValue if it is absent.
func (r *request) parseCount(name string, defaultValue int) (int, error) {
	if r.query[name] == "" {
		return defaultValue, nil
	}
	count, err := strconv.ParseUint(r.query[name], 10, 31)
	if err != nil {
		return 0, newInvalidArgument("%s is %q, expected an integer from 0 to %d", name, r.query[name], math.MaxInt32)
	}
	return int(count), nil
}

// runHandler admits the request, and runs a write under the check of the link.
func (r *request) runHandler(handle func(*request) error) error {
	r.ctx = &r.conn.Trace
	defer r.documentMemory.Release()
	if err := r.server.AdmitRequest(r.http, gateway.Request{Operation: r.operation, Grant: r.credential.Grant, IsWholeUpload: r.route.storesBody}); err != nil {
		return err
	}
	if !r.operation.IsWrite() || r.isAnonymous() {
		return handle(r)
	}
	return r.named.RunWrite(r.ctx, func(ctx context.Context) error {
		r.ctx = names.WithTokenName(ctx, r.credential.Name)
		return handle(r)
	})
}

// addField adds a response field, and keeps the case of its name. value must have passed checkField if a client chose it.
func (r *request) addField(name, value string) { r.conn.AddField(name, []byte(value)) }

func (r *request) respondNoContent(err error) error {
	if err == nil {
		r.http.SetStatusCode(fasthttp.StatusNoContent)
	}
	return err
}
