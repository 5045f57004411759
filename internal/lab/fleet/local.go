package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/lab/compare"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
)

// localRun runs every role as a child process with its own loopback address.
type localRun struct {
	*options
	machinesPerSite, generatorsPerSite int
	serverCoreCount, profiledStep      int
	roundTrip                          time.Duration

	executablePath, serverCores string
}

func newLocalCommand(o *options) *cobra.Command {
	l := &localRun{options: o}
	command := &cobra.Command{
		Use: "local STEP...", Short: "Run every role on this machine, and print the report", Args: cobra.MinimumNArgs(1),
		Long:    "Run every role on this machine, and print the report. The data is removed afterwards, and --fleet must not exist.\n\n" + stepHelp,
		Example: "  haystore-lab fleet local --data /dev/shm uploads:3s:64:1000 mix:10s:2000/s mix:20s:128:50000",
		RunE: func(command *cobra.Command, arguments []string) error {
			err := l.runRoles(command.Context(), arguments)
			if err != nil && !errors.Is(err, errLoadFailed) {
				return err
			}
			return errors.Join(err, o.writeReport(command.OutOrStdout()))
		},
	}
	flags := command.Flags()
	flags.IntVar(&l.machinesPerSite, "machines-per-site", 3, "node machines in each site")
	flags.IntVar(&l.generatorsPerSite, "generators-per-site", 1, "generators in each site")
	flags.IntVar(&l.serverCoreCount, "server-cores", 0, "cores for the servers; the generators and the link get the rest (default: half, at most 8)")
	flags.IntVar(&l.profiledStep, "profile-step", 0, "`number` of a step, from 1, in which to save the nodes' CPU profiles")
	flags.DurationVar(&l.roundTrip, "rtt", 20*time.Millisecond, "round trip of the emulated link")
	o.addLayoutFlags(flags)
	o.addBinaryFlag(flags)
	o.addDataFlag(flags)
	o.addSettingFlags(flags)
	o.addWaitFlag(flags)
	o.addNameFlag(flags)
	o.addLoadFlags(flags)
	o.addReportFlags(flags)
	return command
}

var errLoadFailed = errors.New("a generator or a profile failed")

func (l layout) getLinkAddress(site int) string {
	return joinAddress("127.0.0.1", l.getPort(site, linkPortOffset))
}

func (l *localRun) planLayout() error {
	const maxHostCount = 250
	if err := errors.Join(validation.CheckRange("machines-per-site", l.machinesPerSite, 2, maxHostCount),
		validation.CheckRange("generators-per-site", l.generatorsPerSite, 1, maxHostCount)); err != nil {
		return err
	}
	l.layout.IsLocal = true
	for roleIndex, hostCount := range []int{l.machinesPerSite, 1, l.generatorsPerSite} {
		for site := range siteNames {
			hosts := make([]string, hostCount)
			for index := range hosts {
				hosts[index] = fmt.Sprintf("127.%d.%d.%d", site+1, roleIndex, index+1)
			}
			l.layout.addMachines(roles[roleIndex], site, hosts)
		}
	}
	return nil
}

