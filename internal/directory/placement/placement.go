package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/space"
)

const (
	// A disk's share of new shards follows its free space, within these multiples of the mean share. The upper
	// bound keeps an empty node in a full site from taking all uploads.
	minWeight = 0.1
	maxWeight = 2.0
	// noiseScale is the randomness of a choice in open volumes. It spreads shards over equally loaded disks in
	// proportion to their weights, and seldom overrides a difference of one volume.
	noiseScale = 0.15
	// sampleSize is the number of disks that compete for a shard in a large site.
	sampleSize = 256
	// restartedLoadBonus is the additional load, in multiples of the mean or of one volume, that a disk takes once it HasRestarted. Half way
	// through a rolling restart, all replacements fit on the restarted disks with a difference of one.
	restartedLoadBonus = 1.5
)

// Disk is a disk that may take new shards.
type Disk struct {
	ID                  cluster.DiskID
	Node, Machine, Rack string
	Space               space.Disk
	// Load is the write load in open volumes.
	Load float64
	// Degraded marks a disk that responds but is not healthy. It is chosen only if no healthy disk is eligible.
	Degraded bool
	// IsOnProbation marks a degraded disk that works again.
	IsOnProbation bool
	// IsIdle marks a disk without foreground work.
	IsIdle  bool
	IsFlash bool
	// HasRestarted marks a node that a rolling restart has passed. An open volume on any other node would soon end again.
	HasRestarted bool
	// NodeDiskCount includes the disks that take no shards now.
	NodeDiskCount int
}

// Location is the machine and rack of an existing shard.
type Location struct {
	Machine, Rack string
}

// Request describes the shards to place.
type Request struct {
	Count int
	// SizeBytes is the free space that each shard needs.
	SizeBytes int64
	Priority  space.Priority
	// Existing lists the other shards of the volume in this site.
	Existing []Location
	// Replaced lists the disks whose shards the new ones replace, so that they may use their reserve.
	Replaced []cluster.DiskID
	// MaxPerRack, unless zero, bounds the shards in the rack of a new one, including Existing.
	MaxPerRack int
	// Avoid lists nodes to use only if necessary, the most important to avoid first.
	Avoid []string
	// FailingCount leading nodes of Avoid are worse than a disk on probation.
	FailingCount int
	// The first FlashCount shards go to flash, and the others to hard disks, unless that breaks a rule above.
	FlashCount int
	// FlashFreeShare is the argument of space.Disk.GetFlashThresholds. Uploads do not need it.
	FlashFreeShare float64
	// ForbidsFlashFallback excludes flash for the later shards, and the flash that is left to uploads for all.
	ForbidsFlashFallback bool
	// PrefersRestarted gives restartedLoadBonus.
	PrefersRestarted bool
	// IsReplicated directs the second shard to a partner of the first, unless that breaks a rule above.
	IsReplicated bool
	// Prefer lists, for each of the first shards, a node to use unless that breaks a rule above.
	Prefer []string
	// GetLoad, if set, replaces Disk.Load. The shards that jobs build outlast the open volumes, and would otherwise all
	// go to the few disks that have the least of those. One more shard should add about 1.
	GetLoad func(*Disk) float64
	// IsEligible, if set, filters the disks.
	IsEligible func(*Disk) bool
	// IsBusy, if set, marks the disks that can take a shard only later. The choice ends early rather than break a rule
	// above Prefer to avoid one.
	IsBusy func(*Disk) bool
	// Nodes, if set, indexes the disks to choose from.
	Nodes NodeIndex
}

// rank orders the disks for one shard. Lower is better, and earlier fields dominate.
type rank struct {
	degraded, avoidance, rackUse, otherClass, usesHeadroom, busy, notPreferred int
	score                                                                      float64
}

func (r rank) isBetter(other rank) bool {
	return cmp.Or(r.compareViolations(other), r.notPreferred-other.notPreferred, cmp.Compare(r.score, other.score)) < 0
}

