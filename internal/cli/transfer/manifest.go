package transfer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/client"
)

const manifestHeader = "path,id\n"

// Manifest records uploads as CSV. Rows are only appended, each in one write, so a killed process loses none.
// If a path appears twice the later row is current, and the earlier one still lets a delete find the old object.
type Manifest struct {
	// file and previous are nil if the manifest is not a file.
	file     *os.File
	previous map[string]client.ID
	// info identifies the output, which is not uploaded even if it lies in the tree.
	info fs.FileInfo

	mutex  sync.Mutex
	writer *csv.Writer
}

// NewManifest starts a manifest on output.
func NewManifest(output io.Writer) (*Manifest, error) {
	manifest := &Manifest{writer: csv.NewWriter(output)}
	if file, isFile := output.(*os.File); isFile {
		manifest.info, _ = file.Stat() // the write reports a closed file
	}
	_, err := io.WriteString(output, manifestHeader)
	return manifest, err
}

// OpenManifest creates or continues the manifest file at path, and locks it. The file is private, because an ID grants
// read access.
func OpenManifest(path string) (*Manifest, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{file: file, previous: map[string]client.ID{}, writer: csv.NewWriter(file)}
	if err := manifest.loadRows(); err != nil {
		file.Close()
		return nil, fmt.Errorf("manifest %s: %w", path, err)
	}
	return manifest, nil
}

func (m *Manifest) loadRows() (err error) {
	if m.info, err = m.file.Stat(); err != nil || !m.info.Mode().IsRegular() {
		return errors.Join(err, errors.New("not a regular file"))
	}
	if err := unix.Flock(int(m.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("lock, which another put may hold: %w", err)
	}
	content, err := io.ReadAll(m.file)
	if err != nil {
		return err
	}
	if len(content) == 0 {
		_, err := m.file.WriteString(manifestHeader)
		return err
	}
	firstLine, _, _ := bytes.Cut(bytes.TrimPrefix(content, []byte("\ufeff")), []byte("\n"))
	if expected := strings.TrimSpace(manifestHeader); string(bytes.TrimSpace(firstLine)) != expected {
		return fmt.Errorf("cannot append: the first line is %.80q, expected %q", firstLine, expected)
	}
	entries, err := ReadList(bytes.NewReader(content))
	switch completeSize := bytes.LastIndexByte(content, '\n') + 1; {
	case completeSize == len(content):
	case err == nil && (completeSize == 0 || len(entries) > 0 && entries[len(entries)-1].line > bytes.Count(content, []byte("\n"))):
		_, err = m.file.WriteString("\n")
	default: // a full disk or a power loss cut the last row short
		if entries, err = ReadList(bytes.NewReader(content[:completeSize])); err == nil {
			err = m.file.Truncate(int64(completeSize))
		}
	}
	for _, entry := range entries {
		m.previous[path.Clean(entry.Path)] = entry.ID
	}
	return err
}

// checkManifestPath refuses the paths that a list could not tell from several rows.
func checkManifestPath(path string) error {
	if strings.Contains(path, "\n") {
		return fmt.Errorf("path %q contains a line break, which a manifest cannot hold", path)
	}
	return nil
}

func (m *Manifest) addEntry(entry Entry) error {
	// These would start a comment in a list, or a formula in a spreadsheet.
	if strings.IndexAny(strings.TrimSpace(entry.Path), "#=+-@") == 0 {
		entry.Path = "./" + entry.Path
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.writer.WriteAll([][]string{{entry.Path, string(entry.ID)}}); err != nil {
		return fmt.Errorf("%w for %s: %w", errManifestWrite, entry.ID, err)
	}
	return nil
}

// Close makes a manifest file durable and unlocks it.
func (m *Manifest) Close() error {
	if m.file == nil {
		return nil
	}
	return errors.Join(m.file.Sync(), m.file.Close())
}
