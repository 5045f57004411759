package tableranges

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestSelectionPrefersServersThenRacksThenMembers(t *testing.T) {
	newCandidate := func(name, rack string, replicaCount int, isMember bool) candidate {
		return candidate{&host{server: protocol.TableServer{Name: name, Machine: name, Rack: rack}, replicaCount: replicaCount}, isMember}
	}
	for name, test := range map[string]struct {
		edit          func(last, spare *host)
		isUnhealthy   bool
		expectedSpare bool
	}{
		"one replica fewer":               {edit: func(_, spare *host) { spare.replicaCount = 2 }},
		"two replicas fewer":              {edit: func(_, spare *host) { spare.replicaCount = 1 }, expectedSpare: true},
		"no balancing while unhealthy":    {edit: func(_, spare *host) { spare.replicaCount = 0 }, isUnhealthy: true},
		"no balancing to a busy host":     {edit: func(_, spare *host) { spare.replicaCount, spare.isReceiving = 0, true }},
		"balancing keeps five racks":      {edit: func(_, spare *host) { spare.replicaCount, spare.server.Rack = 2, "rack-0" }},
		"a shared rack":                   {edit: func(last, _ *host) { last.server.Rack = "rack-0" }, expectedSpare: true},
		"a shared machine":                {edit: func(last, spare *host) { last.server.Machine, spare.server.Rack = "member-0", "rack-1" }, expectedSpare: true},
		"a drain, even to a shared rack":  {edit: func(last, spare *host) { last.class, spare.server.Rack = drainingServer, "rack-0" }, expectedSpare: true},
		"a directory member before a gap": {edit: func(last, spare *host) { last.class, spare.class = lostProcess, directoryMember }, expectedSpare: true},
		"a server before a directory":     {edit: func(_, spare *host) { spare.replicaCount, spare.class = 0, directoryMember }},
	} {
		var candidates []candidate
		for index := range ReplicaCount {
			candidates = append(candidates, newCandidate(fmt.Sprint("member-", index), fmt.Sprint("rack-", index), 3, true))
		}
		spare := newCandidate("spare", "rack-spare", 9, false)
		test.edit(candidates[ReplicaCount-1].host, spare.host)
		members := convertSelection(selectHosts(append(candidates, spare), !test.isUnhealthy))
		require.Len(t, members, ReplicaCount, name)
		require.Equal(t, test.expectedSpare, protocol.HasRangeMember(members, "spare"), name)
		require.Equal(t, !test.expectedSpare, protocol.HasRangeMember(members, "member-4"), name)
	}
}
