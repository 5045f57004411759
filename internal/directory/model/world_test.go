// Package model_test explores every state of one small volume in two sites. The directories' decisions and record
// changes are the real code of the packages sealing, planner, audit and state. Stores, disks and jobs are modelled.
//
// The faults are a crash, a lost, rolled-back or cloned disk, an old disk or memory under a running process, a flipped
// bit, a file that does not open, a removed node, a delete, a new leader, a cut link, a lost or rolled-back directory,
// and a lost site. Machines, files and the link may return at any point, or never.
//
// It checks these properties:
//
//   - Removal: each acknowledged needle that was intact in a removed shard has full redundancy in that site.
//   - Audit: if both sites' audits pass, every acknowledged needle has full redundancy in both, apart from flips that
//     nothing has read yet.
//   - Healing: the system's own steps always end, with every obtainable needle repaired, and deleted needles and
//     surplus shards gone.
//
// The audit has two exceptions: all four write replicas are lost, rolled back or given up, and no length is exact; or a
// replica was shortened under its process, and is not sealed yet. A removal is one step in the model. In reality, a
// fault within its 5 s can leave a needle with one shard less.
package model_test

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

const (
	maxMachines = 8
	// A disk ID or shard ID is its machine's number plus a multiple of idStride.
	idStride   = 100
	volumeSalt = 7
	nowUnix    = 1000
	// writeReplicaProcess has run since the volume's creation.
	writeReplicaProcess, restartedProcess cluster.ProcessID = 1, 2
)

// needleMask has one bit for each sequence number.
type needleMask uint8

func newPrefixMask(end cluster.Sequence) needleMask { return 1<<end - 1 }

func (m needleMask) toBitmap() *roaring.Bitmap {
	bitmap := roaring.New()
	for ; m != 0; m &= m - 1 {
		bitmap.Add(uint32(bits.TrailingZeros8(uint8(m))))
	}
	return bitmap
}

// file is a shard on a disk. Needle i of a stripe is in fragment i, and all are at the same offset.
type file struct {
	id         cluster.ShardID
	stripe     *cluster.Stripe
	generation uint32
	length     cluster.Sequence
	fragment   uint8
	// written has the needles of the replica, or of the fragment's whole stripe. corrupt has those with a flipped bit,
	// which for a fragment spoils every decoding.
	written, corrupt                                            needleMask
	isWriteReplica, isOpen, isDamaged, isUnreadable, hasMissing bool
}

// stripes interns stripes, so that equal worlds have equal pointers.
var stripes sync.Map

func internStripe(stripe cluster.Stripe) *cluster.Stripe {
	interned, _ := stripes.LoadOrStore(stripe, &stripe)
	return interned.(*cluster.Stripe)
}

func (f *file) getRange() needleMask {
	if f.stripe != nil {
		return newPrefixMask(f.length) & (1 << f.fragment)
	}
	return newPrefixMask(f.length)
}

func (f *file) listIndexed() needleMask { return f.written & f.getRange() }

func (f *file) listIntact() needleMask { return f.listIndexed() &^ f.corrupt }

func (f *file) getReport(disk cluster.DiskID) metadata.ShardReport {
	if f.isUnreadable {
		return metadata.ShardReport{Info: cluster.ShardInfo{Shard: f.id}, Disk: disk, Damaged: true}
	}
	dropped := f.getRange() &^ f.written
	stored := state.Shard{
		ID: f.id, Disk: disk, WriteReplica: f.isWriteReplica, Generation: f.generation, Fragment: f.fragment, Stripe: f.stripe, End: f.length,
		SizeBytes: 1, DroppedCount: uint32(bits.OnesCount8(uint8(dropped))), Open: f.isOpen, Damaged: f.isDamaged,
	}
	report := (&state.Volume{}).GetReport(stored)
	if report.Info.Salt = volumeSalt; f.hasMissing {
		report.Info.MissingCount, report.Omitted = 1, metadata.NewNeedleSet(dropped.toBitmap())
	}
	return report
}

// machine is a store with one disk.
type machine struct {
	disk       cluster.DiskID
	files      [6]file
	fileCount  uint8
	buildCount uint8
	// syncedCount is the number of needles that the write replica process has confirmed to the writer.
	syncedCount cluster.Sequence
	// isLost is the directory's health status on a stopped machine, and isRemoved an administrator's.
	isStopped, isLost, isRemoved bool
	hasRestarted                 bool
	needsInventory, needsReport  bool
	isContested                  bool
	// hasForgotten is set once the machine's write replica was lost, rolled back or given up.
	hasForgotten bool
	// isLagging is set if its write replica, one of three, has never received the last acknowledged needle.
	isLagging bool
	// isShortened is set if its write replica has lost needles under the running process.
	isShortened bool
}

