package compare

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

type coreAssignment struct{ server, generator []int }

// ListAvailableCores returns the cores that this process may use.
func ListAvailableCores() ([]int, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("get CPU affinity: %w", err)
	}
	var available []int
	for core := 0; len(available) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			available = append(available, core)
		}
	}
	return available, nil
}

// pinGenerator divides the available cores, and moves this process to the generator's. A count of 0 takes the default.
func pinGenerator(firstCore, serverCount, generatorCount int) (coreAssignment, error) {
	available, err := ListAvailableCores()
	if err != nil {
		return coreAssignment{}, err
	}
	available = available[min(max(firstCore, 0), len(available)):]
	serverCount = cmp.Or(serverCount, min(len(available)/2, 8))
	generatorCount = cmp.Or(generatorCount, len(available)-serverCount)
	if serverCount < 1 || generatorCount < 1 || serverCount+generatorCount > len(available) {
		return coreAssignment{}, fmt.Errorf("cannot divide %d cores into %d for servers and %d for the generator",
			len(available), serverCount, generatorCount)
	}
	cores := coreAssignment{available[:serverCount], available[serverCount:][:generatorCount]}
	runtime.GOMAXPROCS(generatorCount)
	return cores, pinProcess(os.Getpid(), cores.generator)
}

// DivideCores moves this process off the first serverCount available cores, and returns those in the list format of
// taskset. A serverCount of 0 takes half, and at most 8.
func DivideCores(serverCount int) (string, error) {
	cores, err := pinGenerator(0, serverCount, 0)
	return formatCores(cores.server), err
}

// pinProcess moves every thread of a process. The second pass catches threads that started during the first.
func pinProcess(pid int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	for range 2 {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return fmt.Errorf("list threads: %w", err)
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &set); err != nil && err != unix.ESRCH {
				return fmt.Errorf("set CPU affinity of process %d: %w", pid, err)
			}
		}
	}
	return nil
}

func formatCores(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}
