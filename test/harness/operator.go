package harness

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
)

// Shell runs the released binary as an operator would.
type Shell struct {
	T testing.TB
	// Environment tells client commands where the cluster is.
	Environment []string
}

func (c *Cluster) GetShell() Shell {
	return Shell{c.T, []string{"HAYSTORE_CLUSTER=" + c.Directory}}
}

// isSetting finds the variables of the developer's shell that would change a command.
func isSetting(variable string) bool { return strings.HasPrefix(variable, "HAYSTORE_") }

func (s Shell) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(ReleaseBuild.GetExecutable(s.T), arguments...)
	command.Env = append(slices.DeleteFunc(os.Environ(), isSetting), s.Environment...)
	return command
}

// TryCommand returns the standard output, and an error that quotes the standard error.
func (s Shell) TryCommand(arguments ...string) (string, error) {
	s.T.Helper()
	var output, messages bytes.Buffer
	command := s.newCommand(arguments...)
	command.Stdout, command.Stderr = &output, &messages
	require.NoError(s.T, command.Start())
	defer killAfterTimeout(command)()
	if err := command.Wait(); err != nil {
		return output.String(), fmt.Errorf("haystore %q: %w: %s%s", arguments, err, &output, &messages)
	}
	return output.String(), nil
}

func killAfterTimeout(command *exec.Cmd) (cancel func() bool) {
	return time.AfterFunc(ConvergenceTimeout, func() { _ = command.Process.Kill() }).Stop
}

func (s Shell) RunCommand(arguments ...string) string {
	s.T.Helper()
	output, err := s.TryCommand(arguments...)
	require.NoError(s.T, err)
	return output
}

func (s Shell) RequireRefusal(expectedText string, arguments ...string) {
	s.T.Helper()
	_, err := s.TryCommand(arguments...)
	require.ErrorContains(s.T, err, expectedText)
}

// StartServer runs a process until the test ends.
func (s Shell) StartServer(logPath string, arguments ...string) {
	log, err := os.Create(logPath)
	require.NoError(s.T, err)
	defer log.Close()
	command := Shell{T: s.T}.newCommand(arguments...)
	command.Stdout, command.Stderr = log, log
	require.NoError(s.T, command.Start())
	s.T.Cleanup(func() { _ = command.Process.Kill(); _ = command.Wait() })
}

// WaitForStatus polls "haystore status --json" until isExpected accepts it.
func (s Shell) WaitForStatus(condition string, isExpected func(admin.Status) bool) (status admin.Status) {
	s.T.Helper()
	WaitUntil(s.T, condition, func() error {
		output, err := s.TryCommand("status", "--json")
		if err != nil {
			return err
		}
		status = admin.Status{}
		require.NoError(s.T, json.Unmarshal([]byte(output), &status))
		if !isExpected(status) {
			return fmt.Errorf("status is %+v", status.Summary)
		}
		return nil
	})
	return status
}

func (s Shell) WaitUntilHealthy() admin.Status {
	s.T.Helper()
	return s.WaitForStatus("the status is all ok", func(status admin.Status) bool {
		summary := status.Summary
		return summary.Uploads.State == "accepted" && summary.Data.State == "safe" && summary.Processes.State == "healthy"
	})
}

// PopulateCluster uploads through both sites, and deletes every third object.
func (c *Cluster) PopulateCluster(count int) {
	for index := range count {
		url := c.ListLiveURLs()[index%2][0]
		if upload := c.UploadObject(url, int64(20_000+index)); index%3 == 0 {
			c.DeleteObject(url, upload)
		}
	}
}

// ConvertAll leaves every object so far in a stripe, if the sites have seven machines.
func (s Shell) ConvertAll() {
	s.RunCommand("admin", "seal", "--all", "--wait")
	s.RunCommand("admin", "convert", "--all", "--wait")
}

// SealAndPurgeAll seals every volume, and rewrites it without its deleted needles.
func (s Shell) SealAndPurgeAll() {
	s.RunCommand("admin", "seal", "--all", "--wait")
	s.RunCommand("admin", "compact", "--all", "--purge-trash", "--wait")
}

