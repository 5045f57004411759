package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

type eventKind string

const (
	kindUpload       eventKind = "upload"
	kindRead         eventKind = "read"
	kindDeleteIntent eventKind = "delete_intent" // synced before the request is sent
	kindDelete       eventKind = "delete"
	kindWindowOpen   eventKind = "window_open"
	kindWindowClose  eventKind = "window_close"
	kindFault        eventKind = "fault"
	kindCrash        eventKind = "crash"     // the event's gateway was killed
	kindDataLoss     eventKind = "data_loss" // the event's gateway lost some of its data_dir
	kindLoad         eventKind = "load"
	kindFailure      eventKind = "failure" // a violation that no request shows, such as a crash
)

// windowKind names a condition that holds between a window_open and a window_close event.
type windowKind string

const (
	windowCut       windowKind = "cut"       // the link is cut in at least one direction
	windowAvailable windowKind = "available" // reads at gateways that are not impaired must succeed
	windowImpaired  windowKind = "impaired"  // the event's gateway is paused, dead or starting
)

// event is one line of a record. Times are Unix nanoseconds.
type event struct {
	Kind    eventKind  `json:"kind"`
	Start   int64      `json:"start"`
	End     int64      `json:"end"`
	Gateway string     `json:"gateway,omitempty"`
	Window  windowKind `json:"window,omitempty"`
	Name    string     `json:"name,omitempty"`
	Detail  string     `json:"detail,omitempty"`

	ID        string            `json:"id,omitempty"`
	IsForged  bool              `json:"forged,omitempty"` // ID was never issued
	Content   *content          `json:"content,omitempty"`
	Method    string            `json:"method,omitempty"`
	Request   map[string]string `json:"request,omitempty"`
	BodyDelay time.Duration     `json:"body_delay,omitempty"` // the client's pause between the header and the body

	Status     int               `json:"status,omitempty"` // 0 if no response header arrived
	Response   map[string]string `json:"response,omitempty"`
	JSON       *responseJSON     `json:"json,omitempty"`
	BodyLength int64             `json:"body_length,omitempty"`
	BodyDigest string            `json:"body_digest,omitempty"`
	Error      string            `json:"error,omitempty"` // transport error, before or within the body

	Load *loadSample `json:"load,omitempty"`
}

// responseJSON is the union of the bodies of a 201 and of an error.
type responseJSON struct {
	ID      string `json:"id,omitempty"`
	Size    int64  `json:"size,omitempty"`
	ETag    string `json:"etag,omitempty"`
	Code    string `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
}

var processStart = time.Now()

// getTime returns Unix nanoseconds that advance with the monotonic clock.
func getTime() int64 { return processStart.UnixNano() + int64(time.Since(processStart)) }

// recorder appends events to a file and passes them to a checker, in one order.
type recorder struct {
	file *os.File

	mutex   sync.Mutex
	checker *checker
}

func createRecorder(path string, checker *checker) (*recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o644)
	return &recorder{file: file, checker: checker}, err
}

// addEvent sets missing times to the present. It panics if the record cannot be written, which voids the audit.
func (r *recorder) addEvent(e event) {
	r.mutex.Lock()
	e.End = cmp.Or(e.End, getTime())
	e.Start = cmp.Or(e.Start, e.End)
	err := json.NewEncoder(r.file).Encode(e)
	r.checker.checkEvent(e)
	r.mutex.Unlock()
	if err != nil {
		panic(err)
	}
}

// openWindow records the start of a window and returns the function that records its end.
func (r *recorder) openWindow(window windowKind, gateway string) func() {
	r.addEvent(event{Kind: kindWindowOpen, Window: window, Gateway: gateway})
	return func() { r.addEvent(event{Kind: kindWindowClose, Window: window, Gateway: gateway}) }
}

// readRecords merges record files by end time. Power loss may tear a file's tail, so undecodable lines are skipped
// unless a delete intent, which was synced together with all lines before it, follows them.
func readRecords(paths []string) ([]event, error) {
	if len(paths) == 0 {
		return nil, errors.New("no record file was given")
	}
	var events []event
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var tornLine error
		for line := range bytes.Lines(data) {
			var e event
			if err := json.Unmarshal(line, &e); err != nil {
				tornLine = err
			} else if tornLine == nil {
				events = append(events, e)
			} else if e.Kind == kindDeleteIntent {
				return nil, fmt.Errorf("%s is corrupt before its last sync: %w", path, tornLine)
			}
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.End, b.End) })
	return events, nil
}
