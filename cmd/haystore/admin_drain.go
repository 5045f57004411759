package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
)

type selectionFunction func(ctx context.Context, session *adminSession, site cluster.Site, selection admin.Selection) error

// bindSelection makes command take either a name or --rack, find its site and call run. It also reads --disk, if the command has it.
func (f *adminFlags) bindSelection(command *cobra.Command, run selectionFunction) *cobra.Command {
	var selection admin.Selection
	command.Flags().StringVar(&selection.Rack, "rack", "", "select every node with this rack `label`")
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if selection.Rack == "" && len(arguments) == 1 {
			selection.Name = arguments[0]
		} else if selection.Rack == "" || len(arguments) > 0 {
			return errors.New("expected either one name or --rack")
		}
		if disk := command.Flag("disk"); disk != nil && disk.Changed {
			if selection.Disk = disk.Value.String(); selection.Disk == "" || selection.Rack != "" {
				return errors.New("--disk needs a node, and a path or ID")
			}
		}
		return nil
	}
	return f.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		site, err := session.findSite(ctx, selection)
		if err != nil {
			return err
		}
		return run(ctx, session, site, selection)
	})
}

func isSelected(selection admin.Selection, node admin.Node) bool {
	return node.Name == selection.Name || selection.Rack != "" && node.Rack == selection.Rack
}

// listNodes returns all nodes of a site.
func (s *adminSession) listNodes(ctx context.Context, site cluster.Site) ([]admin.Node, error) {
	status, err := s.getSiteStatus(ctx, site)
	return status.Nodes, err
}

func (s *adminSession) getSiteStatus(ctx context.Context, site cluster.Site) (admin.Site, error) {
	status, err := s.client.GetStatus(ctx)
	if problem := status.Sites[site].Error; problem != "" {
		err = fmt.Errorf("site %s: %s", site, problem)
	}
	return status.Sites[site], err
}

const diskFlagUsage = "select one disk of the node, by its `path` or ID"

func newDrainCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "drain {NODE [--disk DISK] | --rack RACK}", Short: "Move the copies of a node, disk or rack away, and give it no new ones"}
	waits := command.Flags().Bool("wait", false, "show the progress, and return when no copy is left")
	isForced := command.Flags().Bool("force", false, "drain even if the site is left with too few machines or no space for uploads")
	command.Flags().String("disk", "", diskFlagUsage)
	return flags.bindSelection(command, func(ctx context.Context, session *adminSession, site cluster.Site, selection admin.Selection) error {
		if err := session.client.SetDraining(ctx, site, selection, true, *isForced); err != nil || !*waits {
			return session.reportResult(err, "%s is draining", selection)
		}
		err := session.waitForCondition(ctx, true, func() (string, error) {
			status, err := session.getSiteStatus(ctx, site)
			if err != nil {
				return "", err
			} else if pending, hasNodes, err := describeTableDrain(status, selection); pending != "" || err != nil || !hasNodes {
				return pending, err
			}
			switch progress, err := session.getDrainProgress(ctx, site, selection); {
			case err != nil:
				return "", err
			case !progress.isDraining:
				return "", &admin.Error{Message: fmt.Sprintf("the drain of %s was cancelled, or its directory was rebuilt", selection)}
			case progress.ShardCount > 0:
				return fmt.Sprintf("%s holds %d copies (%s)", selection, progress.ShardCount, admin.FormatBytes(progress.StoredBytes)), nil
			case progress.awaitsInventory:
				return fmt.Sprintf("%s has not reported its copies yet", selection), nil
			case len(progress.unregisteredNodes) > 0 && !session.isAuditClean(ctx, site):
				return fmt.Sprintf("%s may include nodes that have not registered with the rebuilt directory (%s): start them, or wait until \"admin audit\" passes",
					selection, strings.Join(progress.unregisteredNodes, ", ")), nil
			default:
				return session.describePendingRegisters(ctx, site, selection)
			}
		})
		return session.reportResult(err, "%s holds no copies", selection)
	})
}

// isAuditClean reports whether the registered nodes of site have every copy, so that no other node holds a required one.
func (s *adminSession) isAuditClean(ctx context.Context, site cluster.Site) bool {
	page, err := s.client.GetAuditPage(ctx, site, "")
	return err == nil && len(page.Volumes) == 0
}

// drainProgress is what the directory knows of the selected disks.
type drainProgress struct {
	admin.Usage
	isDraining bool
	// awaitsInventory is set while Usage may lack shards.
	awaitsInventory bool
	// unregisteredNodes is set only for a rack. The directory does not know their racks.
	unregisteredNodes []string
}

