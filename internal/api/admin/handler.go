// Package admin is the operator's interface: an HTTP API under /v1/admin/, its client, and the status page.
// Every node serves it for both sites by calling their directories, and keeps no state. docs/reference/admin.md lists the
// endpoints.
package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	apiPath    = "/v1/admin"
	statusPath = "/status"
	sitePath   = apiPath + "/sites/{site}"
	// callTimeout covers an election in the directory.
	callTimeout = 5 * time.Second
	// auditTimeout covers a leader's first audit, which reads the records of every disk.
	auditTimeout = 30 * time.Second
)

// Options are the dependencies of the API.
type Options struct {
	NodeName                 string
	Directory, PeerDirectory *rpc.DirectoryClient
	// CheckLink starts the gateway's probes of the other site and returns their health status. It is nil without a gateway.
	CheckLink func() error
	// GetLatestTime and GetRemainingLifetime are those of objects.ExpiryClock.
	GetLatestTime        func() time.Time
	GetRemainingLifetime func(objectid.ID) (time.Duration, error)
	// Trash and Sources are nil without a gateway.
	Trash   Trash
	Sources Sources
	Tokens  *auth.Tokens
	Logger  *slog.Logger
}

type server struct {
	Options
	client *rpc.Client
	site   cluster.Site
}

// endpoint is one method on one path. The result of serve is sent as JSON.
type endpoint struct {
	pattern string
	timeout time.Duration
	serve   func(*server, *http.Request) (any, error)
}

