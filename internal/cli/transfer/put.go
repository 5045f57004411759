package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"mime"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/mipic/haystore/client"
)

// mediaTypes covers formats that Go's table may lack, so that they do not depend on /etc/mime.types.
var mediaTypes = map[string]string{
	".heic": "image/heic", ".heif": "image/heif", ".jxl": "image/jxl",
	".mp4": "video/mp4", ".m4v": "video/mp4", ".mov": "video/quicktime", ".webm": "video/webm", ".mkv": "video/x-matroska",
	".3gp": "video/3gpp", ".m4a": "audio/mp4", ".aac": "audio/aac", ".vtt": "text/vtt",
	".ts": "video/mp2t", ".m2ts": "video/mp2t", ".mts": "video/mp2t", ".m3u8": "application/vnd.apple.mpegurl",
	".m4s": "video/iso.segment", ".mpd": "application/dash+xml",
}

// getContentType returns the media type for a file name's extension, or "".
func getContentType(name string) string {
	extension := strings.ToLower(path.Ext(name))
	return cmp.Or(mediaTypes[extension], mime.TypeByExtension(extension))
}

// sourceFile is a file to upload.
type sourceFile struct {
	localPath, manifestPath string
	size                    int64
	// err is set for an entry of a tree that cannot be read.
	err error
}

// PutFiles uploads files and directory trees, and records each in manifest. It skips a file if the manifest has an
// object with the same bytes that still exists. An empty contentType is derived from each file's extension.
func (b Batch) PutFiles(ctx context.Context, paths []string, contentType string, manifest *Manifest) error {
	var tasks []task
	localPaths, window := map[string]string{}, newUploadWindow()
	addFile := func(file sourceFile) error {
		if other, exists := localPaths[file.manifestPath]; exists && other != file.localPath {
			return fmt.Errorf("%s and %s would both be %q in the manifest", other, file.localPath, file.manifestPath)
		} else if !exists {
			localPaths[file.manifestPath] = file.localPath
			tasks = append(tasks, window.limitTask(task{name: file.localPath, size: file.size, execute: func(ctx context.Context, addBytes func(int)) error {
				return b.putFile(ctx, file, contentType, manifest, addBytes)
			}}))
		}
		return ctx.Err()
	}
	for _, root := range paths {
		if err := b.walkTree(root, manifest.info, addFile); err != nil {
			return err
		}
	}
	return b.runTasks(ctx, "uploaded", tasks)
}

// walkTree visits the regular files under root, except excluded. It follows root if that is a symbolic link, but no
// link below it. Manifest paths start with root if it is below the working directory, and otherwise with its last element.
func (b Batch) walkTree(root string, excluded fs.FileInfo, visit func(sourceFile) error) error {
	prefix := filepath.Clean(root)
	if !filepath.IsLocal(prefix) {
		absolute, err := filepath.Abs(root)
		if err != nil {
			return err
		}
		prefix = strings.TrimPrefix(filepath.Base(absolute), "/")
	}
	resolved, err := filepath.EvalSymlinks(root)
	if err != nil {
		return err
	}
	return filepath.WalkDir(resolved, func(localPath string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		relative, _ := filepath.Rel(resolved, localPath) // WalkDir has joined them
		file := sourceFile{localPath: localPath, manifestPath: path.Join(prefix, relative), err: err}
		switch {
		case err != nil:
			return visit(file)
		case info.IsDir() || os.SameFile(info, excluded):
			return nil
		case info.Mode().IsRegular():
			file.size = info.Size()
			return visit(file)
		case localPath == resolved:
			return fmt.Errorf("%s is not a regular file or a directory; to upload a stream, pipe it to \"put -\"", root)
		}
		_, err = fmt.Fprintf(b.Messages, "%s: skipped, not a regular file\n", localPath)
		return err
	})
}

// PutFile uploads one regular file.
func (b Batch) PutFile(ctx context.Context, localPath string, size int64, contentType string) (id client.ID, err error) {
	err = b.runTasks(ctx, "uploaded", []task{{name: localPath, size: size, execute: func(ctx context.Context, addBytes func(int)) (err error) {
		id, err = b.uploadFile(ctx, localPath, cmp.Or(contentType, getContentType(localPath)), addBytes)
		return err
	}}})
	return id, err
}

func (b Batch) putFile(ctx context.Context, file sourceFile, contentType string, manifest *Manifest, addBytes func(int)) error {
	if err := cmp.Or(file.err, checkManifestPath(file.manifestPath)); err != nil {
		return err
	}
	contentType = cmp.Or(strings.TrimSpace(contentType), getContentType(file.manifestPath), "application/octet-stream")
	if id, exists := manifest.previous[file.manifestPath]; exists {
		switch err := b.markObjectDenied(b.compareFile(ctx, file.localPath, contentType, id)); {
		case errors.Is(err, errObjectDenied):
			return fmt.Errorf(`comparing the recorded object needs a key of its tenant, with the scope "read" if that is private: %w`, err)
		case !errors.Is(err, errContentDiffers) && !errors.Is(err, client.ErrNotFound):
			return cmp.Or(err, errUpToDate)
		}
	}
	id, err := b.uploadFile(ctx, file.localPath, contentType, addBytes)
	if err != nil {
		return err
	}
	return manifest.addEntry(Entry{Path: file.manifestPath, ID: id})
}
