package objects

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	unsettledFileName = "unsettled"
	// unsettledHeaderSize covers the length and the checksum of the list.
	unsettledHeaderSize = 8
	// mirrorInterval spaces the writes of the file. It is short beside an append to both sites.
	mirrorInterval = 2 * time.Millisecond
)

// unsettledFile mirrors a Settler's objects. It may be stale, so no loaded object is deleted.
type unsettledFile struct {
	fileSystem vfs.FS
	path       string
	// salt makes the file of another format version or cluster invalid.
	salt uint32
}

func newUnsettledFile(fileSystem vfs.FS, directory, clusterID string) unsettledFile {
	return unsettledFile{fileSystem, filepath.Join(directory, unsettledFileName), needle.UpdateChecksum(0, []byte("haystore unsettled 1 "+clusterID))}
}

func (f unsettledFile) loadObjects() ([]unsettledObject, error) {
	encoded, err := vfs.ReadFile(f.fileSystem, f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if len(encoded) >= unsettledHeaderSize {
		list := encoded[unsettledHeaderSize:]
		list = list[:min(len(list), int(binary.LittleEndian.Uint32(encoded)))]
		if needle.UpdateChecksum(f.salt, list) == binary.LittleEndian.Uint32(encoded[4:]) {
			return DecodeRecord[[]unsettledObject](list, nil)
		}
	}
	return nil, errors.Join(fmt.Errorf("%s is torn or unreadable", f.path), err)
}

// saveObjects syncs only withdrawn objects. Those of uploads in progress just have to outlast the process.
func (f unsettledFile) saveObjects(objects []unsettledObject) error {
	list := EncodeRecord(objects)
	header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(list))), needle.UpdateChecksum(f.salt, list))
	if !slices.ContainsFunc(objects, func(object unsettledObject) bool { return object.WithdrawnID != "" }) {
		if file, err := f.fileSystem.Open(f.path, vfs.ReadWrite); err == nil {
			return errors.Join(file.WriteAt(0, header, list), file.Close())
		}
	}
	return vfs.WriteFileAtomically(f.fileSystem, f.path, append(header, list...))
}

// mirrorObjects writes each change of the objects until ctx ends.
func (s *Settler) mirrorObjects(ctx context.Context) {
	for ctx.Err() == nil || len(s.changed) > 0 {
		select {
		case <-s.changed:
		case <-ctx.Done():
			continue
		}
		s.mutex.Lock()
		objects := make([]unsettledObject, 0, len(s.hasEnded))
		for object := range s.hasEnded {
			if object.settleChunk == nil {
				objects = append(objects, *object)
			}
		}
		s.mutex.Unlock()
		delay := mirrorInterval * time.Duration(1+len(objects)/100)
		if err := s.file.saveObjects(objects); err != nil {
			s.logger.Debug("cannot save the unsettled uploads", "error", err)
			delay = settleInterval
		}
		wakeup.Sleep(ctx, delay)
	}
}
