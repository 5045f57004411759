package planner

import (
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// A job cannot tell that a needle is lost while a holder is silent. So that no repair waits for a lost machine, these
// numbers of consecutive failures count as the same finding.
const (
	// maxShardFailures makes a repair copy what exists.
	maxShardFailures = 3
	// maxRebuildFailures makes a stripe be rewritten, which needs no deleted needle.
	maxRebuildFailures = 5
)

// History is what the leader has learned about a volume since its last successful job. Losing it costs only time.
type History struct {
	FailureCount int
	// NoSpaceCount counts the jobs that a target refused for lack of space. They say nothing about the sources.
	NoSpaceCount int
	// CannotRebuild is set once RebuildFragments has found too few intact bytes, and LacksSource once another job has.
	CannotRebuild, LacksSource bool
	// HasFoundMissing is set if a store has read one of the missing needles from some shard of either site.
	HasFoundMissing bool
	// HasStrandedTrash asks for a rewrite that copies the trash for which a surplus shard is kept.
	HasStrandedTrash bool
	// CannotPatch asks for a rewrite, because purges in place keep failing.
	CannotPatch bool
}

// RecordFailure takes the error code of a failed job.
func (h *History) RecordFailure(job *Job, code errcode.Code) {
	if code == errcode.NoSpace {
		h.NoSpaceCount++
		return
	}
	h.FailureCount++
	if job.Kind == metadata.RebuildFragments {
		h.CannotRebuild = code == errcode.Corrupt || h.FailureCount >= maxRebuildFailures
	} else if code == errcode.Corrupt || job.Purpose.RestoresRedundancy() && h.FailureCount >= maxShardFailures {
		h.LacksSource = true
	}
}
