package faults

import (
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"github.com/mipic/haystore/internal/sys/vfs"
)

// smallFlashFS reports the directory "flash" as a file system of Plan.FlashBytes.
type smallFlashFS struct{ vfs.FS }

func (s smallFlashFS) GetUsage(path string) (vfs.Usage, error) {
	usage, err := s.FS.GetUsage(path)
	flashBytes := getPlan().FlashBytes
	if err != nil || flashBytes == 0 || filepath.Base(path) != "flash" {
		return usage, err
	}
	usage.TotalBytes, usage.AvailableBytes, usage.Device = flashBytes, flashBytes, uint64(crc32.ChecksumIEEE([]byte(path)))
	err = filepath.Walk(path, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil { // otherwise the file has just been removed
			usage.AvailableBytes = max(usage.AvailableBytes-info.Size(), 0)
		}
		return nil
	})
	return usage, err
}
