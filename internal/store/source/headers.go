package source

import (
	"bytes"
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// ReadHeaders returns the verified headers of a nonempty prefix of sequences, which ascend.
func (s *Set) ReadHeaders(ctx context.Context, sequences []cluster.Sequence) (headers []needle.Header, err error) {
	for candidate := range s.iterateReaders(ctx, sequences[0], sequences[0]) {
		data, err := candidate.readHeaders(ctx, sequences)
		if err != nil {
			continue
		}
		for index := range min(len(data.Bytes)/needle.HeaderSize, len(sequences)) {
			header, err := needle.ParseHeader(data.Bytes[index*needle.HeaderSize:][:needle.HeaderSize], s.options.Salt)
			if err != nil || header.Key != s.getKey(sequences[index]) {
				break
			}
			headers = append(headers, header)
		}
		if data.Release(); len(headers) > 0 {
			return headers, nil
		}
	}
	return nil, s.newMissingError(ctx, "the header of needle "+s.getKey(sequences[0]).String())
}

// ReadAttributes returns the verified attributes of the needle that has header.
func (s *Set) ReadAttributes(ctx context.Context, header needle.Header) (needle.Attributes, error) {
	span, sequence := header.Layout.LocateAttributes(), header.Key.Sequence
	if span.Length == 0 {
		return nil, nil
	}
	for candidate := range s.iterateReaders(ctx, sequence, sequence) {
		table, err := candidate.loadTable(ctx)
		if err != nil || table.locateNeedle(sequence).Length == 0 {
			continue
		}
		data, err := candidate.readRange(ctx, table.locateNeedle(sequence).Offset+int64(span.Offset), span.Length)
		if err != nil {
			continue
		}
		attributes, err := header.Layout.VerifyAttributes(header.Key, bytes.Clone(data.Bytes))
		if data.Release(); err == nil {
			return attributes, nil
		}
	}
	return nil, s.newMissingError(ctx, "the attributes of needle "+header.Key.String())
}

// readHeaders returns the bytes of the headers of a prefix of sequences. A decoding reader returns at most one.
func (r reader) readHeaders(ctx context.Context, sequences []cluster.Sequence) (buffer.Ref, error) {
	table, err := r.loadTable(ctx)
	if err != nil {
		return buffer.Ref{}, err
	}
	var offsets []int64
	for _, sequence := range sequences {
		extent := table.locateNeedle(sequence)
		if extent.Length == 0 {
			break
		}
		offsets = append(offsets, extent.Offset)
	}
	switch {
	case len(offsets) == 0:
		return buffer.Ref{}, nil
	case !r.isDirect():
		return r.readRange(ctx, offsets[0], needle.HeaderSize)
	}
	shard, options := r.inputs[0], r.inputs[0].holder.options
	request := HeadersRequest{Volume: options.Volume, Shard: shard.report.Info.Shard, Offsets: offsets, Priority: options.Priority}
	_, data, err := callHolder(ctx, shard.holder, options.Timeout, ReadShardHeaders, options.Local.ReadShardHeaders, request)
	return data, err
}
