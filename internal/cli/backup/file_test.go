package backup

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// version1 is a backup as the first release wrote it. Every later build must read it alike.
const version1 = `{"Version":1,"Cluster":"c1","StartedAt":"2027-01-06T07:00:00Z",
"Keys":[{"Site":"b","Secret":[1,2,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0]}],
"Stores":[{"Name":"n","Endpoint":{"Site":"b","Address":"n:1"}}]}
{"Volumes":[{"Volume":{"ID":18446744073709551615,"Salt":7,"WriterNode":"w","WriterProcess":2,
"Originals":[[{"Copy":3,"Disk":4,"Node":"n","Process":5},{}],[{},{}]],"CreatedUnix":6},"Spare":true,"Sealed":true,"FinalLength":9}],
"Tombstones":[{"Volume":1,"Bitmap":"AQI="}]}
`

var samplePage = metadata.SyncRecords{
	Volumes: []metadata.VolumeSyncRecord{{Spare: true, Sealed: true, FinalLength: 9, Volume: cluster.Volume{
		ID: 1<<64 - 1, Salt: 7, WriterNode: "w", WriterProcess: 2, CreatedUnix: 6, WriteReplicas: [2][2]cluster.WriteReplica{{{Shard: 3, Disk: 4, Node: "n", Process: 5}}},
	}}},
	Tombstones: []metadata.TombstoneSet{{Volume: 1, Bitmap: []byte{1, 2}}},
}

func compressText(text string) io.Reader {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write([]byte(text))
	_ = compressor.Close()
	return &compressed
}

func readPages(input io.Reader) (header Header, pages []metadata.SyncRecords, err error) {
	header, err = readFile(input, func(syncRecords metadata.SyncRecords) error {
		pages = append(pages, syncRecords)
		return nil
	})
	return header, pages, err
}

func TestVersion1IsPinned(t *testing.T) {
	header, pages, err := readPages(compressText(version1))
	require.NoError(t, err)
	require.Equal(t, "c1", header.Cluster)
	require.Equal(t, []cluster.Key{{Site: cluster.SiteB, Secret: [32]byte{1, 2}}}, header.Keys)
	require.Equal(t, []Store{{Name: "n", Endpoint: cluster.Endpoint{Site: cluster.SiteB, Address: "n:1"}}}, header.Stores)
	require.Equal(t, []metadata.SyncRecords{samplePage}, pages)

	_, _, err = readPages(compressText(strings.Replace(version1, `"Version":1`, `"Version":3`, 1)))
	require.ErrorContains(t, err, "format version 3")
}

func TestDamageIsNeverMistakenForAnotherBackup(t *testing.T) {
	var file bytes.Buffer
	require.NoError(t, writeFile(&file, Header{Cluster: "c1"}, func(writePage func(metadata.SyncRecords) error) error {
		return errors.Join(writePage(samplePage), writePage(samplePage))
	}))
	expectedHeader, expectedPages, err := readPages(bytes.NewReader(file.Bytes()))
	require.NoError(t, err)
	require.Equal(t, []metadata.SyncRecords{samplePage, samplePage}, expectedPages)
	for offset := range file.Len() {
		_, _, err := readPages(bytes.NewReader(file.Bytes()[:offset]))
		require.Error(t, err, "truncated to %d bytes", offset)

		damaged := slices.Clone(file.Bytes())
		damaged[offset] ^= 1
		// Some bytes of the gzip header carry no meaning.
		if header, pages, err := readPages(bytes.NewReader(damaged)); err == nil {
			require.Equal(t, expectedHeader, header)
			require.Equal(t, expectedPages, pages)
		}
	}
}

// encodeMembers returns a backup without rows, and its lengths after the records and after the names.
func encodeMembers(t *testing.T, version cluster.Version, omissions ...string) (file []byte, recordsEnd, namesEnd int) {
	var output bytes.Buffer
	require.NoError(t, writeFile(&output, Header{ClusterVersion: version}, func(func(metadata.SyncRecords) error) error { return nil }))
	recordsEnd = output.Len()
	err := (&nameWriter{output: &output}).writePage(protocol.TableBackupPage{})
	namesEnd = output.Len()
	require.NoError(t, errors.Join(err, AppendEnd(&output, omissions)))
	return output.Bytes(), recordsEnd, namesEnd
}

func TestEarlierBuildsReadABackupOnlyUntilClusterVersion5(t *testing.T) {
	for version, expected := range map[cluster.Version]int{cluster.Version4: 1, cluster.Version5: 2} {
		file, _, _ := encodeMembers(t, version)
		header, _, err := Describe(bytes.NewReader(file))
		require.NoError(t, errors.Join(err, CheckComplete(header.Omissions)))
		require.Equal(t, expected, header.Version)
	}
}

func TestIncompleteBackupIsNotRestoredWithoutTheFlag(t *testing.T) {
	for _, version := range []cluster.Version{cluster.Version4, cluster.Version5} {
		file, _, _ := encodeMembers(t, version, "it may lack names")
		_, err := Restore(t.Context(), RestoreOptions{File: bytes.NewReader(file)})
		require.ErrorContains(t, err, "incomplete: it may lack names")
	}
}

func TestBackupThatEndsAfterAGzipMemberIsIncomplete(t *testing.T) {
	checkFile := func(file []byte) error {
		header, _, err := Describe(bytes.NewReader(file))
		return errors.Join(err, CheckComplete(header.Omissions))
	}
	file, _, _ := encodeMembers(t, cluster.Version5)
	for length := range file {
		require.Error(t, checkFile(file[:length]), "truncated to %d bytes", length)
	}
	file, recordsEnd, namesEnd := encodeMembers(t, cluster.Version4)
	require.ErrorContains(t, checkFile(file[:recordsEnd]), "lacks names", "as a build for cluster version 3 writes it")
	require.NoError(t, checkFile(file[:namesEnd]), "as a build for cluster version 4 writes it")
	file, recordsEnd, _ = encodeMembers(t, cluster.Version3)
	require.NoError(t, checkFile(file[:recordsEnd]))
}

func TestDiskWithoutANameTableGivesAnError(t *testing.T) {
	_, err := AppendNamesFromDisk([]string{t.TempDir()}, io.Discard)
	require.ErrorContains(t, err, "no copy of the name table")
}

func FuzzReadFile(f *testing.F) {
	f.Add(version1)
	f.Fuzz(func(t *testing.T, text string) {
		if header, _, err := readPages(compressText(text)); err == nil {
			require.Contains(t, []int{formatVersion1, formatVersion}, header.Version)
		}
	})
}
