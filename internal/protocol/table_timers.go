package protocol

// TakeDueTimers returns timers that are due by a time in Unix milliseconds, for the caller to replace or clear. It needs
// cluster version 6. docs/design/lifecycle.md explains it.
var TakeDueTimers = NewDirectoryMethod[DueTimerQuery, []DueTimer]("TakeDueTimers", AllowLocalNode|LeaderOnly)

// The first bytes of the keys of rows that concern timers.
const (
	// TimerRowPrefix precedes the key of a row that has a timer. The value is the due time.
	TimerRowPrefix = 'T'
	// TimerQueuePrefix precedes the home site, the due time and that key.
	TimerQueuePrefix = 'Q'
	// SweepRowPrefix starts the keys of the rows that hold the progress of a lifecycle sweep.
	SweepRowPrefix = 'S'
)

// RowTimer replaces the timer of the row with Key. Any write of a row without a RowTimer clears its timer.
type RowTimer struct {
	Key []byte `cbor:"Key"`
	// DueUnixMilli is zero for no timer.
	DueUnixMilli uint64 `cbor:"DueUnixMilli,omitempty"`
	// TakenUnixMilli is that of a DueTimer. It removes an entry of the queue that an incomplete restore has left.
	TakenUnixMilli uint64 `cbor:"TakenUnixMilli,omitempty"`
}

// DueTimerQuery selects the timers up to UnixMilli in the range that has Key.
type DueTimerQuery struct {
	Key       []byte `cbor:"Key,omitempty"`
	UnixMilli uint64 `cbor:"UnixMilli"`
}

// DueTimer has the current row, without its ObjectIDs. Its Version is zero if it is absent.
type DueTimer struct {
	DueUnixMilli uint64 `cbor:"DueUnixMilli"`
	// OwnerKey is the TableWrite.Key of the row's writes.
	OwnerKey []byte   `cbor:"OwnerKey"`
	Row      TableRow `cbor:"Row"`
}
