package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const settingsHelp = `
Settings come from the TOML file, then from HAYSTORE_* variables, then from flags; a later source wins.
docs/reference/configuration.md explains each one.`

// clientVariables are set in an operator's shell, which also runs bootstrap, backup and restore.
var clientVariables = []string{"HAYSTORE_URL", "HAYSTORE_TOKEN", "HAYSTORE_CLUSTER", "HAYSTORE_CA_FILE"}

func newNodeCommand() *cobra.Command {
	settings := node.DefaultConfig()
	command := &cobra.Command{Use: "node", Short: "Run a gateway and a store", Long: "Run a gateway and a store.\n" + settingsHelp}
	return bindSettings(command, &settings, func(ctx context.Context, logger *slog.Logger) error {
		return node.Run(ctx, newEnvironment(), settings, logger)
	})
}

func newDirectoryCommand() *cobra.Command {
	settings := node.DefaultDirectoryConfig()
	command := &cobra.Command{
		Use:   "directory",
		Short: "Run a member of a site's directory",
		Long:  "Run a member of a site's directory. With an empty data_dir it joins the existing group.\n" + settingsHelp,
	}
	bootstrap := &cobra.Command{
		Use:   "bootstrap",
		Short: "Prepare a founding member of a new directory, once",
		Long: `Prepare data_dir as a founding member of a new directory, and exit. Run it once on each member of a new site.

Never run it for a member that replaces one of an existing directory, and never from a start-up script:
founding members with empty disks can outvote those that hold the data.`,
	}
	isNewCluster := bootstrap.Flags().Bool("new-cluster", false, "declare that the cluster has never stored an object, so that an ID with an unknown key gets 404 from the start")
	command.AddCommand(newBackupCommand(), newRestoreCommand(), newDirectoryRecoverCommand())
	command.AddCommand(bindSettings(bootstrap, &settings, func(context.Context, *slog.Logger) error {
		if err := node.BootstrapDirectory(newEnvironment(), settings); err != nil {
			return err
		}
		if !*isNewCluster {
			if err := directory.RecordBootstrapTime(vfs.OS{}, settings.DataDirectory, time.Now()); err != nil {
				return err
			}
		}
		fmt.Fprintf(bootstrap.OutOrStdout(), "Prepared %s. Start the member with \"haystore directory\".\n", settings.DataDirectory)
		return nil
	}))
	return bindSettings(command, &settings, func(ctx context.Context, logger *slog.Logger) error {
		return node.RunDirectory(ctx, newEnvironment(), settings, logger)
	})
}

func newTableCommand() *cobra.Command {
	settings := node.DefaultTableConfig()
	command := &cobra.Command{
		Use:   "table",
		Short: "Run a server of the name table",
		Long:  "Run a server of the name table. The directory moves replicas of the table's ranges to it, out of its own members.\n" + settingsHelp,
	}
	return bindSettings(command, &settings, func(ctx context.Context, logger *slog.Logger) error {
		return node.RunTableServer(ctx, newEnvironment(), settings, logger)
	})
}

// bindSettings makes command load settings, which hold the defaults, and then call run.
func bindSettings(command *cobra.Command, settings config.Settings, run func(context.Context, *slog.Logger) error) *cobra.Command {
	var (
		sources   config.Sources
		checkOnly bool
		logJSON   bool
		logLevel  slog.Level
	)
	flags := command.Flags()
	flags.BoolVar(&checkOnly, "check", false, "validate and print the settings, and exit")
	flags.BoolVar(&logJSON, "log-json", false, "write the log as JSON lines")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "least `level` to log: debug, info, warn or error")
	sources.RegisterFlags(flags, settings)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		logger, flush := openServerLog(command.ErrOrStderr(), logLevel, logJSON)
		defer flush()
		sources.Environment = os.Environ()
		for _, name := range config.FindUnknownVariables(settings, sources.Environment) {
			if !slices.Contains(clientVariables, name) {
				logger.Warn("environment variable is not a setting of this process", "variable", name)
			}
		}
		if err := config.Load(settings, sources); err != nil {
			return err
		}
		if !checkOnly {
			return run(command.Context(), logger)
		}
		for _, setting := range config.ListSettings(settings) {
			fmt.Fprintln(command.OutOrStdout(), setting.Key, "=", setting.FormatTOML())
		}
		return nil
	}
	return command
}
