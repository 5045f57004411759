package transfer

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// writeAtomically creates the named file below root, with its directories, only if write succeeds. Until then the file
// has no name (O_TMPFILE), so that even a killed process leaves nothing behind.
func writeAtomically(root *os.Root, name string, mayOverwrite bool, write func(*os.File) error) error {
	directory, err := root.Open(filepath.Dir(name))
	if errors.Is(err, fs.ErrNotExist) {
		if err = root.MkdirAll(filepath.Dir(name), 0o777); err == nil {
			directory, err = root.Open(filepath.Dir(name))
		}
	}
	if err != nil {
		return err
	}
	defer directory.Close()
	temporaryBase := ".haystore-" + rand.Text()
	temporaryName := filepath.Join(filepath.Dir(name), temporaryBase)
	descriptor, err := unix.Openat(int(directory.Fd()), ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o666)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return writeAndRename(root, temporaryName, name, write)
	} else if err != nil {
		return os.NewSyscallError("create", err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	linkAs := func(base string) error {
		source := "/proc/self/fd/" + strconv.Itoa(descriptor)
		return os.NewSyscallError("link", unix.Linkat(unix.AT_FDCWD, source, int(directory.Fd()), base, unix.AT_SYMLINK_FOLLOW))
	}
	if err := linkAs(filepath.Base(name)); !mayOverwrite || !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := linkAs(temporaryBase); err != nil {
		return err
	}
	return renameOrRemove(root, temporaryName, name, nil)
}

// writeAndRename serves file systems without O_TMPFILE, such as NFS.
func writeAndRename(root *os.Root, temporaryName, name string, write func(*os.File) error) error {
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	return renameOrRemove(root, temporaryName, name, cmp.Or(write(file), file.Close()))
}

// renameOrRemove publishes a temporary file, or removes it if that fails or writeError is not nil.
func renameOrRemove(root *os.Root, temporaryName, name string, writeError error) error {
	err := writeError
	if err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		return errors.Join(err, root.Remove(temporaryName))
	}
	return nil
}
