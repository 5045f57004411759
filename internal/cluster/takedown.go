package cluster

// GetTakedownMark returns the key whose tombstone bars the needle's recovery. Like an upload fence, it names no needle.
func (k NeedleKey) GetTakedownMark() NeedleKey {
	return NeedleKey{Volume: k.Volume, Sequence: k.Sequence + FirstUploadFence + FirstUploadFence/2}
}
