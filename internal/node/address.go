package node

import (
	"cmp"
	"fmt"
	"net"
)

// AutomaticAddress is the rpc_address for a network without host names.
const AutomaticAddress = "auto"

// findRPCAddress returns the address that the process advertises. For AutomaticAddress, that is its own entry in
// directory_members, or else the IP address from which it reaches the first one.
func (c ProcessConfig) findRPCAddress() (string, error) {
	host, port, _ := net.SplitHostPort(c.RPCListen)
	switch {
	case c.RPCAddress != AutomaticAddress:
		return cmp.Or(c.RPCAddress, replaceWildcardHost(c.RPCListen, getHostName())), nil
	case !isWildcard(host):
		return c.RPCListen, nil
	}
	localAddresses, err := net.InterfaceAddrs()
	for _, member := range c.DirectoryMembers {
		for _, local := range localAddresses {
			if network, isIP := local.(*net.IPNet); isIP && member == net.JoinHostPort(network.IP.String(), port) {
				return member, nil
			}
		}
	}
	var route net.Conn
	if err == nil {
		route, err = net.Dial("udp", c.DirectoryMembers[0]) // selects a route, and sends nothing
	}
	if err != nil {
		return "", fmt.Errorf("rpc_address is %q: %w", AutomaticAddress, err)
	}
	defer route.Close()
	return net.JoinHostPort(route.LocalAddr().(*net.UDPAddr).IP.String(), port), nil
}

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func replaceWildcardHost(listenAddress, replacement string) string {
	if host, port, _ := net.SplitHostPort(listenAddress); isWildcard(host) {
		return net.JoinHostPort(replacement, port)
	}
	return listenAddress
}
