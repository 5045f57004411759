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
	fileName = "tenants"
	// logSuffix names the file with the later changes. Each entry is a length, and then as that file.
	logSuffix         = ".log"
	entryLengthSize   = 4
	saveRetryInterval = 30 * time.Second
)

// savedFiles describes what this process has written. It is zero before the first write and after a failed one.
type savedFiles struct {
	digests           metadata.TenancyDigests
	fileSize, logSize int64
}

func (r *Registry) getFilePath() string { return filepath.Join(r.options.DataDirectory, fileName) }

// computeChecksum makes the file of another format version or cluster invalid.
func (r *Registry) computeChecksum(encoded []byte) uint32 {
	return needle.UpdateChecksum(needle.UpdateChecksum(0, []byte("haystore tenants 1 "+r.options.Directory.Client.GetIdentity().Cluster)), encoded)
}

func (r *Registry) encodeRecords(records metadata.TenancyRecords) []byte {
	encoded, _ := cbor.Marshal(records) // they hold only strings and numbers
	return binary.LittleEndian.AppendUint32(encoded, r.computeChecksum(encoded))
}

func (r *Registry) decodeRecords(contents []byte) (records metadata.TenancyRecords, err error) {
	length := len(contents) - needle.SumSize
	if length < 0 || binary.LittleEndian.Uint32(contents[length:]) != r.computeChecksum(contents[:length]) {
		return records, errors.New("checksum mismatch")
	}
	err = codec.DecodeMessage(contents[:length], &records)
	return records, err
}

func (r *Registry) loadFile() (records metadata.TenancyRecords) {
	contents, err := vfs.ReadFile(r.options.FS, r.getFilePath())
	if err == nil {
		records, err = r.decodeRecords(contents)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.options.Logger.Warn("cannot load the saved tenants", "path", r.getFilePath(), "error", err)
		return metadata.TenancyRecords{}
	}
	return records
}

// loadLog returns the entries before the first invalid one, which a crash may have torn.
func (r *Registry) loadLog() (records metadata.TenancyRecords) {
	contents, err := vfs.ReadFile(r.options.FS, r.getFilePath()+logSuffix)
	for err == nil && len(contents) >= entryLengthSize {
		end := min(entryLengthSize+int(binary.LittleEndian.Uint32(contents)), len(contents))
		var entry metadata.TenancyRecords
		if entry, err = r.decodeRecords(contents[entryLengthSize:end]); err == nil {
			records.Tenants, records.Credentials = append(records.Tenants, entry.Tenants...), append(records.Credentials, entry.Credentials...)
		}
		contents = contents[end:]
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.options.Logger.Warn("cannot load the last saved changes of the tenants", "path", r.getFilePath()+logSuffix, "error", err)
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

// writeFile appends the changes to the log, or replaces the file once the log has reached its size.
func (r *Registry) writeFile() (err error) {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	records := r.records.Load()
	if r.file.logSize < r.file.fileSize && r.mayAppend.Load() {
		err = r.appendToLog(records.ListDifferingRecords(r.file.digests))
	} else {
		err = r.replaceFiles(records.ListRecords())
	}
	if r.file.digests = records.Digests; err != nil {
		r.file = savedFiles{}
	}
	return err
}

func (r *Registry) replaceFiles(records metadata.TenancyRecords) error {
	encoded := r.encodeRecords(records)
	r.file = savedFiles{fileSize: int64(len(encoded))}
	if err := errors.Join(vfs.CreateDirectories(r.options.FS, r.options.DataDirectory), vfs.WriteFileAtomically(r.options.FS, r.getFilePath(), encoded)); err != nil {
		return err
	}
	return vfs.RemoveIfExists(r.options.FS, r.getFilePath()+logSuffix)
}

func (r *Registry) appendToLog(records metadata.TenancyRecords) error {
	if records.IsEmpty() {
		return nil
	}
	encoded, offset := r.encodeRecords(records), r.file.logSize
	entry := append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
	if r.file.logSize += int64(len(entry)); offset == 0 {
		return vfs.WriteFileAtomically(r.options.FS, r.getFilePath()+logSuffix, entry)
	}
	file, err := r.options.FS.Open(r.getFilePath()+logSuffix, vfs.ReadWrite)
	if err != nil {
		return err
	}
	return errors.Join(file.WriteAt(offset, entry), file.Sync(), file.Close())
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
