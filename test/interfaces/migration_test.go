package interfaces

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/harness"
)

func TestMigration(t *testing.T) {
	target := harness.StartCluster(t, harness.Options{Settings: []string{"gateway.max_object_size=4MiB"}})
	source := harness.StartCluster(struct{ testing.TB }{t}, harness.Options{}) // it shares the permit of target
	for _, subtest := range []struct {
		name  string
		check func(*testing.T, *migrationFixture)
	}{
		{"objects", checkMigratedObjects}, {"writes", checkWritesOfUncopiedKeys}, {"faults", checkSourceFaults}, {"failed-keys", checkFailedBackfill},
		{"takedown", checkTakedownOfUncopiedKeys}, {"cut-takedown", checkUncopiedTakedownDuringCut}, {"quota", checkBackfillBeyondQuota}, {"races", checkBackfillThroughFaults},
		{"restore", checkMigrationAfterRestore},
	} {
		t.Run(subtest.name, func(t *testing.T) { subtest.check(t, newMigrationFixture(t, target, source, subtest.name)) })
	}
	description := source.GetDescription()
	require.NoError(t, filepath.WalkDir(target.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !strings.HasSuffix(path, ".vol") {
			content, _ := os.ReadFile(path) // a running process may have removed it
			require.False(t, bytes.Contains(content, []byte(description.S3AccessKey)) || bytes.Contains(content, []byte(description.S3SecretKey)), "%s has a credential", path)
		}
		return nil
	}))
}

// putMultipart stores content in parts of 5 MiB.
func (f *s3Fixture) putMultipart(key string, content []byte) {
	upload, err := f.sites[0].CreateMultipartUpload(f.t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: &key})
	require.NoError(f.t, err)
	var parts []types.CompletedPart
	for chunk := range slices.Chunk(content, 5<<20) {
		number := int32(len(parts) + 1)
		part, err := f.sites[0].UploadPart(f.t.Context(), &s3.UploadPartInput{Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: &number, Body: bytes.NewReader(chunk)})
		require.NoError(f.t, err)
		parts = append(parts, types.CompletedPart{PartNumber: &number, ETag: part.ETag})
	}
	_, err = f.sites[0].CompleteMultipartUpload(f.t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(f.t, err)
}

func checkMigratedObjects(t *testing.T, f *migrationFixture) {
	f.source.putKeys("a b+c%20&<x>?#", "a/../b", "a//b", "/leading", "directory/", "caf\u00e9", "cafe\u0301", "line\nbreak", strings.Repeat("k", 1024), "unread")
	f.source.putText("empty", "")
	large := generateS3Content(9 << 20) // three parts here
	f.source.putMultipart("large", large)
	f.source.sendSigned("PUT", "/described", "not gzip", "Content-Type", "image/jpeg", "Content-Encoding", "gzip", "Cache-Control", "max-age=5", "Expires", "0",
		"X-Amz-Meta-Owner", "someone", "X-Amz-Tagging", "b=2&a=1", "X-Amz-Storage-Class", "STANDARD_IA", "X-Amz-Acl", "public-read").requireResult(200, "")
	f.sendSigned("GET", "/unread", "").requireResult(404, "NoSuchKey")
	f.setSource()
	requestCount := f.requestCount.Load()
	f.sendAnonymous("GET", "/described", "").requireResult(403, "AccessDenied")
	require.Equal(t, requestCount, f.requestCount.Load(), "an unauthorized read has reached the source")
	f.setSource("--keep-public-acls")
	expected := f.source.listEntries("", "", 1000)
	compareBuckets := func(keys ...string) {
		etag := f.source.sendSigned("HEAD", "/large", "").header.Get("ETag")
		require.Contains(t, etag, "-2")
		require.Equal(t, etag, f.sendSigned("HEAD", "/large", "").header.Get("ETag"))
		require.Equal(t, "0", f.sendSigned("HEAD", "/empty", "").header.Get("Content-Length"))
		f.sendSigned("GET", "/large", "", "If-None-Match", etag).requireResult(304, "")
		f.sendSigned("GET", "/large", "", "If-Match", `"other"`).requireResult(412, "PreconditionFailed")
		f.sendSigned("GET", "/large", "", "Range", "bytes=99999999-").requireResult(416, "InvalidRange")
		f.sendSigned("GET", "/large", "", "Range", "bytes=3000000-5999999").requireResult(206, string(large[3000000:6000000]))
		f.sendSigned("GET", "/absent", "").requireResult(404, "NoSuchKey")
		f.sendAnonymous("GET", "/absent", "").requireResult(403, "AccessDenied")
		f.sendAnonymous("GET", "/unread", "").requireResult(403, "AccessDenied")
		f.sendAnonymous("GET", "/described", "").requireResult(200, "not gzip")
		require.Equal(t, f.source.sendSigned("GET", "/described?tagging", "").body, f.sendSigned("GET", "/described?tagging", "").body)
		require.Equal(t, expected, f.listEntries("", "", 3))
		require.Equal(t, f.source.listEntries("a/", "/", 1000), f.listEntries("a/", "/", 1))
		for _, key := range keys {
			require.True(t, f.source.describeObject(key) == f.describeObject(key), "%q differs", key)
		}
	}
	f.sendSigned("GET", "/large?partNumber=1", "").requireResult(206, string(large))
	compareBuckets(slices.DeleteFunc(slices.Collect(maps.Keys(expected)), func(key string) bool { return key == "unread" })...)
	rows := f.cluster.NewNameClient(0)
	harness.WaitUntil(t, "a read has stored its key", func() error {
		f.getText("a//b")
		_, _, err := rows.GetObject(t.Context(), *f.bucket, "a//b")
		return err
	})
	f.shell.RequireRefusal("not verified", "admin", "source", "clear", *f.bucket)
	f.finishMigration()
	compareBuckets(slices.Collect(maps.Keys(expected))...)
}

