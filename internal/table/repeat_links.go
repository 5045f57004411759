package table

import (
	"context"
	"fmt"
	"hash/crc32"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// A client that repeats a write replaces its earlier attempt, whose IDs it never learns. The leader links the new objects
// to those, so that their erasure covers both. It holds the key's lock from the read of the row to the commit.

// listRepeatLinks links each replaced object to the new one that has its first byte, if the concatenations are equal in
// size and checksum.
func listRepeatLinks(texts, replacedTexts []string) (links []metadata.CopyLink) {
	if len(texts) == 0 || len(replacedTexts) == 0 {
		return nil
	}
	ids, size := parseContent(texts)
	replacedIDs, replacedSize := parseContent(replacedTexts)
	if size == 0 || size != replacedSize || combineChecksums(ids) != combineChecksums(replacedIDs) {
		return nil
	}
	var offset int64 // of replaced, from the start of ids[0]
	for _, replaced := range replacedIDs {
		for len(ids) > 1 && offset >= ids[0].Size {
			offset, ids = offset-ids[0].Size, ids[1:]
		}
		if offset += replaced.Size; ids[0].Needle != replaced.Needle {
			links = append(links, metadata.CopyLink{Object: ids[0].Needle, CopyID: replaced.FormatUnsigned()})
		}
	}
	return links
}

// listConcatenationLinks links the first of several parts to their whole content, which a failed PUT may have stored as one object.
func listConcatenationLinks(texts []string) []metadata.CopyLink {
	if len(texts) < 2 {
		return nil
	}
	ids, size := parseContent(texts)
	if size == 0 || size > objectid.MaxSize {
		return nil
	}
	return []metadata.CopyLink{{Object: ids[0].Needle, CopyID: protocol.NewConcatenationID(size, combineChecksums(ids)).FormatUnsigned()}}
}

// listUnusedPartLinks records the unbound parts of a multipart upload in their content groups. A repeat of that
// upload replaces none of their rows.
func listUnusedPartLinks(texts []string, isBound map[string]bool) (links []metadata.CopyLink) {
	for _, text := range texts {
		if id, err := objectid.Parse(text); err == nil && !isBound[text] {
			links = append(links, metadata.CopyLink{Object: metadata.NewGroupKey(metadata.ContentGroupVolume, id.Checksum), CopyID: id.FormatUnsigned()})
		}
	}
	return links
}

// parseContent returns a size of zero if an ID is malformed.
func parseContent(texts []string) (ids []objectid.ID, size int64) {
	for _, text := range texts {
		id, err := objectid.Parse(text)
		if err != nil {
			return nil, 0
		}
		ids, size = append(ids, id), size+id.Size
	}
	return ids, size
}

func combineChecksums(ids []objectid.ID) (checksum uint32) {
	for _, id := range ids {
		checksum = uint32(needle.ShiftCRC(uint64(checksum), crc32.Castagnoli, 32, id.Size)) ^ id.Checksum
	}
	return checksum
}

// commitLinkedWrite commits the links of write in this site's directory, and then write.
func (l *leader) commitLinkedWrite(ctx context.Context, write state.Write) (state.Meta, error) {
	if len(write.Outcome.RepeatLinks) > 0 {
		if _, err := rpc.CallDirectory(ctx, l.options.Members, protocol.CommitRepeatLinks, write.Outcome.RepeatLinks); err != nil {
			return state.Meta{}, fmt.Errorf("link the write to the objects that it replaces: %w", err)
		}
	}
	return l.commitCommand(state.Command{Write: &write})
}
