package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cli/provision"
)

const authorityInstructions = `Finish each step on every machine of both sites before the next:

  1. Replace authority.crt by %[1]s/authority/both.crt.
  2. Replace the certificate and the key by those in %[1]s/site-*/*/.
  3. Replace authority.crt by %[1]s/authority/authority.crt.
  4. Do a rolling restart, which ends the connections that were opened with the old certificates.

%[1]s has complete bundles. Put it in the place of %[2]s, and destroy that and its backups.
`

func newAuthorityCommand(clusterDirectory *string) *cobra.Command {
	command := &cobra.Command{Use: "authority", Short: "Issue a new authority and certificates, in order to revoke the old ones", Args: cobra.NoArgs}
	outputDirectory := command.Flags().String("output", "", "`directory` for the new files")
	_ = command.MarkFlagRequired("output")
	command.RunE = func(command *cobra.Command, _ []string) error {
		err := provision.ReplaceAuthority(*clusterDirectory, *outputDirectory)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), authorityInstructions, *outputDirectory, *clusterDirectory)
		}
		return err
	}
	return command
}
