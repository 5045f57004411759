package recovery

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/test/harness"
)

const pausedUploadSize = manifest.PartSize + 100_000

// pausedUpload is an upload whose first part is stored, and whose last byte is not sent yet.
type pausedUpload struct {
	content  []byte
	body     *io.PipeWriter
	location chan string
}

func (u pausedUpload) getSample() []byte { return u.content[:32] }

func startPausedUpload(c *harness.Cluster, url string) pausedUpload {
	return startPausedUploadWithLength(c, url, -1)
}

// startPausedUploadWithLength takes a contentLength of pausedUploadSize, or -1 for a chunked body.
func startPausedUploadWithLength(c *harness.Cluster, url string, contentLength int64) pausedUpload {
	source, body := io.Pipe()
	u := pausedUpload{content: needletest.GenerateContent(c.LastSeed.Add(1), pausedUploadSize), body: body, location: make(chan string, 1)}
	request, err := http.NewRequestWithContext(c.T.Context(), http.MethodPost, url+"/v1/objects", source)
	require.NoError(c.T, err)
	request.ContentLength = contentLength
	request.Header.Set("Authorization", "Bearer "+c.GetDescription().Token)
	c.T.Cleanup(func() { _ = body.Close() })
	go func() {
		defer close(u.location)
		if response, err := http.DefaultClient.Do(request); err == nil {
			u.location <- response.Header.Get("Location")
			_ = response.Body.Close()
		}
	}()
	_, err = body.Write(u.content[:len(u.content)-1])
	require.NoError(c.T, err)
	harness.WaitUntil(c.T, "the first part is stored", func() error {
		if checkAbsentFromDisks(c, u.getSample()) == nil {
			return errors.New("no file holds it")
		}
		return nil
	})
	return u
}

func TestCompactionErasesAbandonedPartsAndSparesOthers(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Settings: []string{"gateway.stall_timeout=10m"}})
	survivor, crashing := c.Sites[0].Nodes[0], c.Sites[0].Nodes[1]
	c.UploadObject(crashing.URL, 17<<20)
	inProgress, abandoned := startPausedUpload(c, survivor.URL), startPausedUpload(c, crashing.URL)
	c.KillProcesses(crashing)
	c.StartProcesses(crashing)
	c.WaitUntilRecovered()
	c.GetShell().SealAndPurgeAll()
	require.NoError(t, checkAbsentFromDisks(c, abandoned.getSample()))

	_, err := inProgress.body.Write(inProgress.content[len(inProgress.content)-1:])
	require.NoError(t, errors.Join(err, inProgress.body.Close()))
	location := <-inProgress.location
	require.NotEmpty(t, location, "the upload in progress must be acknowledged")
	for _, site := range c.Sites {
		require.True(t, bytes.Equal(inProgress.content, c.FetchAsAdmin(site.Nodes[2].URL+location)))
	}
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
}

func TestPartsOutlastTheReplacementOfTheOnlyDiskWithTheirManifest(t *testing.T) {
	requirePartsSurviveDiskReplacement(t, cluster.NewestVersion)
}

// A volume of version 2 has no minimum length, so only its provisional length shows that the collector's view is incomplete.
func TestPartsOfVersion2SurviveTheReplacementOfTheOnlyDiskWithTheirManifest(t *testing.T) {
	requirePartsSurviveDiskReplacement(t, cluster.Version2)
}

func requirePartsSurviveDiskReplacement(t *testing.T, version cluster.Version) {
	options := harness.Options{NodesPerSite: 2, Settings: []string{harness.NoCache, "gateway.writer.volume_idle_timeout=1h"}}
	if version == cluster.Version2 {
		options.Build = harness.GetBuildOfVersion(t, cluster.Version2)
	}
	c := harness.StartCluster(t, options)
	nodes := c.ListNodes()
	volumeID, _, _ := strings.Cut(c.UploadObject(nodes[0].URL, 17<<20).ID, "-")
	for _, node := range nodes { // a writer that outlives one of its stores would seal the volume with its count
		require.NoError(t, c.SignalProcess(node.Name, syscall.SIGSTOP))
	}
	c.KillProcesses(nodes...)
	for _, node := range nodes[1:] {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "disk", "volumes", volumeID+"*"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}
	if version == cluster.Version2 {
		c.SwitchBuild(harness.ReleaseBuild, slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)...)
	}
	intact := nodes[0]
	require.NoError(t, os.Rename(intact.DataDirectory, intact.DataDirectory+".intact"))
	c.StartProcesses(nodes...)
	expectedWarning := "may be a manifest"
	if version == cluster.Version2 {
		expectedWarning = "may have had one beyond its provisional length"
		c.GetShell().RunAudit()
	} else {
		harness.WaitUntil(t, "the audit reports the manifest as missing", func() error {
			if output, err := c.GetShell().TryCommand("admin", "audit"); err == nil || !strings.Contains(output, "no job has found a source") {
				return errors.New(output)
			}
			return nil
		})
	}
	require.Contains(t, c.GetShell().RunCommand("admin", "compact", "--all", "--purge-trash", "--wait"), expectedWarning)

	c.KillProcesses(intact)
	require.NoError(t, errors.Join(os.RemoveAll(intact.DataDirectory), os.Rename(intact.DataDirectory+".intact", intact.DataDirectory)))
	c.StartProcesses(intact)
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
}
