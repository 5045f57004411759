package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
)

// defaultRestartTimeout covers the reboot of a server.
const defaultRestartTimeout = 15 * time.Minute

func newSafeToRestartCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "safe-to-restart {NAME | --rack RACK}",
		Short: "Exit with 0 if the site keeps its reads, uploads and quorum without a node, directory member or rack",
		Long: `Exit with 0 if the site keeps its reads, uploads and quorum without a node, directory member or rack, and otherwise with 1.

Without --reserve the answer holds only while nothing else is stopped.`,
	}
	waits := command.Flags().Bool("wait", false, "return when the restart is safe")
	reservation := command.Flags().Duration("reserve", 0, "make other checks count each node as stopped for this `duration`, or until it has restarted")
	return flags.bindSelection(command, func(ctx context.Context, session *adminSession, site cluster.Site, selection admin.Selection) error {
		return session.reportResult(session.checkRestart(ctx, site, selection, *reservation, *waits), "%s is safe to restart", selection)
	})
}

func (s *adminSession) checkRestart(ctx context.Context, site cluster.Site, selection admin.Selection, reservation time.Duration, waits bool) error {
	var refusal error
	err := s.waitForCondition(ctx, waits, func() (string, error) {
		check, err := s.client.CheckRestart(ctx, site, selection, reservation)
		if err != nil || check.Safe {
			return "", err
		}
		blocker := fmt.Sprintf("%s is not safe to restart: %s", selection, strings.Join(check.Reasons, "; "))
		if check.RequiresSequentialRestart {
			refusal = sequentialRestartError{unmetConditionError(blocker)}
			return "", nil
		}
		return blocker, nil
	})
	return cmp.Or(err, refusal)
}

// sequentialRestartError refuses a rack whose nodes can stop only one at a time.
type sequentialRestartError struct{ error }

func (e sequentialRestartError) Unwrap() error { return e.error }

func newUnreserveCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "unreserve {NODE | --rack RACK}", Short: "Cancel the reservation of a restart"}
	return flags.bindSelection(command, func(ctx context.Context, session *adminSession, site cluster.Site, selection admin.Selection) error {
		return session.reportResult(session.client.ReleaseRestart(ctx, site, selection), "%s is not reserved", selection)
	})
}

// rollingRestart is one run of "admin restart".
type rollingRestart struct {
	*adminSession
	site    cluster.Site
	command []string
	timeout time.Duration
}

func newRestartCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "restart {--all | --rack RACK} --only-site SITE -- PROGRAM [ARGUMENT...]",
		Short: "Restart the nodes of a rack, or of a site rack by rack",
		Long: `Restart the nodes of a rack, or of a site rack by rack. Nodes go one at a time without a rack label, in a site with fewer
than three racks.

For each rack it waits for a reservation, runs PROGRAM for all the rack's nodes at once, and waits until they are back. In each
ARGUMENT, {node} and {machine} stand for the node's name and machine. It skips nodes that are down, and stops at the first failure.`,
		Example: "  haystore admin restart --all --only-site a -- ssh {machine} sudo systemctl restart haystore-node",
		Args:    cobra.MinimumNArgs(1),
	}
	selectsAll := command.Flags().Bool("all", false, "restart every node of the site")
	rack := command.Flags().String("rack", "", "restart the nodes with this rack `label`")
	timeout := command.Flags().Duration("timeout", defaultRestartTimeout, "longest `duration` of one rack's restart")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		if len(session.sites) != 1 || *selectsAll == (*rack != "") || command.ArgsLenAtDash() != 0 || *timeout <= 0 {
			return errors.New("expected --only-site, either --all or --rack, a positive --timeout, and the program after --")
		}
		restart := rollingRestart{adminSession: session, site: session.sites[0], command: arguments, timeout: *timeout}
		if *selectsAll {
			return restart.restartSite(ctx)
		}
		return restart.restartNodes(ctx, admin.Selection{Rack: *rack})
	})
}

func (r rollingRestart) restartSite(ctx context.Context) error {
	nodes, err := r.listNodes(ctx, r.site)
	for err == nil && len(nodes) > 0 {
		selection := admin.Selection{Rack: nodes[0].Rack}
		if selection.Rack == "" {
			selection.Name = nodes[0].Name
		}
		err = r.restartNodes(ctx, selection)
		nodes = slices.DeleteFunc(nodes, func(node admin.Node) bool { return isSelected(selection, node) })
	}
	return err
}

