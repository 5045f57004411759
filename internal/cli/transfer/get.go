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
	"slices"
	"sync"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/client"
)

const copyBufferSize = 256 << 10

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// GetFiles downloads each entry to its path, or else its ID, below outputDirectory. Of entries with the same path the
// last counts. A file that already has the object's bytes is skipped; any other is an error, unless mayOverwrite.
// Neither a path nor a symbolic link can lead outside outputDirectory.
func (b Batch) GetFiles(ctx context.Context, entries []Entry, outputDirectory string, mayOverwrite bool) error {
	if err := os.MkdirAll(outputDirectory, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(outputDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	var tasks []task
	isListed := map[string]bool{}
	for _, entry := range slices.Backward(entries) {
		name := filepath.Clean(cmp.Or(entry.Path, string(entry.ID)))
		if isListed[name] {
			continue
		}
		isListed[name] = true
		if !utf8.ValidString(name) {
			fmt.Fprintf(b.Messages, "%q: warning: path is not UTF-8; if a spreadsheet saved the list, save it as \"CSV UTF-8\"\n", name)
		}
		tasks = append(tasks, task{name, entry.ID.GetSize(), func(ctx context.Context, addBytes func(int)) error {
			return b.getFile(ctx, entry.ID, root, name, mayOverwrite, addBytes)
		}})
	}
	slices.Reverse(tasks)
	return b.runTasks(ctx, "downloaded", tasks)
}

// GetFile downloads one object to outputPath, replacing a regular file and writing through to a device or a pipe.
func (b Batch) GetFile(ctx context.Context, id client.ID, outputPath string) error {
	if info, err := os.Stat(outputPath); err == nil && !info.Mode().IsRegular() {
		output, err := os.OpenFile(outputPath, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer output.Close()
		return b.CopyObject(ctx, id, output)
	}
	// Replace a symbolic link's target and not the link, which may be /dev/stdout.
	if resolved, err := filepath.EvalSymlinks(outputPath); err == nil {
		outputPath = resolved
	}
	return b.GetFiles(ctx, []Entry{{filepath.Base(outputPath), id}}, filepath.Dir(outputPath), true)
}

// CopyObject streams one object to output.
func (b Batch) CopyObject(ctx context.Context, id client.ID, output io.Writer) error {
	return b.runTasks(ctx, "downloaded", []task{{string(id), id.GetSize(), func(ctx context.Context, addBytes func(int)) error {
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
	return b.compareDigest(ctx, id, digest)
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
