package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// checkPurge searches every file of every node for the first eight bytes of each object that expires, or whose
// delete was acknowledged.
func (s *simulation) checkPurge() error {
	uploads, deletedIDs := map[string]history.Event{}, map[uint64]string{}
	// filter spares most offsets the lookup in deletedIDs.
	var filter [1 << 16]bool
	s.markRepeatedUploads()
	for _, event := range s.getEvents() {
		var prefix [8]byte
		if event.Kind == history.Upload {
			uploads[event.ID] = event
		}
		if event.IsAcknowledged() && (event.Kind == history.Delete || event.ExpiresUnix != 0) {
			_, _ = io.ReadFull(uploads[event.ID].Content.NewReader(0, int64(len(prefix))), prefix[:]) // the reader cannot fail
			value := binary.LittleEndian.Uint64(prefix[:])
			deletedIDs[value], filter[uint16(value)] = event.ID, true
		}
	}
	return s.checkFiles(func(_ *machine, mounted *disk, path string) error {
		if path == cacheKeysPath {
			cached := mounted.listCachedNeedles()
			for _, text := range deletedIDs {
				if id, _ := objectid.Parse(text); slices.Contains(cached, id.Needle) {
					return fmt.Errorf("deleted or expired object %s is in the flash cache", text)
				}
			}
		}
		content, err := vfs.ReadFile(mounted.files, path)
		for ; len(content) >= 8; content = content[1:] {
			if value := binary.LittleEndian.Uint64(content); filter[uint16(value)] && value != 0 && deletedIDs[value] != "" && !s.mayBeDuplicate(uploads[deletedIDs[value]], path) {
				return fmt.Errorf("deleted or expired object %s is not erased", deletedIDs[value])
			}
		}
		return err
	})
}

// mayBeDuplicate reports whether the object's own needle is erased, and path is a shard that may hold its content again,
// from a second request.
func (s *simulation) mayBeDuplicate(upload history.Event, path string) bool {
	id, shards := s.findShards(upload.ID)
	_, isShard := findVolume(path)
	return isShard && !slices.ContainsFunc(shards, func(h shard) bool { return slices.Contains(h.intactNeedles, id.Needle.Sequence) }) && s.copiedIDs[upload.ID]
}

func (s *simulation) mayHaveLostDuplicates(gatewayURL string) bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.getURL() == gatewayURL && (m.hadPowerLoss || m.hadDataDirectoryFault) })
}

// markRepeatedUploads adds to copiedIDs the objects whose content was also sent in a request that had another outcome,
// or to a gateway that may have lost its record of the duplicate.
func (s *simulation) markRepeatedUploads() {
	firstIDs := map[history.Content]string{}
	for _, event := range s.getEvents() {
		if event.Kind == history.Ignored && event.ID != "" { // its retry adopts it, or the operator deletes it
			continue
		}
		if firstID, wasSent := firstIDs[event.Content]; !wasSent {
			firstIDs[event.Content] = event.ID
		} else if (firstID != event.ID || s.mayHaveLostDuplicates(event.URL)) && event.Content != (history.Content{}) {
			s.copiedIDs[firstID], s.copiedIDs[event.ID] = true, true
		}
	}
}
