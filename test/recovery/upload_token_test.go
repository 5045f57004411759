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
	c                   *harness.Cluster
	key, token, firstID string
	tokenReceivedAt     time.Time
	firstAge            time.Duration
}

// sendKeyedUpload repeats the request until it succeeds.
func sendKeyedUpload(c *harness.Cluster, gatewayURL, key string, formatAttempt func() string) (id, token string) {
	harness.WaitUntil(c.T, "the upload succeeds", func() error {
		request, err := http.NewRequestWithContext(c.T.Context(), http.MethodPost, gatewayURL+"/v1/objects", strings.NewReader(key))
		require.NoError(c.T, err)
		request.Header.Set("Authorization", "Bearer "+c.GetDescription().Token)
		if request.Header.Set("Idempotency-Key", key); formatAttempt != nil {
			request.Header.Set(uploadtoken.AttemptHeader, formatAttempt())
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
	u := &tokenUpload{c: c, key: key}
	_, u.token = sendKeyedUpload(c, gatewayURL, "before "+key, nil)
	u.tokenReceivedAt = time.Now()
	u.firstID, _ = sendKeyedUpload(c, gatewayURL, key, u.formatFirstAttempt)
	return u
}

func (u *tokenUpload) formatFirstAttempt() string {
	return uploadtoken.FormatFirstAttempt(u.token, u.firstAge)
}

// sendRetry takes the time that the client's clock has omitted.
func (u *tokenUpload) sendRetry(gatewayURL string, omittedTime time.Duration) string {
	id, _ := sendKeyedUpload(u.c, gatewayURL, u.key, func() string {
		return uploadtoken.FormatRetry(u.token, u.firstAge, time.Since(u.tokenReceivedAt)-omittedTime, 0)
	})
	require.NotEqual(u.c.T, u.firstID, id)
	return id
}

func TestFirstAttemptWithATokenFollowsOnlyATimelyRetry(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3})
	shell, crashing, otherURL, remoteURL := c.GetShell(), c.Sites[0].Nodes[1], c.Sites[0].Nodes[0].URL, c.Sites[1].Nodes[0].URL
	shell.WaitUntilHealthy()
	c.WaitForRegisterHolders(cluster.SiteA, 3)
	c.WaitForRegisterHolders(cluster.SiteB, 3)

	replayed, resumed := startTokenUpload(c, otherURL, "replayed by a proxy"), startTokenUpload(c, otherURL, "retried after a snapshot")
	replayID, _ := sendKeyedUpload(c, remoteURL, replayed.key, replayed.formatFirstAttempt)
	paused := startTokenUpload(c, otherURL, "retried after a snapshot whose gap the clock counts")
	lost, orphaned := startTokenUpload(c, otherURL, "its response is lost"), startTokenUpload(c, otherURL, "its orphan is deleted")
	lostRetryID, orphanedRetryID := lost.sendRetry(remoteURL, 0), orphaned.sendRetry(otherURL, 0)
	require.Equal(t, lostRetryID, lost.sendRetry(otherURL, 0))
	settled := startTokenUpload(c, crashing.URL, "its writer crashes after the report")
	time.Sleep(2 * uploadtoken.MaxLag) // also exceeds the delay of the writer's report
	resumedRetryID := resumed.sendRetry(otherURL, time.Since(resumed.tokenReceivedAt))
	pausedRetryID, _ := sendKeyedUpload(c, otherURL, paused.key, func() string {
		return fmt.Sprint(paused.formatFirstAttempt(), ", retry=", time.Since(paused.tokenReceivedAt).Milliseconds())
	})
	endFault := c.BeginFault(history.Crash, crashing)
	c.KillProcesses(crashing)
	c.StartProcesses(crashing)
	endFault()
	settledRetryID := settled.sendRetry(remoteURL, 0)

	shell.RunCommand("delete", replayID, resumedRetryID, pausedRetryID, lostRetryID, orphaned.firstID, settledRetryID)
	for retryID, firstID := range map[string]string{lostRetryID: lost.firstID, settledRetryID: settled.firstID} {
		waitUntilErased(shell, retryID)
		shell.RunCommand("admin", "erasure-status", firstID)
	}
	for deletedID, keptID := range map[string]string{replayID: replayed.firstID, resumedRetryID: resumed.firstID, pausedRetryID: paused.firstID} {
		shell.RequireRefusal("confirm-in-use "+keptID, "admin", "erasure-status", deletedID)
	}
	for _, id := range []string{replayed.firstID, resumed.firstID, paused.firstID, orphanedRetryID} {
		shell.RequireRefusal(id+",live", "admin", "erasure-status", id)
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
	require.NotEqual(t, *lostID.Load(), string(info.ID))
	require.NoError(t, uploader.Delete(t.Context(), info.ID))
	waitUntilErased(shell, string(info.ID))
	shell.RunCommand("admin", "erasure-status", *lostID.Load())
}
