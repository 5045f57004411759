package transfer

import (
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// maxLinkDepth is the kernel's limit on nested symbolic links.
const maxLinkDepth = 40

// openStreamOutput returns nil if outputPath is absent or names a regular file. A path such as /dev/stdout yields a
// duplicate of that descriptor, which keeps the offset and the append mode of the shell's redirection.
func openStreamOutput(outputPath string) (*os.File, error) {
	if descriptor, isDescriptor := findDescriptor(outputPath); isDescriptor {
		duplicate, err := unix.Dup(descriptor)
		if err != nil {
			return nil, &os.PathError{Op: "dup", Path: outputPath, Err: err}
		}
		return os.NewFile(uintptr(duplicate), outputPath), nil
	}
	if info, err := os.Stat(outputPath); err == nil && !info.Mode().IsRegular() {
		return os.OpenFile(outputPath, os.O_WRONLY, 0)
	}
	return nil, nil
}

// findDescriptor follows symbolic links from path to an entry of /proc/self/fd.
func findDescriptor(path string) (descriptor int, isDescriptor bool) {
	descriptorDirectory, _ := filepath.EvalSymlinks("/proc/self/fd") // without /proc, no path leads there
	for range maxLinkDepth {
		target, linkError := os.Readlink(path)
		directory, directoryError := filepath.EvalSymlinks(filepath.Dir(path))
		if linkError != nil || directoryError != nil {
			break
		}
		if directory == descriptorDirectory {
			descriptor, err := strconv.Atoi(filepath.Base(path))
			return descriptor, err == nil
		}
		if path = target; !filepath.IsAbs(target) {
			path = filepath.Join(directory, target)
		}
	}
	return 0, false
}
