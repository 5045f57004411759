package interfaces

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// devSession drives "haystore dev" through its command line only.
type devSession struct {
	t                     *testing.T
	executable, directory string
	basePort              int
}

func newDevSession(t *testing.T) devSession {
	directory, basePort := harness.ReserveDirectoryAndPorts(t)
	return devSession{t, harness.ReleaseBuild.GetExecutable(t), directory, basePort}
}

// startDev returns the running command and its output, once that is complete.
func (s devSession) startDev(arguments ...string) (command *exec.Cmd, output string) {
	outputFile, err := os.Create(filepath.Join(s.directory, "dev.log"))
	require.NoError(s.t, err)
	defer outputFile.Close()
	command = exec.Command(s.executable, append([]string{"dev", "--dir", s.directory, "--base-port", fmt.Sprint(s.basePort)}, arguments...)...)
	command.Stdout, command.Stderr = outputFile, outputFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() { _ = command.Process.Signal(syscall.SIGTERM); _ = command.Wait() })
	harness.WaitUntil(s.t, "haystore dev is ready", func() error {
		content, err := os.ReadFile(outputFile.Name())
		if output = string(content); err != nil || !strings.Contains(output, "Ctrl-C") {
			return fmt.Errorf("output is %q (%w)", output, err)
		}
		return nil
	})
	return command, output
}

func (s devSession) runCommand(arguments ...string) (string, error) {
	output, err := exec.CommandContext(s.t.Context(), s.executable, arguments...).CombinedOutput()
	return string(output), err
}

func (s devSession) requireSuccess(arguments ...string) string {
	output, err := s.runCommand(arguments...)
	require.NoError(s.t, err, output)
	return output
}

func (s devSession) requireFailure(expectedText string, arguments ...string) {
	output, err := s.runCommand(arguments...)
	require.Error(s.t, err, output)
	require.Contains(s.t, output, expectedText)
}

func (s devSession) loadDescription() *clusterfile.Cluster {
	description, err := clusterfile.Load(s.directory)
	require.NoError(s.t, err)
	return description
}

func (s devSession) waitUntilAllExited(description *clusterfile.Cluster) {
	pids := []int{description.Link.PID}
	for _, site := range description.Sites {
		for _, process := range slices.Concat(site.Nodes, site.Directory) {
			pids = append(pids, process.PID)
		}
	}
	harness.WaitUntil(s.t, "all processes have exited", func() error {
		for _, pid := range pids {
			// A process without open files is gone, or a zombie that init has yet to reap.
			threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/fd/1", pid))
			if len(threads) > 0 {
				return fmt.Errorf("process %d is running", pid)
			}
		}
		return nil
	})
}

func TestDevPrintsWorkingCommands(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	session := newDevSession(t)
	command, output := session.startDev()
	t.Log(output)
	description := session.loadDescription()
	for _, site := range description.Sites {
		require.Len(t, site.Nodes, 8)
		require.Len(t, site.Directory, 5)
	}
	require.Equal(t, fmt.Sprint("http://127.0.0.1:", session.basePort), description.FindProcess("a-node-0").URL)

	lines := regexp.MustCompile(`(?m)^  (curl|haystore) .*$`).FindAllString(output, -1)
	expectedOutputs := []string{"hello from site a", `"id"`, "204", "", "a -> b: cut"}
	require.Len(t, lines, len(expectedOutputs))
	for index, line := range lines {
		shell := exec.Command("sh", "-c", line)
		shell.Env = []string{"PATH=" + filepath.Dir(session.executable) + ":" + os.Getenv("PATH")}
		reply, err := shell.CombinedOutput()
		require.NoError(t, err, "%s: %s", line, reply)
		require.Contains(t, string(reply), expectedOutputs[index], line)
	}

	require.NoError(t, syscall.Kill(description.FindProcess("b-node-1").PID, syscall.SIGSTOP))
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
	session.waitUntilAllExited(description)
}

