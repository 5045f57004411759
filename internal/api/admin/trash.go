package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// MaxTrashBatch bounds the IDs of one request about deleted objects.
	MaxTrashBatch = 200
	// recoverTimeout covers the copy of an object of the largest size.
	recoverTimeout = time.Hour
	purgeTimeout   = 2 * time.Minute
	// deleteTimeMargin exceeds the usual difference between the clocks of a gateway and its directory.
	deleteTimeMargin = 2 * time.Second
	// maxTakedownAttempts bounds the gateways of one site that may refuse a takedown.
	maxTakedownAttempts = 3
	codeNoGateway       = "no_gateway"
	withRepeatsQuery    = "?with_repeats=true"
)

var errNoGateway = errors.New("no gateway")

// Trash is a gateway's service for deleted objects.
type Trash interface {
	TakeDownObjects(ctx context.Context, ids []string) ([]protocol.ObjectOutcome, error)
	CheckPurge(ctx context.Context, ids []string) ([]protocol.ObjectOutcome, error)
	EraseObjects(ctx context.Context, ids []string) ([]protocol.ObjectOutcome, error)
	ConfirmInUse(ctx context.Context, ids []string) ([]protocol.ObjectOutcome, error)
	RecoverObjects(ctx context.Context, ids []string) ([]protocol.ObjectOutcome, error)
	DeletePrefix(context.Context, protocol.KeySelection) (protocol.KeyErasurePage, error)
	EraseKeys(context.Context, protocol.KeySelection) (protocol.KeyErasurePage, error)
	CheckKeyErasure(context.Context, protocol.KeySelection) (protocol.KeyErasurePage, error)
	SearchVersions(context.Context, protocol.VersionSearch) (protocol.VersionPage, error)
	RecoverKey(context.Context, protocol.KeyRecovery) (protocol.ObjectOutcome, error)
}

type idList struct {
	IDs []string `json:"ids"`
}

func bindTrash(serve func(Trash, context.Context, []string) ([]protocol.ObjectOutcome, error)) func(*server, *http.Request) (any, error) {
	return bindTrashRequest(func(trash Trash, ctx context.Context, list idList) ([]protocol.ObjectOutcome, error) {
		if len(list.IDs) > MaxTrashBatch {
			return nil, errcode.Errorf(errcode.Invalid, "request has %d IDs, the limit is %d", len(list.IDs), MaxTrashBatch)
		}
		return serve(trash, ctx, list.IDs)
	})
}

func bindTrashRequest[Request, Response any](serve func(Trash, context.Context, Request) (Response, error)) func(*server, *http.Request) (any, error) {
	return func(s *server, r *http.Request) (any, error) {
		switch request, err := decodeBody[Request](r); {
		case err != nil:
			return nil, err
		case s.Trash == nil:
			return nil, fmt.Errorf("node %s has %w", s.NodeName, errNoGateway)
		default:
			return serve(s.Trash, r.Context(), request)
		}
	}
}

func listDeletes(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	request, err := decodeBody[protocol.ListDeletesRequest](r)
	if err != nil {
		return nil, err
	}
	status, err := rpc.CallDirectory(r.Context(), directory, protocol.GetSiteStatus, protocol.SiteStatusRequest{Node: r.PathValue("name")})
	if err != nil {
		return nil, err
	}
	page, err := rpc.Call(r.Context(), directory.Client, status.Nodes[0].Node.Endpoint, protocol.ListDeletes, request)
	if err != nil || len(page.IDs) == 0 || r.URL.Query().Get("with_repeats") == "true" {
		return page, err
	}
	return separateRepeatedDeletes(r.Context(), directory, page, time.UnixMilli(request.SinceUnixMilli))
}

