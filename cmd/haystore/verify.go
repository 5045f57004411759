package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/tombstonefile"
)

func newVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify PATH...",
		Short: "Check every checksum in volume files, tombstone files and backups, offline",
		Long: `Read replicas and fragments from the disk, and check their superblocks, indexes, needles and parity blocks.
A PATH is a volume file (.vol or .idx), a disk's "tombstones" file, a directory that is searched recursively for both,
or a backup.

It needs no running cluster and changes no file. It exits with status 1 if any file is damaged. It is not paced: on
a node that serves traffic use "haystore admin scrub", which also repairs.`,
		Example: "  haystore verify /data/disk0 /data/disk1",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			paths, err := findFiles(arguments)
			if err != nil {
				return err
			}
			ctx, output := command.Context(), command.OutOrStdout()
			var damagedCount int
			var totalBytes int64
			for _, path := range paths {
				verifiedBytes, err := verifyFile(ctx, path)
				totalBytes += verifiedBytes
				switch {
				case ctx.Err() != nil:
					return ctx.Err()
				case err != nil:
					damagedCount++
					fmt.Fprintf(output, "DAMAGED %s\n  %s\n", path, strings.ReplaceAll(err.Error(), "\n", "\n  "))
				default:
					fmt.Fprintf(output, "ok      %s\n", path)
				}
			}
			fmt.Fprintf(output, "read %s in %d files\n", humanize.IBytes(uint64(totalBytes)), len(paths))
			if damagedCount > 0 {
				return fmt.Errorf("%d of %d files are damaged", damagedCount, len(paths))
			}
			return nil
		},
	}
}

// findFiles returns one path for each shard, tombstone file and backup in roots. Finding none is an error, so that a
// mistyped path or an unmounted disk does not pass as intact.
func findFiles(roots []string) (paths []string, _ error) {
	isListed := map[string]bool{}
	for _, root := range roots {
		if isBackupFile(root) {
			paths = append(paths, root)
			continue
		}
		isFound := false
		// The trailing separator makes the walk follow a root that is a symbolic link to a directory.
		if info, err := os.Stat(root); err == nil && info.IsDir() {
			root = filepath.Clean(root) + string(filepath.Separator)
		}
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if entry != nil && entry.Name() == "lost+found" {
				return fs.SkipDir
			} else if err != nil {
				return err
			}
			name, suffix, isValid := volume.ParseFileName(entry.Name())
			if isValid && (suffix == volume.DataSuffix || (suffix == volume.IndexSuffix && path == root)) {
				path = filepath.Join(filepath.Dir(path), name.String()+volume.DataSuffix)
			} else if entry.Name() != tombstonefile.Name || entry.IsDir() {
				return nil
			}
			if isFound = true; !isListed[path] {
				paths, isListed[path] = append(paths, path), true
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if !isFound {
			return nil, fmt.Errorf("found no volume files at %s", root)
		}
	}
	return paths, nil
}

func verifyFile(ctx context.Context, path string) (sizeBytes int64, err error) {
	switch {
	case filepath.Base(path) == tombstonefile.Name:
		_, sizeBytes, err = readTombstoneFile(path)
		return sizeBytes, err
	case filepath.Ext(path) == volume.DataSuffix:
		return verifyShard(ctx, path)
	}
	return describeBackup(io.Discard, path)
}

// verifyShard returns the number of bytes read, and an error with one line for each kind of damage.
func verifyShard(ctx context.Context, path string) (int64, error) {
	const maxListedCount = 20
	c, err := openShardOffline(path)
	if err != nil {
		return 0, err
	}
	defer c.Close()
	report, err := c.Verify(ctx, nil)
	err = errors.Join(err, report.MetadataErr)
	if count := len(report.BadNeedles); count > 0 {
		err = errors.Join(err, fmt.Errorf("bad needles (%d in all): %v", count, report.BadNeedles[:min(count, maxListedCount)]))
	}
	if count := len(report.BadRanges); count > 0 {
		err = errors.Join(err, fmt.Errorf("bad parity ranges (%d in all): %+v", count, report.BadRanges[:min(count, maxListedCount)]))
	}
	return report.VerifiedBytes, err
}
