package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

const (
	// restartPhase starts the nodes, so it comes first in every run.
	restartPhase = "restart"
	waitTimeout  = 10 * time.Minute
	pollInterval = 200 * time.Millisecond
)

var phases = map[string]func(*run, context.Context) error{
	restartPhase: (*run).restartNodes,
	"idle":       func(r *run, ctx context.Context) error { return r.holdLoad(ctx, 0, 0, r.options.duration) },
	"steady": func(r *run, ctx context.Context) error {
		return r.holdLoad(ctx, r.options.steadyDeleteRate, r.options.volumeRate, r.options.duration)
	},
	"deletes": func(r *run, ctx context.Context) error {
		return r.holdLoad(ctx, r.options.deleteRate, r.options.volumeRate, r.options.duration)
	},
	"burst": func(r *run, ctx context.Context) error {
		return r.holdLoad(ctx, r.options.burstRate, r.options.volumeRate, r.options.duration)
	},
	"failover": (*run).killLeader,
	"snapshot": (*run).wipeFollower,
	"map":      (*run).fetchVolumeMap,
}

func (r *run) holdLoad(ctx context.Context, deleteRate, volumeRate float64, duration time.Duration) error {
	err := r.setLoad(deleteRate, volumeRate)
	wakeup.Sleep(ctx, duration)
	return errors.Join(err, ctx.Err())
}

// waitUntil prints how long after startedAt isDone first returned true.
func waitUntil(ctx context.Context, event string, startedAt time.Time, isDone func(context.Context) (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, pollInterval) {
		if done, err := isDone(ctx); err != nil {
			return err
		} else if done {
			fmt.Printf("%s after %.1f s\n", event, time.Since(startedAt).Seconds())
			return nil
		}
	}
	return fmt.Errorf("wait until %s: %w", event, ctx.Err())
}

func (r *run) restartNodes(ctx context.Context) error {
	startedAt := time.Now()
	if _, err := callWorkers[bool](r, "StartNodes", getNoArgument); err != nil {
		return err
	}
	pending := map[string]*int{"all nodes serve": &r.observed.LeasedCount, "all disks take new copies": &r.observed.InventoriedCount}
	return waitUntil(ctx, "the restart is complete", startedAt, func(context.Context) (bool, error) {
		err := r.collectStatistics()
		for event, nodeCount := range pending {
			if *nodeCount == 2*r.options.model.NodeCount {
				fmt.Printf("%s after %.1f s\n", event, time.Since(startedAt).Seconds())
				delete(pending, event)
			}
		}
		return len(pending) == 0, err
	})
}

func (r *run) killLeader(ctx context.Context) error {
	if err := r.holdLoad(ctx, r.options.steadyDeleteRate, r.options.volumeRate, time.Second); err != nil {
		return err
	}
	status, err := r.getLeaderStatus(ctx)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	r.cluster.StopProcess(status.Leader, syscall.SIGKILL)
	err = waitUntil(ctx, "both sites commit a delete", startedAt, func(ctx context.Context) (bool, error) {
		request := rpc.DeleteNeedlesRequest{Needles: []cluster.NeedleKey{r.options.model.drawNeedle()}}
		_, err := rpc.DeleteNeedles.CallDirectory(ctx, r.directory, request)
		return err == nil, nil
	})
	if err != nil {
		return err
	}
	wakeup.Sleep(ctx, r.options.duration/2)
	return r.rejoinMember(ctx, status.Leader)
}

func (r *run) wipeFollower(ctx context.Context) error {
	if err := r.setLoad(r.options.steadyDeleteRate, r.options.volumeRate); err != nil {
		return err
	}
	status, err := r.getLeaderStatus(ctx)
	if err != nil {
		return err
	}
	followers := slices.DeleteFunc(r.cluster.ListMembers(cluster.SiteA), func(name string) bool { return name == status.Leader })
	r.cluster.StopProcess(followers[0], syscall.SIGKILL)
	if err := os.RemoveAll(r.cluster.GetDataDirectory(followers[0])); err != nil {
		return err
	}
	return r.rejoinMember(ctx, followers[0])
}

func (r *run) rejoinMember(ctx context.Context, name string) error {
	startedAt := time.Now()
	if err := errors.Join(r.cluster.StartProcess(name), r.cluster.WaitUntilReady(ctx, name)); err != nil {
		return err
	}
	return waitUntil(ctx, name+" votes again", startedAt, func(ctx context.Context) (bool, error) {
		status, err := r.getLeaderStatus(ctx)
		isPending := func(member rpc.DirectoryMember) bool { return !member.Voter || !member.Live }
		return len(status.Members) == len(r.directory.Members) && !slices.ContainsFunc(status.Members, isPending), err
	})
}

// fetchVolumeMap reads all routes, as a gateway does that has no file.
func (r *run) fetchVolumeMap(ctx context.Context) error {
	startedAt, routeCount := time.Now(), 0
	for page := (rpc.FollowRoutesResponse{More: true}); page.More; routeCount += len(page.Routes) {
		var err error
		if page, err = rpc.FollowRoutes.CallDirectory(ctx, r.directory, rpc.FollowRoutesRequest{Cursor: page.Cursor}); err != nil {
			return err
		}
	}
	fmt.Printf("a new gateway has %d routes after %.1f s\n", routeCount, time.Since(startedAt).Seconds())
	return nil
}
