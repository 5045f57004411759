package restorelog

import (
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// chunkLogRetention is twice the time within which the chunk of a resumable upload leaves the disks.
const chunkLogRetention = 4 * 24 * time.Hour

// RecordCopyLinks is RecordDeletes for links, which a restore would otherwise lose if they are newer than its backup.
func (l *Log) RecordCopyLinks(links []metadata.CopyLink) {
	now, linesByLog := l.GetTime(), map[*Log][]byte{}
	for _, link := range links {
		log := l.copyLinks
		if id, err := objectid.Parse(link.CopyID); err == nil && id.ExpiresUnix != 0 && int64(id.ExpiresUnix) < now.Add(chunkLogRetention/2).Unix() {
			log = l.chunkLinks
		}
		linesByLog[log] = appendEntry(linesByLog[log], Entry{Time: now, Object: link.CopyID, CopyOf: link.Object, Retry: link.Retry})
	}
	for log, lines := range linesByLog {
		log.recordLines(now, lines)
	}
}

// ListCopyLinks is ListDeletes for one of protocol.CopyLinkLogNames.
func (l *Log) ListCopyLinks(request protocol.ListDeletesRequest) (links []metadata.CopyLink, next string, err error) {
	next, err = l.visitEntries(request, func(entry Entry, _ objectid.ID) {
		links = append(links, metadata.CopyLink{Object: entry.CopyOf, CopyID: entry.Object, Retry: entry.Retry})
	})
	return links, next, err
}
