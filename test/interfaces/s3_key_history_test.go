package interfaces

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/test/harness"
)

func TestKeyHistoryAndFeeds(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.purged_cache_max_age=24h", "gateway.s3_domains=" + s3Domain}})
	newS3Fixture(c).runSubtests(t, []s3Subtest{{"recover", checkKeyRecovery}, {"erase", checkKeyErasure}, {"cdn", checkCDNPurgesKeys}, {"uploads", checkUploadFeed}})
}

// uploadParts leaves the upload open unless isCompleted.
func (f *s3Fixture) uploadParts(key string, isCompleted bool, texts ...string) {
	ctx := f.t.Context()
	upload, err := f.sites[0].CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: &key})
	require.NoError(f.t, err)
	var completed types.CompletedMultipartUpload
	for index, text := range texts {
		number := aws.Int32(int32(index + 1))
		part, err := f.sites[0].UploadPart(ctx, &s3.UploadPartInput{Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: strings.NewReader(text)})
		require.NoError(f.t, err)
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	if isCompleted {
		_, err = f.sites[0].CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &completed})
		require.NoError(f.t, err)
	}
}

func checkKeyRecovery(t *testing.T, f *s3Fixture) {
	shell, firstPart := f.getShell(), strings.Repeat("p", 5<<20)
	f.sendSigned("PUT", "/u/deleted", "kept", "Content-Type", "image/png", "X-Amz-Meta-Owner", "7").requireResult(200, "")
	f.uploadParts("u/parts", true, firstPart, "end")
	for _, key := range []string{"u/overwritten", "u/rewritten", "u/taken-down", "u/earlier", "other"} {
		f.putText(key, "first")
	}
	f.putText("u/empty", "")
	f.sendSigned("DELETE", "/u/earlier", "")
	time.Sleep(2 * time.Millisecond)
	since := time.Now().Format(time.RFC3339Nano)
	for _, key := range []string{"u/deleted", "u/parts", "u/empty", "u/rewritten", "u/taken-down", "other"} {
		f.sendSigned("DELETE", "/"+key, "")
	}
	f.putText("u/rewritten", "newer")
	f.putText("u/overwritten", "second")
	f.putText("u/overwritten", "third")
	shell.RunCommand("admin", "takedown", "s3://recover/u/taken-down")

	require.NotContains(t, shell.RunCommand("admin", "recover", "--since", since, "--deleted-by", "nobody", "--dry-run"), "s3://")
	require.Contains(t, shell.RunCommand("admin", "recover", "--since", since, "--dry-run"), "s3://recover/other\n")
	shell.RunCommand("admin", "recover", "--since", since, "--recursive", "s3://recover/u/")
	shell.RequireRefusal("it was taken down", "admin", "recover", "s3://recover/u/taken-down")
	response := f.sendSigned("GET", "/u/deleted", "").requireResult(200, "kept")
	require.Equal(t, []string{"image/png", "7"}, []string{response.header.Get("Content-Type"), response.header.Get("X-Amz-Meta-Owner")})
	for key, expected := range map[string]string{"u/parts": firstPart + "end", "u/empty": "", "u/rewritten": "newer", "u/overwritten": "third"} {
		f.sendSigned("GET", "/"+key, "").requireResult(200, expected)
	}
	for _, key := range []string{"u/taken-down", "u/earlier", "other"} {
		f.sendSigned("GET", "/"+key, "").requireResult(404, "NoSuchKey")
	}

	shell.RequireRefusal("--replace restores it", "admin", "recover", "s3://recover/u/overwritten")
	shell.RequireRefusal("has no deleted or overwritten object", "admin", "recover", "s3://recover/u/unknown")
	shell.RunCommand("admin", "recover", "s3://recover/u/overwritten", "--replace")
	require.Equal(t, "second", f.getText("u/overwritten"))
	shell.RunCommand("admin", "recover", "s3://recover/u/overwritten", "--replace", "--since", since)
	require.Equal(t, "first", f.getText("u/overwritten"))
}

