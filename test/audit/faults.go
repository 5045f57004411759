package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// injector applies single faults. Each method returns after it has undone its fault, apart from lost data.
type injector struct {
	cluster  *devCluster
	workload *workload
	recorder *recorder
	probes   sync.WaitGroup
}

func (in *injector) recordFault(name, detail string) {
	log.Printf("fault %s %s", name, detail)
	in.recorder.addEvent(event{Kind: kindFault, Name: name, Detail: detail})
}

func (in *injector) reportError(rule string, err error) {
	if err != nil {
		in.recorder.addEvent(event{Kind: kindFailure, Name: rule, Detail: err.Error()})
	}
}

func (in *injector) signalProcess(p process, signal syscall.Signal) {
	if !in.cluster.signalProcess(p, signal) {
		in.reportError("process exited by itself", fmt.Errorf("%s is dead; see its log", p.Name))
	}
}

func (in *injector) probeDeleted(random *rand.Rand, p process) {
	if fork := forkRandom(random); p.isNode() {
		in.probes.Go(func() { in.workload.probeDeleted(fork, p.URL) })
	}
}

// stopProcesses ends processes with signal, calls whileStopped and starts them again.
func (in *injector) stopProcesses(random *rand.Rand, processes []process, signal syscall.Signal, whileStopped func()) {
	var group sync.WaitGroup
	for _, p := range processes {
		defer in.recorder.openWindow(windowImpaired, p.URL)()
	}
	for _, p := range processes {
		group.Go(func() {
			if in.signalProcess(p, signal); signal == syscall.SIGKILL {
				in.recorder.addEvent(event{Kind: kindCrash, Gateway: p.URL})
			}
		})
	}
	group.Wait()
	whileStopped()
	for _, p := range processes {
		fork := forkRandom(random)
		group.Go(func() {
			_, err := in.cluster.runCommand("dev", "restart", "--dir", in.cluster.directory, p.Name)
			in.reportError("restart failed", err)
			in.probeDeleted(fork, p)
		})
	}
	group.Wait()
}

// pauseProcesses queues reads of deleted objects at each paused gateway, to be served the moment it resumes.
func (in *injector) pauseProcesses(ctx context.Context, random *rand.Rand, processes []process, duration time.Duration) {
	for _, p := range processes {
		defer in.recorder.openWindow(windowImpaired, p.URL)()
		in.signalProcess(p, syscall.SIGSTOP)
	}
	sleepContext(ctx, duration)
	for _, p := range processes {
		in.probeDeleted(random, p)
	}
	time.Sleep(100 * time.Millisecond)
	for _, p := range processes {
		in.signalProcess(p, syscall.SIGCONT)
	}
}

func (in *injector) controlLink(arguments ...string) {
	_, err := in.cluster.runCommand(append([]string{"dev", "link", "--dir", in.cluster.directory}, arguments...)...)
	in.reportError("link command failed", err)
}

// cutLink cuts both directions or one.
func (in *injector) cutLink(ctx context.Context, random *rand.Rand, duration time.Duration) {
	if from := pickElement(random, []string{"", "", "a", "b"}); from == "" {
		in.recordFault("cut link", duration.String())
		in.controlLink("cut")
	} else {
		in.recordFault("cut link one way", fmt.Sprint("from ", from, " ", duration))
		in.controlLink("cut", "--from", from)
	}
	closeWindow := in.recorder.openWindow(windowCut, "")
	sleepContext(ctx, duration)
	closeWindow()
	in.controlLink("heal")
}

func (in *injector) wipeDisk(p process) {
	in.recorder.addEvent(event{Kind: kindDataLoss, Gateway: p.URL})
	in.reportError("audit error", os.RemoveAll(p.DataDirectory))
	in.reportError("audit error", os.Mkdir(p.DataDirectory, 0o700))
}

func (in *injector) getSnapshotPath(p process) string {
	return filepath.Join(in.cluster.directory, "snapshot-"+p.Name)
}

// takeSnapshot copies the data directory of p, which is paused meanwhile.
func (in *injector) takeSnapshot(p process) {
	defer in.recorder.openWindow(windowImpaired, p.URL)()
	in.signalProcess(p, syscall.SIGSTOP)
	defer in.signalProcess(p, syscall.SIGCONT)
	time.Sleep(100 * time.Millisecond) // system calls in progress finish
	if output, err := exec.Command("cp", "-a", p.DataDirectory, in.getSnapshotPath(p)).CombinedOutput(); err != nil {
		log.Printf("snapshot of %s is incomplete, like a disk that lost files: %s", p.Name, output)
	}
}

// restoreSnapshot replaces the data directory of target by the snapshot of source.
func (in *injector) restoreSnapshot(source, target process) {
	in.recorder.addEvent(event{Kind: kindDataLoss, Gateway: target.URL})
	in.reportError("audit error", os.RemoveAll(target.DataDirectory))
	in.reportError("audit error", os.Rename(in.getSnapshotPath(source), target.DataDirectory))
}

func getTombstonePath(p process) string { return filepath.Join(p.DataDirectory, "disk", "tombstones") }

// replaceTombstones kills p and gives it the file that source had some seconds earlier, whole, truncated or with one
// flipped bit. docs/store.md says that a store then fetches what it lacks.
func (in *injector) replaceTombstones(ctx context.Context, random *rand.Rand, source, p process) {
	data, _ := os.ReadFile(getTombstonePath(source))
	if damage, offset := random.IntN(3), int(random.Float64()*float64(len(data))); damage == 0 {
		data = data[:offset]
	} else if damage == 1 && len(data) > 0 {
		data[offset] ^= 1
	}
	sleepContext(ctx, pickDuration(random, 0, 20))
	in.recordFault("replace tombstones", fmt.Sprint(p.Name, " from ", source.Name))
	in.stopProcesses(random, []process{p}, syscall.SIGKILL, func() {
		in.reportError("audit error", os.WriteFile(getTombstonePath(p), data, 0o600))
	})
}

// flipBits damages data files, index files and the route file under a running node, which may remove them meanwhile.
func flipBits(random *rand.Rand, p process) {
	paths, _ := filepath.Glob(filepath.Join(p.DataDirectory, "disk", "volumes", "*"))
	paths = append(paths, filepath.Join(p.DataDirectory, "gateway", "routes"))
	for range 40 {
		file, err := os.OpenFile(pickElement(random, paths), os.O_RDWR, 0)
		if err != nil {
			continue
		}
		if info, err := file.Stat(); err == nil && info.Size() > 0 {
			offset, value := random.Int64N(info.Size()), []byte{0}
			if random.IntN(4) == 0 { // the superblock or the first needle's header
				offset = pickElement(random, []int64{random.Int64N(128), 4096 + random.Int64N(48)})
			}
			if _, err := file.ReadAt(value, offset); err == nil {
				_, _ = file.WriteAt([]byte{value[0] ^ 1<<random.IntN(8)}, offset)
			}
		}
		file.Close()
	}
}
