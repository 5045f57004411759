package machine

import "syscall"

// GetDescriptorLimit returns the number of files and sockets that the process may have open.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	return int(limit.Cur)                                // Linux keeps it below 2^31
}
