package errcode

import (
	"errors"
	"time"
)

// BusyError is ErrBusy with the latency that the read would have had.
type BusyError time.Duration

func (e BusyError) Error() string {
	return "disk would take " + time.Duration(e).Round(time.Millisecond).String()
}
func (BusyError) Unwrap() error { return ErrBusy }

// GetExpectedLatency returns the value of a BusyError in err, or zero.
func GetExpectedLatency(err error) time.Duration {
	busy, _ := errors.AsType[BusyError](err)
	return time.Duration(busy)
}
