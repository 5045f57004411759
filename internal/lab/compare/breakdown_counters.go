package compare

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// processUsage holds seconds, summed over the threads of a process.
type processUsage struct{ running, runnable float64 }

// machineUsage holds the kernel's counters of CPU time.
type machineUsage struct {
	processes map[int]processUsage // by PID
	// serverCores holds the seconds of the servers' cores by state.
	serverCores map[string]float64
}

func (u machineUsage) subtract(earlier machineUsage) {
	for pid, usage := range earlier.processes {
		u.processes[pid] = processUsage{u.processes[pid].running - usage.running, u.processes[pid].runnable - usage.runnable}
	}
	for state, seconds := range earlier.serverCores {
		u.serverCores[state] -= seconds
	}
}

func (b *breakdown) readUsage() (usage machineUsage, err error) {
	usage.processes = map[int]processUsage{}
	if usage.serverCores, err = ReadCoreSeconds(b.cores.server); err != nil {
		return usage, err
	}
	for pid := range b.roles {
		running, runnable, err := ReadThreadSeconds(pid)
		if err != nil {
			return usage, err
		}
		usage.processes[pid] = processUsage{running, runnable}
	}
	return usage, nil
}

// readMetrics returns the sum of each series over all nodes.
func (b *breakdown) readMetrics(ctx context.Context) (map[string]float64, error) {
	sums := map[string]float64{}
	for _, node := range b.nodes {
		if err := AddMetrics(ctx, node.URL, sums); err != nil {
			return nil, err
		}
	}
	return sums, nil
}

// stackCategories divide CPU samples. The first pattern that matches a frame of the stack wins.
var stackCategories = []struct {
	name    string
	pattern *regexp.Regexp
}{
	{"page faults", regexp.MustCompile(`asm_exc_page_fault|do_madvise`)},
	{"files", regexp.MustCompile(`shmem_|ext4_|vfs_fsync|vfs_fallocate|do_sys_openat|sys_p(read|write)v?(64|2)?\n`)},
	{"socket sends", regexp.MustCompile(`sock_write_iter|sys_sendmsg|sys_sendto|splice|sendfile`)},
	{"socket receives", regexp.MustCompile(`sock_read_iter|sys_recvmsg|sys_recvfrom`)},
	{"garbage collection", regexp.MustCompile(`runtime\.(gcBgMarkWorker|gcAssist|bgsweep|bgscavenge)`)},
	{"scheduling", regexp.MustCompile(`runtime\.(schedule|sysmon|wakep|futex|mcall|netpoll)|sys_(futex|epoll|nanosleep|sched_yield)`)},
	{"other system calls", regexp.MustCompile(`do_syscall_64|entry_SYSCALL`)},
	{"checksums", regexp.MustCompile(`needle\.foldBlocks|crc32\.`)},
	{"TLS handshakes", regexp.MustCompile(`crypto/tls\.\S*[hH]andshake|p256`)},
	{"SHA-256", regexp.MustCompile(`sha256\.block`)},
	{"encryption", regexp.MustCompile(`gcm|/aes\.`)},
	{"copies in Go", regexp.MustCompile(`runtime\.mem(move|clr)`)},
	{"other Go code", regexp.MustCompile(``)},
}

// startProfile samples the servers' cores with --profile. stop returns the nodes' sample counts by category.
func (b *breakdown) startProfile(ctx context.Context) (stop func() (map[string]float64, error), err error) {
	if !b.isProfiled {
		return func() (map[string]float64, error) { return nil, nil }, nil
	}
	path := filepath.Join(b.directory, "perf.data")
	// perf records until cat reaches the end of its input, and cat's echo shows that it has begun.
	recorder := exec.CommandContext(ctx, "perf", "record", "-qgBN", "-F", "99", "-C", formatCores(b.cores.server), "-o", path, "cat")
	recorder.Stderr = os.Stderr
	input, _ := recorder.StdinPipe() // fails only after Start
	echo, _ := recorder.StdoutPipe()
	if err := recorder.Start(); err != nil {
		return nil, err
	}
	fmt.Fprintln(input)
	_, _ = echo.Read(make([]byte, 1)) // Wait reports a failure
	return func() (map[string]float64, error) {
		input.Close()
		if err := recorder.Wait(); err != nil {
			return nil, fmt.Errorf("perf record: %w", err)
		}
		stacks, err := exec.CommandContext(ctx, "perf", "script", "-F", "pid,ip,sym", "-i", path).Output()
		if err != nil {
			return nil, fmt.Errorf("perf script: %w", err)
		}
		return b.classifyStacks(string(stacks)), nil
	}, nil
}

func (b *breakdown) classifyStacks(stacks string) map[string]float64 {
	counts, categoryIndexes := map[string]float64{}, map[string]int{}
	for stack := range strings.SplitSeq(stacks, "\n\n") {
		header, frames, _ := strings.Cut(stack, "\n")
		if pid, _ := strconv.Atoi(strings.TrimSpace(header)); b.roles[pid] != "nodes" {
			continue
		}
		first := len(stackCategories) - 1
		for frame := range strings.Lines(frames + "\n") {
			index, isKnown := categoryIndexes[frame]
			for !isKnown && !stackCategories[index].pattern.MatchString(frame) {
				index++
			}
			categoryIndexes[frame], first = index, min(first, index)
		}
		counts[stackCategories[first].name]++
	}
	return counts
}
