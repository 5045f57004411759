package recovery

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// tokenUpload is an upload whose first attempt has skipped its register. Its key is also its content.
type tokenUpload struct {
	c                     *harness.Cluster
	key, attempt, firstID string
}

// sendKeyedUpload repeats the request until it succeeds.
func sendKeyedUpload(c *harness.Cluster, gatewayURL, key, attempt string) (id, token string) {
	harness.WaitUntil(c.T, "the upload succeeds", func() error {
		request, err := http.NewRequestWithContext(c.T.Context(), http.MethodPost, gatewayURL+"/v1/objects", strings.NewReader(key))
		require.NoError(c.T, err)
		request.Header.Set("Authorization", "Bearer "+c.GetDescription().Token)
		if request.Header.Set("Idempotency-Key", key); attempt != "" {
			request.Header.Set(uploadtoken.AttemptHeader, attempt)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(c.T, err)
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusCreated {
			return fmt.Errorf("response is %s", body)
		}
		id, token = path.Base(response.Header.Get("Location")), response.Header.Get(uploadtoken.TokenHeader)
		return nil
	})
	return id, token
}

func startTokenUpload(c *harness.Cluster, gatewayURL, key string) *tokenUpload {
	_, token := sendKeyedUpload(c, gatewayURL, "before "+key, "")
	u := &tokenUpload{c: c, key: key, attempt: uploadtoken.FormatFirstAttempt(token, 0)}
	u.firstID, _ = sendKeyedUpload(c, gatewayURL, key, u.attempt)
	return u
}

func (u *tokenUpload) sendRetry(gatewayURL string) string {
	id, _ := sendKeyedUpload(u.c, gatewayURL, u.key, uploadtoken.FormatRetry(u.attempt))
	return id
}

// requireAdoption repeats sendRepeat with new uploads, since a busy machine can delay a claim beyond its timeout.
func requireAdoption(c *harness.Cluster, gatewayURL, name string, sendRepeat func(*tokenUpload) string) (adopted *tokenUpload) {
	harness.WaitUntil(c.T, name+" gets the ID of the first attempt", func() error {
		adopted = startTokenUpload(c, gatewayURL, fmt.Sprint(name, c.LastSeed.Add(1)))
		if id := sendRepeat(adopted); id != adopted.firstID {
			return fmt.Errorf("ID is %s, expected %s", id, adopted.firstID)
		}
		return nil
	})
	return adopted
}

func TestRetryAdoptsTheFirstAttemptOrKeepsBothObjects(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3})
	shell, crashing, otherURL, remoteURL := c.GetShell(), c.Sites[0].Nodes[1], c.Sites[0].Nodes[0].URL, c.Sites[1].Nodes[0].URL
	shell.WaitUntilHealthy()
	c.WaitForRegisterHolders(cluster.SiteA, 3)
	c.WaitForRegisterHolders(cluster.SiteB, 3)

	adopted := []*tokenUpload{
		requireAdoption(c, crashing.URL, "a retry in the site", func(u *tokenUpload) string { return u.sendRetry(otherURL) }),
		requireAdoption(c, crashing.URL, "a retry in the other site", func(u *tokenUpload) string { return u.sendRetry(remoteURL) }),
		requireAdoption(c, crashing.URL, "a proxy's replay", func(u *tokenUpload) string {
			id, _ := sendKeyedUpload(c, remoteURL, u.key, u.attempt)
			return id
		}),
	}
	accepted, orphaned := startTokenUpload(c, crashing.URL, "its retry is deleted"), startTokenUpload(c, crashing.URL, "its first attempt is deleted")
	time.Sleep(2 * uploadtoken.MaxLag) // exceeds the delay of the writer's report, so that only the search finds the first attempts
	endFault := c.BeginFault(history.Crash, crashing)
	c.KillProcesses(crashing)
	c.StartProcesses(crashing)
	endFault()
	acceptedRetryID, orphanedRetryID := accepted.sendRetry(remoteURL), orphaned.sendRetry(otherURL)
	require.NotEqual(t, accepted.firstID, acceptedRetryID)
	require.Equal(t, acceptedRetryID, accepted.sendRetry(otherURL))

	for _, u := range adopted {
		require.Equal(t, u.firstID, u.sendRetry(otherURL), "the register outlasts the process")
		shell.RunCommand("delete", u.firstID)
	}
	shell.RunCommand("delete", acceptedRetryID, orphaned.firstID)
	for _, u := range adopted {
		waitUntilErased(shell, u.firstID)
	}
	for deletedID, keptID := range map[string]string{acceptedRetryID: accepted.firstID, orphaned.firstID: orphanedRetryID} {
		shell.RequireRefusal("confirm-in-use "+keptID, "admin", "erasure-status", deletedID)
		shell.RequireRefusal(keptID+",live", "admin", "erasure-status", keptID)
	}
}

func TestGoClientSkipsTheRegisterAndLeavesNoDuplicateOfALostResponse(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3})
	shell := c.GetShell()
	shell.WaitUntilHealthy()
	target, err := url.Parse(c.Sites[0].Nodes[0].URL)
	require.NoError(t, err)
	var lostID atomic.Pointer[string]
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		isFirstAttempt := history.Event{Attempt: response.Request.Header.Get(uploadtoken.AttemptHeader)}.IsFirstAttempt()
		if isFirstAttempt && response.StatusCode == http.StatusCreated && lostID.CompareAndSwap(nil, new(path.Base(response.Header.Get("Location")))) {
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	uploader, err := client.New(client.Options{URLs: []string{server.URL}, Token: c.GetDescription().Token})
	require.NoError(t, err)

	var info client.Info
	harness.WaitUntil(t, "a first attempt has a token", func() (err error) {
		if info, err = uploader.Put(t.Context(), strings.NewReader(fmt.Sprint("content ", c.LastSeed.Add(1))), ""); err == nil && lostID.Load() == nil {
			err = fmt.Errorf("upload %s had none", info.ID)
		}
		return err
	})
	require.Equal(t, *lostID.Load(), string(info.ID))
	require.NoError(t, uploader.Delete(t.Context(), info.ID))
	waitUntilErased(shell, string(info.ID))
}
