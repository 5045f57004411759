// Package s3 speaks the S3 protocol on the gateway's listener. docs/use/s3-api.md lists what it supports.
package s3

import (
	"bytes"
	"cmp"
	"errors"
	"strings"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/migration"
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/latency/memory"
)

// API is the frontend.API for buckets and names.
type API struct {
	signingKeys signingKeys
	server      *frontend.Server
	// domains are those of virtual-hosted requests.
	domains []string
	named   *namedobjects.Service
	// table is that of named.
	table migration.Table
	// fallback answers the unsigned requests whose path names no bucket, which may not be meant for S3.
	fallback frontend.API
	// The pools are separate, so that anonymous listings cannot block writes.
	readMemory, writeMemory *memory.Pool
	// bodyMemory holds the XML bodies that arrive while the spool is unavailable.
	bodyMemory  *memory.Pool
	shares      responseShares
	corsLookups *semaphore.Weighted
}

// New returns the API.
func New(server *frontend.Server, fallback frontend.API) *API {
	addPool := func(name string, limit int64) *memory.Pool {
		return server.Memory.AddPool(memory.Options{Name: name, Limit: limit, Registerer: server.Registerer})
	}
	named, table := server.NewMigratingService()
	return &API{
		server: server, domains: server.Config.S3Domains, named: named, table: table, fallback: fallback, corsLookups: semaphore.NewWeighted(maxCORSLookups),
		readMemory: addPool("s3_read_memory", int64(server.Config.ReadMemory/2)), writeMemory: addPool("s3_write_memory", int64(server.Config.UploadMemory/2)),
		bodyMemory: addPool("s3_body_memory", int64(server.Config.UploadMemory/4)),
	}
}

// SelectAPI returns a for a request that has an AWS signature, or whose host or path may name a bucket. It returns the fallback for
// all others. S3 ignores a bearer token, which an application's HTTP client may add to every request.
func (a *API) SelectAPI(http *fasthttp.RequestCtx) frontend.API {
	if findHostedBucket(a.domains, http.Request.Header.Host()) != "" {
		return a
	}
	target := http.Request.Header.RequestURI()
	if bytes.HasPrefix(target, []byte("/v1/")) {
		return a.fallback
	}
	authorization, query := http.Request.Header.Peek(fasthttp.HeaderAuthorization), http.QueryArgs()
	if bytes.HasPrefix(authorization, []byte("AWS")) || query.Has(parameterAlgorithm) || query.Has(parameterV2AccessKey) {
		return a
	}
	path, _ := splitTarget(string(target))
	bucketName, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if isValidBucketName(bucketName) {
		return a
	}
	return a.fallback
}

// GetOperation implements frontend.API.
func (a *API) GetOperation(http *fasthttp.RequestCtx) gateway.Operation {
	switch {
	case http.IsGet() && !a.hasKey(http):
		return gateway.OperationList
	case http.IsGet(), http.IsHead():
		return gateway.OperationRead
	case http.IsDelete(), http.IsPost() && http.QueryArgs().Has("delete"):
		return gateway.OperationDelete
	case http.IsPut(), http.IsPost():
		return gateway.OperationUpload
	}
	return gateway.OperationOther
}

// hasKey reports whether the request's path names more than a bucket.
func (a *API) hasKey(http *fasthttp.RequestCtx) bool {
	path, _ := splitTarget(string(http.Request.Header.RequestURI()))
	_, key, _ := strings.Cut(path[1:], "/")
	return key != "" || path != "/" && findHostedBucket(a.domains, http.Request.Header.Host()) != ""
}

// AdmitBody implements frontend.API.
func (a *API) AdmitBody(http *fasthttp.RequestCtx, isClientWaiting bool) error {
	r, err := a.getRequest(http)
	if err == nil && r.route == &formRoute { // its credential is in the body
		r.conn.BeginUpload(a.server.Link.CheckLink)
		return a.server.AdmitUploadBody(http, auth.Grant{}, -1, false, a.server.CheckLink())
	}
	if err != nil || !r.operation.IsWrite() || r.isAnonymous() && !isClientWaiting {
		return err
	}
	if r.isAnonymous() {
		if err := r.runHandler(deniedRoute.serve); !r.needsFallback(err) {
			return err
		}
		return nil
	}
	r.conn.BeginUpload(a.server.Link.CheckLink)
	if !r.route.storesBody {
		return nil
	}
	if err = a.server.CheckLink(); err == nil && isClientWaiting {
		err = r.runHandler((*request).prepareUpload)
	}
	return a.server.AdmitUploadBody(http, r.credential.Grant, r.upload.size, isClientWaiting, err)
}

// ServeRequest implements frontend.API.
func (a *API) ServeRequest(http *fasthttp.RequestCtx) error {
	r, err := a.getRequest(http)
	if err == nil {
		err = a.server.CheckRefusal() // the server exempts the paths of operators, which a key may have too
	}
	if err == nil && r.route == &formRoute {
		err = r.openForm()
	}
	if err == nil {
		err = r.runHandler(r.route.serve)
	}
	if r.needsFallback(err) {
		err = a.fallback.ServeRequest(http)
		a.fallback.AddHeaders(http, gateway.OperationOther)
		if err != nil {
			http.SetConnectionClose() // the position in the body is unknown
		}
	} else if err != nil {
		httpserver.RefuseBody(http, r.body.Size)
	}
	return err
}

func (r *request) needsFallback(err error) bool {
	return r.isAnonymous() && !r.isVirtualHosted && errors.Is(err, names.ErrBucketNotFound)
}

// AddHeaders implements frontend.API.
func (*API) AddHeaders(http *fasthttp.RequestCtx, _ gateway.Operation) {
	httpserver.GetConn(http).AddField("x-amz-request-id", frontend.AssignRequestID(http))
	if r := findRequest(http); r != nil && !http.IsOptions() {
		r.loadCORSRulesOfRefusal()
		r.addCORSHeaders(cmp.Or(r.header[headerRequestMethod], r.method), nil)
	}
}

// GetIDText implements frontend.API.
func (*API) GetIDText(http *fasthttp.RequestCtx, _ gateway.Operation) []byte {
	if r := findRequest(http); r != nil && len(r.loggedIDs) > 0 {
		return r.loggedIDs[0].AppendTo(nil)
	}
	return nil
}
