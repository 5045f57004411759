package protocol

// The names of a gateway's logs of copy links. The copies of ChunkLogName expire within days.
const (
	CopyLogName  = "copies"
	ChunkLogName = "chunks"
)

// CopyLinkLogNames lists both.
var CopyLinkLogNames = []string{CopyLogName, ChunkLogName}
