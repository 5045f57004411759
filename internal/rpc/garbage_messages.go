package rpc

// MeasureGarbage adds up record lengths from the index of a replica or data fragment. It reads no disk.
var MeasureGarbage = NewNodeMethod[MeasureGarbageRequest, GarbageMeasurement]("MeasureGarbage", AllowLocalDirectory)

// MeasureGarbageRequest names a shard and the needles that a rewrite would drop.
type MeasureGarbageRequest struct {
	Shard   ShardAddress `cbor:"Shard"`
	Garbage NeedleSet    `cbor:"Garbage"`
}

// GarbageMeasurement describes a replica, a data fragment or a stripe's four data fragments.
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