// listFilesWithText returns the cluster's files that contain text.
func (f *s3Fixture) listFilesWithText(text string) (paths []string) {
	require.NoError(f.t, filepath.WalkDir(f.cluster.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) { // a file may be removed meanwhile
				paths = append(paths, path)
			}
		}
		return nil
	}))
	return paths
}

func checkKeyErasure(t *testing.T, f *s3Fixture) {
	shell := f.getShell()
	for _, key := range []string{"user/1/a", "user/1/deleted", "single"} {
		for _, text := range []string{"one", "two", "two", "two", "three", "three"} {
			f.putText(key, "SECRET "+key+text)
		}
	}
	f.sendSigned("DELETE", "/user/1/deleted", "")
	f.uploadParts("user/1/open", false, "SECRET user/1/open")
	f.putText("user/12/a", "KEPT earlier")
	f.putText("user/12/a", "KEPT later")
	f.putText("single2", "KEPT neighbor")
	require.NotEmpty(t, f.listFilesWithText("SECRET user/1/"))

	shell.RequireRefusal("final slash", "admin", "erase", "s3://erase/user/1", "--recursive")
	shell.RequireRefusal("whole bucket", "admin", "erase", "s3://erase/", "--recursive")
	shell.RequireRefusal("--recursive", "admin", "erase", "s3://erase/user/1/")
	shell.RequireRefusal("never_issued", "admin", "erase", "s3://unknown/user/1/", "--recursive")
	shell.RequireRefusal(",live,", "admin", "erasure-status", "s3://erase/user/1/", "--recursive")
	shell.RequireRefusal("it awaits its delete", "admin", "erasure-status", "s3://erase/user/1/deleted")

	shell.RunCommand("admin", "erase", "s3://erase/user/1/", "--recursive", "--wait")
	require.Empty(t, f.listFilesWithText("SECRET user/1/"))
	shell.RunCommand("admin", "erasure-status", "s3://erase/user/1/", "--recursive")
	shell.RunCommand("admin", "erase", "s3://erase/single", "--wait")
	require.Empty(t, f.listFilesWithText("SECRET"))
	require.NotContains(t, f.sendSigned("GET", "?uploads", "").body, "user/1/")
	require.Contains(t, f.sendSigned("GET", "?list-type=2", "").body, "<KeyCount>2</KeyCount>")
	versions, _, err := f.cluster.NewNameClient(cluster.SiteB).ListVersions(t.Context(), names.VersionQuery{BucketName: "erase", IsPrefix: true})
	require.NoError(t, err)
	require.Len(t, versions, 1, "only that of user/12/a remains")
	shell.RunCommand("admin", "recover", "s3://erase/user/12/a", "--replace")
	require.Equal(t, "KEPT earlier", f.getText("user/12/a"))
}