func checkWritesOfUncopiedKeys(t *testing.T, f *migrationFixture) {
	f.source.putKeys("kept", "swapped", "overwritten", "deleted", "gone/1", "gone/2", "half/1", "half/2", "tagged", "renamed", "described", "published")
	f.setSource()
	getETag := func(key string) string { return f.source.sendSigned("HEAD", "/"+key, "").header.Get("ETag") }
	f.sendSigned("DELETE", "", "").requireResult(409, "BucketNotEmpty")
	f.sendSigned("PUT", "/kept", "new", "If-None-Match", "*").requireResult(412, "PreconditionFailed")
	f.sendSigned("PUT", "/kept", "new", "If-Match", getETag("swapped")).requireResult(412, "PreconditionFailed")
	f.sendSigned("DELETE", "/kept", "", "If-Match", getETag("swapped")).requireResult(412, "PreconditionFailed")
	f.sendSigned("PUT", "/absent", "new", "If-Match", "*").requireResult(404, "NoSuchKey")
	f.sendSigned("PUT", "/created", "new", "If-None-Match", "*").requireResult(200, "")
	f.sendSigned("PUT", "/swapped", "new", "If-Match", getETag("swapped")).requireResult(200, "")
	f.putText("overwritten", "new")
	f.sendSigned("DELETE", "/overwritten", "").requireResult(204, "")
	f.sendSigned("DELETE", "/deleted", "", "If-Match", getETag("deleted")).requireResult(204, "")
	_, err := f.sites[0].DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{
		{Key: aws.String("gone/1")}, {Key: aws.String("gone/2"), ETag: aws.String(getETag("gone/2"))}, {Key: aws.String("half/1")}, {Key: aws.String("kept"), ETag: aws.String(`"other"`)},
	}}})
	require.NoError(t, err)
	f.sendSigned("PUT", "/tagged?tagging", "<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>").requireResult(200, "")
	f.sendSigned("PUT", "/published?acl", "", "X-Amz-Acl", "public-read").requireResult(200, "")
	require.Equal(t, 200, f.sendSigned("PUT", "/described", "", "X-Amz-Copy-Source", *f.bucket+"/described", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-K", "v").status)
	require.Equal(t, 200, f.sendSigned("PUT", "/copy", "", "X-Amz-Copy-Source", *f.bucket+"/renamed").status)
	f.sendSigned("DELETE", "/renamed", "").requireResult(204, "")
	checkKeys := func() {
		require.ElementsMatch(t, []string{"copy", "created", "described", "half/", "kept", "published", "swapped", "tagged"}, slices.Collect(maps.Keys(f.listEntries("", "/", 2))))
		for key, content := range map[string]string{"kept": "kept", "swapped": "new", "copy": "renamed", "half/2": "half/2"} {
			require.Equal(t, content, f.getText(key))
		}
		for _, key := range []string{"overwritten", "deleted", "gone/1", "gone/2", "half/1", "renamed"} {
			f.sendSigned("GET", "/"+key, "").requireResult(404, "NoSuchKey")
		}
		require.Equal(t, "1", f.sendSigned("GET", "/tagged", "").requireResult(200, "tagged").header.Get("X-Amz-Tagging-Count"))
		require.Equal(t, "v", f.sendSigned("GET", "/described", "").requireResult(200, "described").header.Get("X-Amz-Meta-K"))
		f.sendAnonymous("GET", "/published", "").requireResult(200, "published")
	}
	checkKeys()
	f.finishMigration()
	checkKeys()
	harness.WaitUntil(t, "the backfill's row and the markers are removed", func() error {
		rows, err := f.cluster.NewNameClient(0).ListBackfills(t.Context())
		if err == nil && len(rows) > 0 {
			err = fmt.Errorf("%d rows remain", len(rows))
		}
		return err
	})
	checkKeys()
}

func checkSourceFaults(t *testing.T, f *migrationFixture) {
	clip := generateS3Content(3 << 20)
	f.source.putKeys("image", "stalled")
	f.source.putText("clip", string(clip))
	f.setFault(answerError(403, "InvalidAccessKeyId"))
	_, err := f.shell.TryCommand(f.listSetArguments()...)
	require.ErrorContains(t, err, "403 InvalidAccessKeyId")
	require.NotContains(t, err.Error(), f.source.key.AccessKeyID)
	f.setFault(nil)
	f.setSource()
	f.putText("local", "local")
	send := func(method, path string, headers ...string) s3Response {
		return f.sendOnce(f.signRequest(f.newRequest(method, path, "", headers...), time.Now()))
	}
	for _, fault := range []http.HandlerFunc{
		answerError(404, "NoSuchBucket"), answerError(403, "AccessDenied"), answerError(503, "SlowDown"), http.NotFound,
		func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
		},
		func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>a proxy's page</html>") },
	} {
		f.setFault(fault)
		require.NotContains(t, send("GET", "/image").requireResult(503, "ServiceUnavailable").body, f.source.key.AccessKeyID)
		require.Equal(t, 503, send("HEAD", "/absent").status)
		send("GET", "?list-type=2").requireResult(503, "ServiceUnavailable")
		send("PUT", "/image", "If-None-Match", "*").requireResult(503, "ServiceUnavailable")
		require.Equal(t, "local", f.getText("local"))
	}
	for _, edit := range []func([]byte) []byte{func([]byte) []byte { return nil }, bytes.ToUpper} {
		f.setFault(f.editContent(edit))
		send("GET", "/image").requireResult(503, "ServiceUnavailable")
	}
	f.setFault(f.editContent(func(body []byte) []byte { return append(body[:len(body)-1], ^body[len(body)-1]) }))
	response, err := http.DefaultClient.Do(f.signRequest(f.newRequest("GET", "/clip", ""), time.Now()))
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != 503 {
		_, err = io.ReadAll(response.Body)
		require.Error(t, err, "corrupt content was complete")
	}
	f.setFault(func(w http.ResponseWriter, r *http.Request) { // stalls after the first byte
		// After a complete response, such as the listing of a background copy, the gateway would reuse the blocked connection.
		if r.Header.Get("Range") != "" || !strings.HasSuffix(r.URL.Path, "/stalled") {
			f.forward.ServeHTTP(w, r)
			return
		}
		f.editContent(func(body []byte) []byte { return body[:1] })(w, r)
		_ = http.NewResponseController(w).Flush() // the client may be gone
		<-r.Context().Done()
	})
	f.sendSigned("GET", "/stalled", "").requireResult(200, "stalled")
	f.setFault(f.editContent(func(body []byte) []byte { return body[:min(len(body), 700_000)] }))
	f.sendSigned("GET", "/clip", "").requireResult(200, string(clip))
	f.setFault(nil)
	f.finishMigration()
	require.Equal(t, "image", f.getText("image"))
	f.sendSigned("GET", "/clip", "").requireResult(200, string(clip))
}

