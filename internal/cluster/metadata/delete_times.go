package metadata

// GetDeleteUnix returns the time of Tombstones[index], or zero if that is the time of the import.
func (r SyncRecords) GetDeleteUnix(index int) int64 {
	if index < len(r.DeleteTimes) {
		return r.DeleteTimes[index]
	}
	return 0
}

// AddTombstones appends a set with its GetDeleteUnix.
func (r *SyncRecords) AddTombstones(set TombstoneSet, deleteUnix int64) {
	if deleteUnix != 0 {
		r.DeleteTimes = append(append(r.DeleteTimes, make([]int64, len(r.Tombstones)-len(r.DeleteTimes))...), deleteUnix)
	}
	r.Tombstones = append(r.Tombstones, set)
}
