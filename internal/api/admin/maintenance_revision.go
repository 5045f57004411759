package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const maintenanceRevisionPath = "/maintenance-revision"

// maintenanceRevision grows with each change of a site's drains and resync limits.
type maintenanceRevision struct {
	// Revision is nil before cluster version 5.
	Revision *uint64 `json:"revision"`
}

func getMaintenanceRevision(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	revision, err := readMaintenanceRevision(r.Context(), directory)
	return maintenanceRevision{revision}, err
}

func readMaintenanceRevision(ctx context.Context, directory *rpc.DirectoryClient) (*uint64, error) {
	if versions, err := rpc.CallDirectory(ctx, directory, protocol.GetSiteVersions, protocol.Empty{}); err != nil || versions.Committed < cluster.OldestWritableVersion {
		return nil, err
	}
	revision, err := rpc.CallDirectory(ctx, directory, protocol.GetMaintenanceRevision, protocol.Empty{})
	return &revision, err
}

// getMaintenanceBase is getBaseRevision for a drain or the resync limits.
func getMaintenanceBase(r *http.Request, directory *rpc.DirectoryClient) (*uint64, error) {
	if query := r.URL.Query(); query.Has(revisionParameter) {
		revision, err := strconv.ParseUint(query.Get(revisionParameter), 10, 64)
		if err != nil {
			return nil, errcode.Errorf(errcode.Invalid, "%s is %q, expected that of %s", revisionParameter, query.Get(revisionParameter), maintenanceRevisionPath)
		}
		return &revision, nil
	}
	revision, err := readMaintenanceRevision(r.Context(), directory)
	return revision, cmp.Or(err, checkClientIsWaiting(r))
}

// addMaintenanceRevision adds the current one of site to query.
func (c *Client) addMaintenanceRevision(ctx context.Context, site cluster.Site, query url.Values) error {
	current, err := sendToSite[maintenanceRevision](ctx, c, site, http.MethodGet, maintenanceRevisionPath, nil)
	if current.Revision != nil {
		query.Set(revisionParameter, strconv.FormatUint(*current.Revision, 10))
	}
	return err
}
