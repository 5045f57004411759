package model_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/sealing"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// This file has the steps that the system takes by itself. Timers are left out, so any enabled step may come next.

// maxFailureCount is above every limit of planner.History.
const maxFailureCount = 6

// step changes a copy of the world in which it was listed. It returns a violation, or "".
type step struct {
	name    string
	site    cluster.Site
	machine int
	apply   func(*world) string
}

func (s step) String() string {
	if s.machine < 0 {
		return fmt.Sprintf("%s %s", s.name, s.site)
	}
	return fmt.Sprintf("%s %s%d", s.name, s.site, s.machine)
}

type stepList []step

func (l *stepList) addSiteStep(name string, id cluster.Site, apply func(*world, *site)) {
	*l = append(*l, step{name, id, -1, func(w *world) string {
		apply(w, &w.sites[id])
		return ""
	}})
}

func (l *stepList) addMachineStep(name string, id cluster.Site, index int, apply func(*world, *site, *machine)) {
	l.addSiteStep(name, id, func(w *world, s *site) { apply(w, s, &s.machines[index]) })
	(*l)[len(*l)-1].machine = index
}

func (w *world) listSystemSteps(rules ruleSet) (steps stepList) {
	var scrubs stepList // last, because scrubbing is slow
	for id := range cluster.Site(2) {
		if !w.isCut && w.sites[0].syncRecord != w.sites[1].syncRecord {
			steps.addSiteStep("import sync records", id, func(w *world, s *site) {
				s.editRecord(func(volume *state.Volume) { volume.MergeSyncRecord(w.sites[id.GetPeer()].syncRecord, nowUnix) })
			})
		}
		for index, m := range w.sites[id].listMachines() {
			if m.isStopped && !m.isLost {
				steps.addMachineStep("declare lost", id, index, func(_ *world, _ *site, m *machine) { m.isLost = true })
			}
			if !m.isStopped && (m.needsInventory || m.needsReport) {
				steps.addMachineStep("report", id, index, func(_ *world, s *site, m *machine) { s.sendReport(m) })
			}
			for _, f := range m.listFiles() {
				if !m.isStopped && f.corrupt != 0 && !f.isDamaged && !f.isUnreadable {
					scrubs.addMachineStep("scrub", id, index, func(w *world, _ *site, m *machine) { w.scrubFile(id, m, m.findFile(f.id)) })
				}
			}
		}
		w.addLeaderSteps(&steps, id, rules)
	}
	return append(steps, scrubs...)
}

func (w *world) newPlannerInput(id cluster.Site) planner.Input {
	s := &w.sites[id]
	// The zero deadline and age make every erasure and conversion due.
	input := planner.Input{
		Policy: planner.Policy{CompactGarbageShare: 1}, Now: time.Unix(nowUnix, 0), History: s.history,
		Volume: s.loadRecord(), Tombstones: w.deleted.toBitmap(), Disks: map[cluster.DiskID]planner.Disk{}, PurgesOnlyByRewrite: true,
	}
	for _, m := range s.listMachines() {
		if !m.isLost && !m.isContested {
			input.MachineCount++
		}
	}
	for _, stored := range input.Volume.Shards {
		name := (&machine{disk: stored.Disk}).getName()
		disk := planner.Disk{Location: placement.Location{Machine: name}, Node: name, Availability: planner.Lost, IsAbandoned: true}
		if m := s.findMachine(stored.Disk); m != nil {
			if disk.IsAbandoned, disk.IsContested = m.isRemoved, m.isContested; !m.isLost {
				disk.Availability, disk.IsSettled = planner.Available, !m.needsInventory
			}
		}
		input.Disks[stored.Disk] = disk
	}
	input.Volume.SharesMachine = input.Volume.HasShardsOnOneMachine(func(disk cluster.DiskID) string { return input.Disks[disk].Machine })
	return input
}

