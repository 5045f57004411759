package rpc

import (
	"context"
	"net"
	"strings"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/hostdial"
	"github.com/mipic/haystore/internal/transport/identity"
)

// Two nodes of a site use one multiplexed connection for the calls of both. The one that dials states its address in
// the handshake, and the other adopts the connection for its own calls to that address.

const (
	// addressProtocolPrefix begins an ALPN name that no server selects.
	addressProtocolPrefix = "haystore-address/"
	maxProtocolLength     = 255
)

// ShareConnections lets s and client, which belong to the node at address, use each other's connections during Serve,
// from the commit of cluster.Version6. getVersion may return the version that an earlier process has seen.
func (s *Server) ShareConnections(client *Client, address string, getVersion func() cluster.Version) {
	s.client, s.address, s.getSharingVersion = client, address, getVersion
}

// runningServer is a Server during Serve.
type runningServer struct {
	*Server
	lifetime context.Context
	// Each connection that serves calls holds a read lock.
	connections sync.RWMutex
}

// getOwnServer returns nil unless a connection to key can use protocolQuiet.
func (c *Client) getOwnServer(key peerKey) *runningServer {
	own := c.server.Load()
	if own == nil || own.lifetime.Err() != nil || key.role != cluster.NodeRole || own.getSharingVersion() < cluster.Version6 {
		return nil
	}
	return own
}

// listProtocols returns the ALPN names that a multiplexed connection to key offers in addition. s may be nil.
func (s *runningServer) listProtocols(key peerKey) []string {
	if s == nil {
		return nil
	}
	if name := addressProtocolPrefix + s.address; key.isLocalNode(s.options.Credentials.Identity) && len(name) <= maxProtocolLength {
		return []string{protocolQuiet, name}
	}
	return []string{protocolQuiet}
}

func parseCallerAddress(offeredProtocols []string) string {
	for _, name := range offeredProtocols {
		if address, isAddress := strings.CutPrefix(name, addressProtocolPrefix); isAddress {
			return address
		}
	}
	return ""
}

// serveDialled runs a connection that this node has dialled, until it fails or Serve ends.
func (s *runningServer) serveDialled(m *multiplexedConn, stream *Stream) {
	peerIdentity, err := identity.ParseIdentity(stream.encrypted.ConnectionState().PeerCertificates[0])
	if err == nil && s.connections.TryRLock() {
		defer s.connections.RUnlock()
		defer context.AfterFunc(s.lifetime, m.close)()
		if s.lifetime.Err() == nil {
			s.serveMultiplexed(m, stream, remoteCaller{Identity: peerIdentity, newestVersion: cluster.NewestVersion})
			return
		}
	}
	m.close()
	_ = stream.Close()
}

// adoptConnection gives an accepted connection to the client, if it leads to the process that a dial would reach.
// All nodes of a site have one identity, so only the source address tells a node from its replaced predecessor.
func (s *Server) adoptConnection(m *multiplexedConn, socket net.Conn, caller remoteCaller) {
	own := s.options.Credentials.Identity
	// serveDialled takes its caller for a build of its own version.
	if s.client == nil || caller.address == "" || caller.Identity != own || caller.newestVersion != cluster.NewestVersion {
		return
	}
	if tcp, isTCP := socket.(*net.TCPConn); isTCP && !hostdial.Default.HasAddress(m.lifetime, caller.address, tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()) {
		return
	}
	s.client.peers.adoptMultiplexed(peerKey{endpoint: cluster.Endpoint{Site: own.Site, Address: caller.address}, role: cluster.NodeRole}, m, caller.address < s.address)
}

// adoptMultiplexed makes accepted the connection to key. If both ends have dialled, they keep that of the lower address.
func (t *peerTable) adoptMultiplexed(key peerKey, accepted *multiplexedConn, isPeerLower bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return
	}
	target := t.findOrAddPeerLocked(key)
	if current := target.multiplexed; current.isAlive() {
		if !isPeerLower && current.ownIDBit == 0 && !current.isProvisional {
			return
		}
		t.retired = append(t.retired, current)
	}
	target.multiplexed = accepted
}
