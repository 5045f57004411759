package restorelog

import (
	"bytes"
	"log/slog"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

var sampleEntry = Entry{
	Time: time.Unix(1_700_000_000, 0).UTC(), TokenName: "job", Status: http.StatusNoContent,
	Object: objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: 2}, MediaCode: 1}.FormatUnsigned(),
}

// readLogFile returns the entries of a log whose only file has content.
func readLogFile(t *testing.T, content []byte) (entries []Entry, _ error) {
	log := New(vfs.NewMemory(), "/", slog.New(slog.DiscardHandler))
	require.NoError(t, vfs.CreateDirectories(log.fileSystem, log.directory))
	require.NoError(t, vfs.WriteFileAtomically(log.fileSystem, filepath.Join(log.directory, getLogName(sampleEntry.Time)), content))
	_, err := log.visitEntries(protocol.ListDeletesRequest{BeforeUnixMilli: math.MaxInt64}, func(entry Entry, _ objectid.ID) {
		entries = append(entries, entry)
	})
	return entries, err
}

func TestLogReportsEachBitFlipAndReturnsNoAlteredEntry(t *testing.T) {
	link := Entry{Time: sampleEntry.Time, Object: sampleEntry.Object, CopyOf: cluster.NeedleKey{Volume: 3, Sequence: 4}}
	content := appendEntry(appendEntry(appendEntry(nil, sampleEntry), link), sampleEntry)
	for bitIndex := range 8 * len(content) {
		corrupted := slices.Clone(content)
		corrupted[bitIndex/8] ^= 1 << (bitIndex % 8)
		entries, err := readLogFile(t, corrupted)
		require.NotEmpty(t, entries, "%q", corrupted)
		require.Subset(t, []Entry{sampleEntry, link}, entries, "%q", corrupted)
		require.ErrorIs(t, err, ErrIncomplete, "%q", corrupted)
	}
}

func TestTornWriteIsNotReportedAsCorruption(t *testing.T) {
	line := appendEntry(nil, sampleEntry)
	for length := range len(line) - 1 {
		for _, suffix := range []string{"", "\x00\x00", "\n", "\x00\x00\n"} {
			entries, err := readLogFile(t, slices.Concat(line, line[:length], []byte(suffix)))
			require.NoError(t, err, "length %d, suffix %q", length, suffix)
			require.Equal(t, []Entry{sampleEntry}, entries)
		}
	}
	_, err := readLogFile(t, bytes.TrimSpace(line))
	require.NoError(t, err)
}

func TestLogReadsPinnedLinesWithAndWithoutAChecksum(t *testing.T) {
	fields := `{"time":"2023-11-14T22:13:20Z","object":"` + sampleEntry.Object + `","token":"job","client":"","request_id":"","status":204`
	line := fields + `,"crc":"04d1a4fa"}` + "\n"
	require.Equal(t, line, string(appendEntry(nil, sampleEntry)))
	entries, err := readLogFile(t, []byte(fields+"}\n"+line))
	require.NoError(t, err)
	require.Equal(t, []Entry{sampleEntry, sampleEntry}, entries)
}