// separateRepeatedDeletes moves the objects that already had a tombstone before since to page.AlreadyDeletedIDs.
func separateRepeatedDeletes(ctx context.Context, directory *rpc.DirectoryClient, page protocol.ListDeletesResponse, since time.Time) (protocol.ListDeletesResponse, error) {
	request := protocol.EarlierDeletesRequest{BeforeUnix: since.Add(-deleteTimeMargin).Unix()}
	for _, text := range page.IDs {
		id, err := objectid.Parse(text)
		if err != nil {
			return page, err
		}
		request.Needles = append(request.Needles, id.Needle)
	}
	earlier, err := rpc.CallDirectory(ctx, directory, protocol.FindEarlierDeletes, request)
	isEarlier, listed := map[cluster.NeedleKey]bool{}, page.IDs
	for _, key := range earlier.Needles {
		isEarlier[key] = true
	}
	page.IDs = nil
	for index, text := range listed {
		if isEarlier[request.Needles[index]] {
			page.AlreadyDeletedIDs = append(page.AlreadyDeletedIDs, text)
		} else {
			page.IDs = append(page.IDs, text)
		}
	}
	return page, err
}

func confirmDestruction(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return rpc.CallDirectory(r.Context(), directory, protocol.ConfirmDestruction, protocol.NameRequest{Name: r.PathValue("name")})
}

// ConfirmDestruction records that the disks which have left a node hold no data any more.
func (c *Client) ConfirmDestruction(ctx context.Context, site cluster.Site, node string) error {
	return c.sendChange(ctx, site, http.MethodPut, "/nodes/"+url.PathEscape(node)+"/destruction", nil)
}

// TakeDownObjects asks a node of each site that the client can reach, since those may not reach each other. It returns
// each object's most advanced state. The detail of a pending one includes the error of a site that did not answer.
func (c *Client) TakeDownObjects(ctx context.Context, ids []string) (outcomes []protocol.ObjectOutcome, failure error) {
	for _, group := range c.groups {
		var sentIDs []string
		var sentIndexes []int
		for index, id := range ids {
			// Another site would resolve the name anew, possibly to an object that was written since.
			if outcomes == nil || !protocol.IsObjectName(id) || !hasDeletedContent(outcomes[index]) {
				sentIDs, sentIndexes = append(sentIDs, id), append(sentIndexes, index)
			}
		}
		if outcomes != nil && len(sentIDs) == 0 {
			break
		}
		answer, err := c.takeDownInGroup(ctx, group, sentIDs)
		if failure = errors.Join(failure, err); outcomes == nil {
			outcomes = answer
		}
		for answerIndex, outcome := range answer {
			index := sentIndexes[answerIndex]
			if outcome.State == protocol.ObjectDeleted || outcomes[index].State == protocol.ObjectNeverIssued {
				outcomes[index] = outcome
			} else if outcome.State == protocol.ObjectPending && outcomes[index].State == outcome.State && outcomes[index].Detail != outcome.Detail {
				outcomes[index].Detail = mergePendingDetails(outcomes[index].Detail, outcome.Detail)
			}
		}
	}
	if outcomes == nil {
		return nil, failure
	}
	for index, outcome := range outcomes {
		if outcome.State != protocol.ObjectDeleted && failure != nil {
			outcomes[index].Detail = strings.TrimPrefix(outcome.Detail+"; "+failure.Error(), "; ")
		}
	}
	return outcomes, nil
}

// hasDeletedContent reports whether both sites have deleted the content of a name, whose IDs are then in outcome.Detail.
func hasDeletedContent(outcome protocol.ObjectOutcome) bool {
	return outcome.State == protocol.ObjectDeleted || strings.HasPrefix(outcome.Detail, protocol.DeletedContentPrefix)
}

// mergePendingDetails keeps any detail but the usual one of a cut, since it may have the IDs of an S3 key.
func mergePendingDetails(first, second string) string {
	const cutPrefix = "deleted in site "
	if strings.HasPrefix(first, cutPrefix) && strings.HasPrefix(second, cutPrefix) {
		return "deleted in each site; the sites have not confirmed it to each other"
	}
	return first + "; " + second
}

// takeDownInGroup tries another node if one answers with a transient error, as it does when cut off from its directory.
func (c *Client) takeDownInGroup(ctx context.Context, group *nodeGroup, ids []string) ([]protocol.ObjectOutcome, error) {
	var outcomes []protocol.ObjectOutcome
	if err := c.sendToGroup(ctx, group, request{http.MethodPost, "/takedowns", auditTimeout, idList{ids}}, &outcomes, maxTakedownAttempts-1); err != nil {
		return nil, err
	}
	if len(outcomes) != len(ids) {
		return nil, fmt.Errorf("the response has %d outcomes for %d IDs", len(outcomes), len(ids))
	}
	return outcomes, nil
}

