package namedobjects

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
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

// fixedBinding is the part of a record that has a fixed size.
type fixedBinding struct {
	ID      objectid.ID
	WriteID protocol.WriteID
	Hash    protocol.TableHash
}

// encodeBindings follows each record by the length of its key and that key, and inverts the salt, if any has a key.
func (f *queueFile) encodeBindings(bindings []pendingBinding) (encoded []byte) {
	hasKeys, salt := slices.ContainsFunc(bindings, func(binding pendingBinding) bool { return binding.Write.Key != "" }), f.salt
	for _, binding := range bindings {
		encoded, _ = binary.Append(encoded, binary.LittleEndian, fixedBinding{binding.ID, binding.Write.ID, binding.Write.Hash})
		if hasKeys {
			encoded, salt = append(binary.LittleEndian.AppendUint16(encoded, uint16(len(binding.Write.Key))), binding.Write.Key...), ^f.salt
		}
	}
	return binary.LittleEndian.AppendUint32(encoded, needle.UpdateChecksum(salt, encoded))
}

func (f *queueFile) decodeBindings(encoded []byte) ([]pendingBinding, error) {
	for _, hasKeys := range []bool{false, true} {
		if bindings := parseBindings(encoded, hasKeys); slices.Equal(encoded, f.encodeBindings(bindings)) {
			return bindings, nil
		}
	}
	return nil, errors.New("the file is corrupt, or from another format version or cluster")
}

// parseBindings ends at the first incomplete record.
func parseBindings(encoded []byte, hasKeys bool) (bindings []pendingBinding) {
	for reader := bytes.NewReader(encoded); ; {
		var fixed fixedBinding
		var keyLength uint16
		err := binary.Read(reader, binary.LittleEndian, &fixed)
		if err == nil && hasKeys {
			err = binary.Read(reader, binary.LittleEndian, &keyLength)
		}
		key := make([]byte, keyLength)
		if _, keyErr := io.ReadFull(reader, key); err != nil || keyErr != nil {
			return bindings
		}
		bindings = append(bindings, pendingBinding{fixed.ID, names.PendingWrite{ID: fixed.WriteID, Hash: fixed.Hash, Key: string(key)}})
	}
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
