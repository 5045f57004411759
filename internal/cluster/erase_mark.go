package cluster

// FirstEraseMark follows the last takedown mark.
const FirstEraseMark = FirstUploadFence + FirstUploadFence/2 + MaxNeedleCount

// GetEraseMark returns the key whose tombstone takes the deleted needle out of the trash, and makes its purge due at once.
// Like an upload fence, it names no needle.
func (k NeedleKey) GetEraseMark() NeedleKey {
	return NeedleKey{Volume: k.Volume, Sequence: k.Sequence + FirstEraseMark}
}
