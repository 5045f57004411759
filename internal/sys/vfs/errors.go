package vfs

import (
	"errors"
	"io/fs"
	"syscall"
)

// IsMediumError reports whether err means that a file's bytes cannot be read. Block devices and file systems report that with many
// codes, such as EIO, ENODATA, EILSEQ and EUCLEAN, so it covers every code that is not known to have another cause.
func IsMediumError(err error) bool {
	fileErr, isFileError := errors.AsType[*fs.PathError](err)
	if !isFileError {
		return false
	}
	switch code, _ := errors.AsType[syscall.Errno](fileErr); code {
	case 0, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN, syscall.EINTR, syscall.EBUSY, syscall.ETIMEDOUT,
		syscall.ENOENT, syscall.EACCES, syscall.EPERM, syscall.EINVAL, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS:
		return false
	default:
		return true
	}
}
