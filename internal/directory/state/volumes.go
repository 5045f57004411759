package state

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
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
	var err error
	if c.Volume.ID, err = t.issueVolumeID(); err != nil {
		return err
	}
	t.result.Volume = c.Volume.ID
	syncRecord := metadata.VolumeSyncRecord{Volume: c.Volume, Spare: c.Spare, TracksOutcomes: t.meta.ClusterVersion >= cluster.Version4}
	t.mergeVolumeSyncRecord(syncRecord)
	t.appendOutbox(metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{syncRecord}})
	return nil
}

// mergeVolumeSyncRecord creates a volume with its write replicas in this site, or merges the sync record into its record.
func (t *transaction) mergeVolumeSyncRecord(syncRecord metadata.VolumeSyncRecord) {
	if volume := t.getVolume(syncRecord.Volume.ID); volume != nil {
		if t.isVersion1() {
			t.updateVolume(volume, func(volume *Volume) { t.mergeVersion1Length(volume, syncRecord) })
			return
		}
		// The summary of an expired volume has neither the expiry nor the votes, so MinLength would revive its needles.
		if t.meta.ClusterVersion >= cluster.Version6 && volume.IsSummary && volume.FinalLength == 0 && syncRecord.Volume.ExpiresUnix != 0 {
			syncRecord.MinLength = 0
		}
		completed := volume.VolumeSyncRecord
		if t.meta.ClusterVersion >= cluster.Version3 {
			completed, syncRecord = completed.CompleteFrom(syncRecord), syncRecord.CompleteFrom(completed)
		}
		t.editVolume(volume, completed.Merge(syncRecord), func(volume *Volume) {
			volume.VolumeSyncRecord = completed
			volume.MergeSyncRecord(syncRecord, t.nowUnix)
		})
		return
	}
	t.recordAdoption(&syncRecord)
	t.trackVolumeLinks(syncRecord)
	volume := &Volume{VolumeSyncRecord: syncRecord}
	if syncRecord.Sealed {
		volume.SealedUnix = t.nowUnix
	} else if !t.isVersion1() && syncRecord.Volume.ID.GetIncarnation().GetSite() != t.meta.Incarnation.GetSite() {
		// If the other site's clock is far behind, its time would make this site seal each new volume at once.
		volume.ClampedCreatedUnix = t.nowUnix
	}
	for _, writeReplica := range syncRecord.Volume.ListWriteReplicas(t.meta.Incarnation.GetSite()) {
		// No other process creates the write replica. One that predates this directory is adopted from an inventory.
		if t.isDiskCurrent(writeReplica.Disk, writeReplica.Process) {
			volume.Shards = append(volume.Shards, Shard{ID: writeReplica.Shard, Disk: writeReplica.Disk, WriteReplica: true, Open: true})
		}
	}
	t.putVolume(nil, volume)
}

// editVolume is updateVolume for an edit that may change the volume's sync record. The other site gets the result, unless it
// equals known or is its summary.
func (t *transaction) editVolume(volume *Volume, known metadata.VolumeSyncRecord, edit func(*Volume)) {
	t.updateVolume(volume, func(volume *Volume) {
		if edit(volume); volume.VolumeSyncRecord != known && volume.IsSummary == known.IsSummary {
			t.appendOutbox(metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{volume.VolumeSyncRecord}})
		}
	})
}

// MergeSyncRecord merges a sync record from either site. A provisional length also covers every shard in the record.
func (v *Volume) MergeSyncRecord(syncRecord metadata.VolumeSyncRecord, nowUnix int64) {
	if syncRecord.Sealed && !v.Sealed {
		v.SealedUnix = nowUnix
	}
	v.setSyncRecord(v.Merge(syncRecord))
}

func (v *Volume) setSyncRecord(syncRecord metadata.VolumeSyncRecord) {
	if syncRecord.Sealed && !syncRecord.IsExact {
		for _, stored := range v.Shards {
			syncRecord.FinalLength = max(syncRecord.FinalLength, stored.GetVolumeLength())
		}
	}
	v.VolumeSyncRecord, v.Empty = syncRecord, v.Empty && syncRecord.FinalLength <= v.FinalLength
}

