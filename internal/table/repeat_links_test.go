package table_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func newContentID(sequence int, checksum uint32) objectid.ID {
	id := newPartID(sequence)
	id.Checksum = checksum
	return id
}

func newLink(id, replaced objectid.ID) metadata.CopyLink {
	return metadata.CopyLink{Object: id.Needle, CopyID: replaced.FormatUnsigned()}
}

// listLinks is listAllLinks without the links to groups, whose objects must have exactly these sequence numbers.
func (f *fixture) listLinks(expectedConcatenations, expectedUploadGroups []cluster.Sequence) (links []metadata.CopyLink) {
	var concatenations, uploadGroups []cluster.Sequence
	for _, link := range f.listAllLinks() {
		id, err := objectid.Parse(link.CopyID)
		require.NoError(f.t, err)
		switch {
		case protocol.IsConcatenation(id):
			concatenations = append(concatenations, link.Object.Sequence)
		case protocol.IsUploadGroup(id):
			uploadGroups = append(uploadGroups, link.Object.Sequence)
		default:
			links = append(links, link)
		}
	}
	require.Equal(f.t, expectedConcatenations, concatenations)
	require.Equal(f.t, expectedUploadGroups, uploadGroups)
	return links
}

// listAllLinks returns the links of the first 100 needles, which both directories must have.
func (f *fixture) listAllLinks() []metadata.CopyLink {
	time.Sleep(time.Second) // the directories synchronize
	var keys []cluster.NeedleKey
	for sequence := range 100 {
		keys = append(keys, newPartID(sequence).Needle)
	}
	var links [2][]metadata.CopyLink
	for site, directory := range f.directories {
		var err error
		links[site], err = rpc.CallDirectory(f.t.Context(), directory, protocol.ListGroupLinks, keys)
		require.NoError(f.t, err)
	}
	require.Equal(f.t, links[0], links[1])
	return links[0]
}

func (f *fixture) putID(client *names.Client, id objectid.ID, condition names.Condition) error {
	return client.PutObject(f.t.Context(), f.bucket, names.Object{Name: "key", ETag: "etag", IDs: []objectid.ID{id}}, condition)
}

// uploadParts sends each of attempts in order as the part with its Checksum, and completes the upload.
func (f *fixture) uploadParts(attempts ...objectid.ID) {
	ctx, client := f.t.Context(), f.clients[0]
	upload, err := client.CreateUpload(ctx, f.bucket, "key", nil, names.Properties{})
	require.NoError(f.t, err)
	for _, id := range attempts {
		require.NoError(f.t, client.PutPart(ctx, f.bucket, "key", upload.ID, names.Part{Number: int(id.Checksum), ID: id}))
	}
	parts, _, err := client.ListParts(ctx, f.bucket, "key", upload.ID, 0, len(attempts))
	require.NoError(f.t, err)
	require.NoError(f.t, client.CompleteUpload(ctx, f.bucket, upload.ID, names.Object{Name: "key"}, parts, names.Condition{}))
}

func TestRepeatedPutIsLinkedToTheObjectThatItReplaces(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		var loggedLinks []metadata.CopyLink
		client := names.NewClient(names.Options{Directory: f.directories[0], PeerDirectory: f.directories[1], CommitLinks: func(_ context.Context, links []metadata.CopyLink) error {
			loggedLinks = append(loggedLinks, links...)
			return nil
		}})
		first, repeat := newContentID(1, 2), newContentID(2, 2)
		for _, id := range []objectid.ID{newContentID(0, 1), first, repeat} {
			require.NoError(t, f.putID(client, id, names.Condition{}))
		}
		require.ErrorIs(t, f.putID(client, newContentID(3, 2), names.Condition{IfETag: "other"}), names.ErrPreconditionFailed)
		require.Equal(t, []metadata.CopyLink{newLink(repeat, first)}, f.listAllLinks())
		require.Equal(t, f.listAllLinks(), loggedLinks)
	})
}

func TestConcurrentEqualPutsFormOneChainOfLinks(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		const putCount = 20
		var puts sync.WaitGroup
		for sequence := range putCount {
			puts.Go(func() { assert.NoError(t, f.putID(f.clients[sequence%2], newPartID(sequence), names.Condition{})) })
		}
		puts.Wait()
		replacedIDs := map[cluster.NeedleKey]string{}
		for _, link := range f.listAllLinks() {
			replacedIDs[link.Object] = link.CopyID
		}
		_, object, err := f.clients[0].GetObject(t.Context(), f.bucket.Name, "key")
		require.NoError(t, err)
		id := object.IDs[0]
		for range putCount - 1 {
			id, err = objectid.Parse(replacedIDs[id.Needle])
			require.NoError(t, err)
		}
		require.NotContains(t, replacedIDs, id.Needle)
	})
}

