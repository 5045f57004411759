package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const eraseDeadline = 2 * time.Minute

// devSettings make sealing, conversion, compaction, repair and scrubbing run all the time, and each record cache wrap
// about once a minute. Leases keep their defaults.
var devSettings = []string{
	"directory.convert_after=10s", "directory.convert_min_size=512KiB", "directory.compact_garbage_share=0.4",
	"directory.erase_deadline=" + eraseDeadline.String(), "directory.max_open_duration=1m", "directory.detector.down_after=3s",
	"directory.detector.repair_grace=8s", "directory.consensus.log_size=1MiB", "jobs.scrub_period=2m",
	"gateway.writer.volume_idle_timeout=15s", "store.cache_size=64MiB", "directory.trash_retention=12s",
}

// process is a node or directory member in cluster.json.
type process struct {
	Name          string `json:"name"`
	URL           string `json:"url"`
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
}

func (p process) isNode() bool { return strings.Contains(p.Name, "-node-") }

type site struct {
	Name    string    `json:"name"`
	Nodes   []process `json:"nodes"`
	Members []process `json:"directory"`
}

func (s site) listProcesses() []process { return slices.Concat(s.Nodes, s.Members) }

func listURLs(processes []process) (urls []string) {
	for _, p := range processes {
		urls = append(urls, p.URL)
	}
	return urls
}

type clusterFile struct {
	Token string `json:"token"`
	Sites []site `json:"sites"`
}

func (f clusterFile) listProcesses() []process {
	return slices.Concat(f.Sites[0].listProcesses(), f.Sites[1].listProcesses())
}

// devCluster drives `haystore dev` through its commands and signals. The embedded PIDs are those of the start.
type devCluster struct {
	clusterFile
	binary, directory string
	command           *exec.Cmd
}

func startDevCluster(ctx context.Context, binary, directory string, basePort int, settings []string) (*devCluster, error) {
	arguments := []string{"dev", "--dir", directory, "--base-port", fmt.Sprint(basePort), "--volume-size", "4MiB"}
	for _, setting := range slices.Concat(devSettings, settings) {
		arguments = append(arguments, "--set", setting)
	}
	c := &devCluster{binary: binary, directory: directory, command: exec.Command(binary, arguments...)}
	c.command.Stderr = os.Stderr
	c.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := c.command.Start(); err != nil {
		return nil, err
	}
	err := waitUntil(ctx, time.Minute, func() (err error) {
		c.clusterFile, err = c.readClusterFile()
		return err
	})
	if err != nil {
		c.stopCluster()
	}
	return c, err
}

func (c *devCluster) stopCluster() {
	_ = c.command.Process.Signal(syscall.SIGTERM)
	_ = c.command.Wait()
}

func (c *devCluster) getClusterPath() string { return filepath.Join(c.directory, "cluster.json") }

func (c *devCluster) readClusterFile() (file clusterFile, err error) {
	data, err := os.ReadFile(c.getClusterPath())
	if err == nil {
		err = json.Unmarshal(data, &file)
	}
	return file, err
}

func (c *devCluster) runCommand(arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, c.binary, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("haystore %s: %w: %s", strings.Join(arguments, " "), err, output[max(len(output)-1500, 0):])
	}
	return output, err
}

// findPID returns the current process ID of p, or 0 if p is dead. It never returns the ID of an unrelated process.
func (c *devCluster) findPID(p process) int {
	file, err := c.readClusterFile()
	if err != nil {
		return 0
	}
	for _, current := range file.listProcesses() {
		if current.Name != p.Name {
			continue
		}
		if arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", current.PID)); strings.Contains(string(arguments), c.directory) {
			return current.PID
		}
	}
	return 0
}

// signalProcess reports whether p was alive. After SIGKILL or SIGTERM it waits for the exit.
func (c *devCluster) signalProcess(p process, signal syscall.Signal) bool {
	pid := c.findPID(p)
	if pid == 0 || syscall.Kill(pid, signal) != nil {
		return false
	}
	if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
		for deadline := time.Now().Add(time.Minute); syscall.Kill(pid, 0) == nil && time.Now().Before(deadline); {
			time.Sleep(5 * time.Millisecond)
		}
	}
	return true
}

func checkReady(p process) error {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get(p.URL + "/startupz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: /startupz has status %d", p.Name, response.StatusCode)
	}
	return nil
}

// checkRecovered returns nil if every process is ready, uploads are accepted and no volume lacks a copy.
func (c *devCluster) checkRecovered() error {
	for _, p := range c.listProcesses() {
		if err := checkReady(p); err != nil {
			return err
		}
	}
	// The exit status also reflects probation, which may last 10 minutes, so only the output counts.
	output, _ := c.runCommand("status", "--json", "--cluster", c.getClusterPath())
	var status struct {
		Summary struct {
			Uploads struct{ State, Detail string }
		}
		Sites []struct {
			Directory struct {
				Members []struct{ Name, State string }
			}
		}
	}
	if err := json.NewDecoder(strings.NewReader(string(output))).Decode(&status); err != nil {
		return fmt.Errorf("decode status %.200q: %w", output, err)
	}
	if status.Summary.Uploads.State != "accepted" {
		return fmt.Errorf("uploads: %+v", status.Summary.Uploads)
	}
	for _, site := range status.Sites {
		for _, member := range site.Directory.Members {
			if member.State != "leader" && member.State != "follower" {
				return fmt.Errorf("member %s has state %s", member.Name, member.State)
			}
		}
	}
	_, err := c.runCommand("admin", "audit", "--cluster", c.getClusterPath())
	return err
}

// waitUntil returns nil once check does, and otherwise its last error.
func waitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; sleepContext(ctx, 500*time.Millisecond) {
		if err := check(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}
