package names

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// saveTimeout bounds how long a write waits for the file, and saveRetryDelay follows a failed save.
	saveTimeout    = 5 * time.Second
	saveRetryDelay = time.Second
	// After maxHeartbeatGap without an answer, the next one may come from a directory on old disks.
	maxHeartbeatGap = 3 * protocol.HeartbeatInterval
)

// witnessRecord has the highest protocol.TableWitness.SharedVersion and LatestWrite.
type witnessRecord struct {
	Version     uint64
	LatestWrite protocol.TableWriteMark
}

func newWitnessRecord(witness protocol.TableWitness) witnessRecord {
	return witnessRecord{Version: witness.SharedVersion, LatestWrite: witness.LatestWrite}
}

func (r witnessRecord) mergeRecord(other witnessRecord) witnessRecord {
	if r.Version = max(r.Version, other.Version); other.LatestWrite.Version > r.LatestWrite.Version {
		r.LatestWrite = other.LatestWrite
	}
	return r
}

// witnessedRange has the latest record of a range, the one in the file, and the one that the directory's leader has.
type witnessedRange struct {
	firstKey                 []byte
	latest, saved, presented witnessRecord
}

func (r *witnessedRange) newMarks() protocol.RangeMarks {
	return protocol.RangeMarks{FirstKey: r.firstKey, Witness: protocol.TableWitness{SharedVersion: r.latest.Version, LatestWrite: r.latest.LatestWrite}}
}

// Witness remembers what a node has seen of the table's ranges: of the first, of those that it has written, and of the
// share that its directory sends. A range that lacks it has lost writes, and serves nothing. The zero value has no files.
type Witness struct {
	changed wakeup.Signal
	// files belongs to Run.
	files  witnessFiles
	logger *slog.Logger

	mutex sync.RWMutex
	// ranges ascend.
	ranges []*witnessedRange
	// session and cursor are from the heartbeat's response at answeredAt.
	session, cursor uint64
	answeredAt      time.Time
	// saveDone is closed and replaced after each save. It is nil without files, and after a failed save.
	saveDone chan struct{}
	saveErr  error
}

// OpenWitness ignores what is unreadable or from another cluster, because other nodes have it too.
func OpenWitness(fileSystem vfs.FS, dataDirectory, clusterID string, logger *slog.Logger) *Witness {
	w := &Witness{
		changed: wakeup.NewSignal(), files: witnessFiles{fileSystem: fileSystem, directory: dataDirectory, clusterID: clusterID},
		logger: logger, saveDone: make(chan struct{}),
	}
	saved, err := w.files.readMarks()
	if err != nil {
		logger.Warn("ignoring saved versions of the name table", "directory", dataDirectory, "error", err)
	}
	for _, marks := range saved {
		r := w.ensureRange(marks.FirstKey)
		r.latest = r.latest.mergeRecord(newWitnessRecord(marks.Witness))
		r.saved = r.latest
	}
	return w
}

func (w *Witness) searchRanges(key []byte) (index int, isFirstKey bool) {
	return slices.BinarySearchFunc(w.ranges, key, func(r *witnessedRange, key []byte) int { return bytes.Compare(r.firstKey, key) })
}

// ensureRange needs the mutex.
func (w *Witness) ensureRange(firstKey []byte) *witnessedRange {
	index, exists := w.searchRanges(firstKey)
	if !exists {
		w.ranges = slices.Insert(w.ranges, index, &witnessedRange{firstKey: bytes.Clone(firstKey)})
	}
	return w.ranges[index]
}

// findRequirement returns the protocol.TableRead.WitnessedKey and RequiredVersion for ownerKey.
func (w *Witness) findRequirement(ownerKey []byte) (witnessedKey []byte, version uint64) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	index, isFirstKey := w.searchRanges(ownerKey)
	if !isFirstKey {
		if index--; index < 0 {
			return nil, 0
		}
	}
	return w.ranges[index].firstKey, w.ranges[index].latest.Version
}

// addRecord returns a channel that the next save closes, or nil and the last save's error if none is to be expected.
func (w *Witness) addRecord(firstKey []byte, seen witnessRecord) (saveDone <-chan struct{}, _ error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	r := w.ensureRange(firstKey)
	if r.latest = r.latest.mergeRecord(seen); r.saved.mergeRecord(seen) == r.saved {
		return nil, nil
	}
	w.changed.Notify()
	return w.saveDone, w.saveErr
}

