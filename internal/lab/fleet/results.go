package fleet

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A result file is compressed JSON, with one record on each line.
const (
	costsSuffix   = ".costs.gz"   // one compare.RequestCosts
	samplesSuffix = ".samples.gz" // a machineSample for each second
	loadSuffix    = ".load.gz"    // one loadResult
)

// resultFile remains readable if its writer is killed.
type resultFile struct {
	*os.File
	compressor *gzip.Writer
}

func (o *options) createResultFile(name string) (resultFile, error) {
	if err := os.MkdirAll(o.resultDirectory, 0o755); err != nil {
		return resultFile{}, err
	}
	file, err := os.Create(filepath.Join(o.resultDirectory, name))
	return resultFile{file, gzip.NewWriter(file)}, err
}

func (f resultFile) appendRecord(record any) error {
	return errors.Join(json.NewEncoder(f.compressor).Encode(record), f.compressor.Flush())
}

func (f resultFile) Close() error { return errors.Join(f.compressor.Close(), f.File.Close()) }

func (o *options) saveRecord(name string, record any) error {
	file, err := o.createResultFile(name)
	if err != nil {
		return err
	}
	return errors.Join(file.appendRecord(record), file.Close())
}

// readResults returns the records of each file under directory whose name has prefix and suffix. It leaves out files
// without a complete record.
func readResults[Record any](directory, prefix, suffix string) (files [][]Record, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasPrefix(entry.Name(), prefix) || !strings.HasSuffix(entry.Name(), suffix) {
			return err
		}
		records, err := readRecords[Record](path)
		if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("read %s: %w", path, err)
		}
		if len(records) > 0 {
			files = append(files, records)
		}
		return nil
	})
	return files, err
}

// readRecords returns the records before the first error, which is io.EOF for a complete file.
func readRecords[Record any](path string) (records []Record, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(decompressor); ; {
		var record Record
		if err := decoder.Decode(&record); err != nil {
			return records, err
		}
		records = append(records, record)
	}
}
