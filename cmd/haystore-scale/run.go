package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/devcluster"
	"github.com/mipic/haystore/internal/rpc"
)

// run is two real directories and their simulated nodes. Faults and deletes are applied in site a.
type run struct {
	options options
	cluster *devcluster.Cluster
	workers []*workerProcess
	// directory calls site a as a node.
	directory *rpc.DirectoryClient
	// observed accumulates during a phase, except for its counts of nodes, which are the latest.
	observed Statistics
}

// callWorkers calls a method of Worker in all processes at once.
func callWorkers[Reply any](r *run, method string, getArgument func(Shard) any) ([]Reply, error) {
	replies := make([]Reply, len(r.workers))
	var calls errgroup.Group
	for index, worker := range r.workers {
		calls.Go(func() error { return worker.client.Call("Worker."+method, getArgument(worker.shard), &replies[index]) })
	}
	err := calls.Wait()
	return replies, err
}

func getNoArgument(Shard) any { return true }

func (r *run) startWorkers() error {
	for _, site := range devcluster.Sites {
		settings, err := r.cluster.LoadNodeConfig(site)
		if err != nil {
			return err
		}
		for first := 0; first < r.options.model.NodeCount; first += nodesPerWorker {
			worker, err := startWorker(Shard{r.options.model, site, settings.ProcessConfig, first, min(first+nodesPerWorker, r.options.model.NodeCount)})
			if err != nil {
				return err
			}
			r.workers = append(r.workers, worker)
		}
	}
	settings := r.workers[0].shard.Config
	rpcOptions, err := settings.LoadRPCOptions()
	if err != nil {
		return err
	}
	r.directory = rpc.NewDirectoryClient(rpc.NewClient(rpcOptions), cluster.SiteA, settings.DirectoryMembers)
	_, err = callWorkers[bool](r, "LoadShard", func(shard Shard) any { return shard })
	return err
}

// setLoad sends deleteRate deletes per second to site a, and opens volumeRate volumes per second in each site.
func (r *run) setLoad(deleteRate, volumeRate float64) error {
	_, err := callWorkers[bool](r, "SetLoad", func(shard Shard) any {
		share := float64(shard.EndNode-shard.FirstNode) / float64(shard.Model.NodeCount)
		if shard.Site != cluster.SiteA {
			return Load{Volumes: volumeRate * share}
		}
		return Load{Deletes: deleteRate * share, Volumes: volumeRate * share}
	})
	return err
}

func (r *run) collectStatistics() error {
	replies, err := callWorkers[Statistics](r, "TakeStatistics", getNoArgument)
	r.observed.LeasedCount, r.observed.InventoriedCount = 0, 0
	for _, reply := range replies {
		r.observed.mergeStatistics(reply)
	}
	return err
}

// getLeaderStatus returns site a's group as its leader sees it.
func (r *run) getLeaderStatus(ctx context.Context) (rpc.MemberStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	status, err := rpc.GetSiteStatus.CallDirectory(ctx, r.directory, rpc.SiteStatusRequest{Node: r.options.model.buildNode(cluster.SiteA, 0, 0).Name})
	return status.Directory, err
}

// usage is what a process has consumed.
type usage struct {
	cpuSeconds                   float64
	residentBytes, openFileCount int
}

// readUsage returns zero for a process that has ended.
func readUsage(pid int) usage {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return usage{}
	}
	stat, _ := process.Stat()
	openFileCount, _ := process.FileDescriptorsLen()
	return usage{stat.CPUTime(), stat.ResidentMemory(), openFileCount}
}

func (r *run) readUsages() map[int]usage {
	usages := map[int]usage{}
	for _, site := range r.cluster.GetDescription().Sites {
		for _, member := range site.Directory {
			usages[member.PID] = readUsage(member.PID)
		}
	}
	for _, worker := range r.workers {
		usages[worker.command.Process.Pid] = readUsage(worker.command.Process.Pid)
	}
	return usages
}

// measurePhase runs a phase, and prints what the nodes observed and what the processes consumed.
func (r *run) measurePhase(ctx context.Context, name string) error {
	if err := r.collectStatistics(); err != nil {
		return err
	}
	r.observed = Statistics{}
	fmt.Printf("\n== %s\n", name)
	before, startedAt := r.readUsages(), time.Now()
	if err := phases[name](r, ctx); err != nil {
		return fmt.Errorf("phase %s: %w", name, err)
	}
	after, seconds := r.readUsages(), time.Since(startedAt).Seconds()
	if err := r.collectStatistics(); err != nil {
		return err
	}
	status, err := r.getLeaderStatus(ctx)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "call\tsuccesses/s\tthrottled\tfailed\tp50\tp99\tmax\t")
	for _, callName := range slices.Sorted(maps.Keys(r.observed.Calls)) {
		call := r.observed.Calls[callName]
		fmt.Fprintf(table, "%s\t%.1f\t%d\t%d\t%s\t%s\t%s\t\n", callName, float64(call.SuccessCount)/seconds, call.ThrottledCount, call.FailedCount,
			call.getQuantile(0.5), call.getQuantile(0.99), call.getQuantile(1))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Printf("%.0f s; oldest lease %.1f s; %d late leases; site a is in term %d\n",
		seconds, r.observed.MaxLeaseAge.Seconds(), r.observed.LateLeaseCount, status.Term)
	r.printUsage(status.Leader, seconds, before, after)
	return nil
}

func (r *run) printUsage(leader string, seconds float64, before, after map[int]usage) {
	getCores := func(pid int) float64 { return (after[pid].cpuSeconds - before[pid].cpuSeconds) / seconds }
	for _, site := range r.cluster.GetDescription().Sites {
		fmt.Printf("site %s cores/MB/files:", site.Name)
		for _, member := range site.Directory {
			fmt.Printf("  %.2f/%d/%d", getCores(member.PID), after[member.PID].residentBytes/1e6, after[member.PID].openFileCount)
			if member.Name == leader {
				fmt.Print(" (leader)")
			}
		}
		fmt.Println()
	}
	var cores float64
	for _, worker := range r.workers {
		cores += getCores(worker.command.Process.Pid)
	}
	load := &procfs.LoadAvg{}
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		if measured, err := fileSystem.LoadAvg(); err == nil {
			load = measured
		}
	}
	fmt.Printf("%.1f records/s per node; the simulation used %.1f cores; load average %.0f\n",
		float64(r.observed.RecordCount)/seconds/float64(2*r.options.model.NodeCount), cores, load.Load1)
}

func (r *run) stopProcesses() {
	var stops sync.WaitGroup
	for _, worker := range r.workers {
		stops.Go(worker.stopWorker)
	}
	stops.Wait()
	r.cluster.Kill()
}
