package harness

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/lab/history"
)

func TestMain(m *testing.M) { RunTests(m) }

func TestDiskChecksFindEachKindOfDamage(t *testing.T) {
	// Only a running directory tells the third replica of an open volume from a surplus one.
	c := StartCluster(t, Options{NodesPerSite: 7, Settings: []string{"directory.write_replicas_per_site=2"}})
	url, shell := c.Sites[0].Nodes[0].URL, c.GetShell()
	converted, erased := c.UploadObject(url, 300_000), c.UploadObject(url, 1000)
	c.DeleteObject(url, erased)
	shell.ConvertAll()
	shell.RunCommand("admin", "compact", "--all", "--purge-trash", "--wait")
	replicated, large := c.UploadObject(url, 300_000), c.UploadObject(url, 17<<20)
	shell.RunCommand("admin", "seal", "--all", "--wait")
	c.WaitUntilPurged()
	c.KillProcesses(c.ListProcesses()...)

	shards, _, err := c.listShards()
	require.NoError(t, err)
	index, err := indexContents(shards)
	require.NoError(t, err)
	readPrefix := func(upload history.Event) []byte {
		prefix, _ := io.ReadAll(upload.Content.NewReader(0, 16))
		return prefix
	}
	findFiles := func(upload history.Event) []shardFile {
		return index[siteContent{"a", contentPrefix(readPrefix(upload))}]
	}
	replicas, fragments := shards[siteVolume{"a", c.parseID(replicated).Needle.Volume}], shards[siteVolume{"a", c.parseID(converted).Needle.Volume}]
	parity := fragments[slices.IndexFunc(fragments, func(file shardFile) bool {
		info, err := verifyShard(t.Context(), file, nil)
		return err == nil && info.Fragment == 4
	})]
	otherNode := fragments[slices.IndexFunc(fragments, func(file shardFile) bool { return file.node != replicas[0].node && file.node != replicas[1].node })]

	// Each kind of damage is reverted at the end of its subtest.
	transferFiles := func(t *testing.T, transfer func(source, destination string) error, directory string, files ...shardFile) {
		for _, file := range files {
			for _, source := range ListMatches(t, file.directory, file.name.String()+".*") {
				destination := filepath.Join(directory, filepath.Base(source))
				require.NoError(t, transfer(source, destination))
				t.Cleanup(func() { _ = os.Remove(source); require.NoError(t, os.Rename(destination, source)) })
			}
		}
	}
	remove := func(files ...shardFile) func(*testing.T) {
		// A rename needs the cluster's file system.
		return func(t *testing.T) { transferFiles(t, os.Rename, c.Directory, files...) }
	}
	modify := func(file shardFile, change func([]byte) []byte) func(*testing.T) {
		return func(t *testing.T) {
			data := ReadFileContent(t, file.getPath())
			require.NoError(t, os.WriteFile(file.getPath(), change(slices.Clone(data)), 0o600))
			t.Cleanup(func() { require.NoError(t, os.WriteFile(file.getPath(), data, 0o600)) })
		}
	}
	corrupt := func(file shardFile, upload history.Event) func(*testing.T) {
		return modify(file, func(data []byte) []byte { data[bytes.Index(data, readPrefix(upload))+200_000] ^= 1; return data })
	}
	checkRedundancy := func() error { _, err := c.checkRedundancy(map[string]bool{}); return err }
	for name, test := range map[string]struct {
		damage       func(*testing.T)
		check        func() error
		expectedText string
	}{
		"no replica":        {remove(replicas...), checkRedundancy, "has no copy"},
		"one replica":       {remove(replicas[0]), checkRedundancy, "expected 2"},
		"five fragments":    {remove(parity), checkRedundancy, "expected 6"},
		"surplus replica":   {func(t *testing.T) { transferFiles(t, os.Link, otherNode.directory, replicas[0]) }, checkRedundancy, "expected 2"},
		"shared machine":    {func(t *testing.T) { transferFiles(t, os.Rename, replicas[1].directory, replicas[0]) }, checkRedundancy, "holds two copies"},
		"corrupt needle":    {corrupt(replicas[0], replicated), checkRedundancy, "is corrupt"},
		"truncated replica": {modify(replicas[0], func(data []byte) []byte { return data[:4096] }), checkRedundancy, "on " + replicas[0].node},
		"corrupt parity":    {modify(parity, func(data []byte) []byte { data[5000] ^= 1; return data }), checkRedundancy, "parity blocks are bad"},
		"repeated fragment": {func(t *testing.T) {
			remove(fragments[0])(t)
			transferFiles(t, os.Link, fragments[0].directory, fragments[1])
		}, checkRedundancy, "fragments of one stripe"},
		"index without data": {func(t *testing.T) {
			path := filepath.Join(otherNode.directory, replicas[0].name.String()+volume.IndexSuffix)
			require.NoError(t, os.WriteFile(path, nil, 0o600))
			t.Cleanup(func() { require.NoError(t, os.Remove(path)) })
		}, checkRedundancy, "partial files"},
		"one replica of a part": {remove(findFiles(large)[1:]...), c.checkContents, large.ID + " only in"},
		"corrupt part":          {corrupt(findFiles(large)[0], large), c.verifyChecksums, "DAMAGED"},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, test.check())
			test.damage(t)
			require.ErrorContains(t, test.check(), test.expectedText)
		})
	}
	c.Client.Recorder.Record(history.Event{Kind: history.Delete, ID: converted.ID, End: converted.End, Reply: history.Reply{Status: 204}})
	require.ErrorContains(t, c.checkContents(), converted.ID+" is still in")
}
