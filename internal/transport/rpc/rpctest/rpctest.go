// Package rpctest runs real RPC servers and clients for tests, on loopback or in memory.
package rpctest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/transport/identity"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Cluster issues the credentials of one test cluster.
type Cluster struct {
	// PlaintextSiteData is passed to later clients and servers.
	PlaintextSiteData bool
	// Network is nil for a cluster on loopback.
	Network *Network

	t           testing.TB
	authority   *identity.Authority
	serverCount *atomic.Int64
	generation  cluster.SiteGeneration
	// credentials, if set, are those of all clients and servers.
	credentials *identity.Credentials
}

// NewCluster returns a cluster with a new ID and authority.
func NewCluster(t testing.TB) *Cluster {
	authority, err := identity.NewAuthority(identity.NewClusterID())
	require.NoError(t, err)
	return &Cluster{t: t, authority: authority, serverCount: new(atomic.Int64)}
}

// NewMemoryCluster is NewCluster without sockets, which suits testing/synctest.
func NewMemoryCluster(t testing.TB) *Cluster {
	c := NewCluster(t)
	c.Network = &Network{}
	return c
}

// SelectGeneration returns a view of the cluster that issues the credentials of generation.
func (c *Cluster) SelectGeneration(generation cluster.SiteGeneration) *Cluster {
	view := *c
	view.generation = generation
	return &view
}

// NewProcess returns a view of the cluster whose clients and servers share their credentials, and so their peer generation.
func (c *Cluster) NewProcess(site cluster.Site, role cluster.Role) *Cluster {
	view := *c
	view.credentials = c.issueCredentials(site, role)
	return &view
}

func (c *Cluster) issueCredentials(site cluster.Site, role cluster.Role) *identity.Credentials {
	if c.credentials != nil {
		return c.credentials
	}
	pair, err := c.authority.IssueForGeneration(site, c.generation, role)
	require.NoError(c.t, err)
	credentials, err := identity.NewCredentials(c.authority.Certificate, pair)
	require.NoError(c.t, err)
	return credentials
}

// NewOptions returns default options with new credentials.
func (c *Cluster) NewOptions(site cluster.Site, role cluster.Role) rpc.Options {
	options := rpc.Options{Credentials: c.issueCredentials(site, role), PlaintextSiteData: c.PlaintextSiteData}
	if c.Network != nil {
		options.Dial = c.Network.Dial
	}
	return options
}

// NewClient returns a client that is closed when the test ends.
func (c *Cluster) NewClient(site cluster.Site, role cluster.Role) *rpc.Client {
	client := rpc.NewClient(c.NewOptions(site, role))
	c.t.Cleanup(client.Close)
	return client
}

// StartServer serves the handlers that register adds, until stop is called or the test ends.
func (c *Cluster) StartServer(site cluster.Site, role cluster.Role, register func(*rpc.Server)) (endpoint cluster.Endpoint, stop func()) {
	listener, endpoint := c.listen(site)
	return endpoint, c.ServeListener(listener, site, role, register)
}

func (c *Cluster) listen(site cluster.Site) (net.Listener, cluster.Endpoint) {
	if c.Network != nil {
		address := fmt.Sprintf("server-%d:1", c.serverCount.Add(1))
		return c.Network.Listen(address), cluster.Endpoint{Site: site, Address: address}
	}
	address := reserveAddress(c.t)
	listener, err := net.Listen("tcp", address)
	require.NoError(c.t, err)
	return listener, cluster.Endpoint{Site: site, Address: address}
}

// reserveAddress binds a port until the test ends, so that no other test's server takes the port of a stopped one.
func reserveAddress(t testing.TB) string {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	require.NoError(t, unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound, err := unix.Getsockname(descriptor)
	require.NoError(t, err)
	return fmt.Sprint("127.0.0.1:", bound.(*unix.SockaddrInet4).Port)
}

// Node is a client and a server that share their connections.
type Node struct {
	Client   *rpc.Client
	Endpoint cluster.Endpoint
	Stop     func()
}

// StartNode is StartServer for a node that also calls. getVersion returns the committed cluster version.
func (c *Cluster) StartNode(site cluster.Site, getVersion func() cluster.Version, register func(*rpc.Server)) Node {
	listener, endpoint := c.listen(site)
	node := Node{Client: c.NewClient(site, cluster.NodeRole), Endpoint: endpoint}
	node.Stop = c.ServeListener(listener, site, cluster.NodeRole, func(server *rpc.Server) {
		server.GetClusterVersion = getVersion
		server.ShareConnections(node.Client, endpoint.Address, getVersion)
		register(server)
	})
	return node
}

// ServeListener is StartServer for a test that has to know the address first.
func (c *Cluster) ServeListener(listener net.Listener, site cluster.Site, role cluster.Role, register func(*rpc.Server)) (stop func()) {
	server := rpc.NewServer(c.NewOptions(site, role), slog.New(slog.DiscardHandler))
	register(server)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		server.Serve(ctx, listener)
	}()
	stop = func() {
		cancel()
		<-stopped
	}
	c.t.Cleanup(stop)
	return stop
}
