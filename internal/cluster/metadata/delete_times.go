package metadata

// GetDeleteUnix returns the time of Tombstones[index], or zero if that is the time of the import.
func (f SyncRecords) GetDeleteUnix(index int) int64 {
	if index < len(f.DeleteTimes) {
		return f.DeleteTimes[index]
	}
	return 0
}

// AddTombstones appends a set with its GetDeleteUnix.
func (f *SyncRecords) AddTombstones(set TombstoneSet, deleteUnix int64) {
	if deleteUnix != 0 {
		f.DeleteTimes = append(append(f.DeleteTimes, make([]int64, len(f.Tombstones)-len(f.DeleteTimes))...), deleteUnix)
	}
	f.Tombstones = append(f.Tombstones, set)
}
