package main

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/test/simulator/network"
	"github.com/mipic/haystore/test/simulator/virtual"
)

const (
	httpPort = 9000
	rpcPort  = 9001
	// restartDelay is how long the service manager waits before it starts a process that has exited.
	restartDelay = 2 * time.Second
	// dataMount holds data_dir.
	dataMount = "data"
)

// machine runs one node, directory member or table server.
type machine struct {
	simulation *simulation
	name, rack string
	site       cluster.Site
	generation cluster.SiteGeneration
	host       *network.Host
	// disks is keyed by mount name. All but dataMount belong to the store. A change takes effect at the next start.
	disks map[string]*disk
	// database is nil on a node. It is on the device of dataMount.
	database      *database
	isTableServer bool

	wallClockOffset, suspendedTime time.Duration
	// stopCount is the number of faults that keep the process from starting.
	stopCount int
	// process is nil unless one runs.
	process   *process
	lastError error
	// After either of these, the gateway may have lost its record of a duplicate.
	hadPowerLoss, hadDataDirectoryFault bool
	// partialCutCount is the number of partial partitions for which the machine counts as impaired.
	partialCutCount int
	// faultCount is the number of current faults that name the machine, the last of which ended at faultEndedAt.
	faultCount   int
	faultEndedAt time.Time
}

// process is one run of a machine's program.
type process struct {
	virtual.Process
	startedAt  time.Time
	pauseCount int
	// terminate is SIGTERM.
	terminate context.CancelFunc
}

func (m *machine) String() string { return m.name }

func (m *machine) isNode() bool { return m.database == nil }

func (m *machine) getAddress(port int) string { return fmt.Sprint(m.host.Address, ":", port) }

func (m *machine) getRPCAddress() string { return m.getAddress(rpcPort) }

func (m *machine) getURL() string { return "http://" + m.getAddress(httpPort) }

func (m *machine) listStoreMounts() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.disks)), func(name string) bool { return name == dataMount })
}

// attachDisk returns the mount name of added.
func (m *machine) attachDisk(added *disk) string {
	m.simulation.mountCount++
	name := fmt.Sprint("disk", m.simulation.mountCount)
	m.disks[name] = added
	return name
}

func (m *machine) newEnvironment() node.Environment {
	s := m.simulation
	mounts := mountTable{secretsMount: {s.secrets, &disk{}}}
	for name, mounted := range m.disks {
		mounts[name] = mount{vfs.WithHook(mounted.files, func(operation vfs.Operation) error {
			s.observeOperation(m, operation)
			switch operation.Kind {
			case vfs.OpRemove:
				s.checkRemoval(m, mounted, operation.Path)
			case vfs.OpRename:
				s.checkFileCount(m, mounted, operation.Path)
			}
			return mounted.runOperation(operation)
		}), mounted}
	}
	environment := node.Environment{
		Clock:  clock.Clock{ReadInstant: func() clock.Instant { return clock.Instant(time.Hour + time.Since(s.startedAt) + m.suspendedTime) }},
		Listen: m.host.Listen,
		Dial: func(ctx context.Context, target rpc.DialTarget) (net.Conn, error) {
			return m.host.Dial(ctx, "tcp", target.Address)
		},
		FS:          mounts,
		GetCPULoad:  func() float64 { return 0 },
		NewIdleWait: func() (func(), error) { return func() {}, nil }, // computation takes no virtual time
	}
	if data := m.disks[dataMount]; !m.isNode() {
		environment.DatabaseFS = errorfs.Wrap(m.database, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				data.awaitOperation(data.syncTime)
			}
			return nil
		}))
	}
	return environment
}

func (m *machine) startProcess() {
	if m.stopCount > 0 || m.process != nil {
		return
	}
	s := m.simulation
	m.host.PowerOn()
	ctx, terminate := context.WithCancel(context.Background())
	environment := m.newEnvironment()
	m.process = &process{startedAt: time.Now(), terminate: terminate, Process: virtual.StartProcess(func() {
		switch {
		case m.isNode():
			m.lastError = node.Run(ctx, environment, s.getNodeConfig(m), s.logger)
		case m.isTableServer:
			m.lastError = node.RunTableServer(ctx, environment, s.getTableConfig(m), s.logger)
		default:
			m.lastError = node.RunDirectory(ctx, environment, s.getDirectoryConfig(m), s.logger)
		}
		s.logf("%s exited: %v", m, m.lastError)
		m.killProcess()
		virtual.MainProcess.RunInside(func() { time.AfterFunc(restartDelay, m.startProcess) })
	})}
	m.process.SetWallClockOffset(m.wallClockOffset)
}

// killProcess is SIGKILL. The process's goroutines never run again, and its unsynced writes stay unsynced.
func (m *machine) killProcess() {
	if m.process == nil {
		return
	}
	m.simulation.client.Recorder.Record(history.Event{Kind: history.Crash, URL: m.getURL(), Start: time.Now(), End: time.Now()})
	m.process.pauseCount++
	m.process.SetPaused(true)
	m.process, m.simulation.changedAt = nil, time.Now()
	m.host.CloseSockets()
	for _, mounted := range m.disks {
		mounted.files.ReleaseLocks()
	}
	if !m.isNode() {
		m.database = m.database.cloneFiles(true) // MemFS has no other way to release a lock
	}
}

// recordDataDirectoryFault excuses the loss of what the machine keeps in data_dir.
func (m *machine) recordDataDirectoryFault() { m.hadDataDirectoryFault = true }

// cutPower keeps none, some or nearly all of the unsynced sectors and directory entries.
func (m *machine) cutPower() {
	m.host.PowerOff()
	m.hadPowerLoss = true
	survivalProbability := pickElement([]float64{0, 0.5, 0.9})
	if !m.isNode() {
		m.database = m.database.cloneFiles(false)
	}
	m.killProcess()
	for _, mounted := range m.disks {
		mounted.setFiles(mounted.takeSnapshot(survivalProbability))
	}
}

// terminateProcess waits for a graceful shutdown, and kills the process after the service manager's timeout.
func (m *machine) terminateProcess() {
	if stopping := m.process; stopping != nil {
		stopping.RunInside(stopping.terminate)
		if !waitUntil(90*time.Second, 100*time.Millisecond, func() bool { return m.process != stopping }) {
			m.killProcess()
		}
	}
}

// keepStopped ends the process with stop, and keeps it from starting until release is called.
func (m *machine) keepStopped(stop func(*machine)) (release func()) {
	m.stopCount++
	stop(m)
	return func() {
		m.stopCount--
		m.startProcess()
	}
}

func (m *machine) restartProcess() { m.keepStopped((*machine).killProcess)() }

func (m *machine) pauseProcess() (resume func()) {
	paused := m.process
	if paused == nil {
		return func() {}
	}
	paused.pauseCount++
	paused.SetPaused(true)
	return func() {
		paused.pauseCount--
		paused.SetPaused(paused.pauseCount > 0)
	}
}

func (m *machine) stepWallClock(step time.Duration) {
	if m.wallClockOffset += step; m.process != nil {
		m.process.SetWallClockOffset(m.wallClockOffset)
	}
}
