package main

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cli/backup"
	"github.com/mipic/haystore/internal/format/tombstonefile"
)

// isBackupFile recognizes gzip, because a backup has a name of the operator's choice.
func isBackupFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = gzip.NewReader(file)
	return err == nil
}

// describeBackup verifies the backup, and prints no key.
func describeBackup(output io.Writer, path string) (sizeBytes int64, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	header, totals, err := backup.Describe(file)
	if err != nil {
		return 0, err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "cluster\t%s\nstarted\t%s\n", header.Cluster, header.StartedAt.Format(time.RFC3339))
	fmt.Fprintf(table, "keys\t%d\nvolumes\t%d\n\nSTORE\tSITE\tADDRESS\n", totals.KeyCount, totals.VolumeCount)
	for _, store := range header.Stores {
		fmt.Fprintf(table, "%s\t%s\t%s\n", store.Name, store.Endpoint.Site, store.Endpoint.Address)
	}
	sizeBytes, err = file.Seek(0, io.SeekCurrent)
	return sizeBytes, errors.Join(err, table.Flush(), backup.CheckComplete(header.Omissions))
}

// readTombstoneFile accepts a torn last frame, which a crash or a running store leaves.
func readTombstoneFile(path string) (_ tombstonefile.Contents, sizeBytes int64, _ error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return tombstonefile.Contents{}, 0, err
	}
	contents, err := tombstonefile.Parse(encoded)
	if errors.Is(err, tombstonefile.ErrTorn) {
		err = nil
	} else if err != nil {
		err = fmt.Errorf("%w (the store fetches the rest from the directory at its next start)", err)
	}
	return contents, int64(len(encoded)), err
}

// describeTombstoneFile prints the valid part of a damaged file before it returns the error.
func describeTombstoneFile(output io.Writer, path string, listsNeedles bool) error {
	contents, _, err := readTombstoneFile(path)
	if contents.Cluster == "" {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "cluster\t%s\n", contents.Cluster)
	fmt.Fprintf(table, "cursor\tversion %d of directory %#x\n\n", contents.Cursor.Version, contents.Cursor.Incarnation)
	fmt.Fprintln(table, "VOLUME\tSTATE\tDELETED")
	var entries []tombstonefile.Entry
	for _, id := range slices.Sorted(maps.Keys(contents.Volumes)) {
		entries = append(entries, contents.Volumes[id])
	}
	stateNames := [...]string{tombstonefile.Incomplete: "incomplete", tombstonefile.Complete: "complete", tombstonefile.Emptied: "emptied"}
	for _, entry := range append(entries, contents.Emptied...) {
		fmt.Fprintf(table, "%s\t%s\t%d", entry.Volume, stateNames[entry.State], entry.Tombstones.GetCardinality())
		if listsNeedles {
			fmt.Fprintf(table, " %v", slices.Collect(roaring.Values(entry.Tombstones)))
		}
		fmt.Fprintln(table)
	}
	return errors.Join(table.Flush(), err)
}
