package compare

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	startTimeout = time.Minute
	stopTimeout  = 30 * time.Second
	logTailSize  = 2000
)

// deployment is the processes and the data of one run.
type deployment struct {
	directory string
	cores     []int
	cgroup    memoryCgroup // empty without a memory limit
	log       *os.File
	meters    []bench.CPUMeter

	// running ends when a process exits or the deployment is stopped.
	running   context.Context
	cancel    context.CancelCauseFunc
	processes sync.WaitGroup
}

func (o *options) newDeployment() (d *deployment, err error) {
	d = &deployment{cores: o.cores.server}
	if d.directory, err = os.MkdirTemp(o.directory, "run-"); err != nil {
		return nil, err
	}
	d.running, d.cancel = context.WithCancelCause(context.Background())
	d.log, err = os.Create(filepath.Join(d.directory, "log"))
	return d, err
}

// buildCommand returns a command that runs on the servers' cores, if they have any of their own.
func (d *deployment) buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	if len(d.cores) > 0 {
		arguments = append([]string{"taskset", "-c", formatCores(d.cores)}, arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr, command.WaitDelay = d.log, stopTimeout
	return command
}

// startProcess starts a server that stopSignal ends, and returns its PID.
func (d *deployment) startProcess(stopSignal syscall.Signal, environment []string, arguments ...string) (int, error) {
	command := d.buildCommand(d.running, d.cgroup.wrapCommand(arguments)...)
	command.Env, command.Stdout = append(os.Environ(), environment...), d.log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: stopSignal}
	command.Cancel = func() error { return command.Process.Signal(stopSignal) }
	if err := command.Start(); err != nil {
		return 0, err
	}
	d.processes.Go(func() {
		_ = command.Wait() // ProcessState has the outcome
		d.cancel(fmt.Errorf("%s ended: %v", arguments[0], command.ProcessState))
	})
	return command.Process.Pid, nil
}

// waitUntilReady calls check until it succeeds, a process ends or startTimeout has passed.
func (d *deployment) waitUntilReady(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		wakeup.Sleep(ctx, 100*time.Millisecond)
		if d.running.Err() != nil {
			return context.Cause(d.running)
		}
		if err := check(); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// appendLog adds the end of the servers' output to err.
func (d *deployment) appendLog(err error) error {
	log, _ := os.ReadFile(d.log.Name())
	return fmt.Errorf("%w\nend of the log:\n%s", err, log[max(0, len(log)-logTailSize):])
}

func (d *deployment) stopProcesses() {
	d.cancel(nil)
	d.processes.Wait()
}

// stop ends the processes and removes their data.
func (d *deployment) stop() {
	d.stopProcesses()
	d.log.Close()
	os.RemoveAll(d.directory)
	if d.cgroup != "" {
		os.Remove(string(d.cgroup))
	}
}
