package protocol

import "github.com/mipic/haystore/internal/cluster"

// CheckWithdrawal asks a gateway about its upload that stored a needle.
var CheckWithdrawal = NewNodeMethod[cluster.NeedleKey, WithdrawalState]("CheckWithdrawal", AllowNodes)

// WithdrawalState answers CheckWithdrawal.
type WithdrawalState struct {
	// IsWithdrawn is set if the gateway knows that the upload ended without returning the needle's ID.
	IsWithdrawn bool `cbor:"IsWithdrawn"`
}
