package state

import (
	"cmp"

	"github.com/mipic/haystore/internal/cluster"
)

// kindVersions has the first cluster version under which this build proposes a kind of command. It is
// cluster.Version2 for a kind that is not listed.
var kindVersions = map[string]cluster.Version{
	"DeleteNeedles": cluster.Version1,
	"ImportFacts":   cluster.Version1,
	"RegisterNode":  cluster.Version1,
	"RemoveNode":    cluster.Version1,
	"SetDraining":   cluster.Version1,
	"SetHealth":     cluster.Version1,
	"TrimOutbox":    cluster.Version1,

	"RaiseClusterVersion": cluster.Version1,

	"SetOperations":     cluster.Version3,
	"SetRegisterLayout": cluster.Version3,

	"ConfirmDestruction":  cluster.Version3,
	"SettleSkippedStores": cluster.Version3,

	"AddIncompleteManifests": cluster.Version3,
	"SetCollectionBlocked":   cluster.Version3,
	"RaiseMinLengths":        cluster.Version3,

	"RecordBackup":     cluster.Version4,
	"RecordPurge":      cluster.Version4,
	"RecordTableGroup": cluster.Version4,

	"MergeDeployments": cluster.Version4,

	"TrimHistory": cluster.Version4,

	"BeginRecount":    cluster.Version4,
	"InitializeUsage": cluster.Version4,
	"MergeTenancy":    cluster.Version4,
	"PublishUsage":    cluster.Version4,
	"RecountUsage":    cluster.Version4,

	"SetResyncLimits": cluster.Version4,

	"ForgetLinks":         cluster.Version4,
	"MarkVolumesExamined": cluster.Version4,
	"RecordDuplicates":    cluster.Version4,
	"SettleNeedles":       cluster.Version4,

	"RecordTime":       cluster.Version4,
	"RedateTombstones": cluster.Version4,

	"RecordEarlierKeys": cluster.Version5,
	"RecordRegisterLog": cluster.Version5,

	"ArchiveHistory":      cluster.Version6,
	"BackfillTakedowns":   cluster.Version6,
	"DropHistoryArchives": cluster.Version6,
	"CountDeletes":        cluster.Version6,
	"UpdateTableRanges":   cluster.Version6,
	"FoldTombstones":      cluster.Version6,
}

// GetKindVersion returns the first cluster version under which a kind of command is proposed.
func GetKindVersion(kind string) cluster.Version { return cmp.Or(kindVersions[kind], cluster.Version2) }

// RaiseClusterVersion commits a cluster version. A build that does not support it cannot open the state afterwards.
type RaiseClusterVersion struct {
	Version cluster.Version `cbor:"Version"`
}

func (c RaiseClusterVersion) applyTo(t *transaction) error {
	// The member stops instead of rejecting the command, which members of a newer build would apply.
	t.recordError(cluster.GetBuild().CheckVersion(c.Version))
	for t.err == nil && t.meta.ClusterVersion < c.Version {
		t.meta.ClusterVersion++
		if t.meta.ClusterVersion == cluster.Version2 {
			t.migrateToVersion2()
		}
		if t.meta.ClusterVersion == cluster.Version3 || t.meta.ClusterVersion == cluster.Version4 {
			t.publishAllDisks()
		}
		if t.meta.ClusterVersion == cluster.Version4 {
			t.trackOpenVolumes()
		}
		if t.meta.ClusterVersion == cluster.Version4 {
			t.beginHistory()
		}
		if t.meta.ClusterVersion == cluster.Version5 {
			t.meta.Version4Time = t.meta.Time
		}
		if t.meta.ClusterVersion == cluster.Version6 {
			t.meta.Version6Unix = t.nowUnix
			t.beginTakedownBackfill()
		}
	}
	return nil
}

// migrateToVersion2 runs once on a state of version 1.
func (t *transaction) migrateToVersion2() {
	t.dropVersion1Removals()
}
