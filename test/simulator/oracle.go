package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
)

// The oracle reads the disks directly, in no simulated time. It keeps the faults within the failure model, and
// checks what the directories report.

const volumesDirectory = "/volumes"

// shard is what one data file holds.
type shard struct {
	cluster.ShardInfo
	intactNeedles []cluster.Sequence
	// isIntact is set if the file has no damage at all.
	isIntact bool
	// machine is nil on a detached disk.
	machine *machine
	disk    *disk
}

func (s shard) String() string {
	return fmt.Sprintf("{%s on %v: %v %d of stripe %v, intact %t, needles %v}", s.Shard, s.machine, s.Form, s.Fragment, s.Stripe.ID, s.isIntact, s.intactNeedles)
}

func (d *disk) scanVolume(id cluster.VolumeID) []shard {
	shards, isCached := d.scans[id]
	if isCached {
		return shards
	}
	fileNames, _ := d.files.ListDirectory(volumesDirectory) // an empty disk has no such directory
	for _, fileName := range fileNames {
		if name, suffix, _ := volume.ParseFileName(fileName); name.Volume == id && suffix == volume.DataSuffix {
			shards = append(shards, d.scanShard(name))
		}
	}
	d.scans[id] = shards
	return shards
}

func (d *disk) openShard(name volume.Name) (*volume.Shard, error) {
	return volume.NewDisk(d.files, volumesDirectory, volume.Options{ReadOnly: true}).Open(name)
}

func (d *disk) scanShard(name volume.Name) shard {
	opened, err := d.openShard(name)
	if err != nil {
		return shard{ShardInfo: cluster.ShardInfo{Volume: name.Volume, Shard: name.Shard}, disk: d}
	}
	defer opened.Close()
	report, err := opened.Verify(context.Background(), nil)
	scanned := shard{ShardInfo: opened.GetInfo(), disk: d, isIntact: err == nil && len(report.BadNeedles)+len(report.BadRanges) == 0}
	for state, sequence := opened.GetState(), opened.GetState().First; sequence < state.End; sequence++ {
		if record, err := opened.ReadNeedle(sequence, 0, 0); err == nil {
			record.Release()
			if !slices.Contains(report.BadNeedles, sequence) {
				scanned.intactNeedles = append(scanned.intactNeedles, sequence)
			}
		}
	}
	return scanned
}

// listShards covers all disks, including the detached ones.
func (s *simulation) listShards(id cluster.VolumeID) (shards []shard) {
	for _, m := range s.machines {
		for _, name := range m.listStoreMounts() {
			for _, found := range m.disks[name].scanVolume(id) {
				found.machine = m
				shards = append(shards, found)
			}
		}
	}
	for _, detached := range s.detachedDisks {
		shards = append(shards, detached.scanVolume(id)...)
	}
	return shards
}

func filterShards(shards []shard, isKept func(shard) bool) []shard {
	return slices.DeleteFunc(slices.Clone(shards), func(h shard) bool { return !isKept(h) })
}

// checkNeedles fails for the first live needle whose volume's shards do not suffice.
func (s *simulation) checkNeedles(isSufficient func([]shard, cluster.Sequence) bool) error {
	needles := s.listLiveNeedles()
	for _, id := range slices.Sorted(maps.Keys(needles)) {
		shards := s.listShards(id)
		for _, sequence := range needles[id] {
			if !isSufficient(shards, sequence) {
				return fmt.Errorf("needle %d of volume %s, whose shards are %v", sequence, id, shards)
			}
		}
	}
	return nil
}

// checkRecoverable requires one intact replica or enough intact fragments of each live needle. A clone does not count,
// because the operator may discard it.
func (s *simulation) checkRecoverable() error {
	return s.checkNeedles(isRecoverable)
}

func isRecoverable(shards []shard, sequence cluster.Sequence) bool {
	shards = filterShards(shards, func(h shard) bool { return !h.disk.isClone })
	return slices.ContainsFunc(shards, func(h shard) bool { return h.Form == cluster.Replica && slices.Contains(h.intactNeedles, sequence) }) ||
		countSpareFragments(filterShards(shards, func(h shard) bool { return h.isIntact && h.MissingCount == 0 && h.coversNeedle(sequence) })) >= 0
}

