package diskemulator

import (
	"bytes"
	"context"
	"encoding/json"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// The files of each disk in the control directory are its name with these suffixes.
const (
	imageSuffix = ".image"
	stateSuffix = ".state"
	usageSuffix = ".usage"
)

// mountControlDirectory serves the files of devices at path.
func mountControlDirectory(path string, devices []*device) (*fuse.Server, error) {
	root := &fs.Inode{}
	return fs.Mount(path, root, &fs.Options{
		EntryTimeout: new(time.Hour), AttrTimeout: new(time.Hour),
		MountOptions: fuse.MountOptions{
			FsName: "diskemulator", DirectMountStrict: true, DisableSplice: true, MaxWrite: 1 << 20,
			// Without asynchronous direct I/O, a loop device has one request outstanding. MaxBackground is shared by all
			// devices, so it exceeds what a stalled one can hold.
			ExtraCapabilities: fuse.CAP_ASYNC_DIO, MaxBackground: 16384,
		},
		OnAdd: func(ctx context.Context) {
			for _, device := range devices {
				for suffix, file := range map[string]fs.InodeEmbedder{
					imageSuffix: &imageFile{device: device}, stateSuffix: &stateFile{device: device}, usageSuffix: &usageFile{device: device},
				} {
					root.AddChild(device.disk.Name+suffix, root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
				}
			}
		},
	})
}

// imageFile backs a loop device.
type imageFile struct {
	fs.Inode
	device *device
}

func (f *imageFile) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	attributes.Size = uint64(f.device.disk.Size)
	return 0
}

func (*imageFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, 0, 0
}

func (f *imageFile) Read(_ context.Context, _ fs.FileHandle, destination []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	if errno := f.device.readAt(destination, offset); errno != 0 {
		return nil, errno
	}
	return fuse.ReadResultData(destination), 0
}

func (f *imageFile) Write(_ context.Context, _ fs.FileHandle, source []byte, offset int64) (uint32, syscall.Errno) {
	return uint32(len(source)), f.device.writeAt(source, offset)
}

func (f *imageFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	return f.device.flushCache()
}

// stateFile takes the name of a State in one write.
type stateFile struct {
	fs.Inode
	device *device
}

func (*stateFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

// Setattr accepts the truncation that precedes a write.
func (*stateFile) Setattr(context.Context, fs.FileHandle, *fuse.SetAttrIn, *fuse.AttrOut) syscall.Errno {
	return 0
}

func (f *stateFile) Write(_ context.Context, _ fs.FileHandle, text []byte, _ int64) (uint32, syscall.Errno) {
	if f.device.setState(State(bytes.TrimSpace(text))) != nil {
		return 0, syscall.EINVAL
	}
	return uint32(len(text)), 0
}

// usageFile has the JSON of the Usage at the time of its opening.
type usageFile struct {
	fs.Inode
	device *device
}

type usageSnapshot struct{ content []byte }

func (f *usageFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	content, err := json.Marshal(f.device.meter.getUsage())
	return &usageSnapshot{append(content, '\n')}, fuse.FOPEN_DIRECT_IO, fs.ToErrno(err)
}

func (s *usageSnapshot) Read(_ context.Context, destination []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	length := copy(destination, s.content[min(offset, int64(len(s.content))):])
	return fuse.ReadResultData(destination[:length]), 0
}
