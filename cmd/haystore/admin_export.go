package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cli/inventory"
	"github.com/mipic/haystore/internal/cluster"
)

func newExportCommand(flags *adminFlags) *cobra.Command {
	var options scanFlags
	command := &cobra.Command{
		Use:   "export DIRECTORY",
		Short: "Download the live objects",
		Long: `Download and verify the live objects, each to DIRECTORY/VOLUME/ID. The list DIRECTORY/objects-I-of-N.csv appears when the
export is complete, and until then the same command continues it. With --partition, several machines share the work.`,
		Args: cobra.ExactArgs(1),
	}
	options.register(command, defaultReadParallelism)
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		scan, err := options.newScan(session)
		if err != nil {
			return err
		}
		batch, err := (&transferFlags{connection: flags.connection, parallelism: options.parallelism, usesAdminToken: true}).createBatch(command)
		if err != nil {
			return err
		}
		if err := os.MkdirAll(arguments[0], 0o700); err != nil {
			return err
		}
		root, err := os.OpenRoot(arguments[0])
		if err != nil {
			return err
		}
		defer root.Close()
		scan.Parallelism = batch.Parallelism
		scan.ProcessPage = func(ctx context.Context, volume cluster.VolumeID, objects []admin.Object) error {
			for _, object := range objects {
				if err := batch.ExportFile(ctx, client.ID(object.ID), root, filepath.Join(volume.String(), object.ID)); err != nil {
					return err
				}
			}
			return nil
		}
		hasTenants, err := options.checkTenants(ctx, session)
		if err != nil {
			return err
		}
		listName := fmt.Sprintf("objects-%d-of-%d.csv", options.partition.Number, options.partition.Count)
		return inventory.ListFile{Path: filepath.Join(arguments[0], listName), Format: inventory.Format{HasTenants: hasTenants}, Arguments: describeSelection(command)}.WriteList(ctx, scan)
	})
}