func checkUploadFeed(t *testing.T, f *s3Fixture) {
	var stores [2]*client.Client
	for site := range stores {
		var err error
		stores[site], err = client.New(client.Options{URLs: []string{f.urls[site]}, Token: f.cluster.GetDescription().Token})
		require.NoError(t, err)
	}
	page, err := stores[0].ListUploads(t.Context(), client.LatestCursor)
	require.NoError(t, err)
	missing := map[string]bool{"s3://uploads/key": true, "s3://uploads/parts": true}
	addUpload := func(info client.Info, err error) {
		require.NoError(t, err)
		missing[string(info.ID)] = true
	}
	f.putText("key", "text")
	f.uploadParts("parts", true, "text")
	for _, size := range []int{0, 100, 17 << 20} {
		addUpload(stores[1].Put(t.Context(), bytes.NewReader(generateS3Content(size)), ""))
	}
	signedPath, err := stores[1].CreateUploadURL(t.Context(), client.UploadLimits{MaxSize: 4, ContentType: "image/png"}, time.Hour)
	require.NoError(t, err)
	var signed client.Info
	err = json.Unmarshal([]byte(f.sendAnonymous("POST", f.urls[1]+signedPath, "abcd", "Content-Type", "image/png").body), &signed)
	addUpload(signed, err)
	tus := f.sendAnonymous("POST", f.urls[1]+"/v1/uploads", "", "Authorization", "Bearer "+f.cluster.GetDescription().Token, "Tus-Resumable", "1.0.0", "Upload-Length", "4")
	for _, offset := range []string{"0", "2"} {
		tus.header.Set("Haystore-Object-Id", f.sendAnonymous("PATCH", f.urls[1]+tus.header.Get("Location"), "ab", "Tus-Resumable", "1.0.0", "Upload-Offset", offset,
			"Content-Type", "application/offset+octet-stream").header.Get("Haystore-Object-Id"))
	}
	addUpload(client.Info{ID: client.ID(tus.header.Get("Haystore-Object-Id"))}, nil)
	addUpload(stores[0].Put(t.Context(), strings.NewReader("its gateway crashes before the report"), ""))
	f.cluster.KillProcesses(f.cluster.Sites[0].Nodes[0])
	f.cluster.StartProcesses(f.cluster.Sites[0].Nodes[0])

	harness.WaitUntil(t, "the feed has every upload", func() error {
		next, err := stores[1].ListUploads(t.Context(), page.Cursor)
		if err != nil {
			return err
		}
		page = next
		for _, upload := range page.Uploads {
			id, err := objectid.Parse(string(upload.ID))
			require.NoError(t, err)
			require.False(t, id.IsNamed(), "%s is the object of a key", upload.ID)
			require.NotContains(t, []int64{2, 1 << 20, manifest.PartSize}, upload.Size, "%s is a chunk or a part", upload.ID)
			delete(missing, string(upload.ID))
		}
		for _, name := range page.Names {
			delete(missing, name.Name)
		}
		if len(missing) > 0 {
			return fmt.Errorf("it lacks %v", missing)
		}
		return nil
	})
}

func (f *s3Fixture) getShell() harness.Shell {
	return harness.Shell{T: f.t, Environment: f.cluster.GetShell().Environment}
}

// A write before cluster version 6 leaves no version, so nothing leads from its key to the bytes that it has replaced.
func TestErasureByNameAwaitsObjectsReplacedBeforeVersion6(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"directory.max_cluster_version=5"}})
	c.WaitForNameTables()
	old := newBucketFixture(t, c, "old")
	old.putText("user/1/a", "first")
	old.putText("user/1/a", "second")
	members := slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)
	c.KillProcesses(members...)
	for _, member := range members {
		path := c.GetConfigPath(member.Name)
		settings := bytes.Replace(harness.ReadFileContent(t, path), []byte("max_cluster_version = 5"), []byte("max_cluster_version = 6"), 1)
		require.NoError(t, os.WriteFile(path, settings, 0o600))
	}
	c.StartProcesses(members...)
	c.WaitForNewestVersion(c.ListNodes()...)
	c.WaitForNameTables()
	recent := newBucketFixture(t, c, "recent")
	recent.putText("user/1/a", "third")
	shell := old.getShell()
	harness.WaitUntil(t, "only the earlier writes keep the erasure pending", func() error {
		output, err := shell.TryCommand("admin", "erase", "s3://old/user/1/", "--recursive")
		if require.NotContains(t, output, ",erased,"); !strings.Contains(output, "before cluster version 6") {
			return fmt.Errorf("output is %q: %w", output, err)
		}
		return nil
	})
	shell.RequireRefusal("before cluster version 6", "admin", "erasure-status", "s3://old/user/1/a")
	shell.RunCommand("admin", "erase", "s3://recent/user/1/", "--recursive", "--wait")
}
