package interfaces

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/locations"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/test/harness"
)

func TestTenants(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3, Settings: []string{"gateway.access_log=true", "gateway.purged_cache_max_age=1h"}})
	base := tenantFixture{Cluster: c, t: t, url: c.Sites[0].Nodes[0].URL}
	c.GetShell().RunCommand("admin", "tenant", "create", "chat", "--private")
	c.GetShell().RunCommand("admin", "tenant", "create", "feed", "--max-age", "24h")
	c.GetShell().RequireRefusal("exists", "admin", "tenant", "create", "chat")
	c.GetShell().RequireRefusal("does not exist", "admin", "key", "create", "absent")
	c.GetShell().RequireRefusal("require_signed_urls", "admin", "tenant", "set", "default", "--private")
	base.chat, base.feed = runAdminJSON[admin.KeyChange](&base, "key", "create", "chat", "--name", "chat-backend"), runAdminJSON[admin.KeyChange](&base, "key", "create", "feed")
	for _, subtest := range []struct {
		name  string
		check func(*testing.T, *tenantFixture)
	}{
		{"usage", checkUsageAndQuota}, {"private", checkPrivateObjects}, {"uploads", checkUploadsAreConfined}, {"s3", checkBucketsAreConfined},
		{"caches", checkStoredCacheControl}, {"operators", checkOperatorsSeeTenants},
		{"open requests", checkRevocationEndsOpenS3Requests}, {"revocation", checkRevocationSurvivesCutAndRestore},
	} {
		t.Run(subtest.name, func(t *testing.T) {
			f := base
			f.t = t
			subtest.check(t, &f)
		})
	}
}

func changeID(t *testing.T, objectPath string, change func(*objectid.ID)) string {
	id, err := objectid.Parse(path.Base(objectPath))
	require.NoError(t, err)
	change(&id)
	return "/v1/objects/" + id.String()
}

func checkPrivateObjects(t *testing.T, f *tenantFixture) {
	live, deleted := f.uploadText(f.chat.Secret, "private"), f.uploadText(f.chat.Secret, "private")
	f.requireStatus(http.StatusNoContent, f.chat.Secret, http.MethodDelete, deleted, "")
	forged, public := changeID(t, live, func(id *objectid.ID) { id.MAC[0]++ }), f.uploadText(f.feed.Secret, "public")
	_, foreignSignature, _ := strings.Cut(f.requireStatus(http.StatusOK, f.feed.Secret, http.MethodPost, public+"/signed-url", "").URL, "?")
	signed := f.requireStatus(http.StatusOK, f.chat.Secret, http.MethodPost, live+"/signed-url?ttl=3600", "").URL
	for _, node := range f.ListNodes() {
		f.url = node.URL
		for target, token := range map[string]string{live: f.chat.Secret, signed: ""} {
			response := f.requireStatus(http.StatusOK, token, http.MethodGet, target, "")
			require.Equal(t, []string{"private", "private, must-revalidate, max-age=10"}, []string{response.body, response.header.Get("Cache-Control")})
		}
		require.Equal(t, "must-revalidate, max-age=86400, s-maxage=3600", f.requireStatus(http.StatusOK, "", http.MethodGet, public, "").header.Get("Cache-Control"))
		for _, request := range [][]string{
			{"GET", ""}, {"HEAD", ""}, {"DELETE", ""}, {"GET", "/locations"}, {"GET", "/gateway"}, {"POST", "/signed-url"}, {"GET", "?" + foreignSignature},
			{"GET", "", "If-None-Match", "*"}, {"GET", "", "Range", "bytes=99-"}, {"DELETE", "", "If-Match", `"other"`},
			{"GET", "", "Haystore-Consistency", "strong"}, {"GET", "", locations.HeaderRouting, locations.RoutingDirect},
		} {
			for _, token := range []string{"", f.feed.Secret, f.GetDescription().Token} {
				refusal := f.sendRequest(token, request[0], live+request[1], "", request[2:]...)
				require.Contains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, refusal.status, request)
				require.Equal(t, "no-store", refusal.header.Get("Cache-Control"))
				for _, other := range []string{deleted, forged} {
					require.Equal(t, refusal.Code, f.requireStatus(refusal.status, token, request[0], other+request[1], "", request[2:]...).Code)
				}
			}
		}
	}
	require.Contains(t, f.requireStatus(http.StatusOK, f.chat.Secret, http.MethodGet, "/v1/deletes", "").body, path.Base(deleted))
	require.Contains(t, f.requireStatus(http.StatusOK, f.feed.Secret, http.MethodGet, "/v1/deletes", "").body, `"deletes":[]`)
	publicID, err := objectid.Parse(path.Base(public))
	require.NoError(t, err)
	for tenant, token := range map[cluster.TenantID]string{cluster.DefaultTenant: f.GetDescription().Token, publicID.Tenant: f.feed.Secret} {
		changed := changeID(t, live, func(id *objectid.ID) { id.Tenant = tenant })
		f.requireStatus(http.StatusNotFound, token, http.MethodGet, changed, "")
		f.requireStatus(http.StatusNotFound, token, http.MethodDelete, changed, "")
	}
	f.requireStatus(http.StatusForbidden, f.chat.Secret, http.MethodDelete, f.uploadText(f.GetDescription().Token, "default"), "")
	require.Contains(t, f.requireStatus(http.StatusOK, f.feed.Secret, http.MethodPost, "/v1/deletes", fmt.Sprintf(`{"ids": [%q]}`, path.Base(live))).body, `"status":403`)
	f.requireStatus(http.StatusOK, f.chat.Secret, http.MethodGet, live, "", "Haystore-Consistency", "strong")

	expiring := f.requireStatus(http.StatusCreated, f.chat.Secret, http.MethodPost, "/v1/objects?ttl=86400", "expiring").ID
	require.Empty(t, f.requireStatus(http.StatusOK, f.chat.Secret, http.MethodGet, "/v1/objects/"+expiring, "").header.Get("X-Accel-Expires"))
	for _, node := range f.Sites[0].Nodes { // one of them redirects to a holder
		require.Equal(t, "expiring", f.GetShell().RunCommand("get", expiring, "--url", node.URL, "--token", f.chat.Secret))
	}
}

