package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRepeatedPutKeepsTheFirstObject(t *testing.T) {
	for _, flag := range []string{"--idempotency-key=job-17", "--upload-url=/v1/uploads?signature=1"} {
		f := startClientFixture(t)
		f.writeTree(".", map[string]string{"clip": "content"})
		id := f.requireSuccess("", "put", "clip")
		f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method != http.MethodPost {
				next.ServeHTTP(w, r)
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			assert.NoError(t, os.Chtimes("clip", time.Time{}, time.Unix(1, 0)))
			fmt.Fprintf(w, `{"id": %q}`, id)
		})
		_, _, err := f.runCommand("", "put", "clip", flag)
		require.ErrorContains(t, err, "changed during its upload")
		f.requireCounts(1, 1)
	}
}

func TestResumablePutRefusesAnIdempotencyKey(t *testing.T) {
	_, _, err := startClientFixture(t).runCommand("content", "put", "-", "--resumable", "--idempotency-key", "job-17")
	require.ErrorContains(t, err, "cannot be combined")
}

func TestListNamedLikeAnIDIsRefused(t *testing.T) {
	f := startClientFixture(t)
	photo, thumbnail := f.requireSuccess("photo", "put", "-"), f.requireSuccess("thumbnail", "put", "-")
	lists := map[string]string{photo + ".csv": thumbnail, photo + ".txt": ""}
	f.writeTree(".", lists)
	for name := range lists {
		for _, command := range []string{"delete", "get"} {
			_, _, err := f.runCommand("", command, name)
			require.ErrorContains(t, err, name+" is both an object ID and a file")
		}
	}
	f.requireCounts(2, 2)
	f.requireSuccess("", "get", photo, "-d", ".")
	f.requireSuccess("", "delete", photo)
	f.requireCounts(2, 1)
}

func TestGetWritesThroughToAnOpenDescriptor(t *testing.T) {
	f := startClientFixture(t)
	output, err := os.Create("clip.ts")
	require.NoError(t, err)
	defer output.Close()
	require.NoError(t, os.Symlink(fmt.Sprint("/dev/fd/", output.Fd()), "stdout"))
	fmt.Fprint(output, "first,")
	f.requireSuccess("", "get", f.requireSuccess("second,", "put", "-"), "-o", "stdout")
	fmt.Fprint(output, "third")
	require.Equal(t, "first,second,third", f.readTree(".")["clip.ts"])
}

func runStreamPut(ctx context.Context, input io.Reader) error {
	root := newRootCommand()
	root.SetArgs([]string{"put", "-"})
	root.SetIn(input)
	root.SetOut(io.Discard)
	return root.ExecuteContext(ctx)
}

func TestInterruptAfterTheEndOfAStreamKeepsNoObject(t *testing.T) {
	f := startClientFixture(t)
	ctx, interrupt := context.WithCancel(t.Context())
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		interrupt()
		next.ServeHTTP(w, r)
	})
	require.ErrorIs(t, runStreamPut(ctx, strings.NewReader("prefix")), context.Canceled)
	f.requireCounts(1, 0)
}

func TestInterruptEndsPutOfAnIdlePipe(t *testing.T) {
	f := startClientFixture(t)
	ctx, interrupt := context.WithCancel(t.Context())
	input, producer := io.Pipe()
	defer producer.Close()
	timeout := time.AfterFunc(10*time.Second, func() { producer.Close() })
	go func() {
		fmt.Fprint(producer, "prefix")
		time.AfterFunc(50*time.Millisecond, interrupt)
	}()
	require.ErrorIs(t, runStreamPut(ctx, input), context.Canceled)
	require.True(t, timeout.Stop(), "put waited for the end of its input")
	f.requireCounts(0, 0)
}

func TestPutReplacesAnObjectOfAnotherTypeOrExpiry(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree("tree", map[string]string{"photo": "content"})
	for index, flags := range []string{"-t text/plain", "-t image/jpeg", "", "--ttl 1h", "--ttl 24h", "--ttl 1h", ""} {
		for range 2 {
			f.requireSuccess("", strings.Fields("put tree -m manifest.csv "+flags)...)
			f.requireCounts(index+1, index+1)
		}
	}
}