// CheckPurge says whether the objects' bytes have left every disk.
func (c *Client) CheckPurge(ctx context.Context, ids []string) ([]protocol.ObjectOutcome, error) {
	return send[[]protocol.ObjectOutcome](ctx, c, c.groups, request{http.MethodPost, "/erasure-checks", purgeTimeout, idList{ids}})
}

// EraseObjects starts the purge of deleted objects, and returns the result of CheckPurge. It may be repeated.
func (c *Client) EraseObjects(ctx context.Context, ids []string) ([]protocol.ObjectOutcome, error) {
	return send[[]protocol.ObjectOutcome](ctx, c, c.groups, request{http.MethodPost, "/erasures", purgeTimeout, idList{ids}})
}

// ConfirmInUse records that the application has the IDs, so that they are no duplicates of deleted objects.
func (c *Client) ConfirmInUse(ctx context.Context, ids []string) ([]protocol.ObjectOutcome, error) {
	return send[[]protocol.ObjectOutcome](ctx, c, c.groups, request{http.MethodPost, "/use-confirmations", purgeTimeout, idList{ids}})
}

// RecoverObjects stores deleted objects again. It is not idempotent, so it tries another site only if the request was
// not sent.
func (c *Client) RecoverObjects(ctx context.Context, ids []string) (outcomes []protocol.ObjectOutcome, failures error) {
	for _, group := range c.groups {
		err := c.sendToGroup(ctx, group, request{http.MethodPost, "/recoveries", recoverTimeout, idList{ids}}, &outcomes, 0)
		// A node answers with an error code only before it has stored anything. A proxy's response has no code.
		switch response, isResponse := errors.AsType[*Error](err); {
		case !IsTransient(err):
			return outcomes, err
		case !errors.Is(err, errNoLiveNode) && (!isResponse || response.Code == ""):
			return nil, fmt.Errorf("the outcome is unknown, so look for a new object of the same size and checksum in \"admin list\" before a repeat: %w", err)
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// ListDeletes merges all pages of one gateway's delete log. After an error it returns part of them.
func (c *Client) ListDeletes(ctx context.Context, site cluster.Site, node string, filter protocol.ListDeletesRequest) (protocol.ListDeletesResponse, error) {
	return c.searchDeleteLog(ctx, site, node, "", filter, func(string) bool { return false })
}

// ListDeletesWithRepeats is ListDeletes without the directory's search for earlier tombstones. It keeps only the IDs in isSelected.
func (c *Client) ListDeletesWithRepeats(ctx context.Context, site cluster.Site, node string, filter protocol.ListDeletesRequest, isSelected map[string]bool) (protocol.ListDeletesResponse, error) {
	return c.searchDeleteLog(ctx, site, node, withRepeatsQuery, filter, func(id string) bool { return !isSelected[id] })
}

func (c *Client) getDeleteLogPage(ctx context.Context, site cluster.Site, node, query string, filter protocol.ListDeletesRequest) (protocol.ListDeletesResponse, error) {
	return sendToSite[protocol.ListDeletesResponse](ctx, c, site, http.MethodPost, "/nodes/"+url.PathEscape(node)+"/delete-searches"+query, filter)
}

func (c *Client) searchDeleteLog(ctx context.Context, site cluster.Site, node, query string, filter protocol.ListDeletesRequest,
	isOmitted func(id string) bool,
) (merged protocol.ListDeletesResponse, _ error) {
	var problem error
	for {
		page, err := c.getDeleteLogPage(ctx, site, node, query, filter)
		merged.IDs, merged.AlreadyDeletedIDs = append(merged.IDs, slices.DeleteFunc(page.IDs, isOmitted)...), append(merged.AlreadyDeletedIDs, page.AlreadyDeletedIDs...)
		if page.Problem != "" {
			merged.Problem, problem = page.Problem, errors.New(page.Problem)
		}
		if filter.Cursor = page.Next; err != nil || page.Next == "" {
			return merged, errors.Join(err, problem)
		}
	}
}
