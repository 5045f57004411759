package main

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/engine/flashcache"
)

// flashCacheKind demotes every sealed volume at once, so that its needles can enter the flash caches.
const flashCacheKind = "flash-cache"

const cacheKeysPath = "/cache-keys"

func (s *simulation) applyFlashCacheLayout() {
	if slices.Contains(s.kinds, flashCacheKind) {
		s.layout.disksPerNode, s.layout.hasFlashTier, s.layout.volumeSize, s.layout.recordCacheSize = 2, true, 64*units.KiB, 0
	}
}

// fillFlashCaches makes a few objects popular, and deletes one of them.
func fillFlashCaches(f *fault) {
	popular := pickElements(f.listLiveUploads(), 4)
	for range 30 {
		for _, upload := range popular {
			if f.faultPhase.Err() == nil {
				f.client.GetObject(f.pickGatewayURL(), upload)
			}
		}
	}
	for _, upload := range pickElements(popular, 1) {
		f.client.DeleteObject(f.pickGatewayURL(), upload)
	}
}

// listCachedNeedles returns the needles whose secrets the disk's key table has.
func (d *disk) listCachedNeedles() (keys []cluster.NeedleKey) {
	if _, err := d.files.GetSize(cacheKeysPath); err != nil {
		return nil
	}
	cache := flashcache.New(flashcache.Options{FS: d.files.CloneAfterPowerLoss(0, 1), TablePath: cacheKeysPath, IsStored: func(key cluster.NeedleKey) bool {
		keys = append(keys, key)
		return true
	}})
	defer cache.Close()
	_ = cache.Load() // the clone has no faults
	return keys
}

// listCachingDisks returns the disks of a running node whose flash cache has the needle.
func (m *machine) listCachingDisks(key cluster.NeedleKey) (names []string) {
	for name, mounted := range m.disks {
		if m.process != nil && !mounted.isClone && slices.Contains(mounted.listCachedNeedles(), key) {
			names = append(names, name)
		}
	}
	return names
}