// compareViolations compares the fields that justify a search of all disks.
func (r rank) compareViolations(other rank) int {
	return cmp.Or(r.degraded-other.degraded, r.avoidance-other.avoidance, r.rackUse-other.rackUse, r.otherClass-other.otherClass,
		r.usesHeadroom-other.usesHeadroom, r.busy-other.busy)
}

// ChooseDisks returns request.Count disks on machines that differ from each other and from request.Existing,
// or fewer if there are not enough. disks must be sorted by Node.
func ChooseDisks(disks []Disk, request Request, random *rand.Rand) []Disk {
	if request.IsReplicated && request.Nodes == nil {
		request.Nodes = NewNodeIndex(disks)
	}
	sample := sampleDisks(disks, request.Prefer, random)
	var means classMeans
	used := slices.Clone(request.Existing)
	var chosen []Disk
	for len(chosen) < request.Count {
		if len(chosen) == 0 || len(chosen) == request.FlashCount {
			means = getClassMeans(sample, len(chosen) < request.FlashCount)
		}
		candidates := sample
		if request.IsReplicated && len(used) > 0 && len(chosen) < cluster.ReplicasPerSite {
			candidates = request.Nodes.listPartnerDisks(used[0].Machine)
		}
		best, bestRank := request.findBestDisk(candidates, len(chosen), used, means, random)
		if len(candidates) != len(disks) && (best == nil || bestRank.compareViolations(rank{}) > 0) {
			if other, otherRank := request.findBestDisk(disks, len(chosen), used, means, random); best == nil || otherRank.compareViolations(bestRank) < 0 {
				best = other
			}
		}
		if best == nil || request.isBusy(best) {
			break
		}
		chosen = append(chosen, *best)
		used = append(used, Location{Machine: best.Machine, Rack: best.Rack})
	}
	return chosen
}

// sampleDisks returns all disks of a small site, and otherwise random ones and those of the preferred nodes.
func sampleDisks(disks []Disk, preferred []string, random *rand.Rand) []Disk {
	if len(disks) <= 4*sampleSize {
		return disks
	}
	sample := make([]Disk, sampleSize)
	for index := range sample {
		sample[index] = disks[random.IntN(len(disks))]
	}
	for _, node := range preferred {
		sample = append(sample, FindNodeDisks(disks, node)...)
	}
	return sample
}

// FindNodeDisks returns the subslice of disks, which are sorted by Node, that belongs to node.
func FindNodeDisks(disks []Disk, node string) []Disk {
	start := sort.Search(len(disks), func(index int) bool { return disks[index].Node >= node })
	end := sort.Search(len(disks), func(index int) bool { return disks[index].Node > node })
	return disks[start:end]
}

func (r *Request) findBestDisk(disks []Disk, shardIndex int, used []Location, means classMeans, random *rand.Rand) (best *Disk, bestRank rank) {
	for index := range disks {
		disk := &disks[index]
		if r.ForbidsFlashFallback && r.isFlashFallback(disk, shardIndex) || !r.acceptsDisk(disk, used) {
			continue
		}
		diskRank := r.rankDisk(disk, shardIndex, used)
		if diskRank.score = math.Inf(-1); best != nil && !diskRank.isBetter(bestRank) { // whatever its score
			continue
		}
		diskRank.score = r.drawScore(disk, means, random)
		if best == nil || diskRank.isBetter(bestRank) {
			best, bestRank = disk, diskRank
		}
	}
	return best, bestRank
}

func (r *Request) acceptsDisk(disk *Disk, used []Location) bool {
	if disk.Space.GetUsableBytes(r.Priority) < r.SizeBytes && (!slices.Contains(r.Replaced, disk.ID) || disk.Space.GetReplacementBytes() < r.SizeBytes) {
		return false
	}
	rackCount := 1
	for _, location := range used {
		if disk.Rack != "" && location.Rack == disk.Rack {
			rackCount++
		}
		if location.Machine == disk.Machine || r.MaxPerRack > 0 && rackCount > r.MaxPerRack {
			return false
		}
	}
	return r.IsEligible == nil || r.IsEligible(disk)
}