// SealVolume records a length from the writer, a fence or an administrator, and the counts of fenced write replicas.
// Its fields are those of metadata.VolumeSyncRecord.
type SealVolume struct {
	Volume cluster.VolumeID `cbor:"Volume"`
	// FinalLength is nil if the command seals nothing.
	FinalLength    *cluster.Sequence        `cbor:"FinalLength"`
	Fenced         []FencedShard            `cbor:"Fenced"`
	IsExact        bool                     `cbor:"IsExact,omitempty" since:"2"`
	Unanswered     metadata.WriteReplicaSet `cbor:"Unanswered,omitempty" since:"2"`
	Tail           metadata.TailState       `cbor:"Tail,omitempty" since:"4"`
	MayHaveTail    bool                     `cbor:"MayHaveTail,omitempty" since:"4"`
	AcceptedLoss   metadata.NeedleSet       `cbor:"AcceptedLoss,omitzero" since:"2"`
	Unacknowledged metadata.NeedleSet       `cbor:"Unacknowledged,omitzero" since:"2"`
	HasSentCount   bool                     `cbor:"HasSentCount,omitempty" since:"6"`
	SentCount      cluster.Sequence         `cbor:"SentCount,omitempty" since:"6"`
}

// FencedShard is the needle count of a write replica in this site that takes no more appends.
type FencedShard struct {
	Shard cluster.ShardID  `cbor:"Copy"`
	End   cluster.Sequence `cbor:"End"`
}

func (c SealVolume) applyTo(t *transaction) error {
	volume, err := t.requireVolume(c.Volume)
	if err != nil {
		return err
	}
	t.editVolume(volume, volume.VolumeSyncRecord, func(volume *Volume) {
		if t.isVersion1() {
			c.closeFencedShards(volume)
			t.mergeVersion1Length(volume, c.getSyncRecord())
		} else {
			c.EditVolume(volume, t.nowUnix)
		}
	})
	return nil
}

// EditVolume applies the command to a record.
func (c SealVolume) EditVolume(volume *Volume, nowUnix int64) {
	c.closeFencedShards(volume)
	volume.MergeSyncRecord(c.getSyncRecord(), nowUnix)
}

func (c SealVolume) getSyncRecord() metadata.VolumeSyncRecord {
	if c.FinalLength == nil {
		return metadata.VolumeSyncRecord{}
	}
	return metadata.VolumeSyncRecord{
		Sealed: true, FinalLength: *c.FinalLength, IsExact: c.IsExact, Unanswered: c.Unanswered, Tail: c.Tail, MayHaveTail: c.MayHaveTail,
		AcceptedLoss: c.AcceptedLoss, Unacknowledged: c.Unacknowledged, HasSentCount: c.HasSentCount, SentCount: c.SentCount,
	}
}

func (c SealVolume) closeFencedShards(volume *Volume) {
	for _, fenced := range c.Fenced {
		for index := range volume.Shards {
			if stored := &volume.Shards[index]; stored.ID == fenced.Shard && stored.Open {
				stored.Open, stored.End = false, fenced.End
			}
		}
	}
}

