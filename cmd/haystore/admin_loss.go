package main

import (
	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/protocol"
)

func newAcceptLossCommand(flags *adminFlags) *cobra.Command {
	command := newOperationCommand(flags, protocol.OperationAcceptLoss, "Give up a volume's missing objects, so that they raise no alarm")
	command.Long = `Give up a volume's missing objects, and any that only a silent write replica or an unreadable file may hold.

They raise no more alarm and keep answering 503. If an intact copy returns, they are still restored from it. But a file
that cannot be read, or a fragment of a stripe that cannot be decoded, is no longer kept for their sake.

VOLUME is 16 hexadecimal digits or the ID of an object in the volume. The exit code is 1 if anything failed.`
	return waitByDefault(command)
}

// waitByDefault is for an operation that takes only a commit. The audit that follows it must see the result.
func waitByDefault(command *cobra.Command) *cobra.Command {
	wait := command.Flags().Lookup("wait")
	wait.DefValue = "true"
	_ = wait.Value.Set(wait.DefValue) // a valid value
	return command
}