func (m *machine) getName() string { return strconv.Itoa(int(m.disk % idStride)) }

func (m *machine) listFiles() []file { return m.files[:m.fileCount] }

func (m *machine) findFile(id cluster.ShardID) *file {
	if index := slices.IndexFunc(m.listFiles(), func(f file) bool { return f.id == id }); index >= 0 {
		return &m.files[index]
	}
	return nil
}

func (m *machine) addFile(f file) {
	m.files[m.fileCount] = f
	m.fileCount++
}

func (m *machine) removeFile(id cluster.ShardID) {
	m.fileCount = uint8(len(slices.DeleteFunc(m.listFiles(), func(f file) bool { return f.id == id })))
}

func (m *machine) isWritable() bool { return !m.isStopped && !m.needsInventory && !m.isContested }

// job is a job whose targets are built, and which has not committed.
type job struct {
	kind          metadata.JobKind
	targets       [cluster.NarrowFragments]state.ShardKey
	outputs       [cluster.NarrowFragments]file
	replaces      [16]cluster.ShardID
	targetCount   uint8
	compacts      bool
	suspectedTail needleMask
	// isOrphaned is set once a target has restarted or the leader has changed.
	isOrphaned bool
}

type site struct {
	machines     [maxMachines]machine
	machineCount int

	// These fields are the directory's state.Volume, as a comparable value.
	syncRecord                   metadata.VolumeSyncRecord
	shards                       [20]state.Shard
	shardCount                   int
	generation, missingCount     uint32
	sealedUnix, garbageSinceUnix int64
	retiredGarbageSinceUnix      int64
	isEmpty                      bool
	job                          job

	history planner.History
}

func (s *site) listMachines() []machine { return s.machines[:s.machineCount] }

// findMachine returns nil for a disk that was replaced.
func (s *site) findMachine(disk cluster.DiskID) *machine {
	if m := &s.machines[(disk%idStride-1)%maxMachines]; m.disk == disk {
		return m
	}
	return nil
}

func (s *site) loadRecord() *state.Volume {
	volume := &state.Volume{
		VolumeSyncRecord: s.syncRecord, Shards: slices.Clone(s.shards[:s.shardCount]), Generation: s.generation, MissingCount: s.missingCount,
		SealedUnix: s.sealedUnix, GarbageSinceUnix: s.garbageSinceUnix, RetiredGarbageSinceUnix: s.retiredGarbageSinceUnix, Empty: s.isEmpty,
	}
	if s.job.targetCount > 0 {
		volume.Job = &state.Job{Kind: s.job.kind, Replaces: s.job.replaces[:], Compacts: s.job.compacts, StartedUnix: nowUnix}
		for _, target := range s.job.targets[:s.job.targetCount] {
			volume.Job.Targets = append(volume.Job.Targets, metadata.JobTarget{Disk: target.Disk, Shard: target.Shard})
		}
	}
	return volume
}

func (s *site) editRecord(edit func(*state.Volume)) {
	volume := s.loadRecord()
	if edit(volume); volume.IsDropped() {
		volume.ReduceToSummary() // as the state stores it
	}
	s.syncRecord, s.generation, s.missingCount = volume.VolumeSyncRecord, volume.Generation, volume.MissingCount
	s.sealedUnix, s.garbageSinceUnix, s.isEmpty = volume.SealedUnix, volume.GarbageSinceUnix, volume.Empty
	s.retiredGarbageSinceUnix = volume.RetiredGarbageSinceUnix
	slices.SortFunc(volume.Shards, func(left, right state.Shard) int {
		return cmp.Or(cmp.Compare(left.ID, right.ID), cmp.Compare(left.Disk, right.Disk))
	})
	clear(s.shards[:])
	for index, stored := range volume.Shards {
		if stored.Stripe != nil {
			stored.Stripe = internStripe(*stored.Stripe)
		}
		s.shards[index] = stored
	}
	if s.shardCount = len(volume.Shards); volume.Job == nil {
		s.job = job{}
	}
}

