// Package machine reports the resources that this process may use.
package machine

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/config/units"
)

// GetMemoryLimit returns the size of the machine's memory, or the limit of the process's cgroup if that is lower.
func GetMemoryLimit() units.Bytes {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // fails only for a bad pointer
	size := system.Totalram * uint64(system.Unit)
	if limit, err := memlimit.FromCgroup(); err == nil {
		size = min(size, limit)
	}
	return units.Bytes(size)
}