func TestPutReplacesADeletedObjectThatIsStillCached(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree("tree", map[string]string{"photo.jpg": "content"})
	f.requireSuccess("", "put", "tree", "-m", "manifest.csv")
	f.requireSuccess("", "delete", "manifest.csv")
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodPost || r.Header.Get("Haystore-Consistency") == "strong" {
			next.ServeHTTP(w, r)
		} else {
			http.ServeContent(w, r, "photo.jpg", time.Time{}, bytes.NewReader([]byte("content")))
		}
	})
	f.requireSuccess("", "put", "tree", "-m", "manifest.csv")
	f.requireCounts(2, 1)
}

func TestGetRefusesOnePathForSeveralObjects(t *testing.T) {
	f := startClientFixture(t)
	expandIDs := strings.NewReplacer("$1", f.requireSuccess("old", "put", "-"), "$2", f.requireSuccess("new", "put", "-")).Replace
	f.writeTree(".", map[string]string{"other.csv": expandIDs("path,id\nother,$1\n")})
	for list, expected := range map[string]string{
		"photo_id,user_id\n$1,7\n$2,7\n": "line 2 of standard input and line 3",
		"$1|image/jpeg\n$2|image/jpeg\n": "line 1 of standard input and line 2",
		"id,name\n$1,a\n$2,./a\n":        "line 2 of standard input and line 3",
		"path,id\na,$1\npath,id\na,$2\n": "line 2 of standard input and line 4",
		"path,id\nother,$2\n":            "line 2 of standard input and line 2 of other.csv",
	} {
		_, _, err := f.runCommand(expandIDs(list), "get", "-", "other.csv", "-d", "output")
		require.ErrorContains(t, err, expected)
		require.NoDirExists(t, "output")
	}
	_, messages, err := f.runCommand(expandIDs("path,id\na,$1\na,$2\n"), "get", "-", "-d", "output")
	require.NoError(t, err)
	require.Contains(t, messages, "skipped 1 of 2 rows")
	require.Equal(t, map[string]string{"a": "new"}, f.readTree("output"))
}

func TestDeleteRefusesARowWhoseFirstCellIsAHashSign(t *testing.T) {
	f := startClientFixture(t)
	id := f.requireSuccess("content", "put", "-")
	for _, list := range []string{"caption,id\n#," + id, "caption;id\n###;" + id, "caption\tid\n#\t" + id, "caption,id\n#1," + id[:40]} {
		_, _, err := f.runCommand(list, "delete", "-")
		require.ErrorContains(t, err, `line 2: the row starts with "#"`, list)
	}
}

func TestPutNoticesAnEditThatKeepsTheModificationTime(t *testing.T) {
	f := startClientFixture(t)
	writeVersion := func(content string) {
		f.writeTree(".", map[string]string{"clip": strings.Repeat(content, 16<<20)})
		assert.NoError(t, os.Chtimes("clip", time.Time{}, time.Unix(1, 0)))
	}
	writeVersion("1")
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		next.ServeHTTP(w, r)
		writeVersion("2")
	})
	_, _, err := f.runCommand("", "put", "clip")
	require.ErrorContains(t, err, "changed during its upload")
	f.requireCounts(1, 0)
}

func TestPutRepairsAManifestThatIsCutAnywhereInARow(t *testing.T) {
	f := startClientFixture(t)
	files := map[string]string{"a, b": "1", "id": "2", " c": "3"}
	f.writeTree("tree", files)
	t.Chdir("tree")
	manifest := f.requireSuccess("", "put", ".")
	for size := len("path,id"); size <= len(manifest); size++ {
		f.writeTree("..", map[string]string{"cut.csv": manifest[:size]})
		f.requireSuccess("", "put", ".", "-m", "../cut.csv")
		outputDirectory := t.TempDir()
		f.requireSuccess("", "get", "../cut.csv", "-d", outputDirectory)
		require.Equal(t, files, f.readTree(outputDirectory), "%q", manifest[:size])
	}
}

func TestOverwriteReplacesADamagedDownload(t *testing.T) {
	f := startClientFixture(t)
	id := f.requireSuccess("photo", "put", "-")
	for _, damagedContent := range []string{"", "\x00\x00\x00\x00\x00"} {
		f.writeTree(".", map[string]string{id: damagedContent})
		f.requireSuccess("", "get", id, "-d", ".", "--overwrite")
		require.Equal(t, "photo", f.readTree(".")[id])
	}
	f.writeTree(".", map[string]string{id: f.requireSuccess("thumbnail", "put", "-")})
	_, _, err := f.runCommand("", "get", id, "-d", ".", "--overwrite")
	require.ErrorContains(t, err, "is both an object ID and a file")
}