// isFlashFallback reports whether disk is a flash disk that the shard should take only if no hard disk qualifies.
func (r *Request) isFlashFallback(disk *Disk, shardIndex int) bool {
	switch {
	case !disk.IsFlash:
		return false
	case shardIndex >= r.FlashCount:
		return true
	case r.Priority == space.Upload, r.Priority == space.Unlimited, r.Priority == space.Critical && slices.Contains(r.Replaced, disk.ID):
		return false
	}
	return disk.Space.FreeBytes-disk.Space.PendingBytes-r.SizeBytes < disk.Space.GetFlashThresholds(r.FlashFreeShare).UploadBytes
}

// IsFailing reports whether node is among the first FailingCount of Avoid.
func (r *Request) IsFailing(node string) bool {
	return slices.Contains(r.Avoid[:min(max(r.FailingCount, 0), len(r.Avoid))], node)
}

func (r *Request) isBusy(disk *Disk) bool { return r.IsBusy != nil && r.IsBusy(disk) }

func (r *Request) rankDisk(disk *Disk, shardIndex int, used []Location) rank {
	var result rank
	if disk.Degraded && !disk.IsOnProbation {
		result.degraded = 2
	} else if disk.Degraded || r.IsFailing(disk.Node) {
		result.degraded = 1
	}
	if index := slices.Index(r.Avoid, disk.Node); index >= 0 {
		result.avoidance = len(r.Avoid) - index
	}
	for _, location := range used {
		if disk.Rack != "" && location.Rack == disk.Rack {
			result.rackUse++
		}
	}
	if r.isFlashFallback(disk, shardIndex) {
		result.otherClass = 2
	} else if !disk.IsFlash && shardIndex < r.FlashCount {
		result.otherClass = 1
	}
	if r.isBusy(disk) {
		result.busy = 1
	}
	// A job takes the space of uploads only if no other disk qualifies.
	if r.Priority != space.Upload && disk.Space.GetUsableBytes(space.Background) < r.SizeBytes && !slices.Contains(r.Replaced, disk.ID) {
		result.usesHeadroom = 1
	}
	if shardIndex >= len(r.Prefer) || r.Prefer[shardIndex] != disk.Node {
		result.notPreferred = 1
	}
	return result
}

// drawScore is the disk's load per weight plus noise. The minimum of log(exponential/weight) over several disks
// falls on each with a probability proportional to its weight.
func (r *Request) drawScore(disk *Disk, means classMeans, random *rand.Rand) float64 {
	weight := 1.0
	if !disk.Space.IsUnknown && means.freeBytes > 0 {
		weight = min(max(float64(disk.Space.FreeBytes)/means.freeBytes, minWeight), maxWeight)
	}
	offset := noiseScale * math.Log(random.ExpFloat64()/weight)
	if r.PrefersRestarted && disk.HasRestarted {
		offset -= restartedLoadBonus * max(means.load, 1)
	}
	if r.GetLoad != nil {
		return r.GetLoad(disk)/weight + offset
	}
	return disk.Load/weight + offset
}

// classMeans describes the flash disks or the hard disks.
type classMeans struct {
	freeBytes, load float64
}

func getClassMeans(disks []Disk, isFlash bool) classMeans {
	var freeBytes, load, count float64
	for index := range disks {
		if disk := &disks[index]; !disk.Space.IsUnknown && disk.IsFlash == isFlash {
			freeBytes, load, count = freeBytes+float64(disk.Space.FreeBytes), load+disk.Load, count+1
		}
	}
	return classMeans{freeBytes: freeBytes / max(count, 1), load: load / max(count, 1)}
}