func checkUploadsAreConfined(t *testing.T, f *tenantFixture) {
	keyed := f.uploadText(f.chat.Secret, "ab", "Idempotency-Key", "post-1")
	require.NotEqual(t, keyed, f.uploadText(f.feed.Secret, "ab", "Idempotency-Key", "post-1"))
	f.uploadText(f.GetDescription().Token, "other bytes", "Idempotency-Key", "post-1")
	require.Equal(t, keyed, f.uploadText(f.chat.Secret, "ab", "Idempotency-Key", "post-1"))

	signed := f.requireStatus(http.StatusOK, f.chat.Secret, http.MethodPost, "/v1/upload-urls?max_size=2&ttl=3600", "").URL
	for _, replacement := range []string{"&tenant=feed", "&tenant=default", "&tenant=absent", ""} {
		f.requireStatus(http.StatusForbidden, "", http.MethodPost, strings.Replace(signed, "&tenant=chat", replacement, 1), "ab")
	}
	ids := []string{path.Base(keyed), f.requireStatus(http.StatusCreated, f.feed.Secret, http.MethodPost, signed, "ab").ID}

	upload := f.requireStatus(http.StatusCreated, f.chat.Secret, http.MethodPost, "/v1/uploads", "", "Tus-Resumable", "1.0.0", "Upload-Length", "2").header.Get("Location")
	f.url = f.Sites[1].Nodes[0].URL
	for offset, text := range []string{"a", "b"} { // a repeat gets 409
		f.sendRequest("", http.MethodPatch, upload, text, "Tus-Resumable", "1.0.0", "Upload-Offset", fmt.Sprint(offset), "Content-Type", "application/offset+octet-stream")
	}
	ids = append(ids, f.requireStatus(http.StatusOK, "", http.MethodHead, upload, "", "Tus-Resumable", "1.0.0").header.Get("Haystore-Object-Id"))

	deleted := f.uploadText(f.chat.Secret, "ab")
	f.requireStatus(http.StatusNoContent, f.chat.Secret, http.MethodDelete, deleted, "")
	harness.WaitUntil(t, "the object is recovered", func() error {
		output, err := f.GetShell().TryCommand("admin", "recover", path.Base(deleted))
		if err == nil {
			ids = append(ids, objectid.Pattern.FindAllString(output, 2)[1])
		}
		return err
	})
	for _, id := range ids {
		require.Equal(t, "ab", f.requireStatus(http.StatusOK, f.chat.Secret, http.MethodGet, "/v1/objects/"+id, "").body)
		f.requireStatus(http.StatusForbidden, f.feed.Secret, http.MethodGet, "/v1/objects/"+id, "")
	}

	secret := runAdminJSON[admin.TenantChange](f, "tenant", "create", "signer").URLSecret
	for tenant, status := range map[string]int{"signer": http.StatusCreated, "chat": http.StatusForbidden, "": http.StatusForbidden} {
		signed, err := client.SignUploadURL(secret, client.UploadLimits{MaxSize: 2, Tenant: tenant}, time.Now().Add(time.Hour))
		require.NoError(t, err)
		f.requireStatus(status, "", http.MethodPost, signed, "ab")
	}
	signed, err := client.SignReadURL(secret, client.ID(ids[0]), time.Now().Add(time.Hour))
	require.NoError(t, err)
	f.requireStatus(http.StatusForbidden, "", http.MethodGet, signed, "")
}

