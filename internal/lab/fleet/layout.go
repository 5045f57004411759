package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/lab/devcluster"
)

// The roles of machines. The first two are also subcommands of haystore, and directories that its init writes.
const (
	nodeRole      = "node"
	directoryRole = "directory"
	generatorRole = "generator"
)

// Each site has its own ports, from which the link emulator knows a target's site. A process has two: HTTP, then RPC.
const (
	echoPortOffset      = 0
	linkPortOffset      = 1
	nodePortOffset      = 2
	directoryPortOffset = 40
	portsPerSite        = 50
)

const layoutFileName = "layout.json"

var (
	roles     = []string{nodeRole, directoryRole, generatorRole}
	siteNames = []string{"a", "b"}
)

// machine is one host. Index counts the machines of its role in its site.
type machine struct {
	Host  string `json:"host"`
	Role  string `json:"role"`
	Site  int    `json:"site"`
	Index int    `json:"index"`
}

type layout struct {
	Machines        []machine `json:"machines"`
	NodesPerMachine int       `json:"nodes_per_machine"`
	RackSize        int       `json:"rack_size"`
	BasePort        int       `json:"base_port"`
	// IsLocal means that the machines are loopback addresses, share their cores and use the link emulator.
	IsLocal bool `json:"local"`
}

// process is a node or a directory member.
type process struct {
	name, host string
	httpPort   int
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func (p process) getURL() string        { return "http://" + joinAddress(p.host, p.httpPort) }
func (p process) getRPCAddress() string { return joinAddress(p.host, p.httpPort+1) }

func (m machine) getName() string { return fmt.Sprint(siteNames[m.Site], "-", m.Role, "-", m.Index) }

// getListenHost returns all interfaces, unless the machine is one of several loopback addresses.
func (m machine) getListenHost() string {
	if address, err := netip.ParseAddr(m.Host); err == nil && address.IsLoopback() {
		return m.Host
	}
	return "0.0.0.0"
}

func (l layout) getPort(site, offset int) int { return l.BasePort + site*portsPerSite + offset }

// listMachines returns the machines with role in the given sites.
func (l layout) listMachines(role string, sites ...int) []machine {
	return slices.DeleteFunc(slices.Clone(l.Machines), func(m machine) bool { return m.Role != role || !slices.Contains(sites, m.Site) })
}

func (l layout) listProcesses(machines ...machine) (processes []process) {
	for _, m := range machines {
		offset, first, end, stride := nodePortOffset, 0, l.NodesPerMachine, 1
		if m.Role == directoryRole {
			offset, first, end, stride = directoryPortOffset, m.Index, devcluster.MembersPerSite, len(l.listMachines(directoryRole, m.Site))
		}
		for index := first; index < end; index += stride {
			processes = append(processes, process{fmt.Sprint(m.getName(), "-", index), m.Host, l.getPort(m.Site, offset+2*index)})
		}
	}
	return processes
}

// joinMembers returns a comma-separated list with a text for each directory member of site.
func (l layout) joinMembers(site int, getText func(process) string) string {
	var texts []string
	for _, member := range l.listProcesses(l.listMachines(directoryRole, site)...) {
		texts = append(texts, getText(member))
	}
	return strings.Join(texts, ",")
}

func (l layout) describeSites() (sites []clusterfile.Site) {
	for site, name := range siteNames {
		sites = append(sites, clusterfile.Site{Name: name})
		for _, node := range l.listProcesses(l.listMachines(nodeRole, site)...) {
			sites[site].Nodes = append(sites[site].Nodes, clusterfile.Process{Name: node.name, URL: node.getURL()})
		}
	}
	return sites
}

func (l *layout) addMachines(role string, site int, hosts []string) {
	for index, host := range hosts {
		l.Machines = append(l.Machines, machine{host, role, site, index})
	}
}

func (l layout) validateSettings() error {
	errs := []error{
		validation.CheckRange("nodes-per-machine", l.NodesPerMachine, 1, (directoryPortOffset-nodePortOffset)/2),
		validation.CheckRange("rack-size", l.RackSize, 0, 1000),
		validation.CheckRange("base-port", l.BasePort, 1, 1<<16-2*portsPerSite),
		validation.CheckRange("number of generators", len(l.listMachines(generatorRole, 0, 1)), 1, 1000),
	}
	for site, name := range siteNames {
		errs = append(errs, validation.CheckRange("number of node machines in site "+name, len(l.listMachines(nodeRole, site)), 2, 10000),
			validation.CheckRange("number of directory machines in site "+name, len(l.listMachines(directoryRole, site)), 1, devcluster.MembersPerSite))
	}
	isListed := map[string]bool{}
	for _, m := range l.Machines {
		if m.Host == "" || isListed[m.Host] {
			errs = append(errs, fmt.Errorf("host %q of %s is empty or listed twice", m.Host, m.getName()))
		}
		isListed[m.Host] = true
	}
	return errors.Join(errs...)
}

func (o *options) addLayoutFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.layout.NodesPerMachine, "nodes-per-machine", 5, "nodes on each node machine")
	flags.IntVar(&o.layout.RackSize, "rack-size", 0, "consecutive node machines in a rack (default: no racks)")
	flags.IntVar(&o.layout.BasePort, "base-port", 9000, "first of 100 ports")
}

