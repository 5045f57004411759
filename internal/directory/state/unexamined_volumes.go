package state

import "github.com/mipic/haystore/internal/cluster"

// UnexaminedVolume has write replicas in this site that may hold appends of which no running process knows. It outlasts the
// volume's record.
type UnexaminedVolume struct {
	ID            cluster.VolumeID       `cbor:"ID"`
	CreatedUnix   int64                  `cbor:"CreatedUnix"`
	WriteReplicas []cluster.WriteReplica `cbor:"WriteReplicas"`
}

// indexUnexaminedVolume takes the arguments of putVolume.
func (t *transaction) indexUnexaminedVolume(previous, volume *Volume) {
	if previous != nil && !previous.MayHaveTail && volume.MayHaveTail && volume.TracksOutcomes {
		t.setRecord(makeKey(prefixUnexaminedVolume, uint64(volume.Volume.ID)), UnexaminedVolume{
			ID: volume.Volume.ID, CreatedUnix: volume.GetCreatedUnix(), WriteReplicas: volume.Volume.ListWriteReplicas(t.meta.Incarnation.GetSite()),
		})
	}
}

// MarkVolumesExamined deletes records of the type UnexaminedVolume.
type MarkVolumesExamined struct {
	Volumes []cluster.VolumeID `cbor:"Volumes"`
}

func (c MarkVolumesExamined) applyTo(t *transaction) error {
	for _, id := range c.Volumes {
		t.deleteKey(makeKey(prefixUnexaminedVolume, uint64(id)))
	}
	return nil
}

// ListUnexaminedVolumes returns all of them.
func (v View) ListUnexaminedVolumes() ([]UnexaminedVolume, error) {
	return listRecords[UnexaminedVolume](v, prefixUnexaminedVolume)
}
