package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/clusterfile"
	"github.com/mipic/haystore/internal/history"
)

// operatorShell runs the released binary as an operator would.
type operatorShell struct {
	t testing.TB
	// environment tells client commands where the cluster is.
	environment []string
}

func (c *testCluster) getShell() operatorShell {
	return operatorShell{c.t, []string{"HAYSTORE_CLUSTER=" + c.directory}}
}

// isSetting finds the variables of the developer's shell that would change a command.
func isSetting(variable string) bool { return strings.HasPrefix(variable, "HAYSTORE_") }

func (s operatorShell) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(releaseBuild.getExecutable(s.t), arguments...)
	command.Env = append(slices.DeleteFunc(os.Environ(), isSetting), s.environment...)
	return command
}

// tryCommand returns the standard output, and an error that quotes the standard error.
func (s operatorShell) tryCommand(arguments ...string) (string, error) {
	s.t.Helper()
	var output, messages bytes.Buffer
	command := s.newCommand(arguments...)
	command.Stdout, command.Stderr = &output, &messages
	require.NoError(s.t, command.Start())
	defer killAfterTimeout(command)()
	if err := command.Wait(); err != nil {
		return output.String(), fmt.Errorf("haystore %q: %w: %s%s", arguments, err, &output, &messages)
	}
	return output.String(), nil
}

func killAfterTimeout(command *exec.Cmd) (cancel func() bool) {
	return time.AfterFunc(convergenceTimeout, func() { _ = command.Process.Kill() }).Stop
}

func (s operatorShell) runCommand(arguments ...string) string {
	s.t.Helper()
	output, err := s.tryCommand(arguments...)
	require.NoError(s.t, err)
	return output
}

func (s operatorShell) requireRefusal(expectedText string, arguments ...string) {
	s.t.Helper()
	_, err := s.tryCommand(arguments...)
	require.ErrorContains(s.t, err, expectedText)
}

// startServer runs a process until the test ends.
func (s operatorShell) startServer(logPath string, arguments ...string) {
	log, err := os.Create(logPath)
	require.NoError(s.t, err)
	defer log.Close()
	command := operatorShell{t: s.t}.newCommand(arguments...)
	command.Stdout, command.Stderr = log, log
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() { _ = command.Process.Kill(); _ = command.Wait() })
}

// waitForStatus polls "haystore status --json" until isExpected accepts it.
func (s operatorShell) waitForStatus(condition string, isExpected func(admin.Status) bool) (status admin.Status) {
	s.t.Helper()
	waitUntil(s.t, condition, func() error {
		output, err := s.tryCommand("status", "--json")
		if err != nil {
			return err
		}
		status = admin.Status{}
		require.NoError(s.t, json.Unmarshal([]byte(output), &status))
		if !isExpected(status) {
			return fmt.Errorf("status is %+v", status.Summary)
		}
		return nil
	})
	return status
}

func (s operatorShell) waitUntilHealthy() admin.Status {
	s.t.Helper()
	return s.waitForStatus("the status is all ok", func(status admin.Status) bool {
		summary := status.Summary
		return summary.Uploads.State == "accepted" && summary.Data.State == "safe" && summary.Processes.State == "healthy"
	})
}

// populateCluster uploads through both sites, and deletes every third object.
func (c *testCluster) populateCluster(count int) {
	for index := range count {
		url := c.listLiveURLs()[index%2][0]
		if upload := c.uploadObject(url, int64(20_000+index)); index%3 == 0 {
			c.deleteObject(url, upload)
		}
	}
}

// convertAll leaves every object so far in a stripe, if the sites have seven machines.
func (s operatorShell) convertAll() {
	s.runCommand("admin", "seal", "--all", "--wait")
	s.runCommand("admin", "convert", "--all", "--wait")
}

// destroyProcesses kills processes and removes their data.
func (c *testCluster) destroyProcesses(processes ...clusterfile.Process) {
	c.killProcesses(processes...)
	for _, process := range processes {
		require.NoError(c.t, os.RemoveAll(process.DataDirectory))
	}
}

func (c *testCluster) bootstrapDirectory(site cluster.Site) {
	for _, member := range c.sites[site].Directory {
		c.getShell().runCommand("directory", "bootstrap", "--config", c.GetConfigPath(member.Name))
	}
	c.startProcesses(c.sites[site].Directory...)
}

// restartProcess stops a process gracefully, starts it, and waits until it is ready.
func (c *testCluster) restartProcess(process clusterfile.Process) {
	c.StopProcess(process.Name, syscall.SIGTERM)
	c.startProcesses(process)
	require.NoError(c.t, c.WaitUntilReady(c.t.Context(), process.Name))
}

// verifyAllObjects ends a runbook: the disks hold every copy, and both sites serve what the history demands.
func (c *testCluster) verifyAllObjects() {
	c.t.Helper()
	c.getShell().runCommand("admin", "audit", "--wait")
	c.auditObjects(convergenceTimeout)
	c.requireNoViolations()
}

// requireNoFailedRequests checks the events from firstIndex on.
func (c *testCluster) requireNoFailedRequests(firstIndex int) {
	c.t.Helper()
	for _, event := range c.getEvents()[firstIndex:] {
		if event.Reply.Status >= 429 || event.Reply.TransportError != "" {
			c.t.Errorf("request failed: %s", event)
		}
	}
}

func (c *testCluster) getFilePath(name string) string { return filepath.Join(c.directory, name) }

func listIDs(uploads []history.Event) (ids []string) {
	for _, upload := range uploads {
		ids = append(ids, upload.ID)
	}
	return ids
}
