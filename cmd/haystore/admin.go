package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cli"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// adminFlags are the flags that all admin commands share.
type adminFlags struct {
	connection cli.ConnectionFlags
	onlySite   string
}

// adminSession is one run of an admin command.
type adminSession struct {
	client *admin.Client
	// sites has both sites, unless --only-site names one.
	sites []cluster.Site
	// output takes results, and progress takes what a script would ignore.
	output, progress io.Writer
}

func newAdminCommand() *cobra.Command {
	flags := &adminFlags{}
	command := cli.RequireKnownSubcommand(&cobra.Command{
		Use:   "admin",
		Short: "Seal, convert, compact, scrub, drain, audit and list",
		Long:  "Operate a cluster with the admin token. docs/operate/ has the runbooks.",
	})
	flags.connection.RegisterFlags(command)
	command.PersistentFlags().StringVar(&flags.onlySite, "only-site", "", "act in this `site` (a or b) only, and look for names there")
	command.AddCommand(
		newOperationCommand(flags, protocol.OperationSeal, "Close open volumes to appends"),
		newOperationCommand(flags, protocol.OperationConvert, "Convert sealed volumes from replicas to stripes"),
		newOperationCommand(flags, protocol.OperationCompact, "Rewrite sealed volumes without their deleted objects"),
		newOperationCommand(flags, protocol.OperationScrub, "Verify the stores that hold the volumes, and repair what is damaged"),
		newRecoverObjectsCommand(flags), newTakedownCommand(flags), newEraseCommand(flags), newErasureStatusCommand(flags), newConfirmInUseCommand(flags),
		newAcceptLossCommand(flags), newConfirmTailsCommand(flags), newAuditCommand(flags), newListCommand(flags), newExportCommand(flags),
		newShowNodeCommand(flags), newDrainCommand(flags), newUndrainCommand(flags), newRemoveNodeCommand(flags),
		newAddDiskCommand(flags), newRemoveDiskCommand(flags), newConfirmDestroyedCommand(flags), newRestartCommand(flags), newUnreserveCommand(flags),
		newSafeToRestartCommand(flags), newAddMemberCommand(flags), newRemoveMemberCommand(flags), newConfirmDisksCommand(flags), newConfirmTimeCommand(flags),
		newAcceptNameLossCommand(flags), newConfirmNewClusterCommand(flags), newTenantCommand(flags), newKeyCommand(flags), newLimitResyncCommand(flags),
		newSourceCommand(flags), newSubstituteSiteCommand(flags), newConfirmUnreachableCommand(flags), newAdminTableCommand(flags),
	)
	return command
}

// bindSession makes command open a session and call run.
func (f *adminFlags) bindSession(command *cobra.Command, run func(ctx context.Context, session *adminSession, arguments []string) error) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		description, err := f.connection.LoadCluster()
		if err != nil {
			return err
		}
		session := &adminSession{
			client: admin.NewClient(description), sites: []cluster.Site{cluster.SiteA, cluster.SiteB},
			output: command.OutOrStdout(), progress: command.ErrOrStderr(),
		}
		if f.onlySite != "" {
			session.sites = session.sites[:1]
			if err := session.sites[0].UnmarshalText([]byte(f.onlySite)); err != nil {
				return fmt.Errorf("--only-site: %w", err)
			}
		}
		return run(command.Context(), session, arguments)
	}
	return command
}

// runInSites calls run for all sites at once, so that a dark site does not delay the other.
func (s *adminSession) runInSites(run func(cluster.Site) error) error {
	var failures [2]error
	var running sync.WaitGroup
	for _, site := range s.sites {
		running.Go(func() {
			if err := run(site); err != nil {
				failures[site] = fmt.Errorf("site %s: %w", site, err)
			}
		})
	}
	running.Wait()
	return errors.Join(failures[:]...)
}

// findSite returns the site that has the selected node, directory member or rack.
func (s *adminSession) findSite(ctx context.Context, selection admin.Selection) (cluster.Site, error) {
	if len(s.sites) == 1 {
		return s.sites[0], nil
	}
	status, err := s.client.GetStatusAfterElections(ctx)
	if err != nil {
		return 0, err
	}
	kind, name := "node or directory member", selection.Name
	if selection.Rack != "" {
		kind, name = "rack", selection.Rack
	}
	var matches []cluster.Site
	for index, site := range status.Sites {
		// Names are unique only within a site, so the one that does not answer may have the intended process.
		if site.Error != "" {
			return 0, fmt.Errorf("site %s: %s; set --only-site to say where %q is", site.Name, site.Error, name)
		}
		if slices.ContainsFunc(site.Nodes, func(node admin.Node) bool { return isSelected(selection, node) }) || len(selectTableServers(site, selection)) > 0 ||
			slices.ContainsFunc(site.Directory.Members, func(member admin.Member) bool { return member.Name == selection.Name }) {
			matches = append(matches, cluster.Site(index))
		}
	}
	switch len(matches) {
	case 0:
		return 0, fmt.Errorf("neither site has a %s named %q", kind, name)
	case 1:
		return matches[0], nil
	}
	return 0, fmt.Errorf("both sites have a %s named %q; set --only-site", kind, name)
}
