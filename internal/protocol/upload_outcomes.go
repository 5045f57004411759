package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// Calls about needles whose IDs may have reached no client. See docs/design/upload-outcomes.md.
var (
	// ReportOutcomes commits a writer's report in its own site.
	ReportOutcomes = NewDirectoryMethod[OutcomeReport, Empty]("ReportOutcomes", AllowLocalNode|LeaderOnly)
	// ListUnsettledWriters returns the processes of the site whose volumes have needles that no report covers.
	// The request has the volumes of the objects whose purge is checked.
	ListUnsettledWriters = NewDirectoryMethod[VolumeIDList, UnsettledWriters]("ListUnsettledWriters", AllowNodes|LeaderOnly)
	// ListGroupLinks returns the members of the groups of metadata.NewGroupKey.
	ListGroupLinks = NewDirectoryMethod[[]cluster.NeedleKey, []metadata.CopyLink]("ListGroupLinks", AllowNodes|LeaderOnly)
	// ListUnreportedNeedles asks a gateway for the needles of its uploads in progress, and of the failed ones that it has yet to report.
	ListUnreportedNeedles = NewNodeMethod[Empty, OutcomeReport]("ListUnreportedNeedles", AllowNodes)
	// FindWinners has a gateway read the needles' idempotency records, or cancel their bindings. The response omits those that are undecided.
	FindWinners = NewNodeMethod[[]metadata.UnacknowledgedNeedle, []metadata.Duplicate]("FindWinners", AllowLocalDirectory)
	// ReplicateLoser has a gateway of the other site commit what the caller's directory did not confirm.
	ReplicateLoser = NewNodeMethod[LosingObject, Empty]("ReplicateLoser", AllowNodes)
)

// LosingObject is an object whose idempotency record has chosen another, or the chain of chunks of a completed upload.
type LosingObject struct {
	// ID is unsigned.
	ID string `cbor:"ID"`
	// Winner, unless nil, has the same content and no link to the object yet.
	Winner *cluster.NeedleKey `cbor:"Winner,omitempty"`
	// Discards has the object's needles if no client can have its ID.
	Discards []cluster.NeedleKey `cbor:"Discards,omitempty"`
}

// ObjectInUse is the ObjectOutcome.State of an ID that an administrator has found in the application.
const ObjectInUse = "in_use"

// MaxOutcomeBatch bounds each list of these calls' requests, and of an OutcomeReport.
const MaxOutcomeBatch = 4096

// OutcomeReport says that each needle below Counts was acknowledged, has lost to a hedge, or is in this or an
// earlier report's Needles.
type OutcomeReport struct {
	Writer  cluster.ProcessID               `cbor:"Writer"`
	Counts  []metadata.SettledCount         `cbor:"Counts,omitempty"`
	Needles []metadata.UnacknowledgedNeedle `cbor:"Needles,omitempty"`
	// Retries has results of metadata.Retry.NewLink. A writer commits them in both sites before it sends the rest.
	Retries []metadata.CopyLink `cbor:"Retries,omitempty" since:"6"`
	// Uncertainty is set by the leader, to the objects of Needles whose effect on the usage is unknown.
	Uncertainty metadata.Usage `cbor:"Uncertainty,omitzero"`
	// TenantUncertainty is Uncertainty by tenant.
	TenantUncertainty []metadata.UsageCounter `cbor:"TenantUncertainty,omitempty" since:"5"`
	// UnsettledUsage sums the writer's acknowledged objects beyond Counts, which an unfinished upload may hold back for days.
	// The leader keeps it in memory.
	UnsettledUsage []UnsettledUsage `cbor:"UnsettledUsage,omitempty" since:"5"`
}

// UnsettledUsage sums a volume's acknowledged objects from the needle Start on.
type UnsettledUsage struct {
	Start    cluster.NeedleKey       `cbor:"Start"`
	Counters []metadata.UsageCounter `cbor:"Counters"`
}

// ListLinks returns the links from the groups to Needles, without those whose IDs are malformed, and Retries.
func (r OutcomeReport) ListLinks() (links []metadata.CopyLink) {
	for _, needle := range r.Needles {
		if id, err := objectid.Parse(needle.ID); err == nil {
			links = append(links, metadata.CopyLink{Object: needle.Origin.GetGroupKey(id.Checksum), CopyID: needle.ID})
		}
	}
	return append(links, r.Retries...)
}

// UnsettledWriters answers ListUnsettledWriters.
type UnsettledWriters struct {
	Writers []cluster.Node `cbor:"Writers"`
	// Blocker, unless empty, describes such a volume whose writer is gone, or one with unrecorded needles beyond its length.
	Blocker         string          `cbor:"Obstacle,omitempty"`
	PossibleRepeats PossibleRepeats `cbor:"PossibleRepeats,omitzero"`
}

// PossibleRepeats has the requested volumes whose objects may repeat an unfinished append. Blocker describes its location.
type PossibleRepeats struct {
	Volumes []cluster.VolumeID `cbor:"Volumes"`
	Blocker string             `cbor:"Obstacle"`
}
