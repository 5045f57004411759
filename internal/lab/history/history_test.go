package history

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const pinnedLine = `{"version":2,"kind":"upload","start":"2027-01-01T00:00:01Z","end":"2027-01-01T00:00:02Z","url":"gateway","id":"volume-object",` +
	`"content":{"seed":4,"size":1000},"reply":{"status":201,"etag":"\"tag\"","digest":14523856875412897927}}` + "\n"

func TestFilesOfSeveralMachinesMerge(t *testing.T) {
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	require.NoError(t, os.WriteFile(first, []byte(pinnedLine+pinnedLine[:30]), 0o600))
	file, err := os.Create(second)
	require.NoError(t, err)
	recorder := Recorder{File: file}
	recorder.Record(newCorrectRead(3))
	recorder.Record(newRefusedUpload(0, 1))
	require.NoError(t, file.Close())

	events, err := LoadFiles(first, second)
	require.NoError(t, err)
	pinned := modifyEvent(newUpload(1, 2), func(e *Event) { e.Reply = Reply{Status: 201, ETag: `"tag"`, Digest: e.Reply.Digest} })
	require.Equal(t, []Event{newRefusedUpload(0, 1), pinned, newCorrectRead(3)}, events)

	require.NoError(t, os.WriteFile(first, []byte(`{"version":1}`+"\n"), 0o600))
	_, err = LoadFiles(first)
	require.ErrorContains(t, err, "line 1: format version is 1")
}

func TestFileMayBeTornOnlyAfterItsLastSync(t *testing.T) {
	const torn = pinnedLine + "{\x00\x00\n" + pinnedLine
	events, err := appendEvents(nil, bufio.NewReader(bytes.NewBufferString(torn)))
	require.NoError(t, err)
	require.Len(t, events, 1)
	_, err = appendEvents(nil, bufio.NewReader(bytes.NewBufferString(torn+`{"version":2,"kind":"delete"}`+"\n")))
	require.ErrorContains(t, err, "line 2 is corrupt")
}

func TestContentRangeMatchesWholeContent(t *testing.T) {
	whole, err := io.ReadAll(testContent.NewReader(0, 1000))
	require.NoError(t, err)
	part, err := io.ReadAll(testContent.NewReader(37, 500))
	require.NoError(t, err)
	require.Equal(t, whole[37:537], part)
}

func FuzzAppendEvents(f *testing.F) {
	f.Add([]byte(pinnedLine))
	f.Fuzz(func(_ *testing.T, content []byte) {
		_, _ = appendEvents(nil, bufio.NewReader(bytes.NewReader(content)))
	})
}
