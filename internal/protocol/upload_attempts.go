package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// ReportAttempt has a gateway link a needle to the object of its slot, in case the sender cannot.
var ReportAttempt = NewNodeMethod[AttemptReport, Empty]("ReportAttempt", AllowNodes)

// AttemptReport describes one append of an upload with an idempotency key, a signed path or tus.
type AttemptReport struct {
	Needle       cluster.NeedleKey `cbor:"Needle"`
	SlotSite     cluster.Site      `cbor:"SlotSite"`
	SlotKey      RegisterKey       `cbor:"SlotKey"`
	SlotLifetime time.Duration     `cbor:"SlotLifetime"`
	// Settled has needles of earlier reports that the sender has acknowledged, linked or discarded.
	Settled []cluster.NeedleKey `cbor:"Settled,omitempty"`
}

// CheckWithdrawal asks a gateway about its upload that stored a needle.
var CheckWithdrawal = NewNodeMethod[cluster.NeedleKey, WithdrawalState]("CheckWithdrawal", AllowNodes)

// WithdrawalState answers CheckWithdrawal.
type WithdrawalState struct {
	// IsWithdrawn is set if the gateway knows that the upload ended without returning the needle's ID.
	IsWithdrawn bool `cbor:"IsWithdrawn"`
}
