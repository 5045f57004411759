package main

import (
	"bytes"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/history"
)

// liveObject is an acknowledged upload for which no delete has been sent. One with an expiry counts only under
// expiryClockStepKind, and until that expiry.
type liveObject struct {
	upload history.Event
	// needles includes the parts of a large object.
	needles []cluster.NeedleKey
}

// liveObjects reflects the first eventCount events of the history.
type liveObjects struct {
	objects    []*liveObject
	eventCount int
}

func (s *simulation) listLiveObjects() []*liveObject {
	for events := s.getEvents(); s.live.eventCount < len(events); {
		event := events[s.live.eventCount]
		if s.live.eventCount++; event.Kind == history.Delete {
			s.live.objects = slices.DeleteFunc(s.live.objects, func(object *liveObject) bool { return object.upload.ID == event.ID })
		} else if event.IsAcknowledged() && (event.ExpiresUnix == 0 || hasExpiryClockSteps(s.kinds)) {
			s.live.objects = append(s.live.objects, &liveObject{event, s.listObjectNeedles(event.ID)})
		}
	}
	s.live.objects = slices.DeleteFunc(s.live.objects, func(object *liveObject) bool {
		return object.upload.ExpiresUnix != 0 && object.upload.ExpiresUnix <= s.getTrueTime().Unix()
	})
	return s.live.objects
}

// listLiveUploads omits the objects with an expiry.
func (s *simulation) listLiveUploads() (uploads []history.Event) {
	for _, object := range s.listLiveObjects() {
		if object.upload.ExpiresUnix == 0 {
			uploads = append(uploads, object.upload)
		}
	}
	return uploads
}

func (s *simulation) listLiveNeedles() map[cluster.VolumeID][]cluster.Sequence {
	needles := map[cluster.VolumeID][]cluster.Sequence{}
	for _, object := range s.listLiveObjects() {
		for _, key := range object.needles {
			needles[key.Volume] = append(needles[key.Volume], key.Sequence)
		}
	}
	return needles
}

// listObjectNeedles finds a manifest intact, because each fault lists the live needles before it destroys any.
func (s *simulation) listObjectNeedles(idText string) []cluster.NeedleKey {
	id, err := objectid.Parse(idText)
	if s.requireNoError(err); !id.IsManifest {
		return []cluster.NeedleKey{id.Needle}
	}
	for _, h := range s.listShards(id.Needle.Volume) {
		if parts := h.listNamedParts(id); parts != nil {
			return append(parts, id.Needle)
		}
	}
	s.failf("no disk has the manifest of %s", idText)
	return nil
}

// listNamedParts returns nil unless the shard has the manifest of id intact.
func (s shard) listNamedParts(id objectid.ID) (parts []cluster.NeedleKey) {
	opened, err := s.disk.openShard(volume.Name{Volume: s.Volume, Shard: s.Shard})
	if err != nil {
		return nil
	}
	defer opened.Close()
	readRecord := func(length int) []byte {
		record, _ := opened.ReadNeedle(id.Needle.Sequence, 0, length) // empty after an error
		defer record.Release()
		return bytes.Clone(record.Bytes)
	}
	if !slices.Contains(s.intactNeedles, id.Needle.Sequence) {
		return nil
	}
	header, _ := needle.ParseHeader(readRecord(needle.HeaderSize), s.Salt) // the scan has verified the record
	record := readRecord(header.Layout.GetUnpaddedLength())
	pieces, _, _ := header.Layout.VerifyContent(id.Needle, needle.Span{Length: header.Layout.ContentLength}, record[needle.HeaderSize:], nil)
	decoded, _ := manifest.Decode(bytes.Join(pieces, nil), header.ObjectSize, header.ObjectChecksum)
	for _, part := range decoded.Parts {
		parts = append(parts, part.Needle)
	}
	return parts
}