// countRecoverableNeedles includes those that are deleted or unacknowledged.
func (s *simulation) countRecoverableNeedles(id cluster.VolumeID) int {
	shards, recoverable := s.listShards(id), map[cluster.Sequence]bool{}
	for _, h := range shards {
		for _, sequence := range h.intactNeedles {
			if !recoverable[sequence] && isRecoverable(shards, sequence) {
				recoverable[sequence] = true
			}
		}
	}
	return len(recoverable)
}

// coversNeedle reports whether the shard is the replica or fragment that the needle's redundancy needs.
func (s shard) coversNeedle(sequence cluster.Sequence) bool {
	if s.Form == cluster.Replica || s.Stripe.FindFragment(sequence) == int(s.Fragment) {
		return slices.Contains(s.intactNeedles, sequence)
	}
	return s.isIntact && sequence < s.Stripe.GetLength()
}

// countSpareFragments returns the greatest number of distinct fragments of one stripe on distinct machines, less its width.
func countSpareFragments(shards []shard) int {
	count := -cluster.WideWidth
	for _, first := range shards {
		stripe := filterShards(shards, func(h shard) bool { return h.Form != cluster.Replica && h.Stripe == first.Stripe })
		count = max(count, min(countMachines(stripe), countDistinct(stripe, func(h shard) uint8 { return h.Fragment }))-first.Stripe.GetWidth())
	}
	return count
}

func countMachines(shards []shard) int {
	return countDistinct(shards, func(h shard) *machine { return h.machine })
}

func countDistinct[Key comparable](shards []shard, getKey func(shard) Key) int {
	keys := map[Key]bool{}
	for _, h := range shards {
		keys[getKey(h)] = true
	}
	return len(keys)
}

func isRedundant(shards []shard, sequence cluster.Sequence) bool {
	shards = filterShards(shards, func(h shard) bool { return h.coversNeedle(sequence) })
	replicas := filterShards(shards, func(h shard) bool { return h.Form == cluster.Replica })
	return countMachines(replicas) >= cluster.ReplicasPerSite || countSpareFragments(shards) == cluster.ParityFragments
}

// isReplacedByPartialStripe reports whether a later stripe in remaining has the needle, all data fragments, and at least as
// many spare fragments as the stripe of removed, whose damaged ones count too.
func isReplacedByPartialStripe(removed shard, remaining []shard, sequence cluster.Sequence) bool {
	if removed.Form == cluster.Replica {
		return false
	}
	earlier := append(filterShards(remaining, func(h shard) bool { return h.Stripe == removed.Stripe }), removed)
	later := filterShards(remaining, func(h shard) bool {
		return h.Form != cluster.Replica && h.Stripe != removed.Stripe && h.Generation > removed.Generation && h.coversNeedle(sequence)
	})
	return slices.ContainsFunc(later, func(first shard) bool {
		stripe := filterShards(later, func(h shard) bool { return h.Stripe == first.Stripe })
		return countSpareFragments(filterShards(stripe, func(h shard) bool { return h.Form == cluster.DataFragment })) == 0 &&
			countSpareFragments(stripe) >= countDistinct(earlier, func(h shard) uint8 { return h.Fragment })-removed.Stripe.GetWidth()
	})
}

// checkRedundant requires full redundancy of each live needle on the running machines of each site. With isAudit, it
// excuses silent damage, which an audit need not know.
func (s *simulation) checkRedundant(isAudit bool) error {
	for _, site := range bothSites {
		err := s.checkNeedles(func(shards []shard, sequence cluster.Sequence) bool {
			local := filterShards(shards, func(h shard) bool { return h.machine != nil && h.machine.site == site && h.machine.process != nil })
			isCorrupt := func(h shard) bool { return h.disk.corruptVolumes[h.Volume] }
			return isRedundant(local, sequence) || isAudit && slices.ContainsFunc(local, isCorrupt)
		})
		if err != nil {
			return fmt.Errorf("site %s lacks redundancy for %w", site, err)
		}
	}
	return nil
}