// ReviseVolume records a decision of the planner that needs no job. It removes no file.
type ReviseVolume struct {
	Volume   cluster.VolumeID `cbor:"Volume"`
	Revision uint64           `cbor:"Revision"`
	// Retire and Adopt set and clear Shard.Retired. Forget lists shards on abandoned disks.
	Retire []ShardKey `cbor:"Retire,omitempty"`
	Adopt  []ShardKey `cbor:"Adopt,omitempty"`
	Forget []ShardKey `cbor:"Forget,omitempty"`
	// These five replace the volume's fields.
	Empty                   bool   `cbor:"Empty"`
	GarbageSinceUnix        int64  `cbor:"GarbageSinceUnix"`
	MissingCount            uint32 `cbor:"MissingCount"`
	ViolatesRackSpread      bool   `cbor:"ViolatesRackSpread,omitempty"`
	RetiredGarbageSinceUnix int64  `cbor:"RetiredGarbageSinceUnix,omitempty"`
	// Restored has needles that were given up or dismissed, and that the site holds again.
	Restored metadata.NeedleSet `cbor:"Restored,omitzero"`
	// ClampsTimes moves a time of creation or sealing from the future to the present.
	ClampsTimes bool `cbor:"ClampsTimes,omitempty"`
	// Drops replaces the record by its summary, provided that the volume can be dropped.
	Drops bool `cbor:"Drops,omitempty"`
}

func (c ReviseVolume) applyTo(t *transaction) error {
	volume, err := t.requireIdleVolume(c.Volume, c.Revision)
	if err != nil {
		return err
	}
	for _, key := range c.Forget {
		// Only a detached disk is sure to report its shards again.
		if disk := t.getDisk(key.Disk); disk != nil && !disk.Detached {
			return newConflict("disk %s has returned with copy %s", key.Disk, key.Shard)
		}
	}
	t.recordForgottenShards(c.Volume, c.Forget)
	t.editVolume(volume, volume.VolumeSyncRecord, func(volume *Volume) {
		c.EditVolume(volume, t.nowUnix)
		t.updateSharesMachine(volume)
	})
	return nil
}

// EditVolume applies the command to a record.
func (c ReviseVolume) EditVolume(volume *Volume, nowUnix int64) {
	volume.ForgetShards(c.Forget...)
	for index, stored := range volume.Shards {
		volume.Shards[index].Retired = slices.Contains(c.Retire, stored.GetKey()) || stored.Retired && !slices.Contains(c.Adopt, stored.GetKey())
	}
	volume.Empty, volume.GarbageSinceUnix, volume.MissingCount = c.Empty, c.GarbageSinceUnix, c.MissingCount
	volume.ViolatesRackSpread, volume.RetiredGarbageSinceUnix = c.ViolatesRackSpread, c.RetiredGarbageSinceUnix
	if !c.Restored.IsZero() {
		for _, set := range []*metadata.NeedleSet{&volume.AcceptedLoss, &volume.Unacknowledged, &volume.SuspectedTail} {
			*set = metadata.NewNeedleSet(roaring.AndNot(set.ToBitmap(), c.Restored.ToBitmap()))
		}
		volume.LossEpoch++
	}
	volume.setSyncRecord(volume.VolumeSyncRecord)
	if c.ClampsTimes {
		volume.SealedUnix, volume.ClampedCreatedUnix = min(volume.SealedUnix, nowUnix), min(volume.GetCreatedUnix(), nowUnix)
	}
	if c.Drops && volume.CanBeDropped() {
		volume.ReduceToSummary()
	}
}

// GetCreatedUnix returns the time from which the age of an open volume counts.
func (v *Volume) GetCreatedUnix() int64 { return cmp.Or(v.ClampedCreatedUnix, v.Volume.CreatedUnix) }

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

// CommitJob adds a job's shards to the volume and retires those that they replace, in one step.
type CommitJob struct {
	Volume cluster.VolumeID `cbor:"Volume"`
	Job    cluster.JobID    `cbor:"Job"`
	// Shards parallels the job's targets.
	Shards []metadata.ShardReport `cbor:"Copies"`
	// SuspectedTail is that of protocol.JobResult.
	SuspectedTail metadata.NeedleSet `cbor:"SuspectedTail,omitzero" since:"2"`
	// PurgesTrash is set if the job is an administrator's compaction.
	PurgesTrash bool `cbor:"ErasesTrash,omitempty" since:"3"`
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
	if len(c.Shards) != len(job.Targets) {
		return newConflict("job %s built %d copies, expected %d", c.Job, len(c.Shards), len(job.Targets))
	}
	for index, target := range job.Targets {
		if !job.isExpectedOutput(c.Volume, target, c.Shards[index]) {
			return newConflict("job %s built %+v, which does not match its target %+v", c.Job, c.Shards[index], target)
		}
		if !t.isDiskCurrent(target.Disk, target.Process) {
			return newConflict("process %s no longer runs disk %s, a target of job %s", target.Process, target.Disk, c.Job)
		}
	}
	t.editVolume(volume, volume.VolumeSyncRecord, func(volume *Volume) {
		if t.isVersion1() {
			t.retireVersion1Shards(volume, job.Replaces)
		}
		c.EditVolume(volume)
	})
	return nil
}

