package sitelink

import (
	"math"
	"time"
)

// A frame's round trip includes the time for which it and its reply wait for the CPU of either end. That is no queue of
// the link, and a smaller window would not shorten it. See journal/decisions/gateway/early-refusal.md.

const (
	// hostDelayStreamID is that of no stream. Its status is the delay of the next reply's frame at the receiver.
	hostDelayStreamID = 0
	hostDelayUnit     = 2 * time.Millisecond
	// kernelTick is the error of socket.SendState.InputAge.
	kernelTick = 4 * time.Millisecond
)

// getInputDelay returns for how long input of that age has at least waited in its socket.
func getInputDelay(inputAge time.Duration) time.Duration { return max(inputAge-kernelTick, 0) }

// encodeHostDelay returns nil for a delay below hostDelayUnit.
func encodeHostDelay(delay time.Duration) []byte {
	if delay < hostDelayUnit {
		return nil
	}
	return encodeStatus(hostDelayStreamID, []byte{byte(min(delay/hostDelayUnit, math.MaxUint8))})
}

func parseHostDelay(status []byte) time.Duration {
	if len(status) == 0 {
		return 0
	}
	return time.Duration(status[0]) * hostDelayUnit
}
