package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/testing/fakegateway"
)

// clientFixture runs client commands in an empty working directory against an in-memory gateway.
type clientFixture struct {
	*fakegateway.Cluster
	t *testing.T
}

func startClientFixture(t *testing.T) clientFixture {
	cluster := fakegateway.Start(t, 1)
	t.Chdir(t.TempDir())
	t.Setenv("HAYSTORE_CLUSTER", "")
	t.Setenv("HAYSTORE_URL", cluster.Gateways[0].URL)
	t.Setenv("HAYSTORE_TOKEN", fakegateway.Token)
	return clientFixture{cluster, t}
}

func (f clientFixture) runCommand(input string, arguments ...string) (output, messages string, err error) {
	var stdout, stderr bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(strings.NewReader(input))
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	err = root.ExecuteContext(f.t.Context())
	return stdout.String(), stderr.String(), err
}

func (f clientFixture) requireSuccess(input string, arguments ...string) string {
	output, messages, err := f.runCommand(input, arguments...)
	require.NoError(f.t, err, messages)
	return strings.TrimSpace(output)
}

func (f clientFixture) requireCounts(expectedUploadCount, expectedLiveCount int) {
	uploadCount, liveCount := f.CountObjects()
	require.Equal(f.t, []int{expectedUploadCount, expectedLiveCount}, []int{uploadCount, liveCount})
}

func (f clientFixture) writeTree(root string, files map[string]string) {
	for name, content := range files {
		require.NoError(f.t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755))
		require.NoError(f.t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o644))
	}
}

func (f clientFixture) readTree(root string) map[string]string {
	files := map[string]string{}
	require.NoError(f.t, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = os.ReadFile(filepath.Join(root, name))
			files[name] = string(content)
		}
		return err
	}))
	return files
}

func TestSingleObjectRoundTrip(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree(".", map[string]string{"clip.MOV": "clip", "copy": "old"})
	id := f.requireSuccess("", "put", "clip.MOV")
	url := f.Gateways[0].URL + "/v1/objects/" + id
	response, err := http.Head(url)
	require.NoError(t, err)
	response.Body.Close()
	require.Equal(t, "video/quicktime", response.Header.Get("Content-Type"))
	f.requireSuccess("", "get", url+".mov", "-o", "copy")
	require.Equal(t, map[string]string{"clip.MOV": "clip", "copy": "clip"}, f.readTree("."))
	require.Equal(t, "piped", f.requireSuccess("", "get", f.requireSuccess("piped", "put", "-")))

	f.requireSuccess("", "delete", id)
	_, _, err = f.runCommand("", "get", id)
	require.ErrorContains(t, err, "404")
}

func TestTreeRoundTripKeepsUnusualNames(t *testing.T) {
	f := startClientFixture(t)
	files := map[string]string{fakegateway.FormatID(9, nil) + ".jpg": "named like an ID", "empty": ""}
	for _, name := range []string{"a/b/c.jpg", "a,b;c", `"quoted"`, " padded ", "#1", "=1+1", "é猫", "id", strings.Repeat("n", 255)} {
		files[name] = "content of " + name
	}
	f.writeTree("tree", files)
	require.NoError(t, os.Symlink("empty", "tree/link"))
	t.Chdir("tree")
	f.requireSuccess("", "put", ".", "--manifest", "manifest.csv")
	f.requireSuccess("", "get", "manifest.csv", "-d", "../restored")
	require.Equal(t, files, f.readTree("../restored"))

	f.requireSuccess("", "put", ".", "--manifest", "manifest.csv")
	f.requireSuccess("", "delete", "manifest.csv", "--dry-run")
	f.requireCounts(len(files), len(files))
	f.requireSuccess("", "delete", "manifest.csv")
	f.requireCounts(len(files), 0)
}

