package sitelink

import (
	"cmp"
	"slices"
	"time"
)

// sendQueue holds the messages of one class that have unsent pieces for one session, oldest first.
type sendQueue struct {
	messages []*message
	// nonemptySince is when a message was last added to an empty queue.
	nonemptySince time.Time
	// pausedUntil delays the next attempt to send a message that the relay has refused.
	pausedUntil time.Time
}

func (q *sendQueue) addPieces(m *message, pieces pieceRange, now time.Time) {
	if q.peekMessage() == nil {
		q.nonemptySince = now
	}
	if m.unsent = append(m.unsent, pieces); len(m.unsent) == 1 {
		index, _ := slices.BinarySearchFunc(q.messages, m, func(a, b *message) int { return cmp.Compare(a.serial, b.serial) })
		q.messages = slices.Insert(q.messages, index, m)
	}
}

// peekMessage returns the oldest message that still has to be sent, or nil.
func (q *sendQueue) peekMessage() *message {
	for ; len(q.messages) > 0; q.dropMessage() {
		if q.messages[0].isPending() {
			return q.messages[0]
		}
	}
	return nil
}

func (q *sendQueue) dropMessage() { q.messages[0], q.messages = nil, q.messages[1:] }

// findSendableMessage is peekMessage without the messages of paused streams.
func (q *sendQueue) findSendableMessage(now time.Time) *message {
	q.peekMessage()
	for _, m := range q.messages {
		if m.isPending() && m.stream.sender.isDueLocked(m.stream.pausedUntil, now) {
			return m
		}
	}
	return nil
}

// takePieces removes up to maxCount pieces from m, which is in the queue.
func (q *sendQueue) takePieces(m *message, maxCount int) pieceRange {
	remaining := &m.unsent[0]
	taken := pieceRange{remaining.first, min(remaining.count, maxCount)}
	if remaining.first, remaining.count = remaining.first+taken.count, remaining.count-taken.count; remaining.count == 0 {
		if m.unsent = m.unsent[1:]; len(m.unsent) == 0 {
			copy(q.messages[1:], q.messages[:slices.Index(q.messages, m)])
			q.dropMessage()
		}
	}
	return taken
}

func (q *sendQueue) countBytes() (byteCount int) {
	for _, m := range q.messages {
		for _, pieces := range m.unsent {
			if m.isPending() {
				byteCount += m.layout.getRangeSize(pieces)
			}
		}
	}
	return byteCount
}