// awaitsInventory is false for a disk that is down, which may never report.
func awaitsInventory(node admin.Node, disks ...admin.Disk) bool {
	return node.Health != cluster.Down.String() && slices.ContainsFunc(disks, func(disk admin.Disk) bool {
		return !disk.Inventoried && !disk.Missing && disk.Health != cluster.Down.String()
	})
}

func (s *adminSession) getDrainProgress(ctx context.Context, site cluster.Site, selection admin.Selection) (progress drainProgress, _ error) {
	if selection.Rack != "" {
		status, err := s.getSiteStatus(ctx, site)
		nodes := slices.DeleteFunc(status.Nodes, func(node admin.Node) bool { return !isSelected(selection, node) })
		progress.isDraining, progress.unregisteredNodes = len(nodes) > 0, status.UnregisteredNodes
		for _, node := range nodes {
			progress.ShardCount += node.ShardCount
			progress.StoredBytes += node.StoredBytes
			progress.isDraining = progress.isDraining && node.Draining
			progress.awaitsInventory = progress.awaitsInventory || awaitsInventory(node, node.Disks...)
		}
		return progress, err
	}
	node, err := s.client.GetNode(ctx, site, selection.Name)
	if err != nil || selection.Disk == "" {
		return drainProgress{Usage: node.Usage, isDraining: node.Draining, awaitsInventory: awaitsInventory(node, node.Disks...)}, err
	}
	for _, disk := range node.Disks {
		if disk.ID == selection.Disk || !disk.Missing && filepath.Clean(disk.Path) == filepath.Clean(selection.Disk) {
			return drainProgress{Usage: disk.Usage, isDraining: disk.Draining, awaitsInventory: awaitsInventory(node, disk)}, nil
		}
	}
	return progress, fmt.Errorf("%s is not reported", selection)
}

func (s *adminSession) describePendingRegisters(ctx context.Context, site cluster.Site, selection admin.Selection) (string, error) {
	nodes, err := s.listNodes(ctx, site)
	for _, node := range nodes {
		if selection.Rack != "" && isSelected(selection, node) && !node.Draining { // it has registered since getDrainProgress, and the audit may count its copies
			return fmt.Sprintf("%s is not draining", node.Name), nil
		}
		if isSelected(selection, node) && node.HasRegistersToTransfer {
			return fmt.Sprintf("%s is transferring its registers", node.Name), nil
		}
	}
	return "", err
}

func newUndrainCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "undrain {NODE [--disk DISK] | --rack RACK}", Short: "End a drain, so that the node, disk or rack takes copies again"}
	command.Flags().String("disk", "", diskFlagUsage)
	return flags.bindSelection(command, func(ctx context.Context, session *adminSession, site cluster.Site, selection admin.Selection) error {
		return session.reportResult(session.client.SetDraining(ctx, site, selection, false, false), "%s takes copies again", selection)
	})
}

// bindDisk makes command take a node and one of its disks, find the site and call run.
func (f *adminFlags) bindDisk(command *cobra.Command, run selectionFunction) *cobra.Command {
	command.Args = cobra.ExactArgs(2)
	return f.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		selection := admin.Selection{Name: arguments[0], Disk: arguments[1]}
		if selection.Disk == "" {
			return errors.New("the disk is empty, expected a path or an ID")
		}
		site, err := session.findSite(ctx, selection)
		if err != nil {
			return err
		}
		return run(ctx, session, site, selection)
	})
}

func newRemoveDiskCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "remove-disk NODE DISK",
		Short: "Make a running node release a disk that is drained, faulty or missing",
		Long: `Make a running node release a disk that is drained, faulty or missing. DISK is its path or ID.

Any copies that it still has are rebuilt at once. No file on it is removed.`,
	}
	isForced := command.Flags().Bool("force", false, "remove the disk even if it is not drained, or may hold the last copy of some objects")
	return flags.bindDisk(command, func(ctx context.Context, session *adminSession, site cluster.Site, selection admin.Selection) error {
		return session.reportResult(session.client.Remove(ctx, site, selection, *isForced), "%s is removed", selection)
	})
}

func newAddDiskCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "add-disk NODE PATH",
		Short: "Make a running node use a disk",
		Long:  "Make a running node use a disk, also after its restarts. PATH is an existing directory, which is formatted if it is empty.",
	}
	isFlash := command.Flags().Bool("flash", false, "put a disk that the node's settings do not list in the flash tier")
	return flags.bindDisk(command, func(ctx context.Context, session *adminSession, site cluster.Site, selection admin.Selection) error {
		return session.reportResult(session.client.AddDisk(ctx, site, selection, *isFlash), "%s is added", selection)
	})
}
