package jobs

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
)

const originBatchSize = 64

// listUsedRegisters serves protocol.ListUsedRegisters.
func (r *Runner) listUsedRegisters(ctx context.Context, request protocol.UsedRegistersRequest) (protocol.UsedRegisters, error) {
	volume, unacknowledged := request.Volume.Volume, request.Volume.Unacknowledged.ToBitmap()
	sources := r.sources.OpenSet(source.Options{Volume: volume.ID, Salt: volume.Salt, Priority: metadata.PriorityRepair, Holders: request.Holders})
	response := protocol.UsedRegisters{NextEnd: request.End}
	for start := time.Now(); response.NextEnd > 0 && time.Since(start) < source.HeaderPageDuration; {
		var sequences []cluster.Sequence
		end := response.NextEnd
		response.NextEnd -= min(end, originBatchSize)
		for sequence := response.NextEnd; sequence < end; sequence++ {
			if !unacknowledged.Contains(uint32(sequence)) {
				sequences = append(sequences, sequence)
			}
		}
		origins, err := readOrigins(ctx, sources, sequences)
		if errcode.GetCode(err) == errcode.Corrupt {
			return protocol.UsedRegisters{IsIncomplete: true}, nil
		} else if err != nil {
			return response, err
		}
		for _, origin := range origins {
			if origin.StoredUnix != 0 && int64(origin.StoredUnix) < request.SinceUnix {
				response.NextEnd = 0
			}
			if origin.Key != (protocol.RegisterKey{}) && origin.Site == request.Site && origin.ChunkOwner == 0 {
				response.Prefixes = append(response.Prefixes, protocol.GetRegisterPrefix(origin.Key))
			}
		}
	}
	return response, nil
}

func readOrigins(ctx context.Context, sources *source.Set, sequences []cluster.Sequence) (origins []metadata.UploadOrigin, _ error) {
	for len(origins) < len(sequences) {
		headers, err := sources.ReadHeaders(ctx, sequences[len(origins):])
		if err != nil {
			return nil, err
		}
		for _, header := range headers {
			attributes, err := sources.ReadAttributes(ctx, header)
			if err != nil {
				return nil, err
			}
			origins = append(origins, metadata.DecodeUploadOrigin(attributes.FindValue(needle.AttributeUploadOrigin)))
		}
	}
	return origins, nil
}
