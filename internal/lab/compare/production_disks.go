package compare

import (
	"bufio"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/diskemulator"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// minDataFileSize tells data files from indexes and other metadata.
	minDataFileSize  = 1 << 20
	evictionInterval = time.Second
)

// diskArray is the emulated disks of all nodes, which a child process serves.
type diskArray struct {
	diskemulator.Directory
	// hardNames and flashNames are indexed by node. flashNames is empty without flash.
	hardNames  [][]string
	flashNames []string
	emulator   *exec.Cmd
}

// startDiskArray omits the flash disks if flashSize is zero.
func startDiskArray(d *deployment, nodeCount, disksPerNode int, flashSize units.Bytes) (*diskArray, error) {
	a := &diskArray{Directory: diskemulator.Directory(filepath.Join(d.directory, "disks")), hardNames: make([][]string, nodeCount)}
	for node := range nodeCount {
		for disk := range disksPerNode {
			a.hardNames[node] = append(a.hardNames[node], fmt.Sprintf("node-%d-hard-%d", node, disk))
		}
		if flashSize > 0 {
			a.flashNames = append(a.flashNames, fmt.Sprintf("node-%d-flash", node))
		}
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	// The emulator stands in for hardware, so it should not wait for a core.
	a.emulator = exec.Command("nice", "-n", "-15", executable, "compare", "disks", string(a.Directory), "--hard", strings.Join(a.listHardDisks(), ","),
		"--flash", strings.Join(a.flashNames, ","), "--flash-size", flashSize.String())
	a.emulator.Stderr, a.emulator.SysProcAttr = d.log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM, Setpgid: true}
	output, err := a.emulator.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := a.emulator.Start(); err != nil {
		return nil, err
	}
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		return nil, fmt.Errorf("the disk emulator ended: %w", a.emulator.Wait())
	}
	return a, nil
}

func (a *diskArray) stop() {
	_ = a.emulator.Process.Signal(syscall.SIGTERM)
	_ = a.emulator.Wait() // the log has its errors
}

func (a *diskArray) listHardDisks() []string { return slices.Concat(a.hardNames...) }

func (a *diskArray) listAllDisks() []string { return append(a.listHardDisks(), a.flashNames...) }

// getUsedFlashShare returns the mean share of the flash disks' file systems that is not available.
func (a *diskArray) getUsedFlashShare() (share float64, err error) {
	for _, path := range a.listMountPoints(a.flashNames...) {
		var status unix.Statfs_t
		if err := unix.Statfs(path, &status); err != nil {
			return 0, os.NewSyscallError("statfs "+path, err)
		}
		share += (1 - float64(status.Bavail)/float64(status.Blocks)) / float64(len(a.flashNames))
	}
	return share, nil
}

func (a *diskArray) listMountPoints(names ...string) (paths []string) {
	for _, name := range names {
		paths = append(paths, a.GetMountPoint(name))
	}
	return paths
}

func (a *diskArray) setAllStates(state diskemulator.State) error {
	return a.SetState(state, a.listAllDisks()...)
}

func (a *diskArray) sumUsage(names []string) (diskemulator.Usage, error) {
	total := diskemulator.Usage{}
	for _, name := range names {
		usage, err := a.ReadUsage(name)
		if err != nil {
			return nil, err
		}
		total.AddUsage(usage, 1)
	}
	return total, nil
}

// listDataFiles returns the large files of the named disks. It skips files that vanish meanwhile.
func (a *diskArray) listDataFiles(names ...string) (paths []string) {
	for _, root := range a.listMountPoints(names...) {
		_ = filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() && info.Size() >= minDataFileSize {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

// evictFiles keeps the files of listPaths out of the page cache until ctx ends.
func evictFiles(ctx context.Context, listPaths func() []string) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, evictionInterval) {
		for _, path := range listPaths() {
			if file, err := os.Open(path); err == nil {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // the report checks the disk reads per cold read
				file.Close()
			}
		}
	}
}

// fillDisk takes all free space of the named disk, as another program might.
func (a *diskArray) fillDisk(name string) error {
	file, err := os.Create(filepath.Join(a.GetMountPoint(name), "filler"))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(peerFlashDiskSize)); err != unix.ENOSPC {
		return fmt.Errorf("allocation of the whole of disk %s returned %w, expected ENOSPC", name, err)
	}
	return nil
}
