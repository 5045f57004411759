package state

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

// CreateVolume issues the next volume ID to Volume and sends the volume to the other site.
type CreateVolume struct {
	Volume cluster.Volume `cbor:"Volume"`
	Spare  bool           `cbor:"Spare"`
}

func (c CreateVolume) applyTo(t *transaction) error {
	if !t.meta.IsImported() {
		return ErrNotImported
	}
	c.Volume.ID = cluster.NewVolumeID(t.meta.Incarnation, t.meta.VolumeCounter)
	t.meta.VolumeCounter++
	t.result.Volume = c.Volume.ID
	fact := rpc.VolumeFact{Volume: c.Volume, Spare: c.Spare}
	t.mergeVolumeFact(fact)
	t.appendOutbox(rpc.Facts{Volumes: []rpc.VolumeFact{fact}})
	return nil
}

// mergeVolumeFact creates a volume with its originals in this site, or lowers its final length.
func (t *transaction) mergeVolumeFact(fact rpc.VolumeFact) {
	if volume := t.getVolume(fact.Volume.ID); volume != nil {
		if fact.Sealed {
			t.updateVolume(volume, func(volume *Volume) { t.mergeFinalLength(volume, fact.FinalLength) })
		}
		return
	}
	volume := &Volume{VolumeFact: fact}
	if fact.Sealed {
		volume.SealedUnix = t.nowUnix
	}
	for _, original := range fact.Volume.Originals[t.meta.Incarnation.GetSite()] {
		// No other process creates the original. One that predates this directory is adopted from an inventory.
		if t.isDiskCurrent(original.Disk, original.Process) {
			volume.Copies = append(volume.Copies, Copy{ID: original.Copy, Disk: original.Disk, Original: true, Open: true})
		}
	}
	t.putVolume(nil, volume)
}

// mergeFinalLength reports whether length is news. Every final length covers all acknowledged needles, so the
// least one does.
func (t *transaction) mergeFinalLength(volume *Volume, length cluster.Sequence) bool {
	if volume.Sealed && volume.FinalLength <= length {
		return false
	}
	if !volume.Sealed {
		volume.Sealed, volume.SealedUnix = true, t.nowUnix
	}
	volume.FinalLength = length
	return true
}

// SealVolume records a final length from the writer or from seal recovery, and the lengths of fenced originals.
type SealVolume struct {
	Volume cluster.VolumeID `cbor:"Volume"`
	// FinalLength is nil if the testimony was insufficient.
	FinalLength *cluster.Sequence `cbor:"FinalLength"`
	Fenced      []FencedCopy      `cbor:"Fenced"`
}

// FencedCopy is the needle count of an original in this site that takes no more appends.
type FencedCopy struct {
	Copy cluster.CopyID   `cbor:"Copy"`
	End  cluster.Sequence `cbor:"End"`
}

func (c SealVolume) applyTo(t *transaction) error {
	volume, err := t.requireVolume(c.Volume)
	if err != nil {
		return err
	}
	t.updateVolume(volume, func(volume *Volume) {
		for _, fenced := range c.Fenced {
			if stored := volume.FindCopy(fenced.Copy); stored != nil && stored.Open {
				stored.Open, stored.End = false, fenced.End
			}
		}
		if c.FinalLength != nil && t.mergeFinalLength(volume, *c.FinalLength) {
			t.appendOutbox(rpc.Facts{Volumes: []rpc.VolumeFact{volume.VolumeFact}})
		}
	})
	return nil
}

// TrimVolume records a decision of the planner that needs no job.
type TrimVolume struct {
	Volume   cluster.VolumeID `cbor:"Volume"`
	Revision uint64           `cbor:"Revision"`
	Retire   []cluster.CopyID `cbor:"Retire"`
	// Empty and GarbageSinceUnix replace the volume's fields.
	Empty            bool  `cbor:"Empty"`
	GarbageSinceUnix int64 `cbor:"GarbageSinceUnix"`
}

func (c TrimVolume) applyTo(t *transaction) error {
	volume, err := t.requireIdleVolume(c.Volume, c.Revision)
	if err != nil {
		return err
	}
	t.updateVolume(volume, func(volume *Volume) {
		t.retireCopies(volume, c.Retire)
		volume.Empty, volume.GarbageSinceUnix = c.Empty, c.GarbageSinceUnix
	})
	return nil
}

