package admin

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// This file has the endpoints that restart, drain and remove nodes, racks and disks, and their client.

// Selection is a node or directory member, a rack, or one disk of a node.
type Selection struct {
	Name, Rack string
	// Disk is a path or an ID.
	Disk string
}

func (s Selection) String() string {
	switch {
	case s.Rack != "":
		return "rack " + s.Rack
	case s.Disk != "":
		return "disk " + s.Disk + " of " + s.Name
	}
	return s.Name
}

// formatPath returns the path of an action on the selection, which may be empty.
func (s Selection) formatPath(action string, query url.Values) string {
	path := "/nodes/" + url.PathEscape(s.Name)
	if s.Rack != "" {
		path = "/racks/" + url.PathEscape(s.Rack)
	} else if s.Disk != "" {
		path += "/disks"
		query.Set("disk", s.Disk)
	}
	return path + action + "?" + query.Encode()
}

func newForceQuery(isForced bool) url.Values {
	return url.Values{"force": {strconv.FormatBool(isForced)}}
}

func isForced(r *http.Request) bool { return r.URL.Query().Get("force") == "true" }

func parseRestartRequest(r *http.Request) protocol.CheckRestartRequest {
	return protocol.CheckRestartRequest{Name: r.PathValue("name"), Rack: r.PathValue("rack")}
}

func parseDiskRequest(r *http.Request) protocol.DiskRequest {
	return protocol.DiskRequest{Node: r.PathValue("name"), Disk: r.URL.Query().Get("disk"), Force: isForced(r)}
}

func checkRestart(r *http.Request, directory *rpc.DirectoryClient) (_ any, err error) {
	request := parseRestartRequest(r)
	if text := r.URL.Query().Get("duration"); r.Method == http.MethodPut {
		if request.Reservation, err = time.ParseDuration(text); err != nil || request.Reservation <= 0 {
			return nil, errcode.Errorf(errcode.Invalid, "duration is %q, expected a positive one such as 15m", text)
		}
	}
	response, err := rpc.CallDirectory(r.Context(), directory, protocol.CheckRestart, request)
	return RestartCheck(response), err
}

func releaseRestart(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return rpc.CallDirectory(r.Context(), directory, protocol.ReleaseRestart, parseRestartRequest(r))
}

func setDraining(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	baseRevision, err := getMaintenanceBase(r, directory)
	if err != nil {
		return nil, err
	}
	request := protocol.DrainNodeRequest{Name: r.PathValue("name"), Rack: r.PathValue("rack"), Draining: r.Method == http.MethodPut, Force: isForced(r), BaseRevision: baseRevision}
	return rpc.CallDirectory(r.Context(), directory, protocol.DrainNode, request)
}

func removeNode(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return rpc.CallDirectory(r.Context(), directory, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: r.PathValue("name"), Force: isForced(r)})
}

func setDiskDraining(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	baseRevision, err := getMaintenanceBase(r, directory)
	if err != nil {
		return nil, err
	}
	request := protocol.DrainDiskRequest{DiskRequest: parseDiskRequest(r), Draining: r.Method == http.MethodPut, BaseRevision: baseRevision}
	return rpc.CallDirectory(r.Context(), directory, protocol.DrainDisk, request)
}

func removeDisk(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return rpc.CallDirectory(r.Context(), directory, protocol.RemoveDisk, parseDiskRequest(r))
}

func addDisk(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	request := protocol.AddDiskRequest{Node: r.PathValue("name"), Path: r.URL.Query().Get("disk"), IsFlash: r.URL.Query().Get("flash") == "true"}
	return rpc.CallDirectory(r.Context(), directory, protocol.AddDisk, request)
}

// CheckRestart asks whether a node, a directory member or a rack may stop now. If so, a nonzero reservation makes later
// checks count it as stopped, for that long or until it has restarted.
func (c *Client) CheckRestart(ctx context.Context, site cluster.Site, selection Selection, reservation time.Duration) (RestartCheck, error) {
	method, path := http.MethodGet, "/restart-checks/"+url.PathEscape(selection.Name)
	if reservation != 0 {
		method, path = http.MethodPut, selection.formatPath("/reservation", url.Values{"duration": {reservation.String()}})
	} else if selection.Rack != "" {
		path = selection.formatPath("/restart-check", url.Values{})
	}
	return sendAudited[RestartCheck](ctx, c, site, method, path)
}

// ReleaseRestart ends the reservation of a node or rack.
func (c *Client) ReleaseRestart(ctx context.Context, site cluster.Site, selection Selection) error {
	return c.sendChange(ctx, site, http.MethodDelete, selection.formatPath("/reservation", url.Values{}), nil)
}

// SetDraining starts or stops moving the shards of a node, rack or disk away.
func (c *Client) SetDraining(ctx context.Context, site cluster.Site, selection Selection, isDraining, isForced bool) error {
	method := http.MethodDelete
	if isDraining {
		method = http.MethodPut
	}
	query := newForceQuery(isForced)
	if err := c.addMaintenanceRevision(ctx, site, query); err != nil {
		return err
	}
	return c.sendChange(ctx, site, method, selection.formatPath("/drain", query), nil)
}

// Remove unregisters a node or disk that is drained or down. isForced gives up any last shards on it.
func (c *Client) Remove(ctx context.Context, site cluster.Site, selection Selection, isForced bool) error {
	_, err := sendAudited[protocol.Empty](ctx, c, site, http.MethodDelete, selection.formatPath("", newForceQuery(isForced)))
	return err
}

// AddDisk makes a running node use the directory selection.Disk.
func (c *Client) AddDisk(ctx context.Context, site cluster.Site, selection Selection, isFlash bool) error {
	_, err := sendAudited[protocol.Empty](ctx, c, site, http.MethodPut, selection.formatPath("", url.Values{"flash": {strconv.FormatBool(isFlash)}}))
	return err
}
