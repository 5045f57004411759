// Command haystore runs and operates a two-site media store.
package main

import (
	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cli"
)

func main() { cli.RunRootCommand(newRootCommand()) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "haystore",
		Short:         "A two-site store for photos and clips",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newInspectCommand(),
		newVerifyCommand(),
		newCopyDiskCommand(),
		newPutCommand(),
		newGetCommand(),
		newDeleteCommand(),
		newSignCommand(),
		newDevCommand(),
		newInitCommand(),
		newNodeCommand(),
		newDirectoryCommand(),
		newTableCommand(),
		newStatusCommand(),
		newVersionCommand(),
		newAdminCommand(),
		newBenchCommand(),
	)
	return root
}