func checkFailedBackfill(t *testing.T, f *migrationFixture) {
	f.source.putKeys("changed", "archived", "updated")
	f.setSource()
	store, err := client.New(client.Options{URLs: f.urls[:1], Token: f.cluster.GetDescription().Token})
	require.NoError(t, err)
	feed, err := store.ListUploads(t.Context(), client.LatestCursor)
	require.NoError(t, err)
	f.setFault(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/archived") {
			answerError(403, "InvalidObjectState")(w, r)
		} else {
			f.forward.ServeHTTP(w, r)
		}
	})
	f.shell.RequireRefusal(`"archived": the bucket's source answered 403 InvalidObjectState`, "admin", "source", "copy", *f.bucket, "--wait")
	f.shell.RequireRefusal("not verified", "admin", "source", "clear", *f.bucket)
	f.sendSigned("DELETE", "/archived", "").requireResult(204, "")
	f.sendSigned("PUT", "/updated?acl", "", "X-Amz-Acl", "private").requireResult(200, "")
	f.source.putText("changed", "a late write")
	f.source.putText("updated", "a late write")
	f.finishMigration()
	require.Equal(t, []string{"a late write", "updated"}, []string{f.getText("changed"), f.getText("updated")})
	f.sendSigned("GET", "/archived", "").requireResult(404, "NoSuchKey")
	f.putText("uploaded", "new")
	harness.WaitUntil(t, "the feed has the upload, and no copy", func() error {
		page, err := store.ListUploads(t.Context(), feed.Cursor)
		var listed []string
		for _, name := range page.Names {
			if key, isOwn := strings.CutPrefix(name.Name, "s3://"+*f.bucket+"/"); isOwn {
				listed = append(listed, key)
			}
		}
		if err == nil && !slices.Equal(slices.Compact(listed), []string{"uploaded"}) {
			err = fmt.Errorf("it has %q", listed)
		}
		return err
	})
}

