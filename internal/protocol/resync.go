package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// Calls of a resync, in which a rebuilt site copies the volumes that it has never held from the other site.
var (
	// SurveyVolumes describes up to MaxSurveyedVolumes volumes as the called site holds them.
	SurveyVolumes = NewDirectoryMethod[VolumeList, SurveyResponse]("SurveyVolumes", AllowRemoteDirectory|LeaderOnly)
	// RunResyncJob is RunJob within the link budget.
	RunResyncJob = NewNodeMethod[Job, JobResult]("RunResyncJob", RunJob.Flags)
	// AcquireLinkBytes takes the next bytes of the site's link budget.
	AcquireLinkBytes = NewDirectoryMethod[Empty, LinkGrant]("AcquireLinkBytes", AllowLocalNode|LeaderOnly)
	// SetResyncLimits changes the limits that are not nil.
	SetResyncLimits = NewDirectoryMethod[SetResyncLimitsRequest, Empty]("SetResyncLimits", AllowNodes|LeaderOnly)
)

// MaxSurveyedVolumes bounds each list in a survey.
const MaxSurveyedVolumes = 10_000

// SurveyResponse has one element of Volumes for each requested volume.
type SurveyResponse struct {
	Volumes []VolumeSurvey `cbor:"Volumes"`
	// Degraded is a random sample of all the site's volumes that are short of shards.
	Degraded []VolumeRedundancy `cbor:"Degraded"`
}

// VolumeRedundancy is a volume's redundancy in one site.
type VolumeRedundancy struct {
	Volume cluster.VolumeID `cbor:"Volume"`
	// SpareCount is the number of further shards that the volume can lose. It is negative for an unreadable volume.
	SpareCount int  `cbor:"SpareCount"`
	IsDegraded bool `cbor:"IsDegraded,omitempty"`
}

// VolumeSurvey is what a resync needs to know about its source.
type VolumeSurvey struct {
	VolumeRedundancy
	// SizeBytes is the size of one replica, less the measured garbage.
	SizeBytes int64 `cbor:"SizeBytes"`
	// WrittenUnix estimates the time of the last upload.
	WrittenUnix int64 `cbor:"WrittenUnix"`
	IsStriped   bool  `cbor:"IsStriped,omitempty"`
	// IsOpen is set until a store has reported the size.
	IsOpen bool `cbor:"IsOpen,omitempty"`
}

// LinkGrant lets a store read ByteCount bytes across the link, after Delay.
type LinkGrant struct {
	ByteCount int64         `cbor:"ByteCount"`
	Delay     time.Duration `cbor:"Delay"`
}

// ResyncLimits are the operator's settings. Nil selects the default, and so does a LinkBitsPerSecond of zero.
type ResyncLimits struct {
	LinkBitsPerSecond *int64 `cbor:"LinkBitsPerSecond,omitempty" json:"link_bits_per_second,omitempty"`
	// ReserveDays is the number of days of uploads whose space a resync leaves free.
	ReserveDays *int `cbor:"ReserveDays,omitempty" json:"reserve_days,omitempty"`
}

// SetResyncLimitsRequest has the limits to change.
type SetResyncLimitsRequest struct {
	ResyncLimits
	// BaseRevision, unless nil, is a result of GetMaintenanceRevision. The request replaces no later setting.
	BaseRevision *uint64 `cbor:"BaseRevision,omitempty"`
}

// ResyncState says whether a resync starts jobs, or why not.
type ResyncState string

// The states of a resync.
const (
	ResyncPreparing       ResyncState = "preparing"
	ResyncCopying         ResyncState = "copying"
	ResyncWaitingForLink  ResyncState = "waiting for the link"
	ResyncWaitingForSpace ResyncState = "waiting for space"
)

// ResyncStatus describes the volumes that only the other site holds. Its JSON form is a public interface.
type ResyncStatus struct {
	State       ResyncState `cbor:"State" json:"state"`
	VolumeCount int         `cbor:"VolumeCount" json:"volumes"`
	// RemainingBytes is the sum of BytesByAge, and a lower bound while IsCounting is set.
	RemainingBytes int64      `cbor:"RemainingBytes" json:"single_site_bytes"`
	BytesByAge     []AgeGroup `cbor:"BytesByAge" json:"single_site_bytes_by_age"`
	IsCounting     bool       `cbor:"IsCounting" json:"counting"`
	// DegradedCount counts the volumes that are short of shards in the other site too.
	DegradedCount       int   `cbor:"DegradedCount" json:"degraded_volumes"`
	BitsPerSecond       int64 `cbor:"BitsPerSecond" json:"bits_per_second"`
	BudgetBitsPerSecond int64 `cbor:"BudgetBitsPerSecond" json:"budget_bits_per_second"`
	// RemainingSeconds assumes the current rate and enough space. It is nil while nothing is copied.
	RemainingSeconds *float64 `cbor:"RemainingSeconds,omitempty" json:"remaining_seconds,omitempty"`
	// ReserveBytes is the free space that is left to uploads, and LackingBytes the capacity to add for all volumes to fit.
	ReserveBytes int64 `cbor:"ReserveBytes" json:"reserve_bytes"`
	LackingBytes int64 `cbor:"LackingBytes" json:"lacking_bytes"`
	// DaysUntilFull is nil while there are no uploads.
	DaysUntilFull *float64 `cbor:"DaysUntilFull,omitempty" json:"days_until_full,omitempty"`
}

// AgeGroup has the bytes of the volumes that are younger than Age, and belong to no earlier group.
type AgeGroup struct {
	// Age is "day", "week", "month", "year" or "older".
	Age       string `cbor:"Age" json:"age"`
	ByteCount int64  `cbor:"ByteCount" json:"bytes"`
}

// GetRedundancy condenses the description for a survey.
func (s UnderReplicatedVolume) GetRedundancy() VolumeRedundancy {
	return VolumeRedundancy{Volume: s.Volume, SpareCount: s.ReadableCount - s.RequiredCount, IsDegraded: s.ReadableCount < s.NominalCount}
}