func checkBucketsAreConfined(t *testing.T, f *tenantFixture) {
	ctx, key, chat, feed := t.Context(), new("key"), f.newS3Client(f.chat), f.newS3Client(f.feed)
	for bucket, owner := range map[string]*s3.Client{"chat": chat, "feed": feed} {
		harness.WaitUntil(t, "the bucket is created", func() error {
			_, err := owner.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &bucket, ACL: "public-read"})
			return err
		})
		_, err := owner.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: key, Body: strings.NewReader(bucket), ACL: "public-read", Tagging: new("owner=7")})
		require.NoError(t, err)
	}
	require.Equal(t, "must-revalidate, max-age=86400, s-maxage=3600", f.requireStatus(http.StatusOK, "", http.MethodGet, "/feed/key", "").header.Get("Cache-Control"))
	for _, target := range []string{"/chat/key", "/chat/absent", "/chat"} {
		f.requireStatus(http.StatusForbidden, "", http.MethodGet, target, "")
	}
	requireDenied := func(_ any, err error) {
		t.Helper()
		require.ErrorContains(t, err, "AccessDenied")
	}
	requireDenied(feed.GetObject(ctx, &s3.GetObjectInput{Bucket: new("chat"), Key: key}))
	requireDenied(feed.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: new("chat")}))
	requireDenied(feed.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: new("chat")}))
	requireDenied(feed.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new("feed"), Key: key, CopySource: new("chat/key")}))
	requireDenied(feed.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new("feed"), Key: key, CopySource: new("chat/absent")}))
	requireDenied(chat.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new("feed"), Key: key}))
	requireDenied(chat.PutObject(ctx, &s3.PutObjectInput{Bucket: new("feed"), Key: key, Body: bytes.NewReader(nil)}))
	requireDenied(chat.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: new("feed"), Key: key, ACL: "private"}))
	requireDenied(chat.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: new("feed"), Key: key}))
	requireDenied(chat.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new("feed"), Key: key, CopySource: new("feed/key"), MetadataDirective: "REPLACE"}))
	_, err := chat.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new("chat"), Key: new("copy"), CopySource: new("feed/key")})
	require.NoError(t, err)
	tags, err := chat.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: new("chat"), Key: new("copy")})
	require.NoError(t, err)
	require.Empty(t, tags.TagSet, "the copy reveals another tenant's tags")
	buckets, err := feed.ListBuckets(ctx, nil)
	require.NoError(t, err)
	require.Len(t, buckets.Buckets, 1)
	object, err := chat.GetObject(ctx, &s3.GetObjectInput{Bucket: new("chat"), Key: key})
	require.NoError(t, err)
	defer object.Body.Close()
	content, err := io.ReadAll(object.Body)
	require.NoError(t, err)
	require.Equal(t, "chat", string(content))
}

func checkOperatorsSeeTenants(t *testing.T, f *tenantFixture) {
	id, shell := path.Base(f.uploadText(f.chat.Secret, "private")), f.GetShell()
	require.Regexp(t, id+`,7,[^,]+,chat\n`, shell.RunCommand("admin", "list"))
	require.NotContains(t, shell.RunCommand("admin", "list", "--tenant", "feed"), id)
	shell.RunCommand("admin", "export", "--tenant", "chat", f.GetFilePath("export"))
	require.FileExists(t, filepath.Join(f.GetFilePath("export"), id[:16], id))
	require.Contains(t, string(f.FetchAsAdmin(f.url+"/metrics")), `haystore_gateway_tenant_bytes_total{operation="upload",tenant="chat"}`)
	for _, target := range []string{"/v1/admin/objects", "/v1/admin/sites/a/keys", "/v1/admin/sites/a/usage"} {
		f.requireStatus(http.StatusUnauthorized, f.feed.Secret, http.MethodGet, target, "")
	}
	require.NotContains(t, shell.RunCommand("admin", "key", "list", "--json"), f.chat.Secret)
	harness.WaitUntil(t, "the access log names the tenant", func() error {
		log, err := os.ReadFile(f.GetLogPath(f.Sites[0].Nodes[0].Name))
		if err == nil && !accessLogPattern.Match(log) {
			err = fmt.Errorf("no line matches %s", accessLogPattern)
		}
		return err
	})
}

var accessLogPattern = regexp.MustCompile(`tenant\W+chat\W+token\W+chat-backend`)