// buildCommand returns a subcommand for m, on the cores of its role.
func (l *localRun) buildCommand(ctx context.Context, m machine, arguments ...string) *exec.Cmd {
	arguments = slices.Concat([]string{l.executablePath, "fleet"}, arguments, []string{"--fleet", l.fleetDirectory, "--results", l.resultDirectory, "--host", m.Host})
	if m.Role != generatorRole {
		arguments = append([]string{"taskset", "-c", l.serverCores}, arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}

// startLink emulates the link until ctx ends.
func (l *localRun) startLink(ctx context.Context, tasks *sync.WaitGroup) error {
	emulator, ports := &link.Link{AllowsAnyLoopback: true}, map[uint16]cluster.Site{}
	for site := range siteNames {
		for _, p := range l.layout.listProcesses(slices.Concat(l.layout.listMachines(nodeRole, site), l.layout.listMachines(directoryRole, site))...) {
			ports[uint16(p.httpPort+1)] = cluster.Site(site)
		}
		listener, err := net.Listen("tcp", l.layout.getLinkAddress(site))
		if err != nil {
			return err
		}
		tasks.Go(func() { emulator.Serve(ctx, listener.(*net.TCPListener), cluster.Site(site)) })
	}
	emulator.SetTargetPorts(ports)
	emulator.SetConditions(link.Conditions{RoundTrip: l.roundTrip})
	return nil
}

func (l *localRun) runRoles(ctx context.Context, stepTexts []string) (err error) {
	if err := l.planLayout(); err != nil {
		return err
	}
	steps, stepErr := parseSteps(stepTexts, 2*l.generatorsPerSite)
	if err := errors.Join(stepErr, l.validateAPI(), validation.CheckRange("profile-step", l.profiledStep, 0, len(stepTexts))); err != nil {
		return err
	}
	if l.executablePath, err = os.Executable(); err != nil {
		return err
	}
	if l.serverCores, err = compare.DivideCores(l.serverCoreCount); err != nil {
		return err
	}
	if err := errors.Join(l.createFleet(ctx), os.MkdirAll(l.dataDirectory, 0o700)); err != nil {
		return err
	}
	if l.dataDirectory, err = os.MkdirTemp(l.dataDirectory, "haystore-fleet-"); err != nil {
		return err
	}
	defer os.RemoveAll(l.dataDirectory)
	nodeMachines := l.layout.listMachines(nodeRole, 0, 1)
	if err := l.buildCommand(ctx, nodeMachines[0], "costs", "--data", l.dataDirectory).Run(); err != nil {
		return fmt.Errorf("measure costs: %w", err)
	}
	var servers sync.WaitGroup
	defer servers.Wait()
	ctx, stopServers := context.WithCancelCause(ctx)
	defer stopServers(nil)
	if err := l.startLink(ctx, &servers); err != nil {
		return err
	}
	arguments := []string{"serve", "--haystore", l.haystorePath}
	for _, setting := range l.nodeSettings {
		arguments = append(arguments, "--set", setting)
	}
	for _, setting := range l.directorySettings {
		arguments = append(arguments, "--set-directory", setting)
	}
	for _, m := range slices.Concat(l.layout.listMachines(directoryRole, 0, 1), nodeMachines) {
		command := l.buildCommand(ctx, m, slices.Concat(arguments, []string{"--data", filepath.Join(l.dataDirectory, m.getName())})...)
		servers.Go(func() { stopServers(errors.Join(fmt.Errorf("serve of %s ended", m.Host), command.Run())) })
	}
	if err := l.waitUntilReady(ctx, nil); err != nil {
		return errors.Join(context.Cause(ctx), err)
	}

	const startDelay = 3 * time.Second // for each generator's first upload
	start := time.Now().Add(startDelay).Truncate(time.Second)
	var tasks errgroup.Group
	for _, m := range l.layout.listMachines(generatorRole, 0, 1) {
		tasks.Go(l.buildCommand(ctx, m, append([]string{"load", "--name", l.runName, "--api", l.api, fmt.Sprint("--start-at=", start.Unix()),
			fmt.Sprint("--size-divisor=", l.sizeDivisor), fmt.Sprint("--uploads=", l.uploadKind), fmt.Sprint("--timeout=", l.requestTimeout)}, stepTexts...)...).Run)
	}
	if index := l.profiledStep - 1; index >= 0 {
		for _, m := range nodeMachines {
			tasks.Go(l.buildCommand(ctx, m, "profile", "--name", l.runName,
				fmt.Sprint("--start-at=", start.Add(getOffsets(steps)[index]).Unix()), fmt.Sprint("--duration=", steps[index].Duration)).Run)
		}
	}
	if err := errors.Join(tasks.Wait(), context.Cause(ctx)); err != nil {
		return fmt.Errorf("%w: %w", errLoadFailed, err)
	}
	return nil
}
