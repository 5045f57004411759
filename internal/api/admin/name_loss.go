package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	nameLossAcceptancePath = "/name-loss-acceptance"
	givenUpRangesPath      = "/given-up-ranges"
	// maxNamedRanges bounds the ranges in an error message.
	maxNamedRanges = 10
)

func acceptNameLoss(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return visitRangePage(r, directory, func(ctx context.Context, groups *rangemap.Plain, key []byte) (none TableRange, _ protocol.RangeBounds, _ error) {
		bounds, err := rangemap.Call(ctx, groups, key, protocol.AcceptNameLoss, protocol.RangeKey{Key: key})
		return none, bounds, err
	})
}

// AcceptNameLoss lets the name table of site serve although it may lack acknowledged writes. A range that fails does not
// affect the others.
func (c *Client) AcceptNameLoss(ctx context.Context, site cluster.Site) error {
	ranges, err := c.collectRangePages(ctx, site, http.MethodPut, nameLossAcceptancePath)
	failed := slices.DeleteFunc(slices.Clone(ranges), func(visited TableRange) bool { return visited.Problem == "" })
	if len(failed) == 0 {
		return err
	}
	lines := []string{fmt.Sprintf("%d of %d ranges have not accepted it", len(failed), len(ranges))}
	for _, visited := range failed[:min(len(failed), maxNamedRanges)] {
		lines = append(lines, fmt.Sprintf("range %q: %s", visited.FirstKey, visited.Problem))
	}
	return &Error{Message: strings.Join(lines, "\n  ")}
}

func giveUpTableRanges(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return rpc.CallDirectory(r.Context(), directory, protocol.GiveUpTableRanges, protocol.Empty{})
}

// GiveUpTableRanges makes each range of site that has no leader continue from its running replicas, or else from an empty group.
func (c *Client) GiveUpTableRanges(ctx context.Context, site cluster.Site) error {
	return c.sendChange(ctx, site, http.MethodPut, givenUpRangesPath, nil)
}
