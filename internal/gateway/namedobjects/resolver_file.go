package namedobjects

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// The file mirrors the Resolver's queue. A record only makes the next process ask the table, and its request has ended,
// so an old or copied file is harmless.
const (
	queueFileName = "pending-names"
	// queueSaveInterval separates the rewrites of the file.
	queueSaveInterval = 200 * time.Millisecond
)

type queueFile struct {
	fileSystem vfs.FS
	path       string
	// salt makes the files of another format version or cluster invalid.
	salt  uint32
	saved []pendingBinding
}

// LoadQueue queues the bindings that an earlier process left in directory, and makes Run keep the queue there.
func (r *Resolver) LoadQueue(fileSystem vfs.FS, directory, clusterID string) {
	salt := needle.UpdateChecksum(0, []byte("haystore pending names 1 "+clusterID))
	r.file = &queueFile{fileSystem: fileSystem, path: filepath.Join(directory, queueFileName), salt: salt}
	encoded, err := vfs.ReadFile(fileSystem, r.file.path)
	if err == nil {
		r.file.saved, err = r.file.decodeBindings(encoded)
		r.queue = slices.Clone(r.file.saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("cannot load the pending writes of names; their objects may stay without a name", "path", r.file.path, "error", err)
	}
}

func (f *queueFile) encodeBindings(bindings []pendingBinding) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, bindings) // all fields have a fixed size
	return binary.LittleEndian.AppendUint32(encoded, needle.UpdateChecksum(f.salt, encoded))
}

func (f *queueFile) decodeBindings(encoded []byte) ([]pendingBinding, error) {
	bindings := make([]pendingBinding, len(encoded)/binary.Size(pendingBinding{}))
	if _, err := binary.Decode(encoded, binary.LittleEndian, bindings); err != nil || !slices.Equal(encoded, f.encodeBindings(bindings)) {
		return nil, errors.New("the file is corrupt, or from another format version or cluster")
	}
	return bindings, nil
}

// mirrorQueue saves the queue after each change, and when ctx ends.
func (r *Resolver) mirrorQueue(ctx context.Context) {
	for isRunning := true; isRunning; wakeup.Sleep(ctx, queueSaveInterval) {
		r.changed.WaitIndefinitely(ctx)
		isRunning = ctx.Err() == nil
		queue := r.copyQueue(maxPendingBindings)
		if slices.Equal(queue, r.file.saved) {
			continue
		}
		if err := vfs.WriteFileAtomically(r.file.fileSystem, r.file.path, r.file.encodeBindings(queue)); err != nil {
			r.logger.Debug("cannot save the pending writes of names", "path", r.file.path, "error", err)
			r.changed.Notify()
			wakeup.Sleep(ctx, resolverRetryDelay)
		} else {
			r.file.saved = queue
		}
	}
}
