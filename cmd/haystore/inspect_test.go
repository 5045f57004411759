package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func runOfflineCommand(t *testing.T, arguments ...string) (string, error) {
	var output strings.Builder
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs(arguments)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

// createVolumeFiles builds a data fragment of one dropped and one live needle, and a parity fragment.
// It returns the paths of their files without the suffix.
func createVolumeFiles(t *testing.T, directory string) (dataStem, parityStem string) {
	require.NoError(t, vfs.CreateDirectories(vfs.OS{}, directory))
	disk := volume.NewDisk(vfs.OS{}, directory, volume.Options{})
	info := cluster.ShardInfo{Volume: 7, Shard: 1, Salt: 3, Form: cluster.DataFragment, Stripe: cluster.Stripe{ID: 9, Bounds: cluster.StripeBounds{0, 2, 2, 2, 2}}}
	record := needletest.BuildRecord(cluster.NeedleKey{Volume: 7, Sequence: 1}, 3, []byte("123456789"))
	builder, err := disk.NewBuilder(t.Context(), info, 0, nil)
	require.NoError(t, err)
	offsets := index.NewBuilder(0)
	_, err = builder.Write(record)
	require.NoError(t, errors.Join(err, offsets.Append(0), offsets.Append(int64(len(record)))))
	builder.SetIndexes(offsets.Finish())
	fragment, err := builder.Commit()
	require.NoError(t, err)

	info.Shard, info.Form, info.Fragment = 2, cluster.ParityFragment, 4
	builder, err = disk.NewBuilder(t.Context(), info, 0, nil)
	require.NoError(t, err)
	_, err = builder.Write(record)
	require.NoError(t, err)
	empty := index.NewBuilder(2).Finish()
	builder.SetIndexes(fragment.GetIndex(), empty, empty, empty)
	_, err = builder.Commit()
	require.NoError(t, err)
	return filepath.Join(directory, volume.Name{Volume: 7, Shard: 1}.String()), filepath.Join(directory, volume.Name{Volume: 7, Shard: 2}.String())
}

func createTombstoneFile(t *testing.T, directory string) string {
	file, _, err := tombstonefile.Open(vfs.OS{}, directory, "c1")
	require.NoError(t, err)
	defer file.Close()
	entry := tombstonefile.Entry{Volume: 7, State: tombstonefile.Complete, Tombstones: roaring.BitmapOf(1, 41)}
	require.NoError(t, file.Rewrite(tombstonefile.Frame{Cursor: metadata.Cursor{Incarnation: 5, Version: 9}, Entries: []tombstonefile.Entry{entry}}))
	return filepath.Join(directory, tombstonefile.Name)
}

func TestInspectDescribesFilesAndIDs(t *testing.T) {
	dataStem, parityStem := createVolumeFiles(t, t.TempDir())
	id := objectid.ID{Needle: cluster.NeedleKey{Volume: 7, Sequence: 41}, Size: 2048, MediaCode: objectid.FindMediaCode("image/png")}
	for argument, expected := range map[string][]string{
		dataStem + ".vol":                   {"data fragment 0", "[0, 2): 1 dropped", "object size=9 crc32c=e3069283"},
		dataStem + ".idx":                   {"data fragment 0"},
		parityStem + ".vol":                 {"parity fragment 4", "512  in data fragment 0"},
		createTombstoneFile(t, t.TempDir()): {"version 9 of directory 0x5", "0000000000000007  complete  2 [1 41]"},
		id.String():                         {"0000000000000007", "41", "2048 bytes", "image/png"},
	} {
		output, err := runOfflineCommand(t, "inspect", "--needles", argument)
		require.NoError(t, err)
		for _, text := range expected {
			require.Contains(t, output, text)
		}
	}
	_, err := runOfflineCommand(t, "inspect", "photo.jpg")
	require.ErrorContains(t, err, "not a volume file")
}

func TestVerifyReportsDamageAndChangesNothing(t *testing.T) {
	root := t.TempDir()
	_, err := runOfflineCommand(t, "verify", root)
	require.ErrorContains(t, err, "found no volume files")
	dataStem, parityStem := createVolumeFiles(t, filepath.Join(root, "disk", "volumes"))
	tombstonePath := createTombstoneFile(t, filepath.Join(root, "disk"))
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(root, link))

	for _, damage := range []struct {
		path     string
		offset   int
		expected string
	}{
		{dataStem + ".vol", 10, "superblock has a checksum mismatch"},
		{dataStem + ".vol", 4096 + 50, "bad needles (1 in all): [1]"},
		{dataStem + ".idx", 150, "index file has a checksum mismatch"},
		{parityStem + ".vol", 4096, "bad parity ranges (1 in all)"},
		{parityStem + ".vol", 4096 + 530, "index 0 in the trailer"},
		{tombstonePath, 40, "frame has checksum"},
	} {
		output, err := runOfflineCommand(t, "verify", link)
		require.NoError(t, err)
		require.Contains(t, output, "in 3 files")

		contents, err := os.ReadFile(damage.path)
		require.NoError(t, err)
		contents[damage.offset] ^= 1
		require.NoError(t, os.WriteFile(damage.path, contents, 0o600))
		output, err = runOfflineCommand(t, "verify", root, damage.path)
		require.EqualError(t, err, "1 of 3 files are damaged")
		require.Contains(t, output, damage.expected)
		after, err := os.ReadFile(damage.path)
		require.NoError(t, err)
		require.Equal(t, contents, after)

		contents[damage.offset] ^= 1
		require.NoError(t, os.WriteFile(damage.path, contents, 0o600))
	}
}