// waitForUsage compares both sites' figures with "admin list", since a repeated upload may have left a duplicate.
func (f *tenantFixture) waitForUsage(tenant string, quotaBytes int64) {
	recountAt := time.Now().Add(30 * time.Second)
	harness.WaitUntil(f.t, "the usage matches the listing", func() error {
		expected := admin.TenantUsage{Name: tenant, QuotaBytes: quotaBytes, IsAccurate: true}
		for _, id := range objectid.Pattern.FindAllString(f.GetShell().RunCommand("admin", "list", "--tenant", tenant), -1) {
			expected.ObjectCount, expected.ByteCount = expected.ObjectCount+1, expected.ByteCount+client.ID(id).GetSize()
		}
		for _, site := range []string{"a", "b"} {
			actual := runAdminJSON[[]admin.TenantUsage](f, "tenant", "usage", tenant, "--only-site", site)[0]
			if actual == expected {
				continue
			}
			if !actual.IsAccurate && time.Now().After(recountAt) { // the directories would wait two minutes
				f.GetShell().RunCommand("admin", "tenant", "recount")
				recountAt = time.Now().Add(30 * time.Second)
			}
			return fmt.Errorf("site %s has %+v, expected %+v", site, actual, expected)
		}
		return nil
	})
}

func checkUsageAndQuota(t *testing.T, f *tenantFixture) {
	f.GetShell().RunCommand("admin", "tenant", "create", "limited", "--quota", "20MiB")
	key := runAdminJSON[admin.KeyChange](f, "key", "create", "limited")
	f.uploadText(key.Secret, strings.Repeat("x", 20<<20-1000), "Idempotency-Key", "large")
	deleted := f.uploadText(key.Secret, "deleted")
	for _, site := range f.Sites {
		f.url = site.Nodes[0].URL
		f.uploadText(key.Secret, "kept")
		f.requireStatus(http.StatusNoContent, key.Secret, http.MethodDelete, deleted, "")
	}
	f.waitForUsage("limited", 20<<20)
	response := f.waitForStatus(http.StatusForbidden, key.Secret, http.MethodPost, "/v1/uploads", "", "Tus-Resumable", "1.0.0", "Upload-Length", "1000")
	require.Equal(t, "quota_exceeded", response.Code)
	f.requireStatus(http.StatusForbidden, key.Secret, http.MethodPost, "/v1/objects", strings.Repeat("x", 1000))
	_, err := f.newS3Client(key).PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("limited"), Key: new("key"), Body: bytes.NewReader(make([]byte, 1000))})
	require.ErrorContains(t, err, "QuotaExceeded")
	checkOverwriteAtTheQuota(t, f)
}

func checkStoredCacheControl(t *testing.T, f *tenantFixture) {
	const stored = "Public,max-age=60, s-maxage=600"
	for expected, key := range map[string]admin.KeyChange{"private, max-age=60": f.chat, stored: f.feed} {
		owner, bucket := f.newS3Client(key), new("cached-"+key.Tenant)
		var head *s3.HeadObjectOutput
		harness.WaitUntil(t, "the object is stored and read", func() (err error) {
			if _, err = owner.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket}); err == nil {
				_, err = owner.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("key"), CacheControl: new(stored)})
			}
			if err == nil {
				head, err = owner.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: new("key")})
			}
			return err
		})
		require.Equal(t, expected, *head.CacheControl)
	}
}

func checkRevocationSurvivesCutAndRestore(t *testing.T, f *tenantFixture) {
	leaked, object := runAdminJSON[admin.KeyChange](f, "key", "create", "chat", "--scopes", "read"), f.uploadText(f.chat.Secret, "private")
	f.requireStatus(http.StatusOK, leaked.Secret, http.MethodGet, object, "")
	f.requireStatus(http.StatusForbidden, leaked.Secret, http.MethodDelete, object, "")
	f.SaveBackup()
	f.uploadText(f.GetDescription().Token, "after the backup")
	f.SetLinkCut([2]bool{true, true})
	f.GetShell().RequireRefusal("a site lacks the change", "admin", "key", "revoke", leaked.AccessKey, "--only-site", "a")
	f.waitForStatus(http.StatusUnauthorized, leaked.Secret, http.MethodGet, object, "")
	_, err := f.newS3Client(leaked).ListBuckets(t.Context(), nil)
	require.ErrorContains(t, err, "InvalidAccessKeyId")

	f.DestroyDirectories() // now only gateways of site a know of the revocation
	f.SetLinkCut([2]bool{})
	f.RestoreBackup()
	f.url = f.Sites[1].Nodes[0].URL
	f.waitForStatus(http.StatusUnauthorized, leaked.Secret, http.MethodGet, object, "")
	f.requireStatus(http.StatusOK, f.chat.Secret, http.MethodGet, object, "")
	f.GetShell().RunCommand("admin", "tenant", "recount") // a backup has no usage
	f.waitForUsage("limited", 20<<20)
	f.waitForUsage("default", 0)
}