var endpoints = []endpoint{
	{"GET " + apiPath + statusPath, statusTimeout, (*server).serveStatus},
	{"GET " + apiPath + directoryContactPath, directoryContactTimeout, (*server).serveDirectoryContact},
	{"GET " + apiPath + generationsPath, directoryContactTimeout, (*server).serveGenerations},
	{"GET " + apiPath + "/objects", listTimeout, (*server).serveObjects},
	{"POST " + apiPath + "/takedowns", auditTimeout, bindTrash(Trash.TakeDownObjects)},
	{"POST " + apiPath + "/erasure-checks", purgeTimeout, bindTrash(Trash.CheckPurge)},
	{"POST " + apiPath + "/erasures", purgeTimeout, bindTrash(Trash.EraseObjects)},
	{"POST " + apiPath + "/use-confirmations", purgeTimeout, bindTrash(Trash.ConfirmInUse)},
	{"POST " + apiPath + "/recoveries", recoverTimeout, bindTrash(Trash.RecoverObjects)},
	{"POST " + apiPath + "/prefix-deletions", purgeTimeout, bindTrashRequest(Trash.DeletePrefix)},
	{"POST " + apiPath + "/key-erasures", purgeTimeout, bindTrashRequest(Trash.EraseKeys)},
	{"POST " + apiPath + "/key-erasure-checks", purgeTimeout, bindTrashRequest(Trash.CheckKeyErasure)},
	{"POST " + apiPath + "/version-searches", listTimeout, bindTrashRequest(Trash.SearchVersions)},
	{"POST " + apiPath + "/key-recoveries", recoverTimeout, bindTrashRequest(Trash.RecoverKey)},
	{"POST " + sitePath + "/delete-searches", callTimeout, bindSite(searchDeleteHistory)},
	{"POST " + sitePath + "/nodes/{name}/delete-searches", callTimeout, bindSite(listDeletes)},
	{"PUT " + apiPath + sourcePath, sourceTimeout, (*server).setSource},
	{"GET " + apiPath + sourcePath, callTimeout, bindSources(Sources.GetSourceStatus)},
	{"DELETE " + apiPath + sourcePath, sourceTimeout, bindSources(Sources.ClearSource)},
	{"PUT " + apiPath + sourcePath + "/backfill", sourceTimeout, bindSources(Sources.StartBackfill)},
	{"GET " + apiPath + "/volumes", listTimeout, (*server).serveVolumes},
	{"GET " + apiPath + "/volumes/{volume}/objects", listTimeout, (*server).serveObjects},
	{"PUT " + sitePath + "/operations/{id}", callTimeout, bindSite(startOperation)},
	{"GET " + sitePath + "/operations/{id}", callTimeout, bindSite(getOperation)},
	{"PUT " + sitePath + diskConfirmationPath, auditTimeout, bindSite(confirmDisks)},
	{"PUT " + sitePath + substitutePath, auditTimeout, bindSite(substituteSite)},
	{"PUT " + sitePath + unreachablePeerPath, callTimeout, bindSite(confirmUnreachable)},
	{"PUT " + sitePath + newClusterConfirmationPath, callTimeout, bindSite(confirmNewCluster)},
	{"PUT " + sitePath + nameLossAcceptancePath, callTimeout, bindSite(acceptNameLoss)},
	{"PUT " + sitePath + givenUpRangesPath, callTimeout, bindSite(giveUpTableRanges)},
	{"GET " + sitePath + tableRangesPath, callTimeout, bindSite(listTableRanges)},
	{"PUT " + sitePath + tableSplitsPath, callTimeout, bindSite(splitTableRange)},
	{"GET " + sitePath + maintenanceRevisionPath, callTimeout, bindSite(getMaintenanceRevision)},
	{"PUT " + sitePath + resyncLimitsPath, callTimeout, bindSite(setResyncLimits)},
	{"GET " + sitePath + tenantsPath, callTimeout, bindSite(listTenants)},
	{"PUT " + sitePath + tenantsPath + "/{name}", callTimeout, bindSite(changeTenant)},
	{"PATCH " + sitePath + tenantsPath + "/{name}", callTimeout, bindSite(changeTenant)},
	{"GET " + sitePath + keysPath, callTimeout, bindSite(listKeys)},
	{"POST " + sitePath + keysPath, callTimeout, bindSite(createKey)},
	{"DELETE " + sitePath + keysPath + "/{key}", callTimeout, bindSite(revokeKey)},
	{"GET " + sitePath + usagePath, callTimeout, bindSite(listUsage)},
	{"PUT " + sitePath + recountPath, callTimeout, bindSite(beginRecount)},
	{"GET " + sitePath + "/audit", auditTimeout, bindSite(auditVolumes)},
	{"GET " + sitePath + "/restart-checks/{name}", auditTimeout, bindSite(checkRestart)},
	{"GET " + sitePath + "/nodes/{name}", callTimeout, bindSite(getNode)},
	{"DELETE " + sitePath + "/nodes/{name}", auditTimeout, bindSite(removeNode)},
	{"PUT " + sitePath + "/nodes/{name}/destruction", callTimeout, bindSite(confirmDestruction)},
	{"PUT " + sitePath + "/nodes/{name}/drain", callTimeout, bindSite(setDraining)},
	{"DELETE " + sitePath + "/nodes/{name}/drain", callTimeout, bindSite(setDraining)},
	{"GET " + sitePath + "/racks/{rack}/restart-check", auditTimeout, bindSite(checkRestart)},
	{"PUT " + sitePath + "/nodes/{name}/reservation", auditTimeout, bindSite(checkRestart)},
	{"DELETE " + sitePath + "/nodes/{name}/reservation", callTimeout, bindSite(releaseRestart)},
	{"PUT " + sitePath + "/racks/{rack}/reservation", auditTimeout, bindSite(checkRestart)},
	{"DELETE " + sitePath + "/racks/{rack}/reservation", callTimeout, bindSite(releaseRestart)},
	{"PUT " + sitePath + "/racks/{rack}/drain", callTimeout, bindSite(setDraining)},
	{"DELETE " + sitePath + "/racks/{rack}/drain", callTimeout, bindSite(setDraining)},
	{"PUT " + sitePath + "/nodes/{name}/disks/drain", callTimeout, bindSite(setDiskDraining)},
	{"DELETE " + sitePath + "/nodes/{name}/disks/drain", callTimeout, bindSite(setDiskDraining)},
	{"PUT " + sitePath + "/nodes/{name}/disks", auditTimeout, bindSite(addDisk)},
	{"DELETE " + sitePath + "/nodes/{name}/disks", auditTimeout, bindSite(removeDisk)},
	{"GET " + sitePath + timeGapPath, auditTimeout, bindSite(describeTimeGap)},
	{"DELETE " + sitePath + timeGapPath, callTimeout, bindSite(confirmTime)},
	{"PUT " + sitePath + "/members/{name}", callTimeout, bindSite(addMember)},
	{"DELETE " + sitePath + "/members/{name}", callTimeout, bindSite(removeMember)},
}

