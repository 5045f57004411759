package main

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cli"
)

func newStatusCommand() *cobra.Command {
	var (
		connection cli.ConnectionFlags
		printsJSON bool
	)
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the sites, link, nodes, volumes and jobs",
		Long: `Show the health of the sites, link, nodes, volumes and jobs. It needs the admin token.

The exit code is 0 whenever a node answered, whatever it reported.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			description, err := connection.LoadCluster()
			if err != nil {
				return err
			}
			status, err := admin.NewClient(description).GetStatus(command.Context())
			if err != nil {
				return err
			}
			if printsJSON {
				return writeIndentedJSON(command.OutOrStdout(), status)
			}
			return status.WriteText(command.OutOrStdout())
		},
	}
	connection.RegisterFlags(command)
	command.Flags().BoolVar(&printsJSON, "json", false, "print everything, as JSON")
	return command
}

func writeIndentedJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
