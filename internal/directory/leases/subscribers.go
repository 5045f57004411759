package leases

import (
	"iter"

	"github.com/mipic/haystore/internal/cluster"
)

// pageBits makes a page 4 KiB. Volume counters are dense, so pages are full.
const pageBits = 10

// subscriberIndex maps volumes to session slots. It holds millions of subscriptions in 8 bytes each, plus 4 for each
// volume, in memory that is neither rehashed nor scanned by the garbage collector.
type subscriberIndex struct {
	// heads holds the first link of each volume's list, by volume ID >> pageBits. Link zero ends a list.
	heads    map[cluster.VolumeID]*[1 << pageBits]uint32
	links    []link
	freeLink uint32
	// volumeCount counts the volumes that have a subscriber.
	volumeCount int
}

type link struct {
	slot, next uint32
}

func newSubscriberIndex() subscriberIndex {
	return subscriberIndex{heads: map[cluster.VolumeID]*[1 << pageBits]uint32{}, links: make([]link, 1)}
}

// findHead returns nil for a volume without a page.
func (x *subscriberIndex) findHead(volume cluster.VolumeID) *uint32 {
	if page := x.heads[volume>>pageBits]; page != nil {
		return &page[volume%(1<<pageBits)]
	}
	return nil
}

func (x *subscriberIndex) listSlots(volume cluster.VolumeID) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for at := x.findHead(volume); at != nil && *at != 0 && yield(x.links[*at].slot); {
			at = &x.links[*at].next
		}
	}
}

// findReference returns the head or next field that refers to a subscription, or nil.
func (x *subscriberIndex) findReference(volume cluster.VolumeID, slot uint32) *uint32 {
	for at := x.findHead(volume); at != nil && *at != 0; at = &x.links[*at].next {
		if x.links[*at].slot == slot {
			return at
		}
	}
	return nil
}

// addSubscriber reports whether the subscription is new.
func (x *subscriberIndex) addSubscriber(volume cluster.VolumeID, slot uint32) bool {
	if x.findReference(volume, slot) != nil {
		return false
	}
	if x.findHead(volume) == nil {
		x.heads[volume>>pageBits] = new([1 << pageBits]uint32)
	}
	if x.freeLink == 0 {
		x.freeLink, x.links = uint32(len(x.links)), append(x.links, link{})
	}
	head, added := x.findHead(volume), x.freeLink
	if *head == 0 {
		x.volumeCount++
	}
	x.freeLink = x.links[added].next
	x.links[added], *head = link{slot: slot, next: *head}, added
	return true
}

func (x *subscriberIndex) removeSubscriber(volume cluster.VolumeID, slot uint32) {
	at := x.findReference(volume, slot)
	if at == nil {
		return
	}
	removed := *at
	*at = x.links[removed].next
	x.links[removed].next, x.freeLink = x.freeLink, removed
	if *x.findHead(volume) == 0 {
		x.volumeCount--
	}
}
