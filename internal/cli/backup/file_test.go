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

	_, _, err = readPages(compressText(strings.Replace(version1, `"Version":1`, `"Version":2`, 1)))
	require.ErrorContains(t, err, "format version 2")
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

func FuzzReadFile(f *testing.F) {
	f.Add(version1)
	f.Fuzz(func(t *testing.T, text string) {
		if header, _, err := readPages(compressText(text)); err == nil {
			require.Equal(t, formatVersion, header.Version)
		}
	})
}
