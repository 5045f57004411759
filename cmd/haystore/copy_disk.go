package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func newCopyDiskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "copy-disk SOURCE TARGET",
		Short: "Fill a disk for transport to a rebuilt site",
		Long: `Copy the closed shards of the disk SOURCE, whose node may be running, to the disk TARGET, and label that for the
other site. A node of that site verifies and adopts them.

TARGET is empty, or the result of an earlier run, to which the command adds the shards that it lacks. It keeps deleted
objects until a node mounts it, and "haystore admin erasure-status" does not know of it before then.`,
		Example: "  haystore copy-disk /data/disk0 /mnt/transport0",
		Args:    cobra.ExactArgs(2),
	}
	maxRate := 50 * units.MiB
	command.Flags().Var(&maxRate, "max-rate", "the `size` to read per second")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if maxRate < units.MiB {
			return fmt.Errorf("--max-rate is %s, expected at least 1MiB", maxRate)
		}
		limiter, output := rate.NewLimiter(rate.Limit(maxRate), volume.CopyBlockSize), command.OutOrStdout()
		var copiedCount, skippedCount int
		err := store.DiskCopy{
			FS: vfs.OS{}, Source: arguments[0], Target: arguments[1],
			WaitForPermit: func() error { return limiter.WaitN(command.Context(), volume.CopyBlockSize) },
			ReportShard: func(name volume.Name, err error) {
				if err != nil {
					skippedCount++
					fmt.Fprintf(output, "skipped %s: %v\n", name, err)
					return
				}
				copiedCount++
				fmt.Fprintf(output, "copied  %s\n", name)
			},
		}.CopyShards()
		if err == nil {
			fmt.Fprintf(output, "copied %d shards, and skipped %d\n", copiedCount, skippedCount)
		}
		return err
	}
	return command
}
