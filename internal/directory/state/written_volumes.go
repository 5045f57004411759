package state

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// volumeTimes is the part of a Volume that says when it took appends. It decodes much faster than the whole.
type volumeTimes struct {
	Volume struct {
		CreatedUnix int64 `cbor:"CreatedUnix"`
	} `cbor:"Volume"`
	Sealed     bool                     `cbor:"Sealed"`
	SealedUnix int64                    `cbor:"SealedUnix"`
	Empty      bool                     `cbor:"Empty"`
	Unanswered metadata.WriteReplicaSet `cbor:"Unanswered"`
}

// ListWrittenVolumeIDs returns up to limit volumes from start on that were open during period and are not known to be empty.
// It reads at most scanLimit records.
func (v View) ListWrittenVolumeIDs(period protocol.Period, start cluster.VolumeID, limit, scanLimit int) (ids []cluster.VolumeID, end protocol.PageEnd, err error) {
	meta, err := v.GetMeta()
	if err != nil {
		return nil, end, err
	}
	err = scanRecords(v, makeKey(prefixVolume, uint64(start)), func(key []byte, times volumeTimes) bool {
		id := cluster.VolumeID(getKeyPart(key, 0))
		if scanLimit--; scanLimit < 0 || len(ids) == limit {
			end = protocol.PageEnd{Next: id, More: true}
		} else if (!times.Empty || times.Unanswered != 0) && times.Volume.CreatedUnix <= period.EndUnix && (!times.Sealed || meta.CorrectBackdating(times.SealedUnix) >= period.StartUnix) {
			ids = append(ids, id)
		}
		return !end.More
	})
	return ids, end, err
}
