package history

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"
)

// ListedObject is a row of "haystore admin list".
type ListedObject struct {
	ID   string
	Size int64
	// UploadedAt is truncated to seconds.
	UploadedAt time.Time
}

// ParseListing reads the output of "haystore admin list".
func ParseListing(input io.Reader) (listed []ListedObject, err error) {
	reader := csv.NewReader(input)
	rows, err := reader.ReadAll()
	if err != nil {
		return nil, fmt.Errorf("parse listing: %w", err)
	}
	if len(rows) == 0 || len(rows[0]) < 3 {
		return nil, errors.New("listing has no header row")
	}
	for _, row := range rows[1:] {
		size, sizeErr := strconv.ParseInt(row[1], 10, 64)
		uploadedAt, timeErr := time.Parse(time.RFC3339, row[2])
		if err := errors.Join(sizeErr, timeErr); err != nil {
			return nil, fmt.Errorf("parse listed row %q: %w", row, err)
		}
		listed = append(listed, ListedObject{row[0], size, uploadedAt})
	}
	return listed, nil
}

// CheckListing compares a listing, taken while no request was in progress, with the history. It also returns the
// orphans: the listed objects whose ID no client received.
func CheckListing(events []Event, listed []ListedObject) (orphans []ListedObject, violations []Violation) {
	objects, _ := indexObjects(events)
	c, isListed := checker{}, map[string]bool{}
	for _, event := range events {
		if event.Kind.isExit() || event.Kind == Pause && event.End.Sub(event.Start) >= minOrphaningPause {
			c.exits = append(c.exits, event)
		} else if event.Kind == ClockStep {
			c.intervals = append(c.intervals, event)
		}
	}
	for _, row := range listed {
		if isListed[row.ID] = true; objects[row.ID] != nil {
			continue
		}
		orphans = append(orphans, row)
		if !slices.ContainsFunc(events, func(event Event) bool { return c.mayHaveLeftOrphan(event, row) }) {
			c.report(Protocol, Event{ID: row.ID, Start: row.UploadedAt, End: row.UploadedAt}, "no lost reply, crash or data loss explains an orphan of %d bytes", row.Size)
		}
	}
	for id, target := range objects {
		if target.deleteStart.IsZero() && target.upload.ExpiresUnix == 0 && !isListed[id] {
			c.report(Protocol, target.upload, "live object is not listed")
		} else if !target.deleteEnd.IsZero() && isListed[id] {
			c.report(DeleteFinality, target.upload, "deleted object is listed")
		}
	}
	return orphans, c.violations
}

// orphanWindows is the time after an upload within which each kind of exit may discard the queued tombstone of a
// duplicate. The queue is written to a file at once, but no tombstone commits during an outage.
var orphanWindows = map[Kind]time.Duration{Crash: time.Second, Pause: time.Second, DataLoss: 2 * time.Minute}

// minOrphaningPause is the shortest pause that a gateway may take for a snapshot of its memory.
const minOrphaningPause = 2500 * time.Millisecond

func (c *checker) mayHaveLeftOrphan(upload Event, orphan ListedObject) bool {
	if upload.Kind != Upload || upload.Content.Size != orphan.Size {
		return false
	}
	overlapsUpload := func(fault Event) bool {
		return fault.Kind != Shutdown && fault.URL == upload.URL && !fault.End.Before(upload.Start) && !fault.Start.After(upload.End.Add(orphanWindows[fault.Kind]))
	}
	isSameTime := !orphan.UploadedAt.Add(time.Second).Before(upload.Start) && !orphan.UploadedAt.After(upload.End)
	return (isSameTime || slices.ContainsFunc(c.intervals, overlapsUpload)) &&
		(upload.Reply.TransportError != "" || slices.ContainsFunc(c.exits, overlapsUpload))
}
