package outcomes

import (
	"context"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// commitVersion3Report commits only the links of a report, which cluster version 3 can store.
func (r *Recorder) commitVersion3Report(ctx context.Context, report protocol.OutcomeReport) (err error) {
	if links := report.ListLinks(); len(links) > 0 {
		_, err = r.State.Propose(ctx, state.DeleteNeedles{CopyLinks: links})
	}
	return err
}