// recordWrite returns nil once a file has the write, so that its acknowledgement outlasts a crash of all processes.
func (w *Witness) recordWrite(ctx context.Context, response protocol.TableWriteResponse) error {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	for seen := (witnessRecord{Version: response.SharedVersion, LatestWrite: response.LatestWrite}); ; {
		saveDone, err := w.addRecord(response.Bounds.FirstKey, seen)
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

// FillHeartbeat presents the first range's record, and those of the others that the directory's leader may lack.
func (w *Witness) FillHeartbeat(request *protocol.HeartbeatRequest) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Since(w.answeredAt) >= maxHeartbeatGap {
		w.beginSession(0)
	}
	presented := protocol.RangeWitnesses{Session: w.session, Cursor: w.cursor}
	for _, r := range w.ranges {
		if len(r.firstKey) == 0 {
			request.Table.SharedVersion, request.Table.LatestWrite = r.latest.Version, r.latest.LatestWrite
		} else if r.latest != r.presented {
			presented.Marks = append(presented.Marks, r.newMarks())
		}
	}
	if len(presented.Marks) > protocol.MaxPresentedRanges { // busy ranges must not keep the others waiting
		isRepeat := func(marks protocol.RangeMarks) bool {
			return w.ensureRange(marks.FirstKey).presented != witnessRecord{}
		}
		presented.Marks = append(slices.DeleteFunc(slices.Clone(presented.Marks), isRepeat), presented.Marks...)[:protocol.MaxPresentedRanges]
	}
	request.TableRanges = presented
}

func (w *Witness) beginSession(session uint64) {
	w.session, w.cursor = session, 0
	for _, r := range w.ranges {
		r.presented = witnessRecord{}
	}
}

// HandleHeartbeat does not block.
func (w *Witness) HandleHeartbeat(request protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	_, _ = w.addRecord(nil, newWitnessRecord(response.Table)) // Run logs the error
	w.mutex.Lock()
	defer w.mutex.Unlock()
	received := response.TableRanges
	if received.Session != w.session {
		w.beginSession(received.Session)
	}
	if w.cursor, w.answeredAt = received.Cursor, time.Now(); received.Session == 0 { // an older build ignores the marks
		return
	}
	for _, marks := range slices.Concat(request.TableRanges.Marks, received.Marks) {
		r, record := w.ensureRange(marks.FirstKey), newWitnessRecord(marks.Witness)
		r.latest, r.presented = r.latest.mergeRecord(record), r.presented.mergeRecord(record)
	}
	if len(received.Marks) > 0 {
		w.changed.Notify()
	}
}

// Run saves the records after they have changed, and when ctx ends. A cluster without names gets no file.
func (w *Witness) Run(ctx context.Context) {
	defer w.files.closeLog()
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for isRunning := true; isRunning; {
		w.changed.WaitIndefinitely(ctx)
		isRunning = ctx.Err() == nil
		if err := w.saveRecords(); err != nil {
			warnings.Do(func() {
				w.logger.Warn("cannot save the version of the name table; S3 writes get 503", "directory", w.files.directory, "error", err)
			})
			w.changed.Notify()
			wakeup.Sleep(ctx, saveRetryDelay)
		}
	}
}

func (w *Witness) listMarks(isSelected func(*witnessedRange) bool) (selected []protocol.RangeMarks) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	for _, r := range w.ranges {
		if isSelected(r) {
			selected = append(selected, r.newMarks())
		}
	}
	return selected
}

func (w *Witness) saveRecords() error {
	unsaved := w.listMarks(func(r *witnessedRange) bool { return r.latest != r.saved })
	if len(unsaved) == 0 {
		return nil
	}
	err := w.files.saveMarks(unsaved, func() []protocol.RangeMarks {
		return w.listMarks(func(r *witnessedRange) bool { return len(r.firstKey) > 0 })
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.saveDone != nil {
		close(w.saveDone)
	}
	if w.saveDone, w.saveErr = nil, err; err != nil {
		return err
	}
	w.saveDone = make(chan struct{})
	for _, marks := range unsaved {
		w.ensureRange(marks.FirstKey).saved = newWitnessRecord(marks.Witness)
	}
	return nil
}
