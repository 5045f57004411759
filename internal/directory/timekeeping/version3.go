package timekeeping

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// Under cluster version 3, each member keeps the elapsed time in a file.
const version3FileName, version3Format = "time", "haystore time 1 %d"

func (s *Service) getVersion3Path() string {
	return filepath.Join(s.options.DataDirectory, version3FileName)
}

func encodeVersion3File(unixMilli int64) []byte {
	line := fmt.Appendf(nil, version3Format, unixMilli)
	return fmt.Appendf(line, " %08x\n", needle.UpdateChecksum(0, line))
}

// loadVersion3File leaves the time unknown without a valid file. Other members or the other site then supply it.
func (s *Service) loadVersion3File() {
	contents, err := vfs.ReadFile(s.options.FileSystem, s.getVersion3Path())
	if s.getRecord().Count.UnixMilli != 0 || errors.Is(err, fs.ErrNotExist) {
		return
	}
	var unixMilli int64
	if _, scanErr := fmt.Sscanf(string(contents), version3Format, &unixMilli); scanErr != nil || string(contents) != string(encodeVersion3File(unixMilli)) {
		s.options.Logger.Warn("the saved time is unreadable or damaged, and is ignored", "path", s.getVersion3Path(), "error", err)
		return
	}
	s.RestoreCount(sitetime.Count{UnixMilli: unixMilli})
}

// saveVersion3File keeps the file current for a rollback, until Raft holds the time or ctx ends.
func (s *Service) saveVersion3File(ctx context.Context) {
	var saved sitetime.Record
	for ; ctx.Err() == nil && s.getRecord().Count.UnixMilli == 0; s.awaitNextRound(ctx) {
		if count := s.GetCount(); saved.IsStale(count) && s.options.State.GetMeta().ClusterVersion == cluster.Version3 {
			saved.Count = count
			if err := vfs.WriteFileAtomically(s.options.FileSystem, s.getVersion3Path(), encodeVersion3File(count.UnixMilli)); err != nil {
				s.options.Logger.Warn("the time was not saved", "error", err)
			}
		}
	}
}
