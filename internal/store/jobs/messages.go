package jobs

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// Calls between the stores of a site. Those that read sources are in package source.
var (
	// BuildShard makes a target build one shard from the coordinator's output. A disconnect aborts the build.
	BuildShard = protocol.NewNodeMethod[BuildRequest, metadata.ShardReport]("BuildCopy", protocol.AllowLocalNode)
	// pullOutput waits for the next window of a target's record area and returns it as the payload.
	pullOutput = protocol.NewNodeMethod[pullRequest, pullResponse]("PullOutput", protocol.AllowLocalNode|protocol.BulkData)
	// reportBuild tells the coordinator how far a target is, and tells the target that the job still runs.
	reportBuild = protocol.NewNodeMethod[buildProgress, protocol.Empty]("ReportBuild", protocol.AllowLocalNode|protocol.BulkData)
)

// BuildRequest describes the shard that a target builds.
type BuildRequest struct {
	Job         cluster.JobID        `cbor:"Job"`
	Priority    metadata.JobPriority `cbor:"Priority"`
	Coordinator cluster.Endpoint     `cbor:"Coordinator"`
	Process     cluster.ProcessID    `cbor:"Process"`
	Disk        cluster.DiskID       `cbor:"Disk"`
	Info        cluster.ShardInfo    `cbor:"Info"`
	// Indexes holds the shard's encoded index, or for parity those of the data fragments.
	Indexes [][]byte `cbor:"Indexes"`
	// Purged has the needles of the stripe that are blank records.
	Purged metadata.NeedleSet `cbor:"Purged,omitzero"`
}

type pullRequest struct {
	Job    cluster.JobID   `cbor:"Job"`
	Shard  cluster.ShardID `cbor:"Copy"`
	Offset int64           `cbor:"Offset"`
}

type pullResponse struct {
	// Checksum is the CRC32C of a parity window. Records are verified by their own checksums when read back.
	Checksum uint32 `cbor:"Checksum"`
}

type buildProgress struct {
	Job   cluster.JobID   `cbor:"Job"`
	Shard cluster.ShardID `cbor:"Copy"`
	// DoneBytes counts the bytes written and the bytes read back.
	DoneBytes int64 `cbor:"DoneBytes"`
}
