package cluster

// FirstUploadFence exceeds the sequence number of every needle. Tombstones from there on are upload fences.
const FirstUploadFence Sequence = 1 << 24

// GetUploadFence returns the key whose tombstone forbids the acknowledgement of an upload with the part k. Unlike the
// part's own tombstone, it does no harm to an object that is already acknowledged.
func (k NeedleKey) GetUploadFence() NeedleKey {
	return NeedleKey{Volume: k.Volume, Sequence: k.Sequence | FirstUploadFence}
}
