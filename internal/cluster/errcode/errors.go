// Package errcode classifies failures. A code survives the transport, so a caller can act on it.
package errcode

import (
	"errors"
	"fmt"
	"strings"
)

// Code classifies the failure of a call. The values are part of the wire format.
type Code uint8

// The codes. Only Deleted says that an object does not exist.
const (
	OK Code = iota
	// Unavailable covers transport failures and every error without a code of its own.
	Unavailable
	Invalid
	Denied
	Overloaded
	Conflict
	NotLeader
	// LinkDown means that the other site did not answer. The outcome of the call is unknown.
	LinkDown
	// Deleted is evidence of a tombstone.
	Deleted
	// NotHeld means that the store has no shard with the needle, so the caller's route may be stale.
	NotHeld
	NoLease
	Corrupt
	NoSpace
	// Busy means that a read would have waited for a disk for longer than its MaxWait, and was not started.
	Busy
	// UpgradePending means that the call needs a cluster version that is not committed yet.
	UpgradePending
	// Hot means that a read with RefuseIfHot was not started.
	Hot
	// SiteFull means that enough stores of a site respond for a new volume, but too few of them have space.
	SiteFull
	// NamesLost means that the name table may lack acknowledged writes.
	NamesLost
	// FencePending means that a replaced site may still serve what the call would change.
	FencePending
	// Retired means that the caller must never serve again, because its site is replaced.
	Retired
)

// Error is a failure whose code survives the transport.
type Error struct {
	Code    Code
	Message string
}

// Errors that the read path returns without allocating.
var (
	ErrDeleted   = &Error{Code: Deleted, Message: "needle is deleted"}
	ErrNotHeld   = &Error{Code: NotHeld, Message: "store has no copy of the needle"}
	ErrNoLease   = &Error{Code: NoLease, Message: "store has no lease for the volume"}
	ErrNotLeader = &Error{Code: NotLeader, Message: "directory member is not the leader"}
	ErrBusy      = &Error{Code: Busy, Message: "disk queue exceeds the read's MaxWait"}
	ErrHot       = &Error{Code: Hot, Message: "needle is hot, and the read has RefuseIfHot"}
	ErrSiteFull  = &Error{Code: SiteFull, Message: "site has no space for a new volume"}
	// ErrWouldBlock is returned only within a process.
	ErrWouldBlock = errors.New("read would block")
)

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Message }

// Is matches any Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// GetCode returns the code of err or of an error that it wraps.
func GetCode(err error) Code {
	if err == nil {
		return OK
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return Unavailable
}

const leaderHintPrefix = "member is not the leader, which is at "

// NewLeaderHint returns a NotLeader error that names the leader's address.
func NewLeaderHint(address string) error {
	return &Error{Code: NotLeader, Message: leaderHintPrefix + address}
}

// GetLeaderHint returns the address of NewLeaderHint, or "" for any other error.
func GetLeaderHint(err error) string {
	if coded, ok := errors.AsType[*Error](err); ok && coded.Code == NotLeader && strings.HasPrefix(coded.Message, leaderHintPrefix) {
		return coded.Message[len(leaderHintPrefix):]
	}
	return ""
}