func TestPartsAreLinkedOnlyToARepeatedPartOrAWhollyEqualObject(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.uploadParts(newContentID(0, 1), newContentID(1, 1), newContentID(2, 2))
		f.uploadParts(newContentID(3, 1), newContentID(4, 2))
		f.uploadParts(newContentID(5, 1), newContentID(6, 3))
		require.NoError(t, f.putID(f.clients[0], newContentID(7, 1), names.Condition{}))
		require.Equal(t, []metadata.CopyLink{
			newLink(newContentID(1, 1), newContentID(0, 1)), newLink(newContentID(3, 1), newContentID(1, 1)), newLink(newContentID(4, 2), newContentID(2, 2)),
		}, f.listLinks([]cluster.Sequence{1, 3, 5}, []cluster.Sequence{1, 3}))
	})
}

func TestEqualContentIsLinkedWhateverItsParts(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		var ids []objectid.ID
		for _, parts := range [][]string{{"ab", "c", "def"}, {"abcdef"}, {"a", "bcd", "ef"}, {"abcd", "ef"}, {"ef", "abcd"}} {
			start := len(ids)
			for _, content := range parts {
				id := newContentID(len(ids), needle.UpdateChecksum(0, []byte(content)))
				id.Size = int64(len(content))
				ids = append(ids, id)
			}
			require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: "key", IDs: ids[start:]}, names.Condition{}))
		}
		var expected []metadata.CopyLink
		for replacedIndex, index := range []int{3, 3, 3, 4, 7, 7, 8} {
			expected = append(expected, newLink(ids[index], ids[replacedIndex]))
		}
		require.Equal(t, expected, f.listLinks([]cluster.Sequence{0, 4, 7, 9}, nil))
	})
}

// listContentGroup returns the IDs that the erasure of an object with checksum checks in site b.
func (f *fixture) listContentGroup(checksum uint32) (ids []string) {
	time.Sleep(time.Second) // the directories synchronize
	group := metadata.NewGroupKey(metadata.ContentGroupVolume, checksum)
	links, err := rpc.CallDirectory(f.t.Context(), f.directories[cluster.SiteB], protocol.ListGroupLinks, []cluster.NeedleKey{group})
	require.NoError(f.t, err)
	for _, link := range links {
		ids = append(ids, link.CopyID)
	}
	return ids
}

// startUpload returns the ID of an upload of "key" that has ids as its parts.
func (f *fixture) startUpload(ids ...objectid.ID) string {
	upload, err := f.clients[0].CreateUpload(f.t.Context(), f.bucket, "key", nil, names.Properties{})
	require.NoError(f.t, err)
	for index, id := range ids {
		require.NoError(f.t, f.clients[0].PutPart(f.t.Context(), f.bucket, "key", upload.ID, names.Part{Number: index + 1, ID: id}))
	}
	return upload.ID
}

func TestOnlyAbortedAndUnusedPartsAreRecordedInTheirContentGroups(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		aborted, used, unused := newContentID(0, 7), newContentID(1, 7), newContentID(2, 7)
		require.NoError(t, f.clients[0].AbortUpload(t.Context(), f.bucket, "key", f.startUpload(aborted)))
		parts := []names.Part{{Number: 1, ID: used}}
		require.NoError(t, f.clients[0].CompleteUpload(t.Context(), f.bucket, f.startUpload(used, unused), names.Object{Name: "key"}, parts, names.Condition{}))
		require.Equal(t, []string{aborted.FormatUnsigned(), unused.FormatUnsigned()}, f.listContentGroup(7))
	})
}

func TestEachAttemptOfAnAbortedPartIsRecordedInItsContentGroup(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		first, repeat := newContentID(0, 7), newContentID(1, 7)
		uploadID := f.startUpload(first)
		for range 2 {
			require.NoError(t, f.clients[0].PutPart(t.Context(), f.bucket, "key", uploadID, names.Part{Number: 1, ID: repeat}))
			require.Equal(t, []string{first.FormatUnsigned()}, f.listContentGroup(7))
		}
		require.NoError(t, f.clients[0].AbortUpload(t.Context(), f.bucket, "key", uploadID))
		for sequence := range 2 { // a replaced object is not recorded
			require.NoError(t, f.putID(f.clients[0], newContentID(2+sequence, 7), names.Condition{}))
		}
		require.Equal(t, []string{first.FormatUnsigned(), repeat.FormatUnsigned()}, f.listContentGroup(7))
	})
}

