// Package cli holds what the commands of haystore and haystore-lab share.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// RunRootCommand cancels the context of root on SIGINT or SIGTERM, and exits with status 1 if root fails.
func RunRootCommand(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		if exit := (*ExitError)(nil); errors.As(err, &exit) {
			os.Exit(exit.Code)
		}
		os.Exit(1)
	}
}

// RequireKnownSubcommand completes a command that only groups others. Cobra would otherwise answer a mistyped
// subcommand with the help and exit code 0.
func RequireKnownSubcommand(group *cobra.Command) *cobra.Command {
	group.Args = cobra.NoArgs
	group.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	return group
}

// ExitError makes RunRootCommand exit with Code instead of 1.
type ExitError struct {
	Code  int
	Cause error
}

func (e *ExitError) Error() string { return e.Cause.Error() }