func TestPutResumesAndUploadsOnlyWhatIsMissing(t *testing.T) {
	f := startClientFixture(t)
	files := map[string]string{}
	for index := range 10 {
		files[strconv.Itoa(index)] = "first"
	}
	f.writeTree("tree", files)
	put := []string{"put", "tree", "-m", "manifest.csv", "-p", "1"}
	var requestCount atomic.Int64
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if requestCount.Add(1) > 4 {
			r.Header.Del("Authorization")
		}
		next.ServeHTTP(w, r)
	})
	_, _, err := f.runCommand("", put...)
	require.ErrorContains(t, err, "401")
	require.EqualValues(t, 5, requestCount.Load(), "a rejected token ends the batch")

	f.SetInterceptor(nil)
	f.writeTree(".", map[string]string{"manifest.csv": f.readTree(".")["manifest.csv"] + "tree/4,00000000"})
	f.requireSuccess("", put...)
	f.requireCounts(10, 10)

	files["3"] = "other"
	f.writeTree("tree", files)
	f.requireSuccess("", "delete", fakegateway.FormatID(0, []byte("first")))
	f.requireSuccess("", put...)
	f.requireCounts(12, 11)
	f.requireSuccess("", "get", "manifest.csv", "-d", "restored")
	require.Equal(t, files, f.readTree("restored/tree"))
	f.requireSuccess("", "delete", "manifest.csv")
	f.requireCounts(12, 0)
}

func TestPutRefusesUnsafeArguments(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree(".", map[string]string{"a/x": "1", "b/x": "2", "notes.txt": "not a manifest"})
	_, _, err := f.runCommand("", "put", "a", "-m", "notes.txt")
	require.ErrorContains(t, err, "cannot append")
	t.Chdir("a")
	_, _, err = f.runCommand("", "put", "x", "../b/x")
	require.ErrorContains(t, err, "would both be")
	f.requireCounts(0, 0)
}

func TestGetStaysInItsOutputDirectory(t *testing.T) {
	f := startClientFixture(t)
	id := f.requireSuccess("new", "put", "-")
	original := map[string]string{"outside/file": "old", "output/existing": "old"}
	f.writeTree(".", original)
	require.NoError(t, os.Symlink("../outside", "output/directory-link"))
	require.NoError(t, os.Symlink("../outside/file", "output/file-link"))
	absolute, err := filepath.Abs("outside/file")
	require.NoError(t, err)
	for _, name := range []string{"../outside/file", "a/../../outside/new", absolute, "directory-link/file", "directory-link/a/b", "."} {
		_, _, err := f.runCommand(name+","+id, "get", "-", "-d", "output", "--overwrite")
		require.Error(t, err, name)
	}
	_, _, err = f.runCommand("existing,"+id, "get", "-", "-d", "output")
	require.ErrorContains(t, err, "--overwrite")
	require.Equal(t, original, f.readTree("."))

	f.requireSuccess("existing,"+id+"\nfile-link,"+id, "get", "-", "-d", "output", "--overwrite")
	require.Equal(t, map[string]string{"outside/file": "old", "output/existing": "new", "output/file-link": "new"}, f.readTree("."))
}

func TestGetLeavesNoPartialFile(t *testing.T) {
	f := startClientFixture(t)
	id := f.requireSuccess(strings.Repeat("x", 1<<20), "put", "-")
	f.writeTree(".", map[string]string{"existing": "old"})
	f.SetInterceptor(fakegateway.AlterResponse(func(r *httptest.ResponseRecorder) { r.Body.Bytes()[0] ^= 1 }))
	for _, name := range []string{"new", "existing"} {
		_, _, err := f.runCommand("", "get", id, "-o", name)
		require.ErrorContains(t, err, "checksum mismatch")
	}
	require.Equal(t, map[string]string{"existing": "old"}, f.readTree("."))
}

func TestDeleteReportsEachFailure(t *testing.T) {
	f := startClientFixture(t)
	id, unissued := f.requireSuccess("content", "put", "-"), fakegateway.FormatID(7, nil)
	_, _, err := f.runCommand(id+"\n"+id[:50]+"\n", "delete", "-")
	require.ErrorContains(t, err, "line 2")
	f.requireCounts(1, 1)
	_, messages, err := f.runCommand("", "delete", unissued, id)
	require.ErrorContains(t, err, "1 of 2")
	require.Contains(t, messages, unissued)
	f.requireCounts(1, 0)
}

func TestBenchFailsOnAWrongAnswer(t *testing.T) {
	f := startClientFixture(t)
	arguments := []string{"bench", "--preload", "10", "--warmup", "0", "--duration", "300ms", "--rate", "200", "-o", "result.json"}
	require.Contains(t, f.requireSuccess("", append(arguments, "--read-back")...), "wrong answers  0")
	f.SetInterceptor(fakegateway.AlterResponse(func(r *httptest.ResponseRecorder) { r.Body.Bytes()[0] ^= 1 }))
	_, _, err := f.runCommand("", arguments...)
	require.ErrorIs(t, err, bench.ErrWrongAnswer)
	_, _, err = f.runCommand("", "bench", "merge", "result.json")
	require.ErrorIs(t, err, bench.ErrWrongAnswer)
}

