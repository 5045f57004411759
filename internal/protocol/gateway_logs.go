package protocol

import "github.com/mipic/haystore/internal/cluster/metadata"

// Calls with which a gateway makes its records durable at another.
var (
	// AppendLogLines adds entries that the caller cannot write to its own log.
	AppendLogLines = NewNodeMethod[LogLines, Empty]("AppendLogLines", AllowNodes)
	// QueueCopyLinks has the receiver commit at most MaxCopyLinkBatch links once the directories answer.
	QueueCopyLinks = NewNodeMethod[[]metadata.CopyLink, Empty]("QueueCopyLinks", AllowNodes)
)

// The names of a gateway's logs of copy links. The copies of ChunkLogName expire within days.
const (
	CopyLogName  = "copies"
	ChunkLogName = "chunks"
)

// CopyLinkLogNames lists both.
var CopyLinkLogNames = []string{CopyLogName, ChunkLogName}

// LogLines has whole lines of one of a gateway's logs.
type LogLines struct {
	LogName string `cbor:"LogName"`
	Lines   []byte `cbor:"Lines"`
}