// PurgeObjects seals and compacts every volume, and requires the deleted objects ids to be erased. It repeats that once,
// and only for the duplicate of a hedged upload, whose tombstone may follow the compaction.
func (s Shell) PurgeObjects(ids ...string) {
	s.T.Helper()
	var output string
	var err error
	for range 2 {
		s.SealAndPurgeAll()
		WaitUntil(s.T, "the gateways have deleted their duplicates", func() error {
			if output, err = s.TryCommand(append([]string{"admin", "erasure-status"}, ids...)...); strings.Contains(output, "may have yet to delete") {
				return err
			}
			return nil
		})
		if err == nil {
			return
		}
		require.Contains(s.T, output, "duplicate", err)
	}
	require.NoError(s.T, err, output)
}

// DestroyProcesses kills processes and removes their data.
func (c *Cluster) DestroyProcesses(processes ...clusterfile.Process) {
	defer c.BeginFault(history.DataLoss, processes...)()
	c.KillProcesses(processes...)
	for _, process := range processes {
		require.NoError(c.T, os.RemoveAll(process.DataDirectory))
	}
}

func (c *Cluster) BootstrapDirectory(site cluster.Site) {
	for _, member := range c.Sites[site].Directory {
		c.GetShell().RunCommand("directory", "bootstrap", "--config", c.GetConfigPath(member.Name))
	}
	c.StartProcesses(c.Sites[site].Directory...)
}

// RestartProcess stops a process gracefully, starts it, and waits until it is ready.
func (c *Cluster) RestartProcess(process clusterfile.Process) {
	endShutdown := c.BeginFault(history.Shutdown, process)
	c.StopProcess(process.Name, syscall.SIGTERM)
	endShutdown()
	c.StartProcesses(process)
	require.NoError(c.T, c.WaitUntilReady(c.T.Context(), process.Name))
}

// RunAudit is "admin audit --wait" for an operator who knows that no volume had only old disks.
func (s Shell) RunAudit(flags ...string) {
	s.T.Helper()
	audit := append([]string{"admin", "audit", "--wait"}, flags...)
	_, err := s.TryCommand(audit...)
	if exit := (*exec.ExitError)(nil); errors.As(err, &exit) && exit.ExitCode() == 3 {
		s.RunCommand(append([]string{"admin", "confirm-tails", "--all"}, flags...)...)
		_, err = s.TryCommand(audit...)
	}
	require.NoError(s.T, err)
}

// VerifyAllObjects ends a runbook: the disks hold every shard, and both sites serve what the history demands.
func (c *Cluster) VerifyAllObjects() {
	c.T.Helper()
	c.GetShell().RunAudit()
	c.AuditObjects(ConvergenceTimeout)
	c.RequireNoViolations()
}

// RequireNoFailedRequests checks the events from firstIndex on.
func (c *Cluster) RequireNoFailedRequests(firstIndex int) {
	c.T.Helper()
	for _, event := range c.GetEvents()[firstIndex:] {
		if event.Reply.Status >= 429 || event.Reply.TransportError != "" {
			c.T.Errorf("request failed: %s", event)
		}
	}
}

func (c *Cluster) GetFilePath(name string) string { return filepath.Join(c.Directory, name) }

func ListIDs(uploads []history.Event) (ids []string) {
	for _, upload := range uploads {
		ids = append(ids, upload.ID)
	}
	return ids
}

// FetchAsAdmin returns the body of a successful GET, which it repeats while it gets 503.
func (c *Cluster) FetchAsAdmin(url string) (body []byte) {
	request, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, url, nil)
	require.NoError(c.T, err)
	request.Header.Set("Authorization", "Bearer "+c.GetDescription().AdminToken)
	WaitUntil(c.T, url+" is available", func() error {
		response, err := http.DefaultClient.Do(request)
		require.NoError(c.T, err)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		require.NoError(c.T, err)
		if response.StatusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("status 503: %s", body)
		}
		require.Equal(c.T, http.StatusOK, response.StatusCode, "%s", body)
		return nil
	})
	return body
}
