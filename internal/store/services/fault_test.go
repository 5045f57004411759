package services

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/jobs"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// scenario prepares the sources of one kind of job, and returns its targets in order of fragment.
type scenario struct {
	name    string
	kind    metadata.JobKind
	prepare func(c *testCluster) (targets []*testNode)
}

var scenarios = []scenario{
	{"compaction", metadata.BuildReplicas, func(c *testCluster) []*testNode {
		return []*testNode{c.addReplica(siteA), c.addReplica(siteA)}
	}},
	{"conversion", metadata.BuildStripe, func(c *testCluster) []*testNode {
		return append(c.addNodes(siteA, 5), c.addReplica(siteA))
	}},
	{"rebuild", metadata.RebuildFragments, func(c *testCluster) []*testNode {
		holders := c.addStripe(siteA)
		c.destroyNode(holders[1])
		c.destroyNode(holders[4])
		spares := c.addNodes(siteA, 2)
		return []*testNode{nil, spares[0], nil, nil, spares[1]}
	}},
}

// retireTargets does what the directory does after an attempt that it does not commit.
func (c *testCluster) retireTargets(job protocol.Job, targets []*testNode) {
	for position, target := range slices.DeleteFunc(slices.Clone(targets), func(n *testNode) bool { return n == nil }) {
		target.removeShard(job.Targets[position].Shard)
	}
}

func (c *testCluster) snapshotFiles() map[*testNode][]string {
	files := map[*testNode][]string{}
	for _, n := range c.nodes {
		files[n] = n.listFiles()
	}
	return files
}

// Failure kinds 4, 6 and 9: whichever file operation of a job fails, on whichever store, the job either fails or
// builds correct shards, no partial file stays, and the sources are untouched.
func TestErrorAtEveryStepLeavesSourcesAndNoPartialFiles(t *testing.T) {
	for _, tested := range scenarios {
		for _, injected := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
			t.Run(fmt.Sprintf("%s/%v", tested.name, injected), func(t *testing.T) {
				c := newTestCluster(t)
				c.generateRecords(24, 10_000)
				targets := tested.prepare(c)
				before, failureCount := c.snapshotFiles(), 0
				for _, faulty := range c.nodes {
					for step, wasReached := 1, true; wasReached; step++ {
						var countdown atomic.Int32
						countdown.Store(int32(step))
						faulty.setHook(func(vfs.Operation) error {
							if countdown.Add(-1) == 0 {
								return injected
							}
							return nil
						})
						job := c.newJob(tested.kind, targets...)
						if c.runJob(job) != nil {
							failureCount++
						}
						faulty.setHook(nil)
						wasReached = countdown.Load() <= 0
						for _, n := range c.nodes {
							waittest.WaitUntil(t, "the partial files are removed", func() bool { return !slices.ContainsFunc(n.listFiles(), isPartial) })
							for _, shard := range n.store.ListShards(testVolume) {
								c.requireNeedles(shard)
							}
						}
						c.retireTargets(job, targets)
						require.Equal(t, before, c.snapshotFiles(), "step %d", step)
					}
				}
				t.Logf("%d attempts failed", failureCount)
				require.Greater(t, failureCount, 10)
			})
		}
	}
}

// Failure kinds 5 and 9: after a power loss at any step, a target has its sources, and the whole new shard or
// nothing of it. Once the job has returned, it has the new shard.
func TestPowerLossAtEveryStepLeavesWholeShardsOnly(t *testing.T) {
	for _, tested := range scenarios {
		t.Run(tested.name, func(t *testing.T) {
			c := newTestCluster(t)
			c.generateRecords(24, 10_000)
			targets := tested.prepare(c)
			type crash struct {
				disk      *vfs.Memory
				minShards int
			}
			var (
				mutex   sync.Mutex
				crashes []crash
			)
			faultyNodes := slices.DeleteFunc(slices.Clone(targets), func(n *testNode) bool { return n == nil })
			for _, faulty := range faultyNodes {
				sourceCount := len(faulty.store.ListShards(testVolume))
				faulty.setHook(func(operation vfs.Operation) error {
					mutex.Lock()
					defer mutex.Unlock()
					for _, survival := range []float64{0, 0.5, 1} {
						if operation.Kind != vfs.OpRead && operation.Kind != vfs.OpOpen {
							crashes = append(crashes, crash{faulty.memory.CloneAfterPowerLoss(uint64(len(crashes)), survival), sourceCount})
						}
					}
					return nil
				})
			}
			require.NoError(t, c.runJob(c.newJob(tested.kind, targets...)))
			mutex.Lock()
			for _, faulty := range faultyNodes {
				faulty.setHook(nil)
				crashes = append(crashes, crash{faulty.memory.CloneAfterPowerLoss(0, 0), len(faulty.store.ListShards(testVolume))})
			}
			mutex.Unlock()
			t.Logf("%d crash states", len(crashes))
			for _, state := range crashes {
				restarted := c.startNode(siteA, state.disk)
				shards := restarted.store.ListShards(testVolume)
				require.GreaterOrEqual(t, len(shards), state.minShards)
				for _, shard := range shards {
					c.requireNeedles(shard)
				}
				require.Len(t, restarted.listFiles(), 2*len(shards))
				c.destroyNode(restarted)
			}
		})
	}
}

