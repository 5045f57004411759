package devcluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// stopTimeout is how long a process may take to shut down before it is killed.
	stopTimeout  = 10 * time.Second
	logTailLines = 5
	// timerSlack equals TimerSlackNSec in the generated systemd unit. The link's delays use timers that ignore it.
	timerSlack = 500 * time.Microsecond
)

// child is one run of a process.
type child struct {
	command *exec.Cmd
	logPath string
	// exited is closed when the process has been reaped.
	exited         chan struct{}
	isExitExpected atomic.Bool
}

// startChild starts command with its output appended to logPath. It calls onFailure if the process ends
// without a call to stop.
func startChild(command *exec.Cmd, logPath string, onFailure func(*child)) (*child, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	// In its own process group, the child does not get the terminal's Ctrl-C and can be stopped in order.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	c := &child{command: command, logPath: logPath, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the starting thread ends, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		setTimerSlack(timerSlack) // the child inherits it
		err := command.Start()
		setTimerSlack(0)
		started <- err
		if err != nil {
			return
		}
		_ = command.Wait() // describeExit reads the result from ProcessState
		if !c.isExitExpected.Load() {
			onFailure(c)
		}
		close(c.exited)
	}()
	return c, <-started
}

// StartProcess starts command as the cluster starts its own processes, with its output appended to logPath. onFailure
// is called if it ends before stop, which waits for its end.
func StartProcess(name string, command *exec.Cmd, logPath string, onFailure func(error)) (stop func(syscall.Signal), err error) {
	started, err := startChild(command, logPath, func(failed *child) { onFailure(failed.describeExit(name)) })
	if err != nil {
		return nil, err
	}
	return started.stop, nil
}

// setTimerSlack applies to the calling thread. A failure costs only CPU time.
func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// stop sends signal, and returns when the process has ended, even if it was paused or ignores the signal.
func (c *child) stop(signal syscall.Signal) {
	c.isExitExpected.Store(true)
	// A signal fails only if the process has already ended.
	_ = c.command.Process.Signal(signal)
	_ = c.command.Process.Signal(syscall.SIGCONT)
	defer time.AfterFunc(stopTimeout, func() { _ = c.command.Process.Kill() }).Stop()
	<-c.exited
}

// describeExit requires that the process has ended. It quotes the log unless a signal was the cause.
func (c *child) describeExit(name string) error {
	state := c.command.ProcessState
	if !state.Exited() {
		return fmt.Errorf("%s ended with %s", name, state)
	}
	content, _ := os.ReadFile(c.logPath) // the exit status is worth reporting without the log
	lines := bytes.Split(bytes.TrimSpace(content), []byte("\n"))
	tail := bytes.Join(lines[max(len(lines)-logTailLines, 0):], []byte("\n  "))
	return fmt.Errorf("%s ended with %s; %s ends with:\n  %s", name, state, c.logPath, tail)
}
