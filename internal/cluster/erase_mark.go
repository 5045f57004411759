package cluster

// FirstEraseMark follows the last takedown mark.
const FirstEraseMark = FirstUploadFence + FirstUploadFence/2 + MaxNeedleCount

// GetEraseMark returns the key whose tombstone takes the deleted needle out of the trash, and makes its purge due at once.
// Like an upload fence, it names no needle.
func (k NeedleKey) GetEraseMark() NeedleKey {
	return NeedleKey{Volume: k.Volume, Sequence: k.Sequence + FirstEraseMark}
}

const (
	// FirstDiscardMark exceeds the last erase mark.
	FirstDiscardMark = 2*FirstUploadFence + MaxNeedleCount
	// FirstLinkMark follows the last discard mark.
	FirstLinkMark = FirstDiscardMark + MaxNeedleCount
	// FirstRecoveryKey follows the last link mark.
	FirstRecoveryKey = FirstLinkMark + MaxNeedleCount
)

// GetDiscardMark returns the key whose tombstone says that the needle was discarded, so that no client can need it recovered.
func (k NeedleKey) GetDiscardMark() NeedleKey {
	return NeedleKey{Volume: k.Volume, Sequence: k.Sequence + FirstDiscardMark}
}

// GetLinkMark returns the key whose tombstone says that copy links cover the needle's earlier attempts and parts.
func (k NeedleKey) GetLinkMark() NeedleKey {
	return NeedleKey{Volume: k.Volume, Sequence: k.Sequence + FirstLinkMark}
}

// GetRecoveryKey returns the key whose copy links name the objects that were recovered from the needle. It has no tombstone.
func (k NeedleKey) GetRecoveryKey() NeedleKey {
	return NeedleKey{Volume: k.Volume, Sequence: k.Sequence + FirstRecoveryKey}
}