// appendChecksum returns text with its CRC32C appended. All such strings have the same CRC32C.
func appendChecksum(text string) string {
	return string(binary.LittleEndian.AppendUint32([]byte(text), crc32.Checksum([]byte(text), crc32.MakeTable(crc32.Castagnoli))))
}

func TestChangedFileWithTheSameChecksumIsTransferred(t *testing.T) {
	f := startClientFixture(t)
	first, second := appendChecksum("first"), appendChecksum("other")
	require.Equal(t, fakegateway.FormatID(0, []byte(first)), fakegateway.FormatID(0, []byte(second)))
	for index, content := range []string{first, second} {
		f.writeTree("tree", map[string]string{"file": content})
		f.requireSuccess("", "put", "tree", "-m", "manifest.csv")
		f.requireCounts(index+1, index+1)
		f.requireSuccess("", "get", "manifest.csv", "-d", "restored", "--overwrite")
		require.Equal(t, content, f.readTree("restored")["tree/file"])
	}
}

func TestPutDiscardsAFileThatChangesDuringItsUpload(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree(".", map[string]string{"clip.ts": "start"})
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		next.ServeHTTP(w, r)
		f.writeTree(".", map[string]string{"clip.ts": "start and end"})
	})
	_, _, err := f.runCommand("", "put", "clip.ts")
	require.ErrorContains(t, err, "changed during its upload")
	f.requireCounts(1, 0)
}

func TestInterruptedPutRecordsWhatItStored(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree("tree", map[string]string{"a": "1", "b": "2"})
	ctx, interrupt := context.WithCancel(t.Context())
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		next.ServeHTTP(w, r)
		interrupt()
		time.Sleep(2500 * time.Millisecond) // the reply is sent when the handler returns
	})
	root := newRootCommand()
	root.SetArgs([]string{"put", "tree", "-m", "manifest.csv", "-p", "1"})
	root.SetErr(io.Discard)
	require.ErrorIs(t, root.ExecuteContext(ctx), context.Canceled)
	f.SetInterceptor(nil)
	f.requireSuccess("", "delete", "manifest.csv")
	f.requireCounts(1, 0)
}

func TestUnreadableEntryDoesNotStopATree(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree("tree", map[string]string{"a": "1", "z": "2"})
	root, err := os.OpenRoot("tree")
	require.NoError(t, err)
	defer root.Close()
	// No user can open a path above PATH_MAX.
	require.NoError(t, root.MkdirAll(strings.Repeat(strings.Repeat("m", 250)+"/", 17)+"last", 0o755))
	_, messages, err := f.runCommand("", "put", "tree")
	require.ErrorContains(t, err, "1 of 3")
	require.Contains(t, messages, "file name too long")
	f.requireCounts(2, 2)
}

func TestDeleteTrustsOnlyAGatewaysConfirmation(t *testing.T) {
	f := startClientFixture(t)
	id := f.requireSuccess("content", "put", "-")
	redirect := func(status int) string {
		server := httptest.NewServer(http.RedirectHandler(f.Gateways[0].URL+"/v1/objects/"+id, status))
		t.Cleanup(server.Close)
		return server.URL
	}
	_, _, err := f.runCommand("", "delete", id, "--url", redirect(http.StatusMovedPermanently))
	require.ErrorContains(t, err, "301")
	f.requireCounts(1, 1)
	f.requireSuccess("", "delete", id, "--url", redirect(http.StatusPermanentRedirect))
	f.requireCounts(1, 0)
}

func TestListRefusesATimeThatWouldMatchEverything(t *testing.T) {
	for _, text := range []string{"-720h", "+1h", "0001-01-01", ""} {
		require.Error(t, (&timeFlag{Time: new(time.Time)}).Set(text), text)
	}
}

func TestTransferKeepsNoConnectionBeyondItsIdleLimit(t *testing.T) {
	httpClient := http.Client{Transport: newTransferTransport(1)}
	defer httpClient.CloseIdleConnections()
	first, second := httptest.NewServer(http.NotFoundHandler()), httptest.NewServer(http.NotFoundHandler())
	defer first.Close()
	defer second.Close()
	var isReused bool
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }})
	for _, url := range []string{first.URL, second.URL, first.URL} {
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
		require.NoError(t, err)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.False(t, isReused)
	}
}