func (r rollingRestart) restartNodes(ctx context.Context, selection admin.Selection) error {
	err := r.checkRestart(ctx, r.site, selection, r.timeout, true)
	if _, isSequential := errors.AsType[sequentialRestartError](err); isSequential {
		return r.restartSequentially(ctx, selection)
	} else if err != nil {
		return err
	}
	startedAt := time.Now()
	ctx, cancel := context.WithTimeoutCause(ctx, r.timeout, fmt.Errorf("%s is not back after --timeout %s", selection, r.timeout))
	defer cancel()
	nodes, err := r.listRunningNodes(ctx, selection)
	if err != nil {
		return err
	}
	var commands errgroup.Group
	for _, node := range nodes {
		commands.Go(func() error { return r.runCommand(ctx, node) })
	}
	if err := commands.Wait(); err != nil {
		return err
	}
	err = r.waitForCondition(ctx, true, func() (string, error) {
		current, err := r.listNodes(ctx, r.site)
		for _, node := range current {
			if before, isRestarted := nodes[node.Name]; isRestarted && !hasReturned(before, node) {
				return node.Name + " is not back yet", nil
			}
		}
		return "", err
	})
	return r.reportResult(err, "%s is restarted, after %s", selection, time.Since(startedAt).Round(100*time.Millisecond))
}

func (r rollingRestart) restartSequentially(ctx context.Context, selection admin.Selection) error {
	nodes, err := r.listNodes(ctx, r.site)
	for _, node := range nodes {
		if err == nil && isSelected(selection, node) {
			err = r.restartNodes(ctx, admin.Selection{Name: node.Name})
		}
	}
	return err
}

// listRunningNodes returns the selected nodes by name. It releases those that are down, whose reservations no restart would end.
func (r rollingRestart) listRunningNodes(ctx context.Context, selection admin.Selection) (map[string]admin.Node, error) {
	var nodes []admin.Node
	err := admin.PollUntil(ctx, func() (_ bool, err error) {
		nodes, err = r.listNodes(ctx, r.site)
		return true, err
	})
	running := map[string]admin.Node{}
	for _, node := range nodes {
		switch {
		case !isSelected(selection, node):
		case node.Health == cluster.Down.String():
			fmt.Fprintf(r.output, "%s is down, and is skipped\n", node.Name)
			err = errors.Join(err, r.client.ReleaseRestart(ctx, r.site, admin.Selection{Name: node.Name}))
		default:
			running[node.Name] = node
		}
	}
	return running, err
}

// plainLabel matches the names that neither a remote shell nor an option parser interprets. Nodes choose their own names.
var plainLabel = regexp.MustCompile(`^\w[\w.:@-]*$`)

func (r rollingRestart) runCommand(ctx context.Context, node admin.Node) error {
	if !plainLabel.MatchString(node.Name) || !plainLabel.MatchString(node.Machine) {
		return fmt.Errorf("node %q has machine %q, expected both to match %s", node.Name, node.Machine, plainLabel)
	}
	replacer := strings.NewReplacer("{node}", node.Name, "{machine}", node.Machine)
	var arguments []string
	for _, argument := range r.command[1:] {
		arguments = append(arguments, replacer.Replace(argument))
	}
	command := exec.CommandContext(ctx, r.command[0], arguments...)
	command.WaitDelay = time.Second // a child of the program may keep its output open
	if output, err := command.CombinedOutput(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return fmt.Errorf("restart %s: %w: %s", node.Name, cmp.Or(context.Cause(ctx), err), bytes.TrimSpace(output))
	}
	return nil
}

// hasReturned reports whether a new process has reported all its disks, and is no worse than the one before it.
func hasReturned(before, node admin.Node) bool {
	countMissingDisks := func(node admin.Node) (count int) {
		for _, disk := range node.Disks {
			if disk.Missing && disk.ShardCount > 0 {
				count++
			}
		}
		return count
	}
	isMounting := slices.ContainsFunc(node.Disks, func(disk admin.Disk) bool {
		return !disk.Inventoried && !disk.Missing && disk.Health != cluster.Down.String()
	})
	isWorking := node.IsHealthy() || node.Health == cluster.Probation.String() || node.Health == before.Health
	return node.Process != before.Process && isWorking && !isMounting && countMissingDisks(node) <= countMissingDisks(before)
}
