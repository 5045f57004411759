package register

import "time"

// version2NoticeLifetime outlasts the election of a directory leader, which then learns of the keys anew.
const version2NoticeLifetime = time.Minute

// MayHaveVersion2Keys reports whether a live idempotency key may be outside its home site, since cluster version 2
// kept each key in its gateway's site.
func (t *Table) MayHaveVersion2Keys() bool {
	noticedAt := t.version2NoticedAt.Load()
	return t.hasRunVersion2Recently() || noticedAt != nil && time.Since(*noticedAt) < version2NoticeLifetime
}

func (t *Table) hasRunVersion2Recently() bool {
	lastUnix := t.version2Unix.Load()
	return lastUnix != 0 && t.getUnixTime()-lastUnix <= int64(KeyLifetime/time.Second)
}

// recordVersion2 logs that cluster version 2 is still committed.
func (t *Table) recordVersion2() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.version2Unix.Store(t.getUnixTime())
	t.log.addRecords(t.appendVersion2Time(nil))
}

func (t *Table) appendVersion2Time(encoded []byte) []byte {
	if !t.hasRunVersion2Recently() {
		return encoded
	}
	return appendExtension(encoded, kindVersion2Time, nil, uint64(t.version2Unix.Load()))
}
