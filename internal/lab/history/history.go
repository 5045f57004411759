// Package history records what clients send and receive, and checks the record against the store's promises.
//
// It shares no code with the store or its Go client, and never retries behind the record's back. A history file
// has one JSON event per line, so files of several machines can be read together in any order.
package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// formatVersion is in every line of a history file.
const formatVersion = 2

// Kind is the type of an event.
type Kind string

// The kinds of event.
const (
	Upload Kind = "upload"
	// Repeat is an upload with the content, and the idempotency key or signed URL, of an acknowledged one.
	Repeat Kind = "repeat"
	// Ignored is a first attempt with an upload token whose response the client treats as lost.
	Ignored Kind = "ignored"
	Get     Kind = "get"
	Head    Kind = "head"
	// Delete is recorded twice: without a reply before the request is sent, and again when it ends.
	Delete Kind = "delete"
	// Partition is an interval in which the sites could not complete a round trip.
	Partition Kind = "partition"
	// Availability is an interval in which no fault excuses a failed read.
	Availability Kind = "availability"
	// ForgedGet and ForgedDelete are requests for an ID that was never issued.
	ForgedGet    Kind = "forged_get"
	ForgedDelete Kind = "forged_delete"
	// Sign asks for a signed URL.
	Sign Kind = "sign"
	// Forbidden is a request that its token or signed URL does not permit.
	Forbidden Kind = "forbidden"
	// Shutdown, Crash and DataLoss are intervals in which the gateway at URL exited: gracefully, by SIGKILL, or with the
	// loss of data that it had written. A DataLoss with an IdempotencyKey or a Path concerns only that register.
	Shutdown Kind = "shutdown"
	Crash    Kind = "crash"
	DataLoss Kind = "data_loss"
	// ClockStep is an interval in which the wall clock of the gateway at URL was wrong.
	ClockStep Kind = "clock_step"
	// Pause is an interval in which the gateway at URL did not run.
	Pause Kind = "pause"
)

func (k Kind) isExit() bool { return k == Shutdown || k == Crash || k == DataLoss }