// findOtherUploads follows the link from id to its upload group as an erasure does. It returns the ID of the group's open
// upload, and its unused parts.
func (f *fixture) findOtherUploads(id objectid.ID) (uploadID string, partIDs []string) {
	for _, link := range f.listAllLinks() {
		if group, err := objectid.Parse(link.CopyID); err == nil && link.Object == id.Needle && protocol.IsUploadGroup(group) {
			uploads, err := f.clients[1].FindOpenUploads(f.t.Context(), []objectid.ID{group})
			require.NoError(f.t, err)
			return uploads[group].ID, f.listContentGroup(uint32(protocol.GetUnusedPartGroup(group).Sequence))
		}
	}
	return "", nil
}

func TestAbortedUploadIsFoundFromARepeatWithOtherPartSizes(t *testing.T) {
	var ids []objectid.ID
	for index, content := range []string{"ab", "c", "abc", "other"} {
		id := newContentID(index, needle.UpdateChecksum(0, []byte(content)))
		id.Size = int64(len(content))
		ids = append(ids, id)
	}
	for _, steps := range []string{"start abort put", "start abort other put", "start put abort", "put start abort", "start put", "put start", "start abort complete", "start complete"} {
		t.Run(steps, func(t *testing.T) {
			runWithPair(t, 1, func(t *testing.T, f *fixture) {
				_, err := f.clients[0].CreateUpload(t.Context(), f.bucket, "key2", nil, names.Properties{})
				require.NoError(t, err)
				var expectedUploadID string
				var expectedPartIDs []string
				for step := range strings.FieldsSeq(steps) {
					switch step {
					case "start":
						expectedUploadID = f.startUpload(ids[:2]...)
					case "abort":
						require.NoError(t, f.clients[0].AbortUpload(t.Context(), f.bucket, "key", expectedUploadID))
						expectedUploadID, expectedPartIDs = "", []string{ids[0].FormatUnsigned(), ids[1].FormatUnsigned()}
					case "put":
						require.NoError(t, f.putID(f.clients[0], ids[2], names.Condition{}))
					case "other":
						require.NoError(t, f.putID(f.clients[0], ids[3], names.Condition{}))
					case "complete":
						parts := []names.Part{{Number: 1, ID: ids[2]}}
						require.NoError(t, f.clients[0].CompleteUpload(t.Context(), f.bucket, f.startUpload(ids[2]), names.Object{Name: "key"}, parts, names.Condition{}))
					}
				}
				uploadID, partIDs := f.findOtherUploads(ids[2])
				require.Equal(t, expectedUploadID, uploadID)
				require.Equal(t, expectedPartIDs, partIDs)
			})
		})
	}
}

func TestFirstUploadOfAKeyAndItsOverwriteNeedNoLink(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.startUpload(newContentID(0, 1))
		f.bucket, _ = f.clients[0].CreateBucket(t.Context(), names.Bucket{Name: "other"})
		f.uploadParts(newContentID(1, 1))
		require.NoError(t, f.putID(f.clients[0], newContentID(2, 2), names.Condition{}))
		require.Empty(t, f.listAllLinks())
	})
}

func TestMultipartObjectIsLinkedToItsWholeContent(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		ids := []objectid.ID{newContentID(0, needle.UpdateChecksum(0, []byte("a"))), newContentID(1, needle.UpdateChecksum(0, []byte("b")))}
		parts := []names.Part{{Number: 1, ID: ids[0]}, {Number: 2, ID: ids[1]}}
		require.NoError(t, f.clients[0].CompleteUpload(t.Context(), f.bucket, f.startUpload(ids...), names.Object{Name: "key"}, parts, names.Condition{}))
		require.Equal(t, []metadata.CopyLink{newLink(ids[0], protocol.NewConcatenationID(2, needle.UpdateChecksum(0, []byte("ab"))))}, f.listAllLinks())
	})
}

func TestRemovalOfAnUploadReturnsEachPartOnce(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putID(f.clients[0], newContentID(0, 1), names.Condition{}))
		parts := []objectid.ID{newContentID(1, 2), newContentID(2, 2)}
		ids, err := f.clients[0].RemoveUpload(t.Context(), f.bucket, "key", f.startUpload(parts...))
		require.NoError(t, err)
		require.Equal(t, parts, ids)
	})
}
