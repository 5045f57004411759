package metadata

// GarbageMeasurement describes a replica, a data fragment or a stripe's data fragments.
type GarbageMeasurement struct {
	GarbageCount   int64 `cbor:"GarbageCount"`
	GarbageBytes   int64 `cbor:"GarbageBytes"`
	TotalBytes     int64 `cbor:"TotalBytes"`
	MaxRecordBytes int64 `cbor:"MaxRecordBytes"`
}

// Add returns the measurement of two disjoint sets of needles.
func (m GarbageMeasurement) Add(other GarbageMeasurement) GarbageMeasurement {
	return GarbageMeasurement{
		GarbageCount: m.GarbageCount + other.GarbageCount, GarbageBytes: m.GarbageBytes + other.GarbageBytes,
		TotalBytes: m.TotalBytes + other.TotalBytes, MaxRecordBytes: max(m.MaxRecordBytes, other.MaxRecordBytes),
	}
}