// EditVolume applies the command to a record that has the job.
func (c CommitJob) EditVolume(volume *Volume) {
	job := volume.Job
	for index, stored := range volume.Shards {
		volume.Shards[index].Retired = stored.Retired || slices.Contains(job.Replaces, stored.ID)
	}
	for _, report := range c.Shards {
		volume.addShard(report)
	}
	volume.Job, volume.SuspectedTail = nil, volume.SuspectedTail.Union(c.SuspectedTail)
	if slices.ContainsFunc(volume.Shards, func(stored Shard) bool { return stored.Retired }) {
		volume.RetiredGarbageSinceUnix = volume.GetOldestGarbageUnix()
	}
	if c.PurgesTrash {
		volume.TrashFreeGeneration = job.Generation
	}
	if job.Compacts {
		volume.GarbageSinceUnix, volume.Garbage = cmp.Or(job.TrashSinceUnix, job.StartedUnix), metadata.GarbageMeasurement{}
	}
}

func (j *Job) isExpectedOutput(volume cluster.VolumeID, target metadata.JobTarget, report metadata.ShardReport) bool {
	info := report.Info
	if info.Volume != volume || info.Shard != target.Shard || info.Generation != j.Generation ||
		report.Disk != target.Disk || report.Open || report.Damaged {
		return false
	}
	if j.Kind == metadata.BuildReplicas {
		return info.Form == cluster.Replica && report.End >= j.NeedleCount
	}
	return info.Form != cluster.Replica && info.Fragment == target.Fragment && info.Stripe.GetLength() >= j.NeedleCount &&
		(j.Kind != metadata.BuildStripe || info.Stripe.GetWidth() == j.GetWidth())
}

func (j *Job) hasTarget(id cluster.ShardID) bool {
	return j != nil && slices.ContainsFunc(j.Targets, func(target metadata.JobTarget) bool { return target.Shard == id })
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
	if t.isVersion1() {
		t.updateVolume(volume, t.abortVersion1Job)
	} else {
		t.updateVolume(volume, c.EditVolume)
	}
	return nil
}

// EditVolume applies the command to a record that has the job. The targets may exist, so they become blank shards.
func (AbortJob) EditVolume(volume *Volume) {
	for _, target := range volume.Job.Targets {
		// A finished shard has verified itself, but only the end of its job shows that a new stripe decodes.
		volume.Shards = append(volume.Shards, Shard{ID: target.Shard, Disk: target.Disk, Retired: true, Damaged: volume.Job.Kind == metadata.BuildStripe})
	}
	volume.Job = nil
}

func (t *transaction) requireVolume(id cluster.VolumeID) (*Volume, error) {
	if !t.meta.IsImported() {
		return nil, ErrNotImported
	}
	if volume := t.getVolume(id); volume != nil {
		return volume, nil
	}
	return nil, errcode.Errorf(errcode.Invalid, "volume %s does not exist", id)
}

// requireIdleVolume returns a volume that has no job and has not changed since a decision read it.
func (t *transaction) requireIdleVolume(id cluster.VolumeID, revision uint64) (*Volume, error) {
	volume, err := t.requireVolume(id)
	if err == nil && (volume.Revision != revision || volume.Job != nil) {
		return nil, newConflict("volume %s has a job or is at revision %d, expected %d", id, volume.Revision, revision)
	}
	return volume, err
}