func (w *world) addLeaderSteps(steps *stepList, id cluster.Site, rules ruleSet) {
	if w.sites[id].job.targetCount > 0 {
		steps.addSiteStep("end job", id, func(_ *world, s *site) { s.endJob() })
		return
	}
	input := w.newPlannerInput(id)
	if sealing.AssessVolume(input.Volume, sealing.SealInput{
		Site: id, HasWriterExited: id == cluster.SiteA, IsOverdue: input.Volume.GarbageSinceUnix != 0,
		IsReachable: func(disk cluster.DiskID) bool { return input.Disks[disk].Availability == planner.Available },
		IsDraining:  func(cluster.DiskID) bool { return false },
	}) != sealing.NotNeeded {
		steps.addSiteStep("fence", id, func(w *world, s *site) {
			if command := rules.decideSeal(w, id, w.fenceWriteReplicas(id)); command != nil {
				s.editRecord(func(volume *state.Volume) { command.EditVolume(volume, nowUnix) })
			}
		})
	}
	decision := rules.decide(input)
	if revision := decision.Revise; revision != nil {
		steps.addSiteStep("revise", id, func(_ *world, s *site) {
			s.editRecord(func(volume *state.Volume) { revision.EditVolume(volume, nowUnix) })
		})
		return
	}
	if !decision.Missing.IsZero() {
		steps.addSiteStep("search", id, func(w *world, s *site) {
			s.history.HasFoundMissing = convertToMask(decision.Missing)&listObtainable(w.listSources(id).files) != 0
			if command := planner.PlanTailDismissal(input.Volume, w.sites[id.GetPeer()].describeVolume()); command != nil && !w.isCut && !s.history.HasFoundMissing {
				s.editRecord(func(volume *state.Volume) { command.EditVolume(volume, nowUnix) })
			}
		})
	}
	if decision.Removal != nil {
		*steps = append(*steps, step{"remove", id, -1, func(w *world) string { return w.removeShards(id, input, decision, rules) }})
	}
	for job := decision.Job; job != nil && w.prefersPartialStripes; job = job.Fallback {
		if job.Kind == metadata.BuildStripe && len(job.Targets) < cluster.NarrowFragments {
			decision.Job = job
		}
	}
	if decision.Job != nil {
		steps.addSiteStep("run "+string(decision.Job.Purpose), id, func(w *world, _ *site) { w.runJob(id, decision.Job) })
	}
}

func (s *site) describeVolume() (description protocol.DescribeVolumeResponse) {
	volume := s.loadRecord()
	for _, stored := range volume.Shards {
		if m := s.findMachine(stored.Disk); m == nil || m.isRemoved {
			description.HasDetachedShard = true
		} else {
			description.Sources = append(description.Sources, protocol.JobSource{Report: volume.GetReport(stored)})
		}
	}
	return description
}

func (w *world) fenceWriteReplicas(from cluster.Site) (results sealing.FenceResults) {
	for id := range cluster.Site(2) {
		if w.isCut && id != from {
			continue
		}
		s := &w.sites[id]
		for index, writeReplica := range w.sites[from].syncRecord.Volume.ListWriteReplicas(id) {
			result, owner := &results[id][index], s.findMachine(writeReplica.Disk)
			if result.IsGivenUp = owner == nil || owner.isRemoved; result.IsGivenUp {
				continue
			}
			for index := range s.listMachines() {
				if claimant := &s.machines[index]; claimant == owner || owner.isContested && claimant.isContested && !claimant.isRemoved {
					result.Responses = append(result.Responses, claimant.answerFence(writeReplica))
				}
			}
		}
	}
	return results
}

// chooseTargets takes the preferred machines first, and then the others in order.
func (s *site) chooseTargets(plan *planner.Job) (targets []*machine) {
	for _, isPreferred := range []bool{true, false} {
		for index := range s.listMachines() {
			m := &s.machines[index]
			isUsed := slices.Contains(plan.Placement.Existing, placement.Location{Machine: m.getName()})
			if m.isWritable() && !isUsed && slices.Contains(plan.Placement.Prefer, m.getName()) == isPreferred && len(targets) < len(plan.Targets) {
				targets = append(targets, m)
			}
		}
	}
	return targets
}

func (w *world) runJob(id cluster.Site, plan *planner.Job) {
	s := &w.sites[id]
	targets := s.chooseTargets(plan)
	if len(targets) < plan.MinTargetCount {
		return
	}
	output, suspectedTail, code := w.buildOutput(id, plan)
	if code != errcode.OK {
		// One step stands for a series of failures, since those in between change nothing.
		for s.history.FailureCount = 0; s.history.FailureCount < maxFailureCount; {
			s.history.RecordFailure(plan, code)
		}
		return
	}
	s.job = job{kind: plan.Kind, targetCount: uint8(len(targets)), compacts: plan.Compacts, suspectedTail: suspectedTail}
	var replaces []cluster.ShardID
	for index, m := range targets {
		m.buildCount++
		output.id, output.fragment = cluster.ShardID(m.disk%idStride)+idStride*cluster.ShardID(m.buildCount), plan.Targets[index].Fragment
		if plan.Kind == metadata.BuildStripe && index == 0 {
			stripe := cluster.Stripe{ID: cluster.JobID(output.id)}
			for bound := range cluster.NarrowWidth + 1 {
				stripe.Bounds[bound] = min(cluster.Sequence(bound), plan.NeedleCount)
			}
			output.stripe = internStripe(stripe)
		}
		m.addFile(output)
		s.job.targets[index], s.job.outputs[index] = state.ShardKey{Shard: output.id, Disk: m.disk}, output
		replaces = append(replaces, plan.Targets[index].Replaces...)
	}
	copy(s.job.replaces[:], replaces)
}

