// Command haystore-lab holds the tools that test and measure haystore. A deployment does not need it.
package main

import (
	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cli"
	"github.com/mipic/haystore/internal/lab/compare"
	"github.com/mipic/haystore/internal/lab/fleet"
	"github.com/mipic/haystore/internal/lab/linkbench"
	"github.com/mipic/haystore/internal/lab/scale"
)

func main() { cli.RunRootCommand(newRootCommand()) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "haystore-lab", Short: "Test and measure haystore", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newHistoryCommand(), newScreensCommand(), compare.NewCommand(), fleet.NewCommand(),
		linkbench.NewCommand(), linkbench.NewDrillCommand(), scale.NewCommand())
	return root
}
