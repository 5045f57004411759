package devcluster

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/mipic/haystore/internal/cluster"
)

const linkNiceness, denseNodeNiceness = -15, 15

// GetLogPath returns the file that holds the output of all runs of a process.
func (c *Cluster) GetLogPath(name string) string {
	return filepath.Join(c.getPath(logDirectoryName), name+".log")
}

// findProcess expects the mutex to be held.
func (c *Cluster) findProcess(name string) (processLayout, error) {
	index := slices.IndexFunc(c.layout.Processes, func(process processLayout) bool { return process.getName() == name })
	if index < 0 {
		return processLayout{}, fmt.Errorf("cluster has no process %q; names are like a-node-0, b-directory-4 and %s", name, LinkName)
	}
	return c.layout.Processes[index], nil
}

// GetRPCAddress returns the internal address of a node or a directory member.
func (c *Cluster) GetRPCAddress(name string) (string, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	process, err := c.findProcess(name)
	return c.layout.getAddress(process.RPCPort), err
}

// StartProcess starts a process that is not running, and does not wait until it is ready.
func (c *Cluster) StartProcess(name string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return errors.New("cluster is stopped")
	}
	if previous := c.children[name]; previous != nil && !previous.hasExited() {
		return fmt.Errorf("%s is running", name)
	}
	arguments := []string{"dev", LinkCommand, "--dir", c.options.Directory, "--rtt", c.options.RoundTrip.String()}
	if name != LinkName {
		process, err := c.findProcess(name)
		if err != nil {
			return err
		}
		arguments = []string{string(process.Role), "--config", c.GetConfigPath(name)}
	}
	command := exec.Command(c.options.Executable, arguments...)
	command.Env = c.buildEnvironment(name)
	started, err := startChild(command, c.GetLogPath(name), func(failed *child) {
		if c.options.OnFailure != nil {
			c.options.OnFailure(name, failed.describeExit(name))
		}
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	if name == LinkName {
		// One process carries the traffic of all others. With an equal share of a busy CPU it would stall for seconds, which
		// every gateway rightly takes for a cut. Only a privileged user may raise its priority.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, command.Process.Pid, linkNiceness)
	} else if arguments[0] == string(cluster.NodeRole) && c.isDense() {
		// A directory's leader serves all nodes, and needs far more than an equal share.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, command.Process.Pid, denseNodeNiceness)
	}
	c.children[name] = started
	return c.publishDescription()
}

func (c *Cluster) getChild(name string) *child {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.children[name]
}

// IsRunning reports whether a process has been started and has not ended.
func (c *Cluster) IsRunning(name string) bool {
	latest := c.getChild(name)
	return latest != nil && !latest.hasExited()
}

// StopProcess ends a process with signal, if it is running, and waits for its exit.
func (c *Cluster) StopProcess(name string, signal syscall.Signal) {
	if running := c.getChild(name); running != nil {
		running.stop(signal)
	}
}

// SignalProcess sends a signal, such as SIGSTOP, to a running process.
func (c *Cluster) SignalProcess(name string, signal syscall.Signal) error {
	running := c.getChild(name)
	if running == nil {
		return fmt.Errorf("cluster has no process %q", name)
	}
	return running.command.Process.Signal(signal)
}
