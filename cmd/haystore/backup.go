package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cli/backup"
	"github.com/mipic/haystore/internal/cli/transfer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func newBackupCommand() *cobra.Command {
	settings := node.DefaultDirectoryConfig()
	command := &cobra.Command{
		Use:   "backup --output FILE",
		Short: "Save a directory's keys, volumes, tombstones and names",
		Long: `Save a directory's keys, volumes, tombstones and names. Whoever reads the file can forge object IDs.

The other site need not be reachable. If this site's directory has no leader, the backup is read from the data_dir of
this member, which must be stopped. That disk may be old, so such a backup never replaces an existing file.

The exit status is 1 if the backup may lack anything. The file then records that.`,
	}
	path := command.Flags().String("output", "", "`path` of the backup, which is replaced atomically")
	_ = command.MarkFlagRequired("output")
	isFromDisk := command.Flags().Bool("from-disk", false, "read this stopped member's data_dir even if the directory has a leader")
	tableDirectories := command.Flags().StringArray("names-from", nil, "with a stopped member's disk, read the names from this `path`: the directory-* in a stopped table server's data_dir; repeat it until all ranges are covered")
	return bindSettings(command, &settings, func(ctx context.Context, _ *slog.Logger) error {
		return node.CallAsDirectory(settings, func(own, peer *rpc.DirectoryClient) error {
			source, save := "the running directory", func(output io.Writer) (backup.Totals, error) { return backup.Save(ctx, own, peer, output) }
			var totals backup.Totals
			appendNames := func(output io.Writer) (int, error) {
				return backup.AppendNames(ctx, own, totals.ClusterVersion, output)
			}
			// GetKeys is a linearizable read. A leader that has just lost its quorum would still report its status.
			isRunning := !*isFromDisk && isAnswering(ctx, own, protocol.GetKeys, protocol.Empty{})
			if !isRunning {
				if _, err := os.Lstat(*path); err == nil {
					return fmt.Errorf("%s exists, and may be newer than a stopped member's disk; wait for a leader, or choose another --output", *path)
				}
				source, save = "the stopped member's disk", func(output io.Writer) (backup.Totals, error) {
					return backup.SaveFromDisk(settings.DataDirectory, *tableDirectories, own.Client.GetIdentity(), output)
				}
				appendNames = func(output io.Writer) (int, error) {
					return backup.AppendNamesFromDisk(append(*tableDirectories, settings.DataDirectory), output)
				}
			}
			err := writeSecretFile(*path, func(output io.Writer) (err error) {
				if totals, err = save(output); err != nil {
					return err
				}
				// The table must not prevent a backup of the keys. Flush repeats any error of a write.
				buffered := bufio.NewWriter(output)
				var namesErr error
				if totals.ClusterVersion >= cluster.Version4 {
					totals.TableRowCount, namesErr = appendNames(buffered)
				}
				if namesErr != nil {
					if _, err := os.Lstat(*path); err == nil {
						return fmt.Errorf("%s is kept, because the new backup would lack names; choose another --output: %w", *path, namesErr)
					}
					totals.Omissions = append(totals.Omissions, fmt.Sprintf("it may lack names: %v", namesErr))
				}
				return errors.Join(checkReplacement(*path, totals), backup.AppendEnd(buffered, totals.Omissions), buffered.Flush())
			})
			if err != nil {
				return fmt.Errorf("back up %s: %w", source, err)
			}
			fmt.Fprintf(command.OutOrStdout(), "Saved %d keys and %d volumes in %s, from %s.\n", totals.KeyCount, totals.VolumeCount, *path, source)
			printTableRowCount(command.OutOrStdout(), totals)
			printUnlistedSite(command.OutOrStdout(), totals)
			if err := backup.CheckComplete(totals.Omissions); err != nil {
				return fmt.Errorf("%w\nrepeat it, on another member if it is from a disk; \"restore\" takes this file only with --accept-incomplete", err)
			}
			if isRunning && !isAnswering(ctx, own, protocol.RecordBackup, protocol.Empty{}) {
				fmt.Fprintln(command.OutOrStdout(), "The directory has not recorded this backup's time for its metrics, which needs a leader and cluster version 4.")
			}
			return nil
		})
	})
}

// checkReplacement keeps a file at path that has more than the new backup.
func checkReplacement(path string, totals backup.Totals) error {
	earlier, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err == nil {
		defer earlier.Close()
		err = totals.CheckReplacement(earlier)
	}
	if err != nil {
		return fmt.Errorf("%s is kept, so choose another --output: %w", path, err)
	}
	return nil
}

func printTableRowCount(output io.Writer, totals backup.Totals) {
	if totals.TableRowCount > 0 {
		fmt.Fprintf(output, "Rows of the name table: %d.\n", totals.TableRowCount)
	}
}

func printUnlistedSite(output io.Writer, totals backup.Totals) {
	if totals.UnlistedSite != nil {
		fmt.Fprintf(output, "The backup does not list the stores of site %s. A restore reads only those that have registered or that --add-store names.\n", totals.UnlistedSite)
	}
}

// writeSecretFile durably replaces the file at path by one that only its owner can read, if write succeeds.
func writeSecretFile(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return vfs.OS{}.SyncDirectory(filepath.Dir(path))
}

