package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cluster"
)

func newVersionCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the build and the cluster versions that it supports",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if printsJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(cluster.GetBuild())
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), "haystore", cluster.GetBuild())
			return err
		},
	}
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}
