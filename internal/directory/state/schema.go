package state

import (
	"reflect"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// CommandTypes maps the kind that a log entry names to its Command. A kind is part of the stored format and never
// changes, even if its type is renamed.
var CommandTypes = map[string]reflect.Type{
	"AbandonDisk":            reflect.TypeFor[AbandonDisk](),
	"AbortJob":               reflect.TypeFor[AbortJob](),
	"AcknowledgeRemovals":    reflect.TypeFor[AcknowledgeRemovals](),
	"AddIncompleteManifests": reflect.TypeFor[AddIncompleteManifests](),
	"ArchiveHistory":         reflect.TypeFor[ArchiveHistory](),
	"BackfillTakedowns":      reflect.TypeFor[BackfillTakedowns](),
	"BeginEpoch":             reflect.TypeFor[BeginEpoch](),
	"BeginRecount":           reflect.TypeFor[BeginRecount](),
	"CommitJob":              reflect.TypeFor[CommitJob](),
	"ConfirmDestruction":     reflect.TypeFor[ConfirmDestruction](),
	"CountDeletes":           reflect.TypeFor[CountDeletes](),
	"CreateVolume":           reflect.TypeFor[CreateVolume](),
	"DeleteNeedles":          reflect.TypeFor[DeleteNeedles](),
	"DropHistoryArchives":    reflect.TypeFor[DropHistoryArchives](),
	"FoldTombstones":         reflect.TypeFor[FoldTombstones](),
	"ForgetLinks":            reflect.TypeFor[ForgetLinks](),
	"HashRange":              reflect.TypeFor[HashRange](),
	"ImportFacts":            reflect.TypeFor[ImportSyncRecords](),
	"Initialize":             reflect.TypeFor[Initialize](),
	"InitializeUsage":        reflect.TypeFor[InitializeUsage](),
	"MarkReplaced":           reflect.TypeFor[MarkReplaced](),
	"MergeBranch":            reflect.TypeFor[MergeBranch](),
	"MergeTenancy":           reflect.TypeFor[MergeTenancy](),
	"PublishUsage":           reflect.TypeFor[PublishUsage](),
	"MergeDeployments":       reflect.TypeFor[MergeDeployments](),
	"RaiseClusterVersion":    reflect.TypeFor[RaiseClusterVersion](),
	"RaiseMinLengths":        reflect.TypeFor[RaiseMinLengths](),
	"MarkVolumesExamined":    reflect.TypeFor[MarkVolumesExamined](),
	"RecordBackup":           reflect.TypeFor[RecordBackup](),
	"RecordDuplicates":       reflect.TypeFor[RecordDuplicates](),
	"RecordGarbage":          reflect.TypeFor[RecordGarbage](),
	"RecordPurge":            reflect.TypeFor[RecordPurge](),
	"RecordEarlierKeys":      reflect.TypeFor[RecordEarlierKeys](),
	"RecordRegisterLog":      reflect.TypeFor[RecordRegisterLog](),
	"RecordTableGroup":       reflect.TypeFor[RecordTableGroup](),
	"UpdateTableRanges":      reflect.TypeFor[UpdateTableRanges](),
	"RecordTime":             reflect.TypeFor[RecordTime](),
	"RecountUsage":           reflect.TypeFor[RecountUsage](),
	"RedateTombstones":       reflect.TypeFor[RedateTombstones](),
	"RegisterNode":           reflect.TypeFor[RegisterNode](),
	"Reincarnate":            reflect.TypeFor[RotateIncarnation](),
	"RemoveNode":             reflect.TypeFor[RemoveNode](),
	"ReportCopies":           reflect.TypeFor[ReportShards](),
	"ReviseVolume":           reflect.TypeFor[ReviseVolume](),
	"SealVolume":             reflect.TypeFor[SealVolume](),
	"SetCollectionBlocked":   reflect.TypeFor[SetCollectionBlocked](),
	"SetDiskDraining":        reflect.TypeFor[SetDiskDraining](),
	"SetDraining":            reflect.TypeFor[SetDraining](),
	"SetHealth":              reflect.TypeFor[SetHealth](),
	"SetOperations":          reflect.TypeFor[SetOperations](),
	"SetRegisterLayout":      reflect.TypeFor[SetRegisterLayout](),
	"SetReservation":         reflect.TypeFor[SetReservation](),
	"SetResyncLimits":        reflect.TypeFor[SetResyncLimits](),
	"SettleNeedles":          reflect.TypeFor[SettleNeedles](),
	"SettleSkippedStores":    reflect.TypeFor[SettleSkippedStores](),
	"StartJob":               reflect.TypeFor[StartJob](),
	"TrimHistory":            reflect.TypeFor[TrimHistory](),
	"TrimOutbox":             reflect.TypeFor[TrimOutbox](),
	"TrimVolume":             reflect.TypeFor[TrimVolume](),
	"UpdateShard":            reflect.TypeFor[UpdateShard](),
	"VoteForExpiry":          reflect.TypeFor[VoteForExpiry](),
}

// RecordTypes lists the values that are stored as CBOR, for the tests that pin their format.
var RecordTypes = map[string]reflect.Type{
	"ArchivedHistory": reflect.TypeFor[metadata.ArchivedHistory](),
	"ClusterUsage":    reflect.TypeFor[metadata.ClusterUsage](),
	"CopyLink":        reflect.TypeFor[metadata.CopyLink](),
	"DeleteFeedEntry": reflect.TypeFor[DeleteFeedEntry](),
	"Credential":      reflect.TypeFor[metadata.Credential](),
	"DeleteRecord":    reflect.TypeFor[metadata.DeleteRecord](),
	"Disk":            reflect.TypeFor[Disk](),
	"DroppedRoutes":   reflect.TypeFor[droppedRoutes](),
	"Duplicate":       reflect.TypeFor[metadata.Duplicate](),
	"FeedEntry":       reflect.TypeFor[FeedEntry](),
	"HistoryArchive":  reflect.TypeFor[metadata.HistoryArchive](),
	"HistorySummary":  reflect.TypeFor[HistorySummary](),
	"KnownDisk":       reflect.TypeFor[metadata.KnownDisk](),
	"Meta":            reflect.TypeFor[Meta](),
	"Node":            reflect.TypeFor[Node](),
	"OutboxEntry":     reflect.TypeFor[metadata.SyncRecords](),
	"SkippedStore":    reflect.TypeFor[metadata.SkippedStore](),
	"RegisterLayout":  reflect.TypeFor[metadata.RegisterLayout](),
	"RangeMarks":      reflect.TypeFor[protocol.RangeMarks](),
	"RangeRecord":     reflect.TypeFor[protocol.RangeRecord](),
	"TableServer":     reflect.TypeFor[protocol.TableServer](),
	"Tenant":          reflect.TypeFor[metadata.Tenant](),
	"UndecidedNeedle": reflect.TypeFor[metadata.UnacknowledgedNeedle](),
	"UnsettledDelete": reflect.TypeFor[metadata.UsageCounter](),
	"UnsettledVolume": reflect.TypeFor[UnsettledVolume](),
	"UsageStatus":     reflect.TypeFor[UsageStatus](),
	"Volume":          reflect.TypeFor[Volume](),
}

var kindsByType = func() map[reflect.Type]string {
	kinds := map[reflect.Type]string{}
	for kind, commandType := range CommandTypes {
		kinds[commandType] = kind
	}
	return kinds
}()
