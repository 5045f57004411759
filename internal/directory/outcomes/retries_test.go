package outcomes

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (f *fixture) commitRetry(retry metadata.Retry, ids ...objectid.ID) {
	var command state.DeleteNeedles
	for _, id := range ids {
		command.CopyLinks = append(command.CopyLinks, retry.NewLink(id.FormatUnsigned(), id.Checksum))
	}
	f.local.MustApply(command)
}

// runRetryPass returns the records that remain.
func (f *fixture) runRetryPass() []metadata.CopyLink {
	_ = f.recorder.resolveRetries(f.t.Context()) // that of an earlier pass
	require.NoError(f.t, f.recorder.retries.requests.Wait())
	links, err := f.local.ListRetryLinks()
	require.NoError(f.t, err)
	return links
}

func (f *fixture) endFenceDelay() {
	for link := range f.recorder.retries.goneSince {
		f.recorder.retries.goneSince[link] = time.Now().Add(-fenceDelay)
	}
}

// newGoneWriterFixture dates each needle by its sequence number, in seconds.
func newGoneWriterFixture(t *testing.T, attributesBySequence map[cluster.Sequence]needle.Attributes) (*fixture, *atomic.Int64) {
	f, readCount := newFixture(t), &atomic.Int64{}
	f.recorder.HasWriterExited = func(volume cluster.Volume) bool { return volume.ID.GetIncarnation() == f.GetMeta().Incarnation }
	f.recorder.ListWriterVolumes = func(cluster.ProcessID) ([]cluster.VolumeID, error) { return []cluster.VolumeID{f.volume}, nil }
	f.readHeaders.Store(new(func(_ context.Context, request protocol.ReadHeadersRequest) (response protocol.ReadHeadersResponse, _ error) { //nolint:unparam // a handler returns an error
		response.Next = min(request.Start+cluster.Sequence(request.Limit), request.Volume.FinalLength)
		for sequence := request.Start; sequence < response.Next; sequence++ {
			header := f.getHeader(sequence)
			header.UploadUnixMilli = getUploadUnixMilli(sequence)
			response.Headers, response.Attributes = append(response.Headers, header), append(response.Attributes, attributesBySequence[sequence])
			readCount.Add(1)
		}
		response.More = response.Next < request.Volume.FinalLength
		return response, nil
	}))
	return f, readCount
}

func getUploadUnixMilli(sequence cluster.Sequence) int64 { return int64(sequence) * 1000 }

func encodeAttribute(attributeType needle.AttributeType, value []byte) needle.Attributes {
	return append([]byte{byte(attributeType), byte(len(value)), 0}, value...)
}

func TestSearchForAFirstAttemptWaitsForTheFenceAndReadsOnlyItsTime(t *testing.T) {
	const firstSequence, retrySequence = 50_000, 80_000
	query := protocol.FirstAttemptQuery{Key: keyedOrigin.Key, FirstUnixMilli: getUploadUnixMilli(firstSequence)}
	for name, test := range map[string]struct {
		retry            metadata.Retry
		expectedRecorded []cluster.Sequence
	}{
		"retry":     {metadata.Retry{FirstUnixMilli: query.FirstUnixMilli}, []cluster.Sequence{firstSequence, retrySequence}},
		"no needle": {metadata.Retry{FirstUnixMilli: query.FirstUnixMilli / 2}, []cluster.Sequence{retrySequence}},
	} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				f, readCount := newGoneWriterFixture(t, map[cluster.Sequence]needle.Attributes{firstSequence: encodeAttribute(needle.AttributeFirstAttempt, query.Key[:])})
				test.retry.Key, test.retry.Writer = query.Key, writerProcess
				f.commitRetry(test.retry, objectid.FromHeader(f.getHeader(retrySequence)))
				require.Len(t, f.runRetryPass(), 1)
				f.endFenceDelay()
				require.Len(t, f.runRetryPass(), 1, "the volume is open")
				f.sealVolume(86_400, 0)
				require.Len(t, f.runRetryPass(), 1, "a failure restarts the delay")
				require.Zero(t, readCount.Load())
				f.endFenceDelay()
				require.Empty(t, f.runRetryPass())
				require.Less(t, readCount.Load(), int64(5*pageSize))
				require.Equal(t, test.expectedRecorded, f.listRecordedSequences())
				undecided, _, err := f.local.ListUndecidedNeedles(cluster.NeedleKey{}, pageSize)
				require.NoError(t, err)
				require.Empty(t, undecided, "no needle follows the delete of another")
			})
		})
	}
}

func TestScanOfAGoneWritersNeedlesCommitsTheirRetryRecords(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		retry := metadata.Retry{Key: keyedOrigin.Key, Site: cluster.SiteB, Writer: 9, FirstUnixMilli: 5}
		f, _ := newGoneWriterFixture(t, map[cluster.Sequence]needle.Attributes{1: encodeAttribute(needle.AttributeRetry, retry.EncodeAttribute())})
		f.sealVolume(3, 0)
		require.NoError(t, f.recorder.settleVolume(t.Context(), f.volume))
		links, err := f.local.ListRetryLinks()
		require.NoError(t, err)
		require.Equal(t, []metadata.CopyLink{retry.NewLink(objectid.FromHeader(f.getHeader(1)).FormatUnsigned(), checksum)}, links)
	})
}

func TestTenantWithTooManyRetryRecordsIsListed(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, _ := newGoneWriterFixture(t, nil)
		var ids []objectid.ID
		for sequence := range cluster.Sequence(maxTenantRetryCount + 1) {
			ids = append(ids, objectid.ID{Needle: f.getKey(sequence), MediaCode: 1, Tenant: cluster.TenantID(min(sequence, 1))})
		}
		f.commitRetry(metadata.Retry{Writer: writerProcess}, ids...)
		f.runRetryPass()
		require.Equal(t, []cluster.TenantID{1}, f.recorder.ListFullTenants())
	})
}
