package interfaces

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

// endpointFixture sends requests to a gateway of site a, or to a balancer.
type endpointFixture struct {
	*s3Fixture
	url string
}

func (f endpointFixture) sendS3(method, path, body string, headers ...string) s3Response {
	return f.sendSigned(method, f.url+path, body, headers...)
}

func (f endpointFixture) sendNative(method, path, body string, headers ...string) s3Response {
	token := f.cluster.GetDescription().Token
	if strings.HasPrefix(path, "/v1/admin/") {
		token = f.cluster.GetDescription().AdminToken
	}
	return f.sendAnonymous(method, f.url+path, body, append(headers, "Authorization", "Bearer "+token)...)
}

func (f endpointFixture) uploadObject(headers ...string) (path string) {
	response := f.sendNative("POST", "/v1/objects", "photo", headers...)
	require.Equal(f.t, http.StatusCreated, response.status, response.body)
	return response.header.Get("Location")
}

func TestBalancersAnswerLikeAGateway(t *testing.T) {
	findProgram(t, "haproxy")
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 3})
	gatewayURL := c.Sites[0].Nodes[0].URL
	urls := map[string]string{"gateway": gatewayURL}
	for program, fileName := range harness.BalancerFiles {
		urls[program] = harness.StartBalancer(t, c.ListNodes(), program, fileName)
	}
	runOnEndpoints := func(stage string, check func(t *testing.T, f endpointFixture, name string)) {
		for name, url := range urls {
			t.Run(stage+"/"+name, func(t *testing.T) {
				key := aws.Credentials{AccessKeyID: c.GetDescription().S3AccessKey, SecretAccessKey: c.GetDescription().S3SecretKey}
				check(t, endpointFixture{&s3Fixture{t: t, cluster: c, key: key}, url}, name)
			})
		}
	}
	// waitUntilUploadsAreRefused also waits for HAProxy's checks. Its own 503 has no body.
	waitUntilUploadsAreRefused := func() {
		probe := s3Fixture{t: t}
		harness.WaitUntil(t, "HAProxy has no gateway for uploads", func() error {
			response := probe.sendOnce(probe.newRequest("POST", urls["haproxy"]+"/v1/objects", "photo", "Authorization", "Bearer "+c.GetDescription().Token))
			if response.status != http.StatusServiceUnavailable || response.body != "" {
				return fmt.Errorf("status %d with body %q", response.status, response.body)
			}
			return nil
		})
	}

	objectPaths := map[string][]string{}
	runOnEndpoints("healthy", func(t *testing.T, f endpointFixture, name string) {
		for range 3 {
			objectPaths[name] = append(objectPaths[name], f.uploadObject("Haystore-Meta-Exif.make", "pinhole"))
		}
		assert.Equal(t, "pinhole", f.sendNative("GET", objectPaths[name][0], "").requireResult(200, "photo").header.Get("Haystore-Meta-Exif.make"))
		f.sendNative("GET", objectPaths[name][0], "", "Expect", "100-continue").requireResult(200, "photo")
		for _, bucket := range []string{"/" + name, "/haystore-lookup"} {
			require.Contains(t, []int{http.StatusOK, http.StatusConflict}, f.sendS3("PUT", bucket, "").status)
			require.Contains(t, f.sendS3("GET", bucket, "").body, "<ListBucketResult")
		}
		for _, key := range []string{"kept", "../haystore-lookup", "../v1/upload-urls", "../v1/uploads/1", ".." + imagePath, "clip/signed-url"} {
			path, content := "/"+name+"/"+key, strings.Repeat(key, 70_000/len(key))
			f.sendS3("PUT", path, content, "X-Amz-Meta-A.b+c", "1").requireResult(200, "")
			assert.Equal(t, "1", f.sendS3("GET", path, "").requireResult(200, content).header.Get("X-Amz-Meta-A.b+c"))
		}
	})

	setSiteFull := func(isFull bool) {
		for _, node := range c.Sites[1].Nodes {
			c.UpdatePlan(node, func(plan *faults.Plan) { plan.IsDiskFull = isFull })
		}
	}
	setSiteFull(true)
	waitUntilUploadsAreRefused()
	runOnEndpoints("full site", func(t *testing.T, f endpointFixture, name string) {
		f.sendNative("DELETE", objectPaths[name][0], "").requireResult(204, "")
		require.Contains(t, f.sendNative("POST", "/v1/deletes", formatIDList(objectPaths[name][1])).body, `"status":204`)
		f.sendS3("DELETE", "/"+name+"/kept", "").requireResult(204, "")
		f.sendS3("GET", "/"+name+"/kept", "").requireResult(404, "NoSuchKey")
	})

	setSiteFull(false)
	c.SetLinkCut([2]bool{true, true})
	waitUntilUploadsAreRefused()
	runOnEndpoints("cut", func(t *testing.T, f endpointFixture, name string) {
		path := objectPaths[name][2]
		f.sendNative("GET", path, "").requireResult(200, "photo")
		require.Equal(t, http.StatusOK, f.sendNative("POST", "/v1/admin/takedowns", formatIDList(path)).status)
		waitForStatusCode(t, gatewayURL+path, http.StatusNotFound)
	})

	c.SetLinkCut([2]bool{})
	c.WaitUntilRecovered()
	path := "/v1/objects/" + c.UploadObject(gatewayURL, 1000).ID
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteA)...)
	delete(urls, "gateway")
	runOnEndpoints("dark site", func(t *testing.T, f endpointFixture, _ string) {
		// One gateway of three is no holder, and would redirect.
		for range 20 {
			require.Equal(t, http.StatusOK, f.sendAnonymous("GET", f.url+path, "", "Haystore-Routing", "direct").status)
		}
	})
}

func formatIDList(objectPath string) string {
	return fmt.Sprintf(`{"ids":[%q]}`, strings.TrimPrefix(objectPath, "/v1/objects/"))
}
