package main

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	netrpc "net/rpc"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

const (
	// nodesPerWorker keeps a worker's sockets below common limits on open files.
	nodesPerWorker = 500
	workerCommand  = "worker"
	dispatchPeriod = 2 * time.Millisecond
)

// Worker simulates some nodes of one site, in a child process that serves net/rpc on its standard streams.
type Worker struct {
	shard     Shard
	options   rpc.Options
	copies    [][]copyRef
	nodes     []*simulatedNode
	recorder  recorder
	stopLoads context.CancelFunc
}

// Shard is the nodes from FirstNode up to EndNode.
type Shard struct {
	Model              model
	Site               cluster.Site
	Config             node.ProcessConfig
	FirstNode, EndNode int
}

// Load is the open-loop demand on a worker's gateways, per second.
type Load struct {
	Deletes, Volumes float64
}

// LoadShard computes the nodes' copies.
func (w *Worker) LoadShard(shard Shard, _ *bool) (err error) {
	m := shard.Model
	w.shard, w.stopLoads = shard, func() {}
	w.copies = m.listDiskCopies(shard.Site, shard.FirstNode*m.DisksPerNode, shard.EndNode*m.DisksPerNode)
	w.options, err = shard.Config.LoadRPCOptions()
	return err
}

// StartNodes starts all nodes at once, as new processes that know no tombstone.
func (w *Worker) StartNodes(_ bool, _ *bool) error { //nolint:unparam // net/rpc requires the result
	m, site := w.shard.Model, w.shard.Site
	for index := range w.shard.EndNode - w.shard.FirstNode {
		directory := rpc.NewDirectoryClient(rpc.NewClient(w.options), site, w.shard.Config.DirectoryMembers)
		identity := m.buildNode(site, w.shard.FirstNode+index, cluster.NewRandomID[cluster.ProcessID]())
		started := newSimulatedNode(m, identity, w.copies[index*m.DisksPerNode:][:m.DisksPerNode], directory, &w.recorder)
		w.nodes = append(w.nodes, started)
		go started.run(context.Background())
	}
	return nil
}

// SetLoad replaces the load.
func (w *Worker) SetLoad(load Load, _ *bool) error { //nolint:unparam // net/rpc requires the result
	w.stopLoads()
	var ctx context.Context
	ctx, w.stopLoads = context.WithCancel(context.Background())
	go w.dispatchCalls(ctx, load.Deletes, (*simulatedNode).deleteObject)
	go w.dispatchCalls(ctx, load.Volumes, (*simulatedNode).cycleVolume)
	return nil
}

// dispatchCalls starts calls on random nodes as a Poisson process. The calls outlive ctx.
func (w *Worker) dispatchCalls(ctx context.Context, rate float64, call func(*simulatedNode, context.Context, time.Time)) {
	for intendedAt := time.Now(); rate > 0; {
		intendedAt = intendedAt.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		if delay := time.Until(intendedAt); delay > 0 {
			wakeup.Sleep(ctx, max(delay, dispatchPeriod))
		}
		if ctx.Err() != nil {
			return
		}
		go call(w.nodes[rand.N(len(w.nodes))], context.WithoutCancel(ctx), intendedAt)
	}
}

// TakeStatistics returns the observations since its previous call.
func (w *Worker) TakeStatistics(_ bool, statistics *Statistics) error { //nolint:unparam // net/rpc requires the result
	var leasedCount, inventoriedCount int
	for _, simulated := range w.nodes {
		leaseStart := simulated.leaseStart.Load()
		w.recorder.recordLeaseAge(leaseStart)
		if leaseStart != nil && time.Since(*leaseStart) < rpc.LeaseDuration {
			leasedCount++
		}
		if simulated.isInventoried.Load() {
			inventoriedCount++
		}
	}
	*statistics = w.recorder.takeStatistics()
	statistics.LeasedCount, statistics.InventoriedCount = leasedCount, inventoriedCount
	return nil
}

type pipePair struct {
	io.Reader
	io.WriteCloser
}

// serveWorker returns when the parent closes the standard input.
func serveWorker() error {
	server := netrpc.NewServer()
	if err := server.Register(&Worker{}); err != nil {
		return err
	}
	server.ServeConn(pipePair{os.Stdin, os.Stdout})
	return nil
}

// workerProcess is the parent's handle of a Worker.
type workerProcess struct {
	shard   Shard
	command *exec.Cmd
	client  *netrpc.Client
}

func startWorker(shard Shard) (*workerProcess, error) {
	command := exec.Command("/proc/self/exe", workerCommand)
	command.Stderr = os.Stderr
	// The simulation shares the machine with the members, so it trades memory for CPU time.
	command.Env = append(os.Environ(), "GOMAXPROCS=4", "GOGC=400")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &workerProcess{shard: shard, command: command, client: netrpc.NewClient(pipePair{output, input})}, nil
}

func (w *workerProcess) stopWorker() {
	_ = w.command.Process.Signal(syscall.SIGKILL) // fails only if the process has ended
	_ = w.command.Wait()
}
