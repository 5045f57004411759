package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// NewUploadGroupID returns the copy that stands for the multipart uploads of the S3 key with keyHash. Builds that do not
// know it take it for the chunks of a resumable upload.
func NewUploadGroupID(bucketID uint64, keyHash uint32) objectid.ID {
	return objectid.ID{Needle: metadata.NewGroupKey(metadata.ChunkGroupVolume, keyHash), MediaCode: objectid.NamedMediaCode, Size: int64(bucketID >> 32), Checksum: uint32(bucketID)}
}

// IsUploadGroup reports whether id is a result of NewUploadGroupID.
func IsUploadGroup(id objectid.ID) bool {
	return id.Needle.Volume == metadata.ChunkGroupVolume && id.IsNamed()
}

// GetUploadBucketID takes a result of NewUploadGroupID.
func GetUploadBucketID(group objectid.ID) uint64 {
	return uint64(group.Size)<<32 | uint64(group.Checksum)
}

// GetUnusedPartGroup returns the key of the parts that the uploads of a NewUploadGroupID have left unused. It is in
// metadata.ContentGroupVolume, so that a record ends once its bytes are gone.
func GetUnusedPartGroup(group objectid.ID) cluster.NeedleKey {
	return metadata.NewGroupKey(metadata.ContentGroupVolume, uint32(group.Needle.Sequence))
}

// concatenationMediaCode tells a NewConcatenationID from the other copies in metadata.ChunkGroupVolume.
const concatenationMediaCode = 2

// NewConcatenationID returns the copy that stands for the unacknowledged uploads of a multipart object's whole content.
func NewConcatenationID(size int64, checksum uint32) objectid.ID {
	return objectid.ID{Needle: metadata.NewGroupKey(metadata.ChunkGroupVolume, checksum), MediaCode: concatenationMediaCode, Size: size, Checksum: checksum}
}

// IsConcatenation reports whether id is a result of NewConcatenationID.
func IsConcatenation(id objectid.ID) bool {
	return id.Needle.Volume == metadata.ChunkGroupVolume && id.MediaCode == concatenationMediaCode
}
