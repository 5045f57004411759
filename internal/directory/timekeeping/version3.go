package timekeeping

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// Under cluster version 3, each member kept the elapsed time in a file.
const version3FileName, version3Format = "time", "haystore time 1 %d"

func encodeVersion3File(unixMilli int64) []byte {
	line := fmt.Appendf(nil, version3Format, unixMilli)
	return fmt.Appendf(line, " %08x\n", needle.UpdateChecksum(0, line))
}

// loadVersion3File leaves the time unknown without a valid file. Other members or the other site then supply it.
func (s *Service) loadVersion3File() {
	path := filepath.Join(s.options.DataDirectory, version3FileName)
	contents, err := vfs.ReadFile(s.options.FileSystem, path)
	if s.getRecord().Count.UnixMilli != 0 || errors.Is(err, fs.ErrNotExist) {
		return
	}
	var unixMilli int64
	if _, scanErr := fmt.Sscanf(string(contents), version3Format, &unixMilli); scanErr != nil || string(contents) != string(encodeVersion3File(unixMilli)) {
		s.options.Logger.Warn("the saved time is unreadable or damaged, and is ignored", "path", path, "error", err)
		return
	}
	s.RestoreCount(sitetime.Count{UnixMilli: unixMilli})
}