func newRestoreCommand() *cobra.Command {
	settings := node.DefaultDirectoryConfig()
	command := &cobra.Command{
		Use:   "restore --input FILE --deleted FILE",
		Short: "Restore a backup into the other site's new directory, after both directories were lost",
		Long: `Restore a backup after both directories were lost. Follow the runbook in docs/operate/disaster-recovery.md.

The command stands in for this site's directory, which must be stopped: it gives the other site's newly bootstrapped
directory the backup, the volumes and tombstones on the stores' disks, and the gateways' keys and logged deletes. The
nodes must be running.

List in --deleted the recent deletes that went through a gateway which is skipped or has lost its data_dir, and recent
takedowns. Pass /dev/null if there are none, or to accept that their objects may come back.`,
	}
	flags := command.Flags()
	path := flags.String("input", "", "`path` of the backup")
	deletedPath := flags.String("deleted", "", "`path` of a list of the most recently deleted IDs, in any form that \"haystore delete\" takes")
	added := flags.StringSlice("add-store", nil, "`SITE=HOST:PORT`, the rpc_address of a store of this site that was added or moved after the backup")
	skipped := flags.StringSlice("skip-store", nil, "`[SITE=]NAME` of a node that is down, has moved or lacks a disk")
	omitsKeyless := flags.Bool("skip-keyless-volumes", false, "give up the volumes whose key neither the backup nor a gateway has")
	acceptsIncomplete := flags.Bool("accept-incomplete", false, "restore although the backup or the gateways' name logs may lack names or other records")
	keepsPublicBuckets := flags.Bool("keep-public-buckets", false, "restore the public ACLs and policies of S3 buckets and objects; pass it only if none was withdrawn since the backup")
	_, _ = command.MarkFlagRequired("input"), command.MarkFlagRequired("deleted")
	return bindSettings(command, &settings, func(ctx context.Context, _ *slog.Logger) error {
		file, err := os.Open(*path)
		if err != nil {
			return err
		}
		defer file.Close()
		options := backup.RestoreOptions{File: file, SkippedStores: *skipped, OmitsKeylessVolumes: *omitsKeyless, AcceptsIncomplete: *acceptsIncomplete}
		options.KeepsPublicBuckets = *keepsPublicBuckets
		if options.Deleted, err = readObjectIDs(*deletedPath); err != nil {
			return fmt.Errorf("--deleted: %w", err)
		}
		for _, text := range *added {
			siteName, address, _ := strings.Cut(text, "=")
			store := backup.Store{Name: address}
			if store.Endpoint.Address = address; store.Endpoint.Site.UnmarshalText([]byte(siteName)) != nil || address == "" {
				return fmt.Errorf("--add-store is %q, expected a=HOST:PORT or b=HOST:PORT", text)
			}
			options.AddedStores = append(options.AddedStores, store)
		}
		return node.CallAsDirectory(settings, func(own, peer *rpc.DirectoryClient) error {
			options.Lost, options.Target = own, peer
			totals, err := backup.Restore(ctx, options)
			if site := own.Client.GetIdentity().Site; err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Restored %d keys and %d volumes into site %s. Now bootstrap and start the directory of site %s.\n",
					totals.KeyCount, totals.VolumeCount, site.GetPeer(), site)
				fmt.Fprintf(command.OutOrStdout(), "Stores read: %d. Stores skipped: %d. Volumes skipped for lack of a key: %d.\n",
					totals.ReadStoreCount, totals.SkippedStoreCount, totals.KeylessCount)
				printTableRowCount(command.OutOrStdout(), totals)
				printNameLogResult(command.OutOrStdout(), totals)
				for _, name := range totals.FormerlyPublicBuckets {
					fmt.Fprintf(command.OutOrStdout(), "Bucket %s was public, and is restored as private. If it is to be public, put its policy or ACL again, and for the ACLs of its objects delete its public access block.\n", name)
				}
				for gateway, problem := range totals.LogProblems {
					fmt.Fprintf(command.OutOrStdout(), "Warning: gateway %s: %s. Once both directories run, repeat the deletes and takedowns since the backup.\n", gateway, problem)
				}
				printUnlistedSite(command.OutOrStdout(), totals)
			}
			return err
		})
	})
}

func printNameLogResult(output io.Writer, totals backup.Totals) {
	if len(totals.NameLogProblems) > 0 {
		fmt.Fprintf(output, "Warning: S3 writes and deletes since the backup may be missing: %s.\n", strings.Join(totals.NameLogProblems, "; "))
	} else if totals.TableRowCount+totals.LoggedRowCount > 0 {
		fmt.Fprintf(output, "Replayed %d rows from the gateways' name logs, which have no gap since the backup.\n", totals.LoggedRowCount)
	}
}

func readObjectIDs(path string) ([]objectid.ID, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entries, err := transfer.ReadList(file)
	if err != nil {
		return nil, err
	}
	ids := make([]objectid.ID, len(entries))
	for index, entry := range entries {
		if ids[index], err = objectid.Parse(string(entry.ID)); err != nil {
			return nil, err
		}
	}
	return ids, nil
}
