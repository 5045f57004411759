package node

import (
	"context"
	"errors"
	"sync"
)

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
