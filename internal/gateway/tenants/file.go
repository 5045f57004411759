package tenants

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// fileName holds the records in CBOR, and their checksum. It returns to a restored directory what its backup lacks.
	fileName          = "tenants"
	saveRetryInterval = 30 * time.Second
)

func (r *Registry) getFilePath() string { return filepath.Join(r.options.DataDirectory, fileName) }

// computeChecksum makes the file of another format version or cluster invalid.
func (r *Registry) computeChecksum(encoded []byte) uint32 {
	return needle.UpdateChecksum(needle.UpdateChecksum(0, []byte("haystore tenants 1 "+r.options.Directory.Client.GetIdentity().Cluster)), encoded)
}

func (r *Registry) loadFile() (records metadata.TenancyRecords) {
	contents, err := vfs.ReadFile(r.options.FS, r.getFilePath())
	switch length := len(contents) - needle.SumSize; {
	case err != nil:
	case length < 0 || binary.LittleEndian.Uint32(contents[length:]) != r.computeChecksum(contents[:length]):
		err = errors.New("checksum mismatch")
	default:
		err = codec.DecodeMessage(contents[:length], &records)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.options.Logger.Warn("cannot load the saved tenants", "path", r.getFilePath(), "error", err)
		return metadata.TenancyRecords{}
	}
	return records
}

// SaveRecords serves protocol.SaveTenancy.
func (r *Registry) SaveRecords(_ context.Context, records metadata.TenancyRecords) (protocol.Empty, error) {
	r.mergeRecords(records)
	err := r.writeFile()
	if err != nil {
		r.saveSignal.Notify() // the next sync finds no change
	}
	return protocol.Empty{}, err
}

// ListDifferingRecords is that of metadata.TenancySet, for a restore.
func (r *Registry) ListDifferingRecords(digests metadata.TenancyDigests) metadata.TenancyRecords {
	return r.records.Load().ListDifferingRecords(digests)
}

func (r *Registry) writeFile() error {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	encoded, _ := cbor.Marshal(r.records.Load().ListRecords()) // they hold only strings and numbers
	encoded = binary.LittleEndian.AppendUint32(encoded, r.computeChecksum(encoded))
	return errors.Join(vfs.CreateDirectories(r.options.FS, r.options.DataDirectory), vfs.WriteFileAtomically(r.options.FS, r.getFilePath(), encoded))
}

func (r *Registry) saveChanges(ctx context.Context) {
	for r.saveSignal.WaitIndefinitely(ctx); ctx.Err() == nil; r.saveSignal.WaitIndefinitely(ctx) {
		if err := r.writeFile(); err != nil {
			r.options.Logger.Warn("cannot save the tenants", "path", r.getFilePath(), "error", err)
			wakeup.Sleep(ctx, saveRetryInterval)
			r.saveSignal.Notify()
		}
	}
}