// Event is a request with its reply, or an interval that the fault injector declares.
type Event struct {
	Kind  Kind      `json:"kind"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// ExemptURLs lists the gateways that were dead, paused or slowed during an interval.
	ExemptURLs []string `json:"exempt_urls,omitempty"`

	URL string `json:"url,omitempty"`
	ID  string `json:"id,omitempty"`
	// IsBalanced means that URL is a load balancer, which stands for many gateways and has its own error pages.
	IsBalanced bool `json:"balanced,omitempty"`
	// Path, if set, replaces the path of the object or of uploads. It includes the query.
	Path string `json:"path,omitempty"`
	// URLExpiresUnix is the expiry of the signed URL that a request used or, for Sign, got for URLLifetimeSeconds.
	URLExpiresUnix     int64  `json:"url_expires,omitempty"`
	URLLifetimeSeconds int64  `json:"url_ttl,omitempty"`
	IdempotencyKey     string `json:"idempotency_key,omitempty"`
	// Attempt is the header Haystore-Attempt.
	Attempt string `json:"attempt,omitempty"`
	// token, if set, replaces the client's. An empty one is not sent.
	token *string
	// ExpectedStatus is the answer that a Forbidden request must get.
	ExpectedStatus int `json:"expected_status,omitempty"`
	// Content is what an upload sent.
	Content Content `json:"content,omitzero"`
	// FirstID is the ID of the upload that a Repeat repeats.
	FirstID string `json:"first_id,omitempty"`
	// ExpiresUnix is the expiry that an upload was given, or zero.
	ExpiresUnix int64 `json:"expires,omitempty"`
	// Range is what a read asked for, or zero for the whole object.
	Range Range `json:"range,omitzero"`
	// IsConditional marks a read with the upload's ETag in If-None-Match.
	IsConditional bool `json:"conditional,omitempty"`
	// Headers are further request headers, and Extension follows the ID in the path.
	Headers   map[string]string `json:"headers,omitempty"`
	Extension string            `json:"extension,omitempty"`
	// BodyDelay is the client's pause between the header and the body of the reply. Closing resumeBody ends it early.
	BodyDelay  time.Duration `json:"body_delay,omitempty"`
	resumeBody <-chan struct{}
	// IsAudit marks the last attempt of an audit, for which a retryable error is not enough.
	IsAudit bool  `json:"audit,omitempty"`
	Reply   Reply `json:"reply,omitzero"`
}

// Range is a nonempty range of an object's bytes.
type Range struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

// Reply is what a client received.
type Reply struct {
	// Status is zero if no response arrived.
	Status int `json:"status,omitempty"`
	// TransportError is set if the response or its body did not arrive in full.
	TransportError string `json:"transport_error,omitempty"`
	// IsTimeout means that the client ended the request.
	IsTimeout bool `json:"timeout,omitempty"`
	// Message is the body of a response that holds no object.
	Message        string `json:"message,omitempty"`
	ETag           string `json:"etag,omitempty"`
	ContentType    string `json:"content_type,omitempty"`
	ContentRange   string `json:"content_range,omitempty"`
	ContentLength  int64  `json:"content_length,omitempty"`
	CacheControl   string `json:"cache_control,omitempty"`
	RetryAfter     string `json:"retry_after,omitempty"`
	Location       string `json:"location,omitempty"`
	TypeOptions    string `json:"type_options,omitempty"`
	SecurityPolicy string `json:"security_policy,omitempty"`
	UploadToken    string `json:"upload_token,omitempty"`
	// BodyBytes and Digest describe the body that a read received, or that an acknowledged upload sent.
	BodyBytes int64  `json:"body_bytes,omitempty"`
	Digest    uint64 `json:"digest,omitempty"`
	// Checksum is the CRC32C of the body that an acknowledged upload sent.
	Checksum uint32 `json:"checksum,omitempty"`
}

func (e Event) String() string {
	return fmt.Sprintf("%s %s at %s, started %s, took %s: status %d %s%s", e.Kind, e.ID, e.URL+e.Path,
		e.Start.Format("15:04:05.000"), e.End.Sub(e.Start).Round(time.Millisecond), e.Reply.Status, e.Reply.Message, e.Reply.TransportError)
}

type versionedEvent struct {
	Version int `json:"version"`
	Event
}

// Recorder collects events. It is safe for concurrent use, and its zero value keeps them in memory only.
type Recorder struct {
	// File, if set, receives each event at once.
	File *os.File

	mutex  sync.Mutex
	events []Event
	err    error
}

// Record appends an event. GetEvents reports a failure to write it.
func (r *Recorder) Record(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = append(r.events, event)
	if r.File != nil && r.err == nil {
		r.err = json.NewEncoder(r.File).Encode(versionedEvent{formatVersion, event})
	}
}

// syncFile makes the events so far survive a power loss.
func (r *Recorder) syncFile() error {
	r.mutex.Lock()
	err := r.err
	r.mutex.Unlock()
	if r.File == nil || err != nil {
		return err
	}
	return r.File.Sync()
}

// GetEvents returns the events so far.
func (r *Recorder) GetEvents() ([]Event, error) {
	if err := r.syncFile(); err != nil {
		return nil, fmt.Errorf("write history: %w", err)
	}
	return r.getSnapshot(), nil
}

func (r *Recorder) getSnapshot() []Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.events)
}

// LoadFiles merges history files. It ignores a last line without a newline, which a crash of the recorder leaves,
// and everything from a line with zero bytes on, which a power loss leaves after the last sync.
func LoadFiles(paths ...string) ([]Event, error) {
	var events []Event
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("read history: %w", err)
		}
		events, err = appendEvents(events, bufio.NewReader(file))
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
	}
	slices.SortStableFunc(events, func(left, right Event) int { return left.Start.Compare(right.Start) })
	return events, nil
}

func appendEvents(events []Event, reader *bufio.Reader) ([]Event, error) {
	tornLineNumber := 0
	for lineNumber := 1; ; lineNumber++ {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return events, nil
		}
		if err == nil && bytes.IndexByte(line, 0) >= 0 {
			tornLineNumber = lineNumber
			continue
		}
		var decoded versionedEvent
		if err == nil {
			err = json.Unmarshal(line, &decoded)
		}
		if err == nil && decoded.Version != formatVersion {
			err = fmt.Errorf("format version is %d, expected %d", decoded.Version, formatVersion)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if tornLineNumber == 0 {
			events = append(events, decoded.Event)
		} else if decoded.Kind == Delete {
			return nil, fmt.Errorf("line %d is corrupt, although a later delete was synced", tornLineNumber)
		}
	}
}

// SummarizeEvents counts the requests by kind and status, which shows whether a passing history was a real test.
func SummarizeEvents(events []Event) string {
	counts := map[string]int{}
	for _, event := range events {
		if event.Reply.TransportError != "" {
			counts[fmt.Sprint(event.Kind, " broken")]++
		} else if event.Reply.Status != 0 {
			counts[fmt.Sprint(event.Kind, " ", event.Reply.Status)]++
		}
	}
	var entries []string
	for outcome, count := range counts {
		entries = append(entries, fmt.Sprint(outcome, ": ", count))
	}
	slices.Sort(entries)
	return strings.Join(entries, ", ")
}
