package admin

import (
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	diskConfirmationPath = "/disk-confirmation"
	memberStatusTimeout  = 2 * time.Second
)

func confirmDisks(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	// A stuck member learns nothing from the others, and the leader may have applied its false report of a rollback.
	if hasStuckMajority, err := confirmStuckMembers(r.Context(), directory); hasStuckMajority {
		return protocol.Empty{}, err
	}
	return rpc.CallDirectory(r.Context(), directory, protocol.ConfirmDisks, protocol.Empty{})
}

// confirmStuckMembers sends the confirmation to each stuck member that answers, if those are a majority of the voters.
func confirmStuckMembers(ctx context.Context, directory *rpc.DirectoryClient) (hasStuckMajority bool, _ error) {
	statusCtx, cancel := context.WithTimeout(ctx, memberStatusTimeout)
	defer cancel()
	members := directory.ListMembers()
	statuses := make([]protocol.MemberStatus, len(members))
	var calls errgroup.Group
	for index, member := range members {
		calls.Go(func() error {
			statuses[index], _ = rpc.Call(statusCtx, directory.Client, member, protocol.GetMemberStatus, protocol.Empty{})
			return nil
		})
	}
	_ = calls.Wait()
	stuckMembers, voterCount := map[string]cluster.Endpoint{}, 0 // the list may have several addresses of one member
	for index, status := range statuses {
		if status.StuckIndex != 0 {
			stuckMembers[status.Name] = members[index]
			voterCount = len(slices.DeleteFunc(status.Members, func(member protocol.DirectoryMember) bool { return !member.Voter }))
		}
	}
	if len(stuckMembers) <= voterCount/2 {
		return false, nil
	}
	for _, member := range stuckMembers {
		calls.Go(func() error {
			_, err := rpc.Call(ctx, directory.Client, member, protocol.ConfirmDisks, protocol.Empty{})
			return err
		})
	}
	return true, calls.Wait()
}

// ConfirmDisks attests that the directory of site has its current disks, and has not been replaced.
func (c *Client) ConfirmDisks(ctx context.Context, site cluster.Site) error {
	return c.sendChange(ctx, site, http.MethodPut, diskConfirmationPath, nil)
}
