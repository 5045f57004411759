package cluster

// SequenceLimit exceeds the sequence number of every needle. The numbers from there on belong to a NeedleFlag.
const SequenceLimit Sequence = 1 << 24

// NeedleFlag is the first of MaxNeedleCount sequence numbers that name no needle. A tombstone or a copy link under one
// of them records a fact about the needle at that offset. The values are stored, so a new flag goes last.
type NeedleFlag Sequence

// The flags. Each is a tombstone unless its comment says otherwise.
const (
	// UploadFence forbids the acknowledgement of an upload with the part. Unlike the part's own tombstone, it does no
	// harm to an object that is already acknowledged.
	UploadFence = NeedleFlag(SequenceLimit) + iota*MaxNeedleCount
	// CompactionMark, whose offset is a Site, records that an administrator's compaction has emptied the volume there,
	// including its trash.
	CompactionMark
	// TakedownMark bars the needle's recovery.
	TakedownMark
	// EraseMark takes the deleted needle out of the trash, and makes its purge due at once.
	EraseMark
	// VolumeLink, at offset 0, has copy links that name the volumes with earlier attempts of this one's needles.
	VolumeLink
	// DiscardMark says that the needle was discarded, so that no client can need it recovered.
	DiscardMark
	// LinkMark says that copy links cover the needle's earlier attempts and parts.
	LinkMark
	// RecoveryKey has copy links that name the objects that were recovered from the needle.
	RecoveryKey
)

// WithFlag returns the key that records flag for the needle k.
func (k NeedleKey) WithFlag(flag NeedleFlag) NeedleKey {
	return NeedleKey{Volume: k.Volume, Sequence: k.Sequence + Sequence(flag)}
}

// GetCompactionMark returns the key of the volume's CompactionMark for site.
func (id VolumeID) GetCompactionMark(site Site) NeedleKey {
	return NeedleKey{Volume: id, Sequence: Sequence(site)}.WithFlag(CompactionMark)
}