// Failure kind 4: space is reserved before any byte is written.
func TestFullDiskFailsTheJobBeforeItWrites(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(40, 100_000)
	replica, holders := c.addReplica(siteA), c.addNodes(siteA, 6)
	holders[3].memory.SetCapacity(300_000)
	holders[3].setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpWrite {
			t.Error("the full disk was written")
		}
		return nil
	})
	require.Equal(t, errcode.NoSpace, errcode.GetCode(c.runJob(c.newJob(metadata.BuildStripe, holders...))))
	require.Empty(t, holders[3].listFiles())
	c.requireNeedles(replica.getShard())
}

// startBlockedConversion returns once the job's targets have reserved their space and wait for the source.
func (c *testCluster) startBlockedConversion(ctx context.Context) (holders []*testNode, result <-chan error) {
	c.generateRecords(24, 10_000)
	replica, holders := c.addReplica(siteA), c.addNodes(siteA, 6)
	replica.hangDisk(vfs.OpRead)
	job, done := c.newJob(metadata.BuildStripe, holders...), make(chan error, 1)
	go func() {
		_, err := rpc.Call(ctx, c.caller, holders[0].endpoint, protocol.RunJob, job)
		done <- err
	}()
	for _, holder := range holders {
		waittest.WaitUntil(c.t, "the build has started", func() bool { return slices.ContainsFunc(holder.listFiles(), isPartial) })
	}
	var heartbeat protocol.HeartbeatRequest
	holders[0].services.Jobs.FillHeartbeat(&heartbeat)
	require.Len(c.t, heartbeat.Jobs, 1)
	require.Equal(c.t, job.ID, heartbeat.Jobs[0].ID)
	require.Greater(c.t, int(heartbeat.Jobs[0].TotalBytes), c.sumRecordBytes())
	return holders, done
}

// Failure kind 9.
func TestInterruptedJobRemovesItsPartialOutput(t *testing.T) {
	for name, interrupt := range map[string]func(holders []*testNode, cancel func()){
		"caller disconnects": func(_ []*testNode, cancel func()) { cancel() },
		"coordinator stops":  func(holders []*testNode, _ func()) { holders[0].stop() },
		"target stops":       func(holders []*testNode, _ func()) { holders[4].stop() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			holders, result := c.startBlockedConversion(ctx)
			interrupt(holders, cancel)
			require.Error(t, <-result)
			for _, holder := range holders {
				waittest.WaitUntil(t, "the files are removed", func() bool { return len(holder.listFiles()) == 0 })
			}
		})
	}
}

func TestQueuedJobReportsTheProgressOfTheJobsBeforeIt(t *testing.T) {
	c := newTestCluster(t)
	c.config.MaxJobs = 1
	c.generateRecords(24, 10_000)
	c.addReplica(siteA)
	targets := c.addNodes(siteA, 2)
	_, resume := targets[1].hangDisk(vfs.OpWrite)
	first, second := c.newJob(metadata.BuildReplicas, targets...), c.newJob(metadata.BuildReplicas, targets[0])
	first.MayOmit = true // its scan counts as progress
	waitForProgress := func(id cluster.JobID, isExpected func(protocol.JobProgress) bool) {
		waittest.WaitUntil(t, "the heartbeat has the job's progress", func() bool {
			var heartbeat protocol.HeartbeatRequest
			targets[0].services.Jobs.FillHeartbeat(&heartbeat)
			return slices.ContainsFunc(heartbeat.Jobs, func(progress protocol.JobProgress) bool { return progress.ID == id && isExpected(progress) })
		})
	}
	results := make(chan error, 2)
	go func() { results <- c.runJob(first) }()
	waitForProgress(first.ID, func(progress protocol.JobProgress) bool {
		return progress.DoneBytes > 0 && progress.PrecedingBytes == 0
	})
	go func() { results <- c.runJob(second) }()
	waitForProgress(second.ID, func(progress protocol.JobProgress) bool {
		return progress.DoneBytes == 0 && progress.PrecedingBytes > 0
	})
	resume()
	require.NoError(t, <-results)
	require.NoError(t, <-results)
}

