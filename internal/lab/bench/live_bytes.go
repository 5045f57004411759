package bench

// TrackLiveBytes returns a function that gives the size of those of the objects remembered now that are not deleted by then.
func (g *Generator) TrackLiveBytes() (getLiveBytes func() int64) {
	isTracked := map[*object]bool{}
	for _, remembered := range g.workload.listObjects() {
		isTracked[remembered] = true
	}
	return func() (byteCount int64) {
		for _, remembered := range g.workload.listObjects() {
			if isTracked[remembered] && !remembered.isDeleteStarted.Load() {
				byteCount += remembered.payload.Size
			}
		}
		return byteCount
	}
}
