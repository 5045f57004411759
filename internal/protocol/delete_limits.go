package protocol

// MaxDeleteVolumes bounds the volumes of DeleteNeedlesRequest.Needles. It keeps one record from occupying the Raft goroutine
// for as long as an election timeout. The leader cannot split a request, because a manifest and its parts have to stay in one record.
const MaxDeleteVolumes = 1 << 14