func TestHungTargetEndsTheJob(t *testing.T) {
	c := newTestCluster(t)
	c.config.StallTimeout = units.Duration(2 * time.Second)
	c.generateRecords(24, 10_000)
	c.addReplica(siteA)
	target := c.addNodes(siteA, 1)[0]
	_, resume := target.hangDisk(vfs.OpWrite)
	require.ErrorContains(t, c.runJob(c.newJob(metadata.BuildReplicas, target)), "no progress")
	resume()
	waittest.WaitUntil(t, "the files are removed", func() bool { return len(target.listFiles()) == 0 })
}

func TestTargetAbandonsAPausedCoordinator(t *testing.T) {
	c := newTestCluster(t)
	c.config.StallTimeout = units.Duration(200 * time.Millisecond)
	target, planned := c.addNodes(siteA, 1)[0], index.NewBuilder(0)
	require.NoError(t, planned.Append(1024))
	_, err := rpc.Call(t.Context(), c.gateway, target.endpoint, jobs.BuildShard, jobs.BuildRequest{
		Job: 1, Coordinator: c.newPausedEndpoint(), Process: target.store.GetNode().Process, Disk: target.getDisk().ID,
		Info: cluster.ShardInfo{Volume: testVolume, Shard: 2}, Indexes: [][]byte{planned.Finish().AppendTo(nil)},
	})
	require.ErrorContains(t, err, "is gone")
	require.Empty(t, target.listFiles())
}

// Failure kind 6: fragments that are each intact, but do not fit together, fail the trial decode.
func TestTrialDecodeDetectsMismatchedFragments(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(24, 10_000)
	c.addReplica(siteA)
	holders := c.addNodes(siteA, 6)
	job := c.newJob(metadata.BuildStripe, holders...)
	require.NoError(t, c.runJob(job))
	parity := holders[4].getShard()
	indexes, err := parity.LoadStripeIndexes()
	require.NoError(t, err)
	decodeSamples := func() error {
		return jobs.DecodeSamples(t.Context(), holders[0].services.Sources, job, parity.GetInfo().Stripe, indexes)
	}
	require.NoError(t, decodeSamples())

	for _, fragment := range []int{4, 5} {
		original, info := holders[fragment].getShard(), holders[fragment].getShard().GetInfo()
		info.Shard = cluster.NewRandomID[cluster.ShardID]()
		build, err := holders[fragment].store.BeginBuild(t.Context(), original.Disk.ID, info, 0, nil)
		require.NoError(t, err)
		build.SetIndexes(indexes[:]...)
		_, err = build.Write(make([]byte, original.GetState().AreaBytes))
		require.NoError(t, err)
		_, err = build.Commit()
		require.NoError(t, err)
		job.Targets[fragment].Shard = info.Shard
		require.ErrorContains(t, decodeSamples(), "trial decode")
		job.Targets[fragment].Shard = original.GetInfo().Shard
	}
}

// Failure kind 8: no lock on the read path is held across a job's I/O.
func TestReadsProceedWhileAJobIsBlockedOnTheirDisk(t *testing.T) {
	for _, kind := range []vfs.OperationKind{vfs.OpAllocate, vfs.OpWrite, vfs.OpSync, vfs.OpRename, vfs.OpSyncDirectory} {
		t.Run(string(kind), func(t *testing.T) {
			c := newTestCluster(t)
			c.generateRecords(24, 10_000)
			replica := c.addReplica(siteA)
			hung, resume := replica.hangDisk(kind)
			job, result := c.newJob(metadata.BuildReplicas, replica), make(chan error)
			go func() { result <- c.runJob(job) }()
			<-hung
			for sequence, record := range c.records {
				data, err := replica.store.ReadNeedle(t.Context(), protocol.ReadRequest{Needle: getKey(sequence), Length: len(record)})
				require.NoError(t, err)
				require.Equal(t, record, data.Bytes)
			}
			resume()
			require.NoError(t, <-result)
		})
	}
}

// Failure kind 8: even on idle disks, both the source and the target get small requests.
func TestJobIsPacedOnBothDisks(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(12, 200_000)
	replica, target := c.addReplica(siteA), c.addNodes(siteA, 1)[0]
	for _, n := range []*testNode{replica, target} {
		n.setHook(func(operation vfs.Operation) error {
			if (operation.Kind == vfs.OpRead || operation.Kind == vfs.OpWrite) && operation.Length > iosched.PieceBytes {
				t.Errorf("%s of %d bytes", operation.Kind, operation.Length)
			}
			return nil
		})
	}
	require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, target)))
}
