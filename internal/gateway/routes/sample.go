package routes

import (
	"math/rand/v2"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// RefillSample removes the volumes without a route from sample, and adds random ones up to size.
func (m *Map) RefillSample(sample []cluster.VolumeID, size int) []cluster.VolumeID {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	sample = slices.DeleteFunc(sample, func(volume cluster.VolumeID) bool { return len(m.table.getRoute(volume).Disks) == 0 })
	for len(sample) < min(size, m.table.routeCount) {
		for number := range m.table.pages { // in random order
			for _, offset := range rand.Perm(pageSize) {
				if volume := number<<pageBits | cluster.VolumeID(offset); m.table.getEntry(volume) != (entry{}) && !slices.Contains(sample, volume) {
					sample = append(sample, volume)
					break
				}
			}
			if len(sample) == size {
				break
			}
		}
	}
	return sample
}
