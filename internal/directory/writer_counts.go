package directory

import (
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// listGreaterCounts returns the recorded counts that exceed the writer's own.
func (l *leader) listGreaterCounts(writerCounts []protocol.WriterCount) (greater []protocol.WriterCount, _ error) {
	if len(writerCounts) > protocol.MaxWriterCounts {
		return nil, errcode.Errorf(errcode.Invalid, "request has %d WriterCounts, expected at most %d", len(writerCounts), protocol.MaxWriterCounts)
	}
	for _, count := range writerCounts {
		volume, err := l.state.GetVolume(count.Volume)
		if err != nil {
			return nil, err
		}
		if volume == nil {
			continue
		}
		recorded := protocol.WriterCount{Volume: count.Volume, Salt: volume.Volume.Salt, CommittedCount: volume.MinLength, AppendedCount: volume.FinalLength}
		if recorded.ExceedsCount(count) {
			greater = append(greater, recorded)
		}
	}
	return greater, nil
}
