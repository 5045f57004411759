package rpc

import (
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/identity"
)

// versionProtocolFormat is an ALPN name that no server selects. A client offers it to state its newest cluster version.
const versionProtocolFormat = "haystore-cluster-version/%d"

var versionProtocol = fmt.Sprintf(versionProtocolFormat, cluster.NewestVersion)

// remoteCaller is the client of one connection.
type remoteCaller struct {
	identity.Identity
	newestVersion cluster.Version
	// address is that of a node which serves calls on the connection, or empty.
	address string
}

// parseNewestVersion returns cluster.Version4 for the builds that state none.
func parseNewestVersion(offeredProtocols []string) cluster.Version {
	version := cluster.Version4
	for _, name := range offeredProtocols {
		_, _ = fmt.Sscanf(name, versionProtocolFormat, &version) // another name leaves it unchanged
	}
	return version
}

// checkCallerBuild denies an outdated node its leases, routes and reads, so that it fails its readiness checks.
// The directory answers its heartbeats with a refusal of its own.
func (s *Server) checkCallerBuild(method string, caller remoteCaller) error {
	if caller.newestVersion >= cluster.NewestVersion || s.GetClusterVersion == nil || caller.Role != cluster.NodeRole || method == protocol.Heartbeat.Name {
		return nil
	}
	if committed := s.GetClusterVersion(); caller.newestVersion < committed {
		return errcode.Errorf(errcode.Unavailable, "the caller's build does not support cluster version %d: upgrade it", committed)
	}
	return nil
}
