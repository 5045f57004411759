package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

// A script must not take the help that a mistyped subcommand prints for success.
func TestUnknownSubcommandFails(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if command.HasSubCommands() {
			_, err := runOfflineCommand(t, append(strings.Fields(command.CommandPath())[1:], "mistyped")...)
			require.ErrorContains(t, err, `unknown command "mistyped"`, command.CommandPath())
		}
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
}
