package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cli/provision"
	"github.com/mipic/haystore/internal/cluster"
)

const standbyInstructions = `Created the bundles of a standby in %s. Deploy them like a new site, and check it:

  haystore admin substitute-site %s --directory %s --check
`

func newStandbyCommand(clusterDirectory *string) *cobra.Command {
	command := &cobra.Command{Use: "standby", Short: "Create the bundles of a standby that can replace one site", Args: cobra.NoArgs}
	siteName := command.Flags().String("site", "", "the `site` (a or b) that the standby can replace")
	members := command.Flags().StringSlice("directory", nil, "RPC `addresses` (HOST:PORT) of its directory members, comma-separated")
	requestedGeneration := command.Flags().Uint32("generation", 0, "its generation, if --dir lacks the bundles of earlier standbys (default: the next `number` in --dir)")
	_ = command.MarkFlagRequired("site")
	_ = command.MarkFlagRequired("directory")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var site cluster.Site
		if err := site.UnmarshalText([]byte(*siteName)); err != nil {
			return fmt.Errorf("--site: %w", err)
		}
		generation, err := provision.CreateStandby(*clusterDirectory, site, cluster.SiteGeneration(*requestedGeneration), *members)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), standbyInstructions, provision.GetSiteDirectory(*clusterDirectory, site, generation), site, strings.Join(*members, ","))
		}
		return err
	}
	return command
}