func newInitCommand(o *options) *cobra.Command {
	hosts := map[string]*[2][]string{}
	command := &cobra.Command{
		Use: "init", Short: "Write the layout and the secrets, which every machine needs", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, role := range roles {
				for site := range siteNames {
					o.layout.addMachines(role, site, hosts[role][site])
				}
			}
			return o.createFleet(command.Context())
		},
	}
	for _, role := range roles {
		hosts[role] = new([2][]string)
		for site, name := range siteNames {
			command.Flags().StringSliceVar(&hosts[role][site], role+"-"+name, nil, fmt.Sprintf("`hosts` of the %s machines in site %s", role, name))
		}
	}
	o.addLayoutFlags(command.Flags())
	o.addBinaryFlag(command.Flags())
	return command
}

func (o *options) createFleet(ctx context.Context) error {
	if err := o.layout.validateSettings(); err != nil {
		return err
	}
	if err := o.runHaystore(ctx, "init", "--dir", o.fleetDirectory,
		"--directory-a", o.layout.joinMembers(0, process.getRPCAddress), "--directory-b", o.layout.joinMembers(1, process.getRPCAddress)); err != nil {
		return err
	}
	encoded, err := json.Marshal(o.layout)
	return errors.Join(err, os.WriteFile(filepath.Join(o.fleetDirectory, layoutFileName), encoded, 0o644))
}

func (o *options) runHaystore(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, o.haystorePath, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w\n%s", o.haystorePath, arguments[0], err, output)
	}
	return nil
}

func (o *options) loadLayout() error {
	encoded, err := os.ReadFile(filepath.Join(o.fleetDirectory, layoutFileName))
	if err != nil {
		return fmt.Errorf("--fleet must name the output of init: %w", err)
	}
	if err := json.Unmarshal(encoded, &o.layout); err != nil {
		return fmt.Errorf("parse %s: %w", layoutFileName, err)
	}
	return o.layout.validateSettings()
}

// findMachine returns the machine of --host, which must have one of allowedRoles.
func (o *options) findMachine(allowedRoles ...string) (machine, error) {
	for _, m := range o.layout.Machines {
		if m.Host == o.host && slices.Contains(allowedRoles, m.Role) {
			return m, nil
		}
	}
	return machine{}, fmt.Errorf("--host is %q, expected a %s machine of the layout", o.host, strings.Join(allowedRoles, " or "))
}

// getSecretPath returns the path of a file that "haystore init" wrote.
func (o *options) getSecretPath(site int, role, name string) string {
	return filepath.Join(o.fleetDirectory, "site-"+siteNames[site], role, name)
}

func (o *options) readToken(site int, name string) (string, error) {
	return devcluster.ReadFirstToken(o.getSecretPath(site, nodeRole, name))
}

// getStartTime refuses a --start-at that has passed, because the machines would then be in different steps.
func (o *options) getStartTime() (time.Time, error) {
	start := time.Unix(o.startUnix, 0)
	if delay := time.Until(start); delay < 0 || delay > time.Hour {
		return start, fmt.Errorf("--start-at is %d, expected a Unix time in the hour after %d", o.startUnix, time.Now().Unix())
	}
	return start, nil
}