func checkTakedownOfUncopiedKeys(t *testing.T, f *migrationFixture) {
	f.source.putKeys("illegal", "user/1/uncopied", "user/1/copied", "user/12/kept")
	f.setSource()
	f.sendSigned("DELETE", "/user/1/copied?tagging", "").requireResult(204, "")
	f.shell.RequireRefusal("user/12/kept", "admin", "erasure-status", "s3://"+*f.bucket+"/user/12/", "--recursive")
	f.runCommand("admin", "erase", "s3://"+*f.bucket+"/user/1/", "--recursive")
	f.sendSigned("GET", "/user/1/uncopied", "").requireResult(404, "NoSuchKey")
	require.Equal(t, []string{"user/12/kept"}, slices.Collect(maps.Keys(f.listEntries("user/", "", 1000))))
	f.sendSigned("DELETE", "/user/12/kept", "").requireResult(204, "")
	f.setFault(answerError(500, "InternalError"))
	require.Contains(t, f.runCommand("admin", "takedown", "s3://"+*f.bucket+"/illegal"), protocol.ObjectDeleted)
	f.sendSigned("GET", "/illegal", "").requireResult(404, "NoSuchKey")
	f.setFault(nil)
	require.Empty(t, f.listEntries("", "", 1000))
	require.Contains(t, f.runCommand("admin", "source", "copy", *f.bucket, "--wait"), "0 objects")
	f.sendSigned("DELETE", "", "").requireResult(204, "")
}

// The takedown is never repeated, and the backfill has begun to copy the key before it.
func checkUncopiedTakedownDuringCut(t *testing.T, f *migrationFixture) {
	f.source.putKeys("illegal", "kept")
	f.setSource()
	held, reportHeld := context.WithCancel(t.Context())
	defer reportHeld()
	released, release := context.WithCancel(t.Context())
	defer release()
	f.setFault(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/illegal") && held.Err() == nil {
			reportHeld()
			<-released.Done()
		}
		f.forward.ServeHTTP(w, r)
	})
	f.runCommand("admin", "source", "copy", *f.bucket)
	harness.WaitUntil(t, "the backfill reads the key", func() error {
		if held.Err() == nil {
			return errors.New("no read is held")
		}
		return nil
	})
	f.cluster.SetLinkCut([2]bool{true, true})
	defer f.cluster.SetLinkCut([2]bool{})
	f.takeDownUntil("s3://"+*f.bucket+"/illegal", ",pending,deleted in each site")
	requireHidden := func() {
		for _, url := range f.urls {
			f.sendSigned("GET", url+"/"+*f.bucket+"/illegal", "").requireResult(404, "NoSuchKey")
			listing := f.sendSigned("GET", url+"/"+*f.bucket+"?list-type=2", "").body
			require.Contains(t, listing, "<Key>kept</Key>")
			require.NotContains(t, listing, "illegal")
		}
	}
	requireHidden()
	f.cluster.SetLinkCut([2]bool{})
	release()
	f.finishMigration()
	requireHidden()
}

