package history

import (
	"time"
)

// object is what a history says about one ID.
type object struct {
	upload Event
	// deleteStart is when the first delete was sent, and deleteEnd when one was first acknowledged.
	deleteStart, deleteEnd time.Time
	// deleteURL is the gateway that acknowledged at deleteEnd.
	deleteURL string
}

// indexObjects returns the acknowledged uploads by ID, and the uploads that were given an ID already in use.
func indexObjects(events []Event) (objects map[string]*object, duplicates []Event) {
	objects = map[string]*object{}
	for _, event := range events {
		if event.Kind != Upload || !event.IsAcknowledged() {
			continue
		}
		if known := objects[event.ID]; known == nil {
			objects[event.ID] = &object{upload: event}
		} else if known.upload.Content != event.Content || !known.upload.Start.Equal(event.Start) {
			duplicates = append(duplicates, event)
		}
	}
	for _, event := range events {
		if target := objects[event.ID]; target != nil && event.Kind == Delete {
			target.deleteStart = getEarlier(target.deleteStart, event.Start)
			if event.IsAcknowledged() && getEarlier(target.deleteEnd, event.End).Equal(event.End) {
				target.deleteEnd, target.deleteURL = event.End, event.URL
			}
		}
	}
	return objects, duplicates
}

// getEarlier treats a zero current as never.
func getEarlier(current, candidate time.Time) time.Time {
	if current.IsZero() || candidate.Before(current) {
		return candidate
	}
	return current
}

// SplitUploads returns the acknowledged uploads that neither expire nor were ever sent a delete, and the others.
func SplitUploads(events []Event) (live, deleted []Event) {
	objects, _ := indexObjects(events)
	for _, event := range events {
		switch {
		case event.Kind != Upload || !event.IsAcknowledged():
		case objects[event.ID].deleteStart.IsZero() && event.ExpiresUnix == 0:
			live = append(live, event)
		default:
			deleted = append(deleted, event)
		}
	}
	return live, deleted
}

// ListDeleted returns the uploads whose delete was acknowledged, and the time of the last acknowledgement.
func ListDeleted(events []Event) (uploads []Event, lastDeletedAt time.Time) {
	objects, _ := indexObjects(events)
	for _, target := range objects {
		if !target.deleteEnd.IsZero() {
			uploads = append(uploads, target.upload)
		}
		if target.deleteEnd.After(lastDeletedAt) {
			lastDeletedAt = target.deleteEnd
		}
	}
	return uploads, lastDeletedAt
}
