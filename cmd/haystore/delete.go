package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newDeleteCommand() *cobra.Command {
	var flags transferFlags
	var isDryRun bool
	command := &cobra.Command{
		Use:   "delete ID|URL|LIST|-...",
		Short: "Delete objects from both sites, for good",
		Long: "Delete objects from both sites, for good. LIST is a manifest from put or a file of IDs, and \"-\" reads one from\n" +
			"standard input. Nothing is deleted if a list has a row that cannot be read. Repeating a delete succeeds.",
		Example: `  haystore delete "$id"
  haystore delete photos.csv --dry-run`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			entries, err := readEntries(command, arguments, newTitleReporter(command))
			if err != nil {
				return err
			}
			if isDryRun {
				for _, entry := range entries {
					fmt.Fprintf(command.OutOrStdout(), "%s\t%s\n", entry.ID, entry.Path)
				}
				return nil
			}
			batch, err := flags.createBatch(command)
			if err != nil {
				return err
			}
			return batch.DeleteObjects(command.Context(), entries)
		},
	}
	flags.register(command, defaultWriteParallelism)
	command.Flags().BoolVarP(&isDryRun, "dry-run", "n", false, "print the IDs and paths, and delete nothing")
	return command
}