// world is one state. It is comparable.
type world struct {
	sites             [2]site
	acknowledgedCount cluster.Sequence
	replicaCounts     [2]int
	deleted           needleMask
	isCut             bool
	faultBudget       int
	// hasFixedOrder makes the system always take its first enabled step. Faults and returns still come at every point.
	hasFixedOrder bool
	// prefersPartialStripes runs the fallback that builds fewer than six fragments, whenever a job has one.
	prefersPartialStripes bool
}

func (w *world) listLiveNeedles() needleMask { return newPrefixMask(w.acknowledgedCount) &^ w.deleted }

// listReachableFiles returns the files that a store in the given site can read.
func (w *world) listReachableFiles(from cluster.Site) (files []file) {
	for id := range cluster.Site(2) {
		for _, m := range w.sites[id].listMachines() {
			if !m.isStopped && (id == from || !w.isCut) {
				files = append(files, m.listFiles()...)
			}
		}
	}
	return slices.DeleteFunc(files, func(f file) bool { return f.isUnreadable })
}

// listObtainable returns the needles that files supply directly or by decoding.
func listObtainable(files []file) (needles needleMask) {
	for _, f := range files {
		var fragments uint8
		for _, other := range files {
			if f.stripe != nil && other.stripe == f.stripe && other.corrupt == 0 {
				fragments |= 1 << other.fragment
			}
		}
		if needles |= f.listIntact(); bits.OnesCount8(fragments) >= cluster.NarrowWidth {
			needles |= f.written
		}
	}
	return needles
}

// listRedundant returns the needles that running machines hold in two replicas or a whole stripe. Bits that have
// flipped unnoticed count only if seesCorruption is set.
func (s *site) listRedundant(seesCorruption bool) needleMask {
	return s.listRedundantWith(cluster.NarrowFragments, seesCorruption)
}

// countFragments counts the intact fragments of stripe on the machines that are not lost.
func (s *site) countFragments(stripe *cluster.Stripe) int {
	var fragments uint8
	for _, m := range s.listMachines() {
		for _, f := range m.listFiles() {
			if f.stripe == stripe && !m.isLost && !f.isUnreadable && f.corrupt == 0 {
				fragments |= 1 << f.fragment
			}
		}
	}
	return bits.OnesCount8(fragments)
}

// listRedundantWith is listRedundant for stripes of at least fragmentCount fragments.
func (s *site) listRedundantWith(fragmentCount int, seesCorruption bool) (needles needleMask) {
	var replicated needleMask
	fragments := map[*cluster.Stripe]uint8{}
	for _, m := range s.listMachines() {
		var held needleMask
		for _, f := range m.listFiles() {
			if !seesCorruption && !f.isDamaged {
				f.corrupt = 0
			}
			switch {
			case m.isStopped || f.isUnreadable:
			case f.stripe == nil:
				held |= f.listIntact()
			case f.corrupt == 0:
				if fragments[f.stripe] |= 1 << f.fragment; bits.OnesCount8(fragments[f.stripe]) >= fragmentCount {
					needles |= f.written
				}
			}
		}
		needles, replicated = needles|replicated&held, replicated|held
	}
	return needles
}

func (w *world) String() string {
	text := fmt.Sprintf("acknowledged %d, deleted %b, cut %t\n", w.acknowledgedCount, w.deleted, w.isCut)
	for id := range cluster.Site(2) {
		s := &w.sites[id]
		text += fmt.Sprintf("site %s: sealed %t, exact %t, length %d, unanswered %04b, missing %d, %+v\n",
			id, s.syncRecord.Sealed, s.syncRecord.IsExact, s.syncRecord.FinalLength, s.syncRecord.Unanswered, s.missingCount, s.history)
		for _, stored := range s.shards[:s.shardCount] {
			text += fmt.Sprintf("  record of copy %d on disk %d: end %d, damaged %t, retired %t\n", stored.ID, stored.Disk, stored.End, stored.Damaged, stored.Retired)
		}
		for _, m := range s.listMachines() {
			for _, f := range m.listFiles() {
				text += fmt.Sprintf("  file %d on disk %d: stopped %t, fragment %t, length %d, indexed %03b, corrupt %03b, unreadable %t\n",
					f.id, m.disk, m.isStopped, f.stripe != nil, f.length, f.listIndexed(), f.corrupt, f.isUnreadable)
			}
		}
	}
	return text
}