func TestDevControlsAndResumes(t *testing.T) {
	session := newDevSession(t)
	directory := session.directory
	command, _ := session.startDev("--nodes-per-site", "2", "--racks", "2", "--set", "gateway.max_age=3s", "--set", "directory.jobs_per_node=2")
	session.requireFailure("another haystore dev is running", "dev", "--dir", directory)
	require.Contains(t, session.requireSuccess("node", "--check", "--config", filepath.Join(directory, "config/b-node-1.toml")), `rack = "b-rack-1"`)
	require.Contains(t, session.requireSuccess("directory", "--check", "--config", filepath.Join(directory, "config/a-directory-0.toml")), "jobs_per_node = 2")

	session.requireSuccess("dev", "link", "--dir", directory, "set", "--jitter", "5ms", "--bandwidth", "1Gbit")
	var status link.Status
	require.NoError(t, json.Unmarshal([]byte(session.requireSuccess("dev", "link", "--dir", directory, "cut", "--from", "b", "--json")), &status))
	require.Equal(t, link.Conditions{RoundTrip: 20e6, Jitter: 5e6, Bandwidth: 1e9, CutFrom: [2]bool{false, true}}, status.Conditions)
	session.requireSuccess("dev", "link", "--dir", directory, "heal")

	oldPID := session.loadDescription().FindProcess("a-node-1").PID
	require.NoError(t, syscall.Kill(oldPID, syscall.SIGKILL))
	for _, name := range []string{"a-node-1", "b-directory-2", "link"} {
		session.requireSuccess("dev", "restart", "--dir", directory, name)
	}
	require.NotEqual(t, oldPID, session.loadDescription().FindProcess("a-node-1").PID)
	session.requireFailure(`no process "c-node-0"`, "dev", "restart", "--dir", directory, "c-node-0")
	require.Contains(t, session.requireSuccess("dev", "add-nodes", "--dir", directory), "a-node-2, b-node-2")

	lab := devSession{t: t, executable: harness.LabBuild.GetExecutable(t)}
	load, audit := filepath.Join(directory, "load.jsonl"), filepath.Join(directory, "audit.jsonl")
	harness.WaitUntil(t, "a recorded load has uploaded objects", func() error {
		require.NoError(t, os.RemoveAll(load))
		if summary := lab.requireSuccess("history", "record", "--cluster", directory, "--output", load, "--duration", "2s", "--rate", "50"); !strings.Contains(summary, "get 200") {
			return fmt.Errorf("history has %s", summary)
		}
		return nil
	})
	description := session.loadDescription()
	require.NoError(t, command.Process.Kill())
	session.waitUntilAllExited(description)

	session.basePort = harness.ReservePorts(t) // every process returns at a new address
	session.startDev()
	require.Len(t, session.loadDescription().Sites[1].Nodes, 3)
	lab.requireSuccess("history", "audit", "--no-wait", "--cluster", directory, "--output", audit, load)
	require.Contains(t, lab.requireSuccess("history", "check", load, audit), "no violations")
	lab.requireFailure(string(history.PartitionSafety), "history", "check", "--partition", "0,9000000000", load, audit)
}

func TestDevExplainsWhyItCannotStart(t *testing.T) {
	session := newDevSession(t)
	arguments := []string{"dev", "--dir", session.directory, "--base-port", fmt.Sprint(session.basePort)}
	session.requireFailure("gateway.max_agee: unknown setting (the most similar key is gateway.max_age)", append(arguments, "--set", "gateway.max_agee=1s")...)
	session.requireFailure(`directory.seal_delay: "soon" is not a duration`, append(arguments, "--set", "directory.seal_delay=soon")...)
	session.requireFailure("volume_size is 1KiB", append(arguments, "--volume-size", "1KiB")...)
	session.requireFailure("expected at least 2", append(arguments, "--nodes-per-site", "1")...)
	session.requireFailure("holds no local cluster", "dev", "link", "--dir", session.directory, "cut")

	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", session.basePort+7))
	require.NoError(t, err)
	defer listener.Close()
	session.requireFailure("choose another --base-port", arguments...)
}