func (s *site) endJob() {
	if s.job.isOrphaned {
		s.editRecord(state.AbortJob{}.EditVolume)
		return
	}
	commit := state.CommitJob{SuspectedTail: needleSets[s.job.suspectedTail]}
	for index, target := range s.job.targets[:s.job.targetCount] {
		commit.Shards = append(commit.Shards, s.job.outputs[index].getReport(target.Disk))
	}
	s.editRecord(commit.EditVolume)
	s.history = planner.History{}
}

func (s *site) proveRemoval(input planner.Input, decision planner.Decision, rules ruleSet) planner.Proof {
	removal, inspections := *decision.Removal, planner.Inspections{}
	for index, stored := range slices.Concat(removal.Candidates, removal.Witnesses) {
		m, isCandidate := s.findMachine(stored.Disk), index < len(removal.Candidates)
		if m.isStopped {
			continue
		}
		var check needleMask
		if isCandidate {
			check = convertToMask(decision.Missing)
		}
		inspections[stored.GetKey()] = m.inspectShard(stored.ID, isCandidate, check)
		if report, isChanged := input.Volume.CompareInspection(stored, inspections[stored.GetKey()]); isChanged {
			s.editRecord(func(volume *state.Volume) { volume.RecordShard(report) })
		}
	}
	return rules.proveRemoval(input.Volume, input.Tombstones, removal, inspections)
}

// removeShards checks that each acknowledged needle that was intact in a removed shard keeps its full redundancy in
// the site, and that none becomes impossible to decode. If the witnesses are a stripe that lacks parity, they must be
// intact and at least as many as the fragments of the removed shard's stripe.
func (w *world) removeShards(id cluster.Site, input planner.Input, decision planner.Decision, rules ruleSet) (violation string) {
	s := &w.sites[id]
	proof := s.proveRemoval(input, decision, rules)
	for _, stored := range proof.ToVerify {
		if m := s.findMachine(stored.Disk); m.findFile(stored.ID).corrupt != 0 {
			w.scrubFile(id, m, m.findFile(stored.ID))
			proof = s.proveRemoval(input, decision, rules)
		}
	}
	before := listObtainable(s.listAllFiles())
	original, witnessCount := *s, len(decision.Removal.Witnesses)
	var removed [cluster.NarrowFragments + 1]needleMask // indexed by the required number of fragments
	for _, stored := range proof.Removable {
		m := s.findMachine(stored.Disk)
		if f := m.findFile(stored.ID); f != nil && !s.hasTwin(f) {
			requiredCount := cluster.NarrowFragments
			if f.stripe != nil && witnessCount >= cluster.NarrowWidth {
				requiredCount = max(witnessCount, original.countFragments(f.stripe))
			}
			removed[requiredCount] |= f.listIntact()
		}
		m.removeFile(stored.ID)
		s.editRecord(func(volume *state.Volume) { volume.ForgetShards(stored.GetKey()) })
	}
	endangered := before &^ listObtainable(s.listAllFiles())
	for requiredCount := cluster.NarrowWidth; requiredCount < len(removed); requiredCount++ {
		endangered |= removed[requiredCount] &^ s.listRedundantWith(requiredCount, true)
	}
	if endangered &= w.listLiveNeedles(); endangered != 0 {
		return fmt.Sprintf("%s: needles %03b", unsafeRemoval, endangered)
	}
	return ""
}

// listAllFiles includes the files of stopped machines, and unreadable ones.
func (s *site) listAllFiles() (files []file) {
	for _, m := range s.listMachines() {
		files = append(files, m.listFiles()...)
	}
	return files
}

// hasTwin reports whether the site has another intact file of the same fragment.
func (s *site) hasTwin(f *file) bool {
	twins := slices.DeleteFunc(s.listAllFiles(), func(other file) bool {
		return other.stripe != f.stripe || other.fragment != f.fragment || other.corrupt != 0
	})
	return f.stripe != nil && len(twins) > 1
}
