package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/test/simulator/virtual"
)

// runSeeds runs each seed in its own process, and reports it as it ends.
func runSeeds(executable string, o options, report io.Writer) error {
	var mutex sync.Mutex
	var failedSeeds []uint64
	var children errgroup.Group
	children.SetLimit(o.jobCount)
	for seed := o.seed; seed < o.seed+o.count; seed++ {
		children.Go(func() error {
			output, err := runChild(executable, o, seed)
			mutex.Lock()
			defer mutex.Unlock()
			outcome := "ok"
			if err != nil {
				outcome, failedSeeds = "FAILED", append(failedSeeds, seed)
			}
			_, err = fmt.Fprintf(report, "seed %d %s, %s", seed, outcome, output)
			return err
		})
	}
	if err := children.Wait(); err != nil || failedSeeds == nil {
		return err
	}
	return fmt.Errorf("%d of %d seeds failed: %v", len(failedSeeds), o.count, failedSeeds)
}

func runChild(executable string, o options, seed uint64) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), o.realTimeout)
	defer cancel()
	child := exec.CommandContext(ctx, executable, "-child", fmt.Sprint("-seed=", seed), fmt.Sprint("-duration=", o.duration),
		"-kinds="+o.kinds, fmt.Sprint("-v=", o.isVerbose || o.logDirectory != ""), "-cpuprofile="+o.profilePath, fmt.Sprint("-write-replicas=", o.writeReplicaCount))
	// GOGC and GOMEMLIMIT also keep the simulated nodes from tuning the collector that they share. With
	// cryptocustomrand, keys follow the seed.
	child.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=200", "GOMEMLIMIT=3GiB", "GODEBUG=cryptocustomrand=1,tlsmlkem=0", "TZ=UTC", bugVariable+"="+o.bug)
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGQUIT) }
	var log bytes.Buffer
	child.Stderr = &log
	output, err := child.Output()
	switch {
	case child.ProcessState == nil:
		return fmt.Sprintln(err), err
	case len(output) == 0:
		output = fmt.Appendln(nil, "panic or timeout:", err)
	}
	if o.logDirectory == "" {
		output = append(output, log.Bytes()...)
	} else if err != nil {
		if err := os.WriteFile(filepath.Join(o.logDirectory, fmt.Sprint(seed, ".log")), append(log.Bytes(), output...), 0o600); err != nil {
			output = fmt.Appendln(output, err)
		}
	}
	return fmt.Sprintf("%.1f s of CPU: %s", (child.ProcessState.UserTime() + child.ProcessState.SystemTime()).Seconds(), output), err
}

// runSeed exits the process, unless it cannot start.
func runSeed(o options) error {
	if o.profilePath != "" {
		file, err := os.Create(o.profilePath)
		if err == nil {
			err = pprof.StartCPUProfile(file)
		}
		if err != nil {
			return err
		}
	}
	virtual.Run(o.seed, func() {
		s := newSimulation(o)
		s.runScenario()
		s.exit(0)
	})
	return nil
}
