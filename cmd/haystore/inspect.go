package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func newInspectCommand() *cobra.Command {
	var listsNeedles bool
	command := &cobra.Command{
		Use:   "inspect FILE|ID",
		Short: "Describe a volume file, a tombstone file, a backup or an object ID, offline",
		Long: `Describe a replica or fragment, given either of its files (.vol or .idx), a disk's "tombstones" file or a backup
of the directory, or decode an object ID.

It needs no running cluster and changes no file. It does not authenticate an ID, and a volume file does not record
which of its needles have been deleted.`,
		Example: "  haystore inspect --needles /data/disk0/volumes/0123456789abcdef-00000000000000a1.vol",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			output := command.OutOrStdout()
			if id, err := objectid.Parse(arguments[0]); err == nil {
				return describeID(output, id)
			}
			if filepath.Base(arguments[0]) == tombstonefile.Name {
				return describeTombstoneFile(output, arguments[0], listsNeedles)
			}
			if isBackupFile(arguments[0]) {
				_, err := describeBackup(output, arguments[0])
				return err
			}
			c, err := openShardOffline(arguments[0])
			if err != nil {
				return err
			}
			defer c.Close()
			if err := describeShard(output, c); err != nil || !listsNeedles {
				return err
			}
			return describeNeedles(output, c)
		},
	}
	command.Flags().BoolVar(&listsNeedles, "needles", false, "also list each needle's offset, length and header, or each tombstone")
	return command
}

// openShardOffline opens the shard that a data file or index file belongs to, without writing to either.
func openShardOffline(path string) (*volume.Shard, error) {
	name, suffix, isValid := volume.ParseFileName(filepath.Base(path))
	if !isValid || (suffix != volume.DataSuffix && suffix != volume.IndexSuffix) {
		return nil, fmt.Errorf("%s is not a volume file: expected a name of the form VOLUME-COPY%s or VOLUME-COPY%s", path, volume.DataSuffix, volume.IndexSuffix)
	}
	return volume.NewDisk(vfs.OS{}, filepath.Dir(path), volume.Options{ReadOnly: true}).Open(name)
}

func describeID(output io.Writer, id objectid.ID) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "volume\t%s (allocated in site %s)\n", id.Needle.Volume, id.Needle.Volume.GetIncarnation().GetSite())
	fmt.Fprintf(table, "sequence\t%d\n", id.Needle.Sequence)
	fmt.Fprintf(table, "size\t%s\n", describeByteCount(id.Size))
	fmt.Fprintf(table, "crc32c\t%08x\n", id.Checksum)
	fmt.Fprintf(table, "media type\t%s\n", describeMediaType(id.MediaCode, id.GetSectionLength()))
	fmt.Fprintf(table, "tenant ID\t%d\n", id.Tenant)
	fmt.Fprintf(table, "manifest\t%t\n", id.IsManifest)
	if id.ExpiresUnix != 0 {
		fmt.Fprintf(table, "expires\t%s\n", time.Unix(int64(id.ExpiresUnix), 0).UTC().Format(time.RFC3339))
	}
	return table.Flush()
}

func describeShard(output io.Writer, c *volume.Shard) error {
	info, state := c.GetInfo(), c.GetState()
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "volume\t%s\ncopy\t%s\n", info.Volume, info.Shard)
	switch {
	case info.WriteReplica:
		fmt.Fprintln(table, "form\toriginal replica")
	case info.Form == cluster.Replica:
		fmt.Fprintln(table, "form\treplica")
	case info.Form == cluster.DataFragment:
		fmt.Fprintf(table, "form\tdata fragment %d of stripe %s, with bounds %v\n", info.Fragment, info.Stripe.ID, info.Stripe.ListBounds())
	default:
		fmt.Fprintf(table, "form\tparity fragment %d of stripe %s, with bounds %v\n", info.Fragment, info.Stripe.ID, info.Stripe.ListBounds())
	}
	fmt.Fprintf(table, "generation\t%d\n", info.Generation)
	fmt.Fprintf(table, "needles\t[%d, %d): %d dropped, %d known to be bad\n", state.First, state.End, state.DroppedCount, state.BadCount)
	fmt.Fprintf(table, "record area\t%s\n", describeByteCount(state.AreaBytes))
	if info.Form != cluster.ParityFragment {
		fmt.Fprintf(table, "index\t%s\n", describeByteCount(int64(c.GetIndex().GetEncodedSize())))
	}
	return table.Flush()
}

// describeNeedles uses fixed column widths, so that it can stream millions of rows.
func describeNeedles(output io.Writer, c *volume.Shard) error {
	const rowFormat = "%10v %13v %9v  %s\n"
	fmt.Fprintf(output, "\n"+rowFormat, "SEQUENCE", "OFFSET", "LENGTH", "HEADER")
	if c.GetInfo().Form != cluster.ParityFragment {
		for sequence, extent := range c.GetIndex().IterateFrom(0) {
			fmt.Fprintf(output, rowFormat, sequence, extent.Offset, extent.Length, describeHeader(c, sequence))
		}
		return nil
	}
	indexes, err := c.LoadStripeIndexes()
	if err != nil {
		return err
	}
	for fragment, fragmentIndex := range indexes {
		for sequence, extent := range fragmentIndex.IterateFrom(0) {
			fmt.Fprintf(output, rowFormat, sequence, extent.Offset, extent.Length, "in data fragment "+strconv.Itoa(fragment))
		}
	}
	return nil
}

func describeHeader(c *volume.Shard, sequence cluster.Sequence) string {
	data, err := c.ReadNeedle(sequence, 0, needle.HeaderSize)
	if errors.Is(err, volume.ErrDropped) {
		return "dropped"
	} else if err != nil {
		return err.Error()
	}
	defer data.Release()
	header, err := needle.ParseHeader(data.Bytes, c.GetInfo().Salt)
	if err != nil {
		return err.Error()
	}
	kindNames := [...]string{needle.KindObject: "object", needle.KindManifest: "manifest", needle.KindPart: "part"}
	return fmt.Sprintf("%s size=%d crc32c=%08x uploaded=%s type=%s", kindNames[header.Kind], header.ObjectSize, header.ObjectChecksum,
		time.UnixMilli(header.UploadUnixMilli).UTC().Format(time.RFC3339), describeMediaType(header.MediaCode, header.Layout.MediaTypeLength))
}

func describeMediaType(code uint8, storedLength int) string {
	if code == 0 || storedLength > 0 {
		return fmt.Sprintf("(%d bytes in the record)", storedLength)
	}
	if code == objectid.NamedMediaCode {
		return "(in the name table)"
	}
	return objectid.GetMediaType(code)
}

func describeByteCount(count int64) string {
	return fmt.Sprintf("%d bytes (%s)", count, humanize.IBytes(uint64(count)))
}