// checkBackfillThroughFaults holds the backfill's reads back, so that each write, the cut and the kill meet copies in progress.
func checkBackfillThroughFaults(t *testing.T, f *migrationFixture) {
	expected := map[string]string{}
	for index := range 1100 {
		key := fmt.Sprintf("%02d/%04d", index/100, index)
		expected[key] = key
	}
	keys := slices.Sorted(maps.Keys(expected))
	f.source.putKeys(keys...)
	f.setSource()
	var heldCount atomic.Int64
	released, release := context.WithCancel(t.Context())
	defer release()
	f.setFault(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/00/") {
			heldCount.Add(1)
			<-released.Done()
		}
		f.forward.ServeHTTP(w, r)
	})
	f.runCommand("admin", "source", "copy", *f.bucket)
	harness.WaitUntil(t, "the backfill reads the source", func() error {
		if heldCount.Load() == 0 {
			return errors.New("no read is held")
		}
		return nil
	})
	var writes sync.WaitGroup
	for index, key := range keys[:40] {
		if expected[key] = "new"; index%2 == 0 {
			writes.Go(func() { f.putText(key, "new") })
		} else {
			delete(expected, key)
			writes.Go(func() { f.sendSigned("DELETE", "/"+key, "") })
		}
	}
	writes.Wait()

	f.cluster.SetLinkCut([2]bool{true, true})
	for _, f.urls[1] = range f.urls {
		f.sendSigned("GET", "/"+keys[0], "").requireResult(200, "new")
		f.sendSigned("GET", "/"+keys[1], "").requireResult(404, "NoSuchKey")
		f.sendSigned("GET", "/"+keys[999], "").requireResult(200, keys[999])
		require.Contains(t, f.sendSigned("GET", "?list-type=2&max-keys=2", "").body, keys[2])
	}
	f.cluster.SetLinkCut([2]bool{})
	release()
	f.cluster.KillProcesses(f.cluster.ListNodes()...)
	f.cluster.StartProcesses(f.cluster.ListNodes()...)
	harness.WaitUntil(t, "the backfill resumes by itself, and is verified", func() error {
		if status := f.getStatus(); status.State != protocol.SourceVerified {
			return fmt.Errorf("%+v", status)
		}
		return nil
	})
	f.runCommand("admin", "source", "clear", *f.bucket)
	listed := f.listEntries("", "", 1000)
	require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(listed)))
	for key, content := range expected {
		require.Equal(t, content, f.getText(key))
	}
}

func checkBackfillBeyondQuota(t *testing.T, f *migrationFixture) {
	f.source.putKeys("uncopied")
	f.setSource()
	f.runCommand("admin", "tenant", "set", "default", "--quota", "1")
	harness.WaitUntil(t, "every gateway has the quota", func() error {
		for _, node := range f.cluster.ListNodes() {
			if response := f.sendSigned("PUT", node.URL+"/"+*f.bucket+"/uncopied-not", "text", "If-Match", "*"); response.status != 403 {
				return errors.New(response.body)
			}
		}
		return nil
	})
	f.shell.RequireRefusal("quota exceeded", "admin", "source", "copy", *f.bucket, "--wait")
	f.sendSigned("PUT", "/uncopied", "shorter").requireResult(403, "QuotaExceeded")
	require.Equal(t, "uncopied", f.getText("uncopied"))
	f.runCommand("admin", "tenant", "set", "default", "--quota", "1TB")
	f.finishMigration()
	require.Equal(t, "uncopied", f.getText("uncopied"))
}

func checkMigrationAfterRestore(t *testing.T, f *migrationFixture) {
	f.source.putKeys("kept", "deleted-before", "deleted-after")
	f.setSource()
	f.sendSigned("DELETE", "/deleted-before", "").requireResult(204, "")
	f.cluster.SaveBackup()
	f.sendSigned("DELETE", "/deleted-after", "").requireResult(204, "")
	f.cluster.DestroyDirectories()
	f.cluster.RestoreBackup()
	f.cluster.AcceptNameLoss()
	f.sendSigned("GET", "/deleted-after", "").requireResult(404, "NoSuchKey")
	require.Equal(t, []string{"kept"}, slices.Collect(maps.Keys(f.listEntries("", "", 1000))))
	f.finishMigration()
	require.Equal(t, []string{"kept"}, slices.Collect(maps.Keys(f.listEntries("", "", 1000))))
	require.Equal(t, "kept", f.getText("kept"))
}
