package devcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/cli/provision"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/sys/machine"
)

// splitAssignments sorts KEY=VALUE assignments by the roles that have the key, and checks their values.
func splitAssignments(assignments []string) (map[cluster.Role][]string, error) {
	byRole := map[cluster.Role][]string{}
	for _, assignment := range assignments {
		nodeErr := config.Assign(new(node.DefaultConfig()), assignment)
		memberErr := config.Assign(new(node.DefaultDirectoryConfig()), assignment)
		if nodeErr == nil {
			byRole[cluster.NodeRole] = append(byRole[cluster.NodeRole], assignment)
		}
		if memberErr == nil {
			byRole[cluster.DirectoryRole] = append(byRole[cluster.DirectoryRole], assignment)
		}
		serverErr := config.Assign(new(node.DefaultTableConfig()), strings.TrimPrefix(assignment, "directory."))
		if serverErr == nil { // which takes directory.consensus too
			byRole[tableRole] = append(byRole[tableRole], strings.TrimPrefix(assignment, "directory."))
		}
		if nodeErr == nil || memberErr == nil {
			continue
		}
		if strings.HasPrefix(assignment, "directory.") || !errors.Is(memberErr, config.ErrUnknownSetting) {
			return nil, fmt.Errorf("--set %w", memberErr)
		}
		return nil, fmt.Errorf("--set %w", nodeErr)
	}
	return byRole, nil
}

func (c *Cluster) listMemberAddresses(site cluster.Site, generation cluster.SiteGeneration) []string {
	var addresses []string
	for _, member := range c.layout.listGeneration(site, generation, cluster.DirectoryRole) {
		addresses = append(addresses, c.layout.getAddress(member.RPCPort))
	}
	return addresses
}

func (c *Cluster) buildProcessConfig(process processLayout) node.ProcessConfig {
	role := process.Role
	if role == tableRole {
		role = cluster.DirectoryRole
	}
	return node.ProcessConfig{
		Name:                 process.getName(),
		DataDirectory:        c.getPath(process.getName()),
		HTTPListen:           c.layout.getAddress(process.HTTPPort),
		RPCListen:            c.layout.getAddress(process.RPCPort),
		DirectoryMembers:     c.listMemberAddresses(process.Site, process.Generation),
		PeerDirectoryMembers: c.listMemberAddresses(process.Site.GetPeer(), c.layout.Generations[process.Site.GetPeer()]),
		LinkProxy:            c.layout.getLinkAddress(process.Index/nodesPerLinkShard, c.layout.LinkProxyPorts[process.Site]),
		Security:             provision.GetGenerationSecurityConfig(c.getPath(secretsDirectoryName), process.Site, process.Generation, role),
	}
}

func (c *Cluster) buildNodeConfig(process processLayout) (node.Config, error) {
	settings := node.DefaultConfig()
	settings.ProcessConfig, settings.Machine = c.buildProcessConfig(process), process.getName()
	settings.Rack = c.getRack(process)
	settings.Disks, settings.FlashDisks = c.listDisks(process)
	settings.MemoryLimit = max(c.getNodeMemory(), settings.GetMinMemoryLimit())
	err := config.Load(&settings, config.Sources{Assignments: c.assignments[cluster.NodeRole]})
	return settings, err
}

func (c *Cluster) getRack(process processLayout) string {
	if c.layout.RackCount == 0 {
		return ""
	}
	return fmt.Sprintf("%s-rack-%d", process.Site, process.Index%c.layout.RackCount)
}

// getNodeMemory returns a node's share of this machine.
func (c *Cluster) getNodeMemory() units.Bytes {
	const memberMemory = 24 * units.MiB
	nodeCount := len(c.layout.Processes) - 2*MembersPerSite
	share := (machine.GetMemoryLimit() - 2*MembersPerSite*memberMemory) / units.Bytes(nodeCount)
	return share / units.MiB * units.MiB
}

func (c *Cluster) buildDirectoryConfig(process processLayout) (node.DirectoryConfig, error) {
	settings := node.DefaultDirectoryConfig()
	settings.ProcessConfig, settings.Directory.VolumeSize = c.buildProcessConfig(process), c.options.VolumeSize
	for _, member := range c.layout.listGeneration(process.Site, process.Generation, cluster.DirectoryRole) {
		settings.Directory.MemberNames = append(settings.Directory.MemberNames, member.getName())
	}
	err := config.Load(&settings, config.Sources{Assignments: c.assignments[cluster.DirectoryRole]})
	return settings, err
}

// formatSettings returns the TOML file of a process.
func (c *Cluster) formatSettings(process processLayout) (string, error) {
	if process.Role == cluster.NodeRole {
		settings, err := c.buildNodeConfig(process)
		return config.FormatChanges(&settings, new(node.DefaultConfig())), err
	}
	if process.Role == tableRole {
		settings := node.DefaultTableConfig()
		settings.ProcessConfig, settings.Machine, settings.Rack = c.buildProcessConfig(process), process.getName(), c.getRack(process)
		err := config.Load(&settings, config.Sources{Assignments: c.assignments[tableRole]})
		return config.FormatChanges(&settings, new(node.DefaultTableConfig())), err
	}
	settings, err := c.buildDirectoryConfig(process)
	return config.FormatChanges(&settings, new(node.DefaultDirectoryConfig())), err
}

// GetConfigPath returns the TOML file of a process. Start writes it, and StartProcess uses it as it then is.
func (c *Cluster) GetConfigPath(name string) string {
	return filepath.Join(c.getPath(configDirectoryName), name+".toml")
}

// isDense reports whether a process's equal share of the CPU is only a few percent of a core.
func (c *Cluster) isDense() bool { return len(c.layout.Processes) > 24*runtime.NumCPU() }

// countThreads returns the GOMAXPROCS of a process. Many processes that each assume all the cores waste them on idle
// schedulers. Even a second thread is woken for every message and timer.
func (c *Cluster) countThreads(name string) int {
	const oversubscription = 4
	coreCount, processCount := runtime.NumCPU(), len(c.layout.Processes)
	switch {
	case c.isDense():
		return 1
	case name == LinkName:
		return coreCount
	}
	return min(max(oversubscription*coreCount/processCount, 2), coreCount)
}

// buildEnvironment drops HAYSTORE_* variables, which would override the settings of every process alike.
func (c *Cluster) buildEnvironment(name string) []string {
	// A GOMAXPROCS of the caller comes later in the list and wins.
	environment := []string{fmt.Sprint("GOMAXPROCS=", c.countThreads(name))}
	environment = append(environment, slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "HAYSTORE_") })...)
	if c.options.GetEnvironment != nil {
		environment = append(environment, c.options.GetEnvironment(name)...)
	}
	return environment
}
