package compare

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/mipic/haystore/internal/config/units"
)

const cgroupRoot = "/sys/fs/cgroup"

// memoryCgroup is the directory of a cgroup that bounds its processes' memory, page cache included.
type memoryCgroup string

// findMemoryCgroup returns the cgroup under which to create others, and the name of the file with a cgroup's limit.
// Version 2 allows no limits below a cgroup that has processes, so there it is the root.
func findMemoryCgroup() (parent memoryCgroup, limitFile string) {
	memberships, _ := os.ReadFile("/proc/self/cgroup") // without it, the creation of a cgroup fails
	if match := regexp.MustCompile(`(?m)^\d+:memory:(.*)$`).FindSubmatch(memberships); match != nil {
		return memoryCgroup(filepath.Join(cgroupRoot, "memory", string(match[1]))), "memory.limit_in_bytes"
	}
	return cgroupRoot, "memory.max"
}

// createMemoryCgroup returns a new cgroup, whose directory the caller removes once its processes have ended.
func createMemoryCgroup(limit units.Bytes) (memoryCgroup, error) {
	parent, limitFile := findMemoryCgroup()
	directory, err := os.MkdirTemp(string(parent), "haystore-compare-")
	if err != nil {
		return "", fmt.Errorf("create a memory cgroup, which needs root: %w", err)
	}
	return memoryCgroup(directory), os.WriteFile(filepath.Join(directory, limitFile), strconv.AppendInt(nil, int64(limit), 10), 0)
}

func (c memoryCgroup) getProcessFile() string { return filepath.Join(string(c), "cgroup.procs") }

// wrapCommand returns a command line that enters the cgroup and then executes arguments.
func (c memoryCgroup) wrapCommand(arguments []string) []string {
	if c == "" {
		return arguments
	}
	return append([]string{"sh", "-c", `echo $$ > "$0" && exec "$@"`, c.getProcessFile()}, arguments...)
}
