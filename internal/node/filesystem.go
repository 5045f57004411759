package node

import "github.com/mipic/haystore/internal/vfs"

func newFileSystem(Config) vfs.FS { return vfs.OS{} }
