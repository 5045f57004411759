package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// shutdownTimeout bounds a node's shutdown after its last request. Every acknowledged needle is durable by then, so
// giving up only makes the next start scan the tails of the open volumes.
const shutdownTimeout = 20 * time.Second

// task runs until its context ends or it fails.
type task func(context.Context) error

// stage is a set of tasks that stop together.
type stage []task

func adaptLoop(loop func(context.Context)) task {
	return func(ctx context.Context) error {
		loop(ctx)
		return nil
	}
}

// runStages starts all tasks. When ctx ends or a task fails, it stops the stages in order, each after the
// previous one has returned.
func runStages(ctx context.Context, stages ...stage) error {
	ctx, beginShutdown := context.WithCancel(ctx)
	defer beginShutdown()
	var mutex sync.Mutex
	var failures error
	var stops []func()
	for _, tasks := range stages {
		stageCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		var running sync.WaitGroup
		for _, run := range tasks {
			running.Go(func() {
				if err := run(stageCtx); err != nil {
					mutex.Lock()
					failures = errors.Join(failures, err)
					mutex.Unlock()
					beginShutdown()
				}
			})
		}
		stops = append(stops, func() {
			cancel()
			running.Wait()
		})
	}
	<-ctx.Done()
	for _, stop := range stops {
		stop()
	}
	return failures
}

// runWithShutdownTimeout abandons run if it has not returned within timeout after the end of ctx. A system call on a
// hung disk cannot be cancelled.
func runWithShutdownTimeout(ctx context.Context, timeout time.Duration, run func() error) error {
	outcome := make(chan error, 1)
	go func() { outcome <- run() }()
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-outcome:
		return err
	case <-time.After(timeout):
		return fmt.Errorf("shutdown did not finish within %s; a disk may be hung", timeout)
	}
}
