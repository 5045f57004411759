package names

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/monotonic"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	witnessFileName = "name-version"
	witnessMagic    = "HSNV0001"
	// saveInterval is the least time between two writes of the file.
	saveInterval = 10 * time.Second
)

// Witness remembers the highest protocol.TableWitness.SharedVersion that a node has seen. A table that is below it
// has lost writes, and serves nothing. The zero value has no file.
type Witness struct {
	version      monotonic.Uint64
	savedVersion uint64
	changed      wakeup.Signal
	fileSystem   vfs.FS
	path         string
	logger       *slog.Logger
}

// OpenWitness ignores an unreadable file, because every node has one.
func OpenWitness(fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) *Witness {
	w := &Witness{changed: wakeup.NewSignal(), fileSystem: fileSystem, path: filepath.Join(dataDirectory, witnessFileName), logger: logger}
	content, err := vfs.ReadFile(fileSystem, w.path)
	if err == nil {
		w.savedVersion, err = decodeWitnessFile(content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring the saved version of the name table", "path", w.path, "error", err)
	}
	w.version.RaiseTo(w.savedVersion)
	return w
}

func encodeWitnessFile(version uint64) []byte {
	content := binary.LittleEndian.AppendUint64([]byte(witnessMagic), version)
	return binary.LittleEndian.AppendUint32(content, needle.UpdateChecksum(0, content))
}

func decodeWitnessFile(content []byte) (uint64, error) {
	if len(content) == len(encodeWitnessFile(0)) {
		if version := binary.LittleEndian.Uint64(content[len(witnessMagic):]); bytes.Equal(content, encodeWitnessFile(version)) {
			return version, nil
		}
	}
	return 0, errors.New("the file has a wrong length, magic number or checksum")
}

func (w *Witness) recordVersion(version uint64) {
	if w.version.RaiseTo(version) {
		w.changed.Notify()
	}
}

// FillHeartbeat presents the version to the table.
func (w *Witness) FillHeartbeat(request *protocol.HeartbeatRequest) {
	request.Table.SharedVersion = w.version.Load()
}

// HandleHeartbeat does not block.
func (w *Witness) HandleHeartbeat(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	w.recordVersion(response.Table.SharedVersion)
}

// Run saves the version after it has changed, and when ctx ends. A cluster without names gets no file.
func (w *Witness) Run(ctx context.Context) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, saveInterval) {
		w.changed.WaitIndefinitely(ctx)
		w.saveVersion()
	}
	w.saveVersion()
}

func (w *Witness) saveVersion() {
	version := w.version.Load()
	if version == w.savedVersion {
		return
	}
	if err := vfs.WriteFileAtomically(w.fileSystem, w.path, encodeWitnessFile(version)); err != nil {
		w.logger.Warn("cannot save the version of the name table", "path", w.path, "error", err)
		w.changed.Notify()
		return
	}
	w.savedVersion = version
}
