package cluster

// GetCompactionMark returns the key whose tombstone records that an administrator's compaction has emptied the volume in
// site, including its trash. It names no needle, and follows the last upload fence.
func (id VolumeID) GetCompactionMark(site Site) NeedleKey {
	return NeedleKey{Volume: id, Sequence: FirstUploadFence + MaxNeedleCount + Sequence(site)}
}
