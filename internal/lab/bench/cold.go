package bench

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster"
)

// coldGroup holds the cold images or clips that one site serves from one disk. Its objects are read in turn, in a
// random order, so that each is as unlikely as possible to be in a cache.
type coldGroup struct {
	site      *site
	objects   []*object
	readCount *atomic.Uint64
}

func (g *coldGroup) takeNextObject() *object {
	return g.objects[g.readCount.Add(1)%uint64(len(g.objects))]
}

// coldSet holds old objects. Every group is equally likely to be read. On full disks, uniform reads have that effect
// by themselves; a benchmark's few volumes would load some disks twice as much as others.
type coldSet struct {
	objects                 []*object
	imageGroups, clipGroups []*coldGroup
	// volumes holds the objects of each volume, and deleteCount selects the volume of the next delete.
	volumes     [][]*object
	deleteCount *atomic.Uint64
}

func (s *coldSet) pickFromNextVolume(random *rand.Rand) *object {
	objects := s.volumes[s.deleteCount.Add(1)%uint64(len(s.volumes))]
	return objects[random.IntN(len(objects))]
}

func groupByVolume(objects []*object) [][]*object {
	volumes := map[cluster.VolumeID][]*object{}
	for _, stored := range objects {
		volumes[stored.Key.Volume] = append(volumes[stored.Key.Volume], stored)
	}
	return slices.Collect(maps.Values(volumes))
}

// pickObject returns nil if no site with a gateway has an object of the kind.
func (s *coldSet) pickObject(random *rand.Rand, isClip bool) (*object, *site) {
	groups := s.imageGroups
	if isClip {
		groups = s.clipGroups
	}
	for attempt := 0; attempt < maxPickCount && len(groups) > 0; attempt++ {
		if group := groups[random.IntN(len(groups))]; group.site.hasGateway() {
			return group.takeNextObject(), group.site
		}
	}
	return nil, nil
}

// MarkCold makes all remembered objects the target of the cold reads, and of no other request. Preload must follow.
// findDisk names the disk on which the server at holderURL keeps an object, or returns "" to leave it unread.
func (g *Generator) MarkCold(findDisk func(holderURL string, object Reference) string) {
	w := g.workload
	w.cold = coldSet{
		objects: w.listObjects(), volumes: groupByVolume(w.listObjects()), deleteCount: new(atomic.Uint64),
		imageGroups: g.groupByDisk(w.images.objects, findDisk), clipGroups: g.groupByDisk(w.clips.objects, findDisk),
	}
	w.images, w.clips = catalog{}, catalog{}
}

// SplitColdReads returns a generator that reads only g's cold objects, with retryCount retries. It uses g's
// connections, needs no Close, and may run beside g, which sends no more cold reads.
func (g *Generator) SplitColdReads(retryCount int) *Generator {
	g.config.ColdFraction, g.workload.config.ColdFraction = 0, 0
	return g.newColdReader(retryCount)
}

// NewExport is SplitColdReads for batch traffic, beside which g keeps its own cold reads.
func (g *Generator) NewExport(retryCount int) *Generator {
	export := g.newColdReader(retryCount)
	export.readHeader = batchPriorityHeader
	return export
}

func (g *Generator) newColdReader(retryCount int) *Generator {
	config := g.config
	config.ColdFraction, config.ReadsPerUpload, config.DeletesPerUpload, config.RetryCount = 1, OnlyReads, 0, retryCount
	return &Generator{
		config: config, target: g.target, router: g.router, stopHealthChecks: func() {},
		workload: &workload{config: config, cold: g.workload.cold}, random: rand.New(rand.NewPCG(config.Seed, 1)),
	}
}

func (g *Generator) groupByDisk(objects []*object, findDisk func(string, Reference) string) (groups []*coldGroup) {
	for _, site := range g.router.sites {
		groupsByDisk, locations := map[string]*coldGroup{}, g.router.newLocationCache(g.target, site.gateways)
		for _, index := range g.random.Perm(len(objects)) {
			cold, disk := objects[index], ""
			locations.Load(cold.Key, cold.Path)
			if holders := locations.Get(cold.Key, cold.Path); len(holders) > 0 {
				disk = findDisk(holders[0], cold.Reference)
			}
			if disk == "" {
				continue
			}
			if groupsByDisk[disk] == nil {
				groupsByDisk[disk] = &coldGroup{site: site, readCount: new(atomic.Uint64)}
				groups = append(groups, groupsByDisk[disk])
			}
			groupsByDisk[disk].objects = append(groupsByDisk[disk].objects, cold)
		}
	}
	return groups
}
