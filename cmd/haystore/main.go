// Command haystore runs and operates a two-site media store.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "haystore:", err)
		os.Exit(1)
	}
}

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
		newPutCommand(),
		newGetCommand(),
		newDeleteCommand(),
		newSignCommand(),
		newDevCommand(),
		newInitCommand(),
		newNodeCommand(),
		newDirectoryCommand(),
		newStatusCommand(),
		newVersionCommand(),
		newAdminCommand(),
		newBenchCommand(),
		newHistoryCommand(),
	)
	return root
}

// requireKnownSubcommand completes a command that only groups others. Cobra would otherwise answer a mistyped
// subcommand with the help and exit code 0.
func requireKnownSubcommand(group *cobra.Command) *cobra.Command {
	group.Args = cobra.NoArgs
	group.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	return group
}
