package reader

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
)

func TestRemoteReadsAvoidPeersThatAnswerWithErrors(t *testing.T) {
	for _, reply := range []error{errReadTimeout, errcode.ErrNoLease, errcode.ErrNotHeld} {
		runOnSite(t, false, func(t *testing.T, site *fakeSite) {
			site.first.err, site.second.err = errcode.ErrNoLease, errcode.ErrNoLease
			for _, name := range []string{"partitioned-0", "partitioned-1"} {
				site.peers = append([]cluster.Node{{Name: name, Endpoint: cluster.Endpoint{Address: name}}}, site.peers...)
			}
			callSource := site.callSource
			site.callSource = func(ctx context.Context, query Query, a *attempt) error {
				if a.kind == kindRemote && strings.HasPrefix(a.node.Name, "partitioned") {
					return reply
				}
				return callSource(ctx, query, a)
			}
			_ = site.ReadNeedle(t.Context(), site.query, &Result{})
			for range 10 {
				require.NoError(t, site.ReadNeedle(t.Context(), site.query, &Result{}))
			}
		})
	}
}
