package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/client"
)

const copyBufferSize = 256 << 10

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// GetFiles downloads each entry that is not superseded to its path, or else its ID, below outputDirectory.
// A file that already has the object's bytes is skipped; any other is an error, unless mayOverwrite.
// Neither a path nor a symbolic link can lead outside outputDirectory.
func (b Batch) GetFiles(ctx context.Context, entries []Entry, outputDirectory string, mayOverwrite bool) error {
	entries, err := b.selectDownloads(entries)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(outputDirectory, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(outputDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	var tasks []task
	for _, entry := range entries {
		name := entry.getFileName()
		if !utf8.ValidString(name) {
			fmt.Fprintf(b.Messages, "%q: warning: path is not UTF-8; if a spreadsheet saved the list, save it as \"CSV UTF-8\"\n", name)
		}
		tasks = append(tasks, task{name: name, size: entry.ID.GetSize(), execute: func(ctx context.Context, addBytes func(int)) error {
			return b.markObjectDenied(b.getFile(ctx, entry.ID, root, name, mayOverwrite, addBytes))
		}})
	}
	return b.runTasks(ctx, "downloaded", tasks)
}

// selectDownloads returns one entry for each file, or an error if two objects would have the same one.
func (b Batch) selectDownloads(entries []Entry) (selected []Entry, _ error) {
	indexesByName, supersededCount := map[string]int{}, 0
	for _, entry := range entries {
		name := entry.getFileName()
		switch index, isListed := indexesByName[name]; {
		case entry.isSuperseded:
			supersededCount++
		case !isListed:
			indexesByName[name], selected = len(selected), append(selected, entry)
		case selected[index].ID != entry.ID:
			return nil, fmt.Errorf(`%s and %s give different objects the path %q; to name the files by ID, list only IDs, or use a header with "id" and no column for paths`,
				selected[index].formatOrigin(), entry.formatOrigin(), name)
		}
	}
	if supersededCount > 0 {
		fmt.Fprintf(b.Messages, "skipped %d of %d rows, which a later row of their manifest replaces\n", supersededCount, len(entries))
	}
	return selected, nil
}

// GetFile downloads one object to outputPath. It replaces a regular file, and writes through to a device, a pipe or
// an open descriptor.
func (b Batch) GetFile(ctx context.Context, id client.ID, outputPath string) error {
	if output, err := openStreamOutput(outputPath); err != nil {
		return err
	} else if output != nil {
		defer output.Close()
		return b.CopyObject(ctx, id, output)
	}
	// Replace a symbolic link's target and not the link.
	if resolved, err := filepath.EvalSymlinks(outputPath); err == nil {
		outputPath = resolved
	}
	return b.GetFiles(ctx, []Entry{{Path: filepath.Base(outputPath), ID: id}}, filepath.Dir(outputPath), true)
}

// CopyObject streams one object to output.
func (b Batch) CopyObject(ctx context.Context, id client.ID, output io.Writer) error {
	return b.runTasks(ctx, "downloaded", []task{{name: string(id), size: id.GetSize(), execute: func(ctx context.Context, addBytes func(int)) error {
		reader, err := b.Client.Get(ctx, id)
		if err != nil {
			return err
		}
		defer reader.Close()
		return copyContent(output, reader, addBytes)
	}}})
}

func (b Batch) getFile(ctx context.Context, id client.ID, root *os.Root, name string, mayOverwrite bool, addBytes func(int)) error {
	if !filepath.IsLocal(name) {
		return errors.New("path leads outside the output directory")
	}
	switch err := b.checkExistingFile(ctx, id, root, name); {
	case errors.Is(err, errContentDiffers) && !mayOverwrite:
		return fmt.Errorf("%w; to replace it, use --overwrite", err)
	case !errors.Is(err, errContentDiffers) && !errors.Is(err, fs.ErrNotExist):
		return cmp.Or(err, errUpToDate)
	}
	reader, err := b.Client.Get(ctx, id)
	if err != nil {
		return err
	}
	defer reader.Close()
	return writeAtomically(root, name, mayOverwrite, func(file *os.File) error {
		digest := newDigest(id)
		err := copyContent(io.MultiWriter(file, digest), reader, addBytes)
		_ = unix.Fsetxattr(int(file.Fd()), originAttribute, digest.Sum(nil), 0) // only saves a later comparison
		return err
	})
}

// checkExistingFile returns nil if the named file has the object's bytes.
func (b Batch) checkExistingFile(ctx context.Context, id client.ID, root *os.Root, name string) error {
	if info, err := root.Lstat(name); err != nil || !info.Mode().IsRegular() {
		return cmp.Or(err, errContentDiffers)
	}
	digest, isDownloaded, err := digestFile(root.Open, name, id)
	if err != nil || isDownloaded {
		return err
	}
	return b.compareDigest(ctx, id, digest, "")
}

func copyContent(output io.Writer, content io.Reader, addBytes func(int)) error {
	buffer := copyBuffers.Get().(*[copyBufferSize]byte)
	defer copyBuffers.Put(buffer)
	_, err := io.CopyBuffer(countingWriter{output, addBytes}, content, buffer[:])
	return err
}

type countingWriter struct {
	output   io.Writer
	addBytes func(int)
}

func (w countingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.addBytes(count)
	return count, err
}
