package devcluster

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	layoutVersion = 1
	// MembersPerSite is the size of each site's directory.
	MembersPerSite = 5
	// LinkName is the name of the link process.
	LinkName = "link"
	// tableRole is the command of a table server, which has the certificate of a directory member.
	tableRole cluster.Role = "table"
)

// Sites lists both sites.
var Sites = [2]cluster.Site{cluster.SiteA, cluster.SiteB}

// The entries of a cluster's directory, beside cluster.json and one data directory per process.
const (
	layoutFileName       = "layout.json"
	lockFileName         = "layout.lock"
	secretsDirectoryName = "secrets"
	configDirectoryName  = "config"
	logDirectoryName     = "logs"
)

// layout is the persistent part of a cluster's description. Its ports are offsets from BasePort.
type layout struct {
	Version int `json:"version"`
	// IsBootstrapped is set once the secrets and the directories exist. No process starts before.
	IsBootstrapped bool `json:"bootstrapped"`
	BasePort       int  `json:"base_port"`
	PortCount      int  `json:"port_count"`
	// LinkProxyPorts is indexed by the calling site.
	LinkProxyPorts  [2]int `json:"link_proxy_ports"`
	LinkControlPort int    `json:"link_control_port"`
	SupervisorPort  int    `json:"supervisor_port"`
	// RackCount is the number of rack labels per site, or zero for none.
	RackCount int `json:"rack_count"`
	// DisksPerNode is zero for the default disk alone.
	DisksPerNode int             `json:"disks_per_node,omitempty"`
	HasFlash     bool            `json:"flash,omitempty"`
	Processes    []processLayout `json:"processes"`
	// Generations has the current one of each site.
	Generations [2]cluster.SiteGeneration `json:"generations,omitzero"`
}

// processLayout describes a node, a directory member or a table server.
type processLayout struct {
	Site     cluster.Site `json:"site"`
	Role     cluster.Role `json:"role"`
	Index    int          `json:"index"`
	HTTPPort int          `json:"http_port"`
	RPCPort  int          `json:"rpc_port"`
	// Generation is nonzero in a standby.
	Generation cluster.SiteGeneration `json:"generation,omitempty"`
}

func (p processLayout) getName() string {
	if p.Generation > 0 {
		return fmt.Sprintf("%s%d-%s-%d", p.Site, p.Generation, p.Role, p.Index)
	}
	return fmt.Sprintf("%s-%s-%d", p.Site, p.Role, p.Index)
}

// CountPorts returns the number of consecutive ports that a cluster uses.
func CountPorts(nodesPerSite int) int { return newLayout(nodesPerSite).PortCount }

// newLayout gives the first ports to the gateways.
func newLayout(nodesPerSite int) layout {
	l := layout{Version: layoutVersion}
	l.addProcesses(cluster.NodeRole, nodesPerSite)
	l.addProcesses(cluster.DirectoryRole, MembersPerSite)
	for _, port := range []*int{&l.LinkProxyPorts[0], &l.LinkProxyPorts[1], &l.LinkControlPort, &l.SupervisorPort} {
		*port = l.PortCount
		l.PortCount++
	}
	return l
}

// addProcesses adds count processes to each site, on the next free ports.
func (l *layout) addProcesses(role cluster.Role, count int) {
	for _, site := range Sites {
		firstIndex := len(l.listProcesses(site, role))
		for added := range count {
			port := l.PortCount + int(site)*count + added
			l.Processes = append(l.Processes, processLayout{site, role, firstIndex + added, port, port + 2*count, l.Generations[site]})
		}
	}
	l.PortCount += 4 * count
}

// listProcesses returns those of the current generation.
func (l *layout) listProcesses(site cluster.Site, role cluster.Role) []processLayout {
	return l.listGeneration(site, l.Generations[site], role)
}

func (l *layout) listGeneration(site cluster.Site, generation cluster.SiteGeneration, role cluster.Role) []processLayout {
	var matches []processLayout
	for _, process := range l.Processes {
		if process.Site == site && process.Generation == generation && process.Role == role {
			matches = append(matches, process)
		}
	}
	return matches
}

func (l *layout) getAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(l.BasePort+port) }
func (l *layout) getURL(port int) string     { return "http://" + l.getAddress(port) }

// checkPorts fails if a port from firstPort on is in use.
func (l *layout) checkPorts(firstPort int) error {
	lastPort := l.BasePort + l.PortCount - 1
	if l.BasePort < 1 || lastPort > 65535 {
		return fmt.Errorf("cluster needs ports %d to %d, expected 1 to 65535; choose another --base-port", l.BasePort, lastPort)
	}
	// A child that is forked meanwhile would keep the closed listeners bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for port := firstPort; port < l.PortCount; port++ {
		listener, err := net.Listen("tcp", l.getAddress(port))
		if err != nil {
			return fmt.Errorf("cluster needs ports %d to %d; choose another --base-port: %w", l.BasePort, lastPort, err)
		}
		_ = listener.Close()
	}
	return nil
}

func loadLayout(directory string) (layout, error) {
	path := filepath.Join(directory, layoutFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return layout{}, fmt.Errorf("%s holds no local cluster: %w", directory, err)
	}
	var loaded layout
	if err := json.Unmarshal(content, &loaded); err != nil {
		return layout{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if loaded.Version != layoutVersion {
		return layout{}, fmt.Errorf("%s has version %d, expected %d", path, loaded.Version, layoutVersion)
	}
	return loaded, nil
}

func (l *layout) save(directory string) error {
	content, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS{}, filepath.Join(directory, layoutFileName), content)
}
