package names

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// The first range has a file of one entry, which older builds read too. The others share a log, so that a save costs the
// same for any number of ranges. An entry is a prefix, a witnessRecord, and the checksum of the cluster ID and both.
const (
	witnessFileName = "name-version"
	witnessMagic    = "HSNV0002"
	// The prefix in the log is the length (2) of the range's first key, and that key.
	witnessLogName = "name-versions"
	// The log is rewritten once it has grown by its initial size, plus minLogGrowthBytes.
	minLogGrowthBytes = 1 << 20
)

// witnessFiles is not safe for concurrent use.
type witnessFiles struct {
	fileSystem           vfs.FS
	directory, clusterID string
	// log is nil before the first save, and after a failed one.
	log                   vfs.File
	logBytes, maxLogBytes int64
}

func (f *witnessFiles) encodeEntry(prefix []byte, record witnessRecord) []byte {
	entry, _ := binary.Append(slices.Clip(prefix), binary.LittleEndian, record) // its size is fixed
	return binary.LittleEndian.AppendUint32(entry, needle.UpdateChecksum(0, slices.Concat([]byte(f.clusterID), entry)))
}

// decodeEntry returns a byteCount of zero unless content starts with a valid entry that has prefix.
func (f *witnessFiles) decodeEntry(content, prefix []byte) (witness protocol.TableWitness, byteCount int) {
	var record witnessRecord
	_, _ = binary.Decode(content[min(len(prefix), len(content)):], binary.LittleEndian, &record) // the comparison reveals a failure
	entry := f.encodeEntry(prefix, record)
	if !slices.Equal(entry, content[:min(len(entry), len(content))]) {
		return witness, 0
	}
	return protocol.TableWitness{SharedVersion: record.Version, LatestWrite: record.LatestWrite}, len(entry)
}

// readMarks returns the valid entries also with an error. A crash may leave an incomplete one, whose write was not acknowledged.
func (f *witnessFiles) readMarks() (saved []protocol.RangeMarks, failures error) {
	readEntries := func(name string, splitPrefix func(content []byte) (prefix, firstKey []byte)) {
		content, err := vfs.ReadFile(f.fileSystem, filepath.Join(f.directory, name))
		for err == nil && len(content) > 0 {
			prefix, firstKey := splitPrefix(content)
			if witness, byteCount := f.decodeEntry(content, prefix); byteCount > 0 {
				saved, content = append(saved, protocol.RangeMarks{FirstKey: firstKey, Witness: witness}), content[byteCount:]
			} else {
				err = errors.New(name + " has an entry that is incomplete, corrupt, or from another format version or cluster")
			}
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, err)
		}
	}
	readEntries(witnessFileName, func([]byte) (prefix, firstKey []byte) { return []byte(witnessMagic), nil })
	readEntries(witnessLogName, func(content []byte) (prefix, firstKey []byte) {
		if len(content) < 2 {
			return content, nil
		}
		prefix = content[:min(2+int(binary.LittleEndian.Uint16(content)), len(content))]
		return prefix, prefix[2:]
	})
	return saved, failures
}

// saveMarks takes ascending ranges. listAll returns all but the first.
func (f *witnessFiles) saveMarks(changed []protocol.RangeMarks, listAll func() []protocol.RangeMarks) error {
	if first := changed[0]; len(first.FirstKey) == 0 {
		entry := f.encodeEntry([]byte(witnessMagic), newWitnessRecord(first.Witness))
		if err := vfs.WriteFileAtomically(f.fileSystem, filepath.Join(f.directory, witnessFileName), entry); err != nil || len(changed) == 1 {
			return err
		}
		changed = changed[1:]
	}
	if f.log == nil || f.logBytes >= f.maxLogBytes {
		return f.rewriteLog(listAll())
	}
	entries := f.encodeLog(changed)
	err := errors.Join(f.log.WriteAt(f.logBytes, entries), f.log.Sync())
	if f.logBytes += int64(len(entries)); err != nil {
		f.closeLog()
	}
	return err
}

func (f *witnessFiles) encodeLog(ranges []protocol.RangeMarks) (entries []byte) {
	for _, marks := range ranges {
		prefix := append(binary.LittleEndian.AppendUint16(nil, uint16(len(marks.FirstKey))), marks.FirstKey...)
		entries = append(entries, f.encodeEntry(prefix, newWitnessRecord(marks.Witness))...)
	}
	return entries
}

func (f *witnessFiles) rewriteLog(ranges []protocol.RangeMarks) error {
	f.closeLog()
	path, entries := filepath.Join(f.directory, witnessLogName), f.encodeLog(ranges)
	if err := vfs.WriteFileAtomically(f.fileSystem, path, entries); err != nil {
		return err
	}
	log, err := f.fileSystem.Open(path, vfs.ReadWrite)
	if err == nil {
		f.log, f.logBytes, f.maxLogBytes = log, int64(len(entries)), 2*int64(len(entries))+minLogGrowthBytes
	}
	return err
}

func (f *witnessFiles) closeLog() {
	if f.log != nil {
		_ = f.log.Close() // each save has reported its own result
		f.log = nil
	}
}
