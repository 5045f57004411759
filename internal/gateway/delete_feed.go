package gateway

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const deleteFeedTimeout = 5 * time.Second

// ReadDeleteFeed returns the deletes after cursor of the objects that grant may access.
func (s *Service) ReadDeleteFeed(ctx context.Context, grant auth.Grant, cursor string) (protocol.DeleteFeedPage, error) {
	page, err := s.readFeed(ctx, newFeedRequest(grant, cursor))
	page.Names = append([]protocol.FeedName{}, page.Names...) // a directory of cluster version 5 sends none
	return page, err
}

func newFeedRequest(grant auth.Grant, cursor string) protocol.DeleteFeedRequest {
	request := protocol.DeleteFeedRequest{Cursor: cursor}
	if !grant.Permits(auth.ScopeAdmin) {
		request.Tenant = &grant.TenantID
	}
	return request
}

func (s *Service) readFeed(ctx context.Context, request protocol.DeleteFeedRequest) (protocol.DeleteFeedPage, error) {
	ctx, cancel := context.WithTimeout(ctx, deleteFeedTimeout)
	defer cancel()
	page, err := rpc.CallDirectory(ctx, s.Directory, protocol.ReadDeleteFeed, request)
	if errcode.GetCode(err) == errcode.LinkDown && s.Link.CheckLink() == nil { // this site is late, or the other has lost the cursor's records
		return rpc.CallDirectory(ctx, s.Trash.PeerDirectory, protocol.ReadDeleteFeed, request)
	}
	return page, err
}