// RegisterHandlers adds the API, which needs an admin token, and the status page to mux.
func RegisterHandlers(mux *http.ServeMux, options Options) {
	client := options.Directory.Client
	s := &server{Options: options, client: client, site: client.GetIdentity().Site}
	registerPage(mux)
	for _, e := range endpoints {
		mux.Handle(e.pattern, options.Tokens.RequireAdmin(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			s.serveEndpoint(e, w, r)
		})))
	}
}

func (s *server) serveEndpoint(e endpoint, w http.ResponseWriter, r *http.Request) {
	// The gateway reuses a request's context after the handler has returned, while calls may still be ending.
	ctx, cancel := context.WithTimeout(context.Background(), e.timeout)
	defer cancel()
	r = r.WithContext(context.WithValue(ctx, clientClosedKey{}, httpserver.GetClientClosedCheck(r.Context())))
	var result any
	err := cmp.Or(checkClientIsWaiting(r), s.checkGenerations(r))
	if err == nil {
		result, err = e.serve(s, r)
	}
	if r.Method != http.MethodGet {
		s.Logger.Info("admin request", "method", r.Method, "path", r.URL.EscapedPath(), "token", s.Tokens.GetGrant([]byte(r.Header.Get("Authorization"))).Name,
			"client", r.RemoteAddr, "error", err)
	}
	if err != nil {
		status, code := classifyError(err)
		auth.WriteError(w, status, code, err.Error())
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	_ = json.NewEncoder(w).Encode(result) // the client may be gone
}

// clientClosedKey names the context value from httpserver.GetClientClosedCheck.
type clientClosedKey struct{}

// checkClientIsWaiting refuses a change whose client has given up, since it could undo the change that followed.
// A pause after the check is bounded by the endpoint's timeout.
func checkClientIsWaiting(r *http.Request) error {
	if hasClosed := r.Context().Value(clientClosedKey{}).(func() bool); r.Method != http.MethodGet && hasClosed() {
		return errcode.Errorf(errcode.Invalid, "the client has closed the connection, so the request was not executed")
	}
	return nil
}

func classifyError(err error) (status int, code string) {
	if errors.Is(err, errNoGateway) {
		return http.StatusServiceUnavailable, codeNoGateway
	}
	switch errcode.GetCode(err) {
	case errcode.Retired:
		return http.StatusServiceUnavailable, codeOldGeneration
	case errcode.Invalid:
		return http.StatusBadRequest, "invalid"
	case errcode.Conflict:
		return http.StatusConflict, "conflict"
	case errcode.Overloaded:
		return http.StatusTooManyRequests, "throttled"
	}
	return http.StatusServiceUnavailable, "unavailable"
}

func (s *server) getDirectory(site cluster.Site) *rpc.DirectoryClient {
	if site == s.site {
		return s.Directory
	}
	return s.PeerDirectory
}

// bindSite passes serve the directory of the site in the request's path.
func bindSite(serve func(*http.Request, *rpc.DirectoryClient) (any, error)) func(*server, *http.Request) (any, error) {
	return func(s *server, r *http.Request) (any, error) {
		var site cluster.Site
		if err := site.UnmarshalText([]byte(r.PathValue("site"))); err != nil {
			return nil, errcode.Errorf(errcode.Invalid, "%v", err)
		}
		return serve(r, s.getDirectory(site))
	}
}

func decodeBody[T any](r *http.Request) (body T, err error) {
	const maxBodyBytes = 64 << 10
	decoder := json.NewDecoder(http.MaxBytesReader(nil, r.Body, maxBodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		return body, errcode.Errorf(errcode.Invalid, "request body: %v", err)
	}
	return body, nil
}