// StartJob records a job before it is sent, so that its targets are removed whatever becomes of it.
type StartJob struct {
	Volume   cluster.VolumeID `cbor:"Volume"`
	Revision uint64           `cbor:"Revision"`
	Job      Job              `cbor:"Job"`
}

func (c StartJob) applyTo(t *transaction) error {
	volume, err := t.requireIdleVolume(c.Volume, c.Revision)
	if err != nil {
		return err
	}
	c.Job.StartedUnix = t.nowUnix
	t.updateVolume(volume, func(volume *Volume) { volume.Job = &c.Job })
	return nil
}

// CommitJob adds a job's copies to the volume and retires those that they replace, in one step.
type CommitJob struct {
	Volume cluster.VolumeID `cbor:"Volume"`
	Job    cluster.JobID    `cbor:"Job"`
	// Copies parallels the job's targets.
	Copies []rpc.CopyReport `cbor:"Copies"`
}

func (c CommitJob) applyTo(t *transaction) error {
	volume, err := t.requireVolume(c.Volume)
	if err != nil {
		return err
	}
	job := volume.Job
	if job == nil || job.ID != c.Job {
		return newConflict("job %s is not the current job of volume %s", c.Job, c.Volume)
	}
	if len(c.Copies) != len(job.Targets) {
		return newConflict("job %s built %d copies, expected %d", c.Job, len(c.Copies), len(job.Targets))
	}
	for index, target := range job.Targets {
		if !job.isExpectedOutput(c.Volume, target, c.Copies[index]) {
			return newConflict("job %s built %+v, which does not match its target %+v", c.Job, c.Copies[index], target)
		}
		if !t.isDiskCurrent(target.Disk, target.Process) {
			return newConflict("process %s no longer runs disk %s, a target of job %s", target.Process, target.Disk, c.Job)
		}
	}
	t.updateVolume(volume, func(volume *Volume) {
		t.retireCopies(volume, job.Replaces)
		for _, report := range c.Copies {
			volume.Copies = append(volume.Copies, newCopy(report))
		}
		volume.Generation, volume.Job = max(volume.Generation, job.Generation), nil
		if job.Compacts {
			volume.GarbageSinceUnix = job.StartedUnix
		}
	})
	return nil
}

func (j *Job) isExpectedOutput(volume cluster.VolumeID, target rpc.JobTarget, report rpc.CopyReport) bool {
	info := report.Info
	if info.Volume != volume || info.Copy != target.Copy || info.Generation != j.Generation ||
		report.Disk != target.Disk || report.Open || report.Damaged {
		return false
	}
	if j.Kind == rpc.BuildReplicas {
		return info.Form == cluster.Replica && report.End >= j.NeedleCount
	}
	return info.Form != cluster.Replica && info.Fragment == target.Fragment && info.Stripe.Bounds[cluster.DataFragments] >= j.NeedleCount
}

func (j *Job) hasTarget(id cluster.CopyID) bool {
	return j != nil && slices.ContainsFunc(j.Targets, func(target rpc.JobTarget) bool { return target.Copy == id })
}

// AbortJob retires the targets of a job. It does nothing if the job has committed or was aborted before.
type AbortJob struct {
	Volume cluster.VolumeID `cbor:"Volume"`
	Job    cluster.JobID    `cbor:"Job"`
}

func (c AbortJob) applyTo(t *transaction) error {
	volume := t.getVolume(c.Volume)
	if volume == nil || volume.Job == nil || volume.Job.ID != c.Job {
		return nil
	}
	for _, target := range volume.Job.Targets {
		t.orderRemoval(target.Disk, c.Volume, target.Copy)
	}
	t.updateVolume(volume, func(volume *Volume) { volume.Job = nil })
	return nil
}

func (t *transaction) requireVolume(id cluster.VolumeID) (*Volume, error) {
	if !t.meta.IsImported() {
		return nil, ErrNotImported
	}
	if volume := t.getVolume(id); volume != nil {
		return volume, nil
	}
	return nil, rpc.Errorf(rpc.CodeInvalid, "volume %s does not exist", id)
}

// requireIdleVolume returns a volume that has no job and has not changed since a decision read it.
func (t *transaction) requireIdleVolume(id cluster.VolumeID, revision uint64) (*Volume, error) {
	volume, err := t.requireVolume(id)
	if err == nil && (volume.Revision != revision || volume.Job != nil) {
		return nil, newConflict("volume %s has a job or is at revision %d, expected %d", id, volume.Revision, revision)
	}
	return volume, err
}
