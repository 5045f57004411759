package names

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	witnessFileName = "name-version"
	witnessMagic    = "HSNV0002"
	// saveTimeout bounds how long a write waits for the file, and saveRetryDelay follows a failed save.
	saveTimeout    = 5 * time.Second
	saveRetryDelay = time.Second
)

// witnessRecord has the highest protocol.TableWitness.SharedVersion and LatestWrite.
type witnessRecord struct {
	Version     uint64
	LatestWrite protocol.TableWriteMark
}

// Witness remembers what a node has seen of the table's first range. A table that lacks it has lost writes, and serves nothing.
// The zero value has no file.
type Witness struct {
	changed    wakeup.Signal
	fileSystem vfs.FS
	path       string
	clusterID  string
	logger     *slog.Logger

	mutex         sync.Mutex
	record, saved witnessRecord
	// saveDone is closed and replaced after each save. It is nil without a file, and after a failed save.
	saveDone chan struct{}
	saveErr  error
}

// OpenWitness ignores a file that is unreadable or from another cluster, because every node has one.
func OpenWitness(fileSystem vfs.FS, dataDirectory, clusterID string, logger *slog.Logger) *Witness {
	w := &Witness{
		changed: wakeup.NewSignal(), fileSystem: fileSystem, path: filepath.Join(dataDirectory, witnessFileName),
		clusterID: clusterID, logger: logger, saveDone: make(chan struct{}),
	}
	content, err := vfs.ReadFile(fileSystem, w.path)
	if err == nil {
		w.saved, err = w.decodeFile(content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring the saved version of the name table", "path", w.path, "error", err)
	}
	w.record = w.saved
	return w
}

func (w *Witness) encodeFile(record witnessRecord) []byte {
	content, _ := binary.Append([]byte(witnessMagic), binary.LittleEndian, record) // its size is fixed
	return binary.LittleEndian.AppendUint32(content, needle.UpdateChecksum(0, slices.Concat([]byte(w.clusterID), content)))
}

func (w *Witness) decodeFile(content []byte) (record witnessRecord, _ error) {
	if _, err := binary.Decode(content[min(len(witnessMagic), len(content)):], binary.LittleEndian, &record); err != nil || !slices.Equal(content, w.encodeFile(record)) {
		return witnessRecord{}, errors.New("the file is corrupt, or from another format version or cluster")
	}
	return record, nil
}

func (r witnessRecord) mergeRecord(other witnessRecord) witnessRecord {
	if r.Version = max(r.Version, other.Version); other.LatestWrite.Version > r.LatestWrite.Version {
		r.LatestWrite = other.LatestWrite
	}
	return r
}

func (w *Witness) getRecord() witnessRecord {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.record
}

// addRecord returns a channel that the next save closes, or nil and the last save's error if none is to be expected.
func (w *Witness) addRecord(seen witnessRecord) (saveDone <-chan struct{}, _ error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.record = w.record.mergeRecord(seen); w.saved.mergeRecord(seen) == w.saved {
		return nil, nil
	}
	w.changed.Notify()
	return w.saveDone, w.saveErr
}

// recordWrite returns nil once the file has the write, so that its acknowledgement outlasts a crash of all processes.
func (w *Witness) recordWrite(ctx context.Context, response protocol.TableWriteResponse) error {
	if !response.Bounds.IsFirst() { // only the directories keep the marks of the other ranges
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	for seen := (witnessRecord{Version: response.SharedVersion, LatestWrite: response.LatestWrite}); ; {
		saveDone, err := w.addRecord(seen)
		if saveDone != nil {
			select {
			case <-saveDone:
				continue
			case <-ctx.Done():
				err = context.Cause(ctx)
			}
		}
		if err != nil {
			return errcode.Errorf(errcode.Unavailable, "this gateway cannot save the version of the name table, so use another: %v", err)
		}
		return nil
	}
}

// FillHeartbeat presents the record to the table.
func (w *Witness) FillHeartbeat(request *protocol.HeartbeatRequest) {
	record := w.getRecord()
	request.Table.SharedVersion, request.Table.LatestWrite = record.Version, record.LatestWrite
}

// HandleHeartbeat does not block.
func (w *Witness) HandleHeartbeat(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	_, _ = w.addRecord(witnessRecord{Version: response.Table.SharedVersion, LatestWrite: response.Table.LatestWrite}) // Run logs the error
}

// Run saves the record after it has changed, and when ctx ends. A cluster without names gets no file.
func (w *Witness) Run(ctx context.Context) {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for isRunning := true; isRunning; {
		w.changed.WaitIndefinitely(ctx)
		isRunning = ctx.Err() == nil
		if err := w.saveRecord(); err != nil {
			warnings.Do(func() {
				w.logger.Warn("cannot save the version of the name table; S3 writes get 503", "path", w.path, "error", err)
			})
			w.changed.Notify()
			wakeup.Sleep(ctx, saveRetryDelay)
		}
	}
}

func (w *Witness) saveRecord() error {
	record := w.getRecord()
	if record == w.saved { // only this goroutine changes it
		return nil
	}
	err := vfs.WriteFileAtomically(w.fileSystem, w.path, w.encodeFile(record))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.saveDone != nil {
		close(w.saveDone)
	}
	if w.saveDone, w.saveErr = nil, err; err == nil {
		w.saved, w.saveDone = record, make(chan struct{})
	}
	return err
}
