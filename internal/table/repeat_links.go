package table

import (
	"context"
	"fmt"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// A client that repeats a write replaces its earlier attempt, whose IDs it never learns. The leader links the new objects
// to those, so that their erasure covers both. It holds the key's lock from the read of the row to the commit.

// listRepeatLinks returns no link unless each of ids has the size and the checksum of its counterpart in replacedIDs.
func listRepeatLinks(ids, replacedIDs []string) (links []metadata.CopyLink) {
	if len(ids) != len(replacedIDs) {
		return nil
	}
	for index, text := range ids {
		id, err := objectid.Parse(text)
		replaced, replacedErr := objectid.Parse(replacedIDs[index])
		if err != nil || replacedErr != nil || id.Size != replaced.Size || id.Checksum != replaced.Checksum {
			return nil
		}
		if id.Needle != replaced.Needle {
			links = append(links, metadata.CopyLink{Object: id.Needle, CopyID: replaced.FormatUnsigned()})
		}
	}
	return links
}

// commitLinkedWrite commits the links of write in this site's directory, and then write.
func (l *leader) commitLinkedWrite(ctx context.Context, write state.Write) (state.Meta, error) {
	if !l.machine.GetMeta().HasCoverage() { // under cluster version 4 only the response has the links
		write.Outcome.RepeatLinks = nil
	} else if len(write.Outcome.RepeatLinks) > 0 {
		if _, err := rpc.CallDirectory(ctx, l.options.Members, protocol.CommitRepeatLinks, write.Outcome.RepeatLinks); err != nil {
			return state.Meta{}, fmt.Errorf("link the write to the objects that it replaces: %w", err)
		}
	}
	return l.commitCommand(state.Command{Write: &write})
}
