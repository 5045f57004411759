package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/client"
)

type getOptions struct {
	transferFlags
	outputPath, outputDirectory string
	mayOverwrite                bool
}

func newGetCommand() *cobra.Command {
	var options getOptions
	command := &cobra.Command{
		Use:   "get ID|URL|LIST|-...",
		Short: "Download objects",
		Long: "Download objects. LIST is a manifest from put or a file of IDs, and \"-\" reads one from standard input.\n" +
			"A single ID goes to standard output. Anything else goes to files named by the manifest's paths, or else by ID.\n" +
			"A file appears only when it is complete and verified. Running the command again downloads only what is missing.",
		Example: `  haystore get "$id" -o cat.jpg
  haystore get photos.csv -d restored`,
		Args: cobra.MinimumNArgs(1),
		RunE: options.runGet,
	}
	options.register(command, defaultReadParallelism)
	flags := command.Flags()
	flags.StringVarP(&options.outputPath, "output", "o", "", "write the single object to this `file`, or \"-\" for standard output")
	flags.StringVarP(&options.outputDirectory, "output-directory", "d", "", "write files below this `directory` (default: the current one)")
	flags.BoolVar(&options.mayOverwrite, "overwrite", false, "replace files in the output directory that have other content")
	command.MarkFlagsMutuallyExclusive("output", "output-directory")
	return command
}

func (o *getOptions) runGet(command *cobra.Command, arguments []string) error {
	ctx := command.Context()
	batch, err := o.createBatch(command)
	if err != nil {
		return err
	}
	entries, err := readEntries(command, arguments, newTitleReporter(command))
	if err != nil {
		return err
	}
	_, parseError := client.ParseID(arguments[0])
	isSingleID := len(arguments) == 1 && parseError == nil
	switch {
	case o.outputPath == "" && (o.outputDirectory != "" || !isSingleID):
		return batch.GetFiles(ctx, entries, cmp.Or(o.outputDirectory, "."), o.mayOverwrite)
	case len(entries) != 1:
		return fmt.Errorf("--output takes one object, not %d; use --output-directory", len(entries))
	case o.outputPath == "" && isTerminal(command.OutOrStdout()):
		return errors.New(`standard output is a terminal; use "-o FILE", or "-o -" to print the object anyway`)
	case o.outputPath == "" || o.outputPath == "-":
		batch.ShowsProgress = batch.ShowsProgress && !isTerminal(command.OutOrStdout())
		return batch.CopyObject(ctx, entries[0].ID, command.OutOrStdout())
	}
	return batch.GetFile(ctx, entries[0].ID, o.outputPath)
}
