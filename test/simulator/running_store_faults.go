package main

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// The faults in this file destroy data under a store that keeps running.

func unlinkFile(f *fault) {
	f.damageFile(f.pickNodes(1)[0], volume.DataSuffix, func(files vfs.FS, path string, _ int64) error { return files.Remove(path) })
}

// readdShortDisk removes a disk, truncates one of its files, and adds it again.
func readdShortDisk(f *fault) {
	m := f.pickNodes(1)[0]
	selection := admin.Selection{Name: m.name, Disk: "/" + pickElement(m.listStoreMounts())}
	ctx, cancel := context.WithTimeout(f.faultPhase, time.Minute)
	defer cancel()
	f.recordChange("removes %s: error %v", selection, f.admin.Remove(ctx, m.site, selection, true))
	f.damageFile(m, volume.DataSuffix, editFile(vfs.File.Truncate))
	f.recordChange("adds %s: error %v", selection, f.admin.AddDisk(ctx, m.site, selection, false))
	f.waitForRepair()
	m.restartProcess() // mounts the disk if add-disk has failed
}
