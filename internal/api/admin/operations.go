package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/protocol"
)

// OperationProgress is a seal, conversion, compaction, scrub, acceptance of a loss, or drain in one site.
type OperationProgress struct {
	Name string `json:"name"`
	// State is one of operationStates.
	State      string  `json:"state"`
	AgeSeconds float64 `json:"age_seconds"`
	Done       int     `json:"done"`
	Total      int     `json:"total"`
	Unit       string  `json:"unit"`
	// Problem explains the first volume or store that failed or was skipped.
	Problem string `json:"problem,omitempty"`
}

// operationStates has the order in which operations are listed.
var operationStates = []string{"running", "failed", "cancelled", "skipped", "done"}

func convertOperations(operations []protocol.Operation) []OperationProgress {
	units := map[protocol.OperationKind]string{protocol.OperationDrain: "shards", protocol.OperationScrub: "stores"}
	converted := []OperationProgress{}
	for _, o := range operations {
		progress := OperationProgress{
			Name: fmt.Sprintf("%s %s", o.Kind, cmp.Or(o.Subject, "--all")), State: getOperationState(o), AgeSeconds: o.Age.Seconds(),
			Done: o.DoneCount, Total: o.TotalCount, Unit: cmp.Or(units[o.Kind], "volumes"),
		}
		if len(o.Problems) > 0 {
			progress.Problem = o.Problems[0]
		}
		converted = append(converted, progress)
	}
	slices.SortFunc(converted, func(left, right OperationProgress) int {
		return cmp.Or(cmp.Compare(slices.Index(operationStates, left.State), slices.Index(operationStates, right.State)),
			cmp.Compare(left.AgeSeconds, right.AgeSeconds), cmp.Compare(left.Name, right.Name))
	})
	return converted
}

func getOperationState(o protocol.Operation) string {
	switch {
	case !o.Finished:
		return "running"
	case o.FailedCount > 0:
		return "failed"
	case o.Cancelled:
		return "cancelled"
	case o.SkippedCount > 0:
		return "skipped"
	}
	return "done"
}
