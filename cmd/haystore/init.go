package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cli/provision"
)

const initInstructions = `Created cluster %[1]s in %[2]s.

  authority/               signs certificates; keep it off the servers
  site-{a,b}/directory/    copy to /etc/haystore on each directory member of that site
  site-{a,b}/node/         copy to /etc/haystore on each node of that site

Check the addresses and disks in the TOML files. Then, on each directory member:

  haystore directory bootstrap --new-cluster --config /etc/haystore/directory.toml    # once, for a new cluster only
  haystore directory --config /etc/haystore/directory.toml

and on each node:

  haystore node --config /etc/haystore/node.toml

Uploads and deletes need the token in %[2]s/site-a/node/tokens; administration needs the one in admin-tokens.
S3 clients need the keys in %[2]s/s3-credentials.
`

func newInitCommand() *cobra.Command {
	var (
		directory, outputDirectory string
		members                    [2][]string
	)
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster's identity, certificates, tokens and example settings",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			clusterID, err := provision.CreateCluster(directory, members)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), initInstructions, clusterID, directory)
			}
			return err
		},
	}
	command.PersistentFlags().StringVar(&directory, "dir", "haystore-cluster", "`directory` for the cluster's secrets and settings")
	command.Flags().StringSliceVar(&members[0], "directory-a", nil, "RPC `addresses` (HOST:PORT) of site a's directory members, comma-separated")
	command.Flags().StringSliceVar(&members[1], "directory-b", nil, "RPC `addresses` of site b's directory members")

	renew := &cobra.Command{
		Use:   "certificates",
		Short: "Issue new certificates and keys from the authority in --dir",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := provision.RenewCertificates(directory, outputDirectory)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Copy each pair in %s over the old one. Running processes pick it up within seconds.\n", outputDirectory)
			}
			return err
		},
	}
	renew.Flags().StringVar(&outputDirectory, "output", "", "`directory` for the new files")
	_ = renew.MarkFlagRequired("output")
	command.AddCommand(renew, newAuthorityCommand(&directory), newStandbyCommand(&directory))
	return command
}
