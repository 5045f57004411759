package cluster

// Redundancy within one site.
const (
	// ReplicasPerSite is also the number of write replicas that must confirm an append.
	ReplicasPerSite         = 2
	MaxWriteReplicasPerSite = ReplicasPerSite + 1
)

// Volume is the immutable record of a volume's creation. Both directories hold it before its first append.
type Volume struct {
	ID VolumeID `json:"ID"`
	// Salt is mixed into needle header checksums, so that uploaded bytes cannot pose as a header.
	Salt uint32 `json:"Salt"`
	// WriterNode and WriterProcess name the only gateway process that appends. It is in the ID's site.
	WriterNode    string    `json:"WriterNode"`
	WriterProcess ProcessID `json:"WriterProcess"`
	// WriteReplicas has the first two write replicas of each site. ListWriteReplicas returns all of a site.
	WriteReplicas [2][ReplicasPerSite]WriteReplica `json:"Originals"`
	// CreatedUnix is a wall-clock time in seconds. It drives policy and display, never safety.
	CreatedUnix int64 `json:"CreatedUnix"`
	// ExpiresUnix, unless zero, is when all its objects have expired.
	ExpiresUnix uint32 `json:"ExpiresUnix,omitempty" since:"2"`
	// CommitsManifests is set if the writer acknowledges a manifest only once the volume's minimum length covers it in both directories.
	CommitsManifests bool `json:"CommitsManifests,omitempty" since:"3"`
	// StoredWriter is WriterProcess in a volume of cluster version 4. The superblocks have it, so an adopted volume keeps it.
	StoredWriter ProcessID `json:"StoredWriter,omitempty" since:"4"`
	// ThirdReplicas has the zero value for a site with two write replicas.
	ThirdReplicas [2]WriteReplica `json:"ThirdReplicas,omitzero" since:"6"`
	// DefersOwnReplica is set if a write replica in the writer's process gets a record only after another one of its site.
	DefersOwnReplica bool `json:"DefersOwnReplica,omitempty" since:"6"`
}

// CountWriteReplicas returns 2 or 3.
func (v *Volume) CountWriteReplicas(site Site) int {
	if v.ThirdReplicas[site].Shard == 0 {
		return ReplicasPerSite
	}
	return MaxWriteReplicasPerSite
}

// IsThirdReplica reports whether shard is the third write replica of a site.
func (v *Volume) IsThirdReplica(shard ShardID) bool {
	return shard == v.ThirdReplicas[SiteA].Shard || shard == v.ThirdReplicas[SiteB].Shard
}

// GetReadQuorum returns the least number of write replicas in site of which one has every acknowledged needle. As many fences
// end the acknowledgements.
func (v *Volume) GetReadQuorum(site Site) int {
	return v.CountWriteReplicas(site) - ReplicasPerSite + 1
}

// ListWriteReplicas returns the two or three write replicas of site.
func (v *Volume) ListWriteReplicas(site Site) []WriteReplica {
	return []WriteReplica{v.WriteReplicas[site][0], v.WriteReplicas[site][1], v.ThirdReplicas[site]}[:v.CountWriteReplicas(site)]
}

// SetWriteReplicas takes two or three.
func (v *Volume) SetWriteReplicas(site Site, replicas []WriteReplica) {
	if v.WriteReplicas[site] = [ReplicasPerSite]WriteReplica(replicas); len(replicas) > ReplicasPerSite {
		v.ThirdReplicas[site] = replicas[ReplicasPerSite]
	}
}

// GetWriter returns the process that wrote the volume, or zero if that is unknown.
func (v Volume) GetWriter() ProcessID { return max(v.WriterProcess, v.StoredWriter) }

// WriteReplica is a replica that receives the writer's appends.
type WriteReplica struct {
	Shard ShardID `json:"Copy"`
	Disk  DiskID  `json:"Disk"`
	Node  string  `json:"Node"`
	// Process is the only store process that may create the shard. While that process runs, its needle
	// count is the number of appends that it has confirmed.
	Process ProcessID `json:"Process"`
}

// Form is the kind of file that a shard is.
type Form uint8

// The forms of a shard.
const (
	Replica Form = iota
	DataFragment
	ParityFragment
)

// ShardInfo is the immutable identity of a shard. Its file's superblock records it.
type ShardInfo struct {
	Volume VolumeID `cbor:"Volume"`
	Shard  ShardID  `cbor:"Copy"`
	Salt   uint32   `cbor:"Salt"`
	Form   Form     `cbor:"Form"`
	// WriteReplica is set if the writer's append stream created the file.
	WriteReplica bool `cbor:"Original"`
	// Generation is site-local. It is zero for write replicas and rises with each rewrite of the volume.
	Generation uint32 `cbor:"Generation"`
	// Fragment (data fragments precede parity) and Stripe are zero for a replica.
	Fragment uint8  `cbor:"Fragment"`
	Stripe   Stripe `cbor:"Stripe"`
	// MissingCount is the number of live needles for which the job that built the shard found no source.
	MissingCount uint32 `cbor:"MissingCount,omitempty" since:"2"`
	// ExpiresUnix is that of Volume, for the restore of an older backup. Only the stores keep it per shard.
	ExpiresUnix uint32 `cbor:"ExpiresUnix,omitempty" since:"2"`
	// StoredWriter is kept in the same way.
	StoredWriter ProcessID `cbor:"StoredWriter,omitempty" since:"4"`
}

// Route tells a gateway which disks of one site hold a volume. It is a hint and may be stale.
type Route struct {
	Volume VolumeID `cbor:"Volume"`
	// Disks lists the replicas, or, if Stripe is set, the fragments in order (zero for a lost one).
	// It is empty if the site stores nothing of the volume.
	Disks  []DiskID `cbor:"Disks"`
	Stripe *Stripe  `cbor:"Stripe"`
}
