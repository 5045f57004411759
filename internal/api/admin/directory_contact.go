package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	directoryContactPath = "/directory-contact"
	// directoryContactTimeout lets the directory client skip two stalled members.
	directoryContactTimeout = time.Second
)

// serveDirectoryContact succeeds if the node reaches a member of its site's directory that has a leader. It fails in a
// standby, so that a client prefers the nodes of the running sites.
func (s *server) serveDirectoryContact(r *http.Request) (any, error) {
	if s.client.GetCredentials().IsStandby() {
		if _, err := s.serveGenerations(r); err != nil { // the directory learns of the switch first
			return nil, errcode.Errorf(errcode.Unavailable, "%v", err)
		}
	}
	member, err := rpc.CallDirectory(r.Context(), s.Directory, protocol.GetMemberStatus, protocol.Empty{})
	if err == nil && member.Leader == "" {
		err = errcode.Errorf(errcode.Unavailable, "directory member %s has no leader", member.Name)
	}
	return protocol.Empty{}, err
}

// lacksDirectoryContact is false for an older build, which answers 404, and for a refused token.
func (c *Client) lacksDirectoryContact(ctx context.Context, url string) bool {
	probe := request{method: http.MethodGet, path: directoryContactPath, timeout: directoryContactTimeout}
	return IsTransient(c.sendToNode(ctx, url, probe, new(protocol.Empty)))
}
