package state

import (
	"cmp"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Each site counts the objects in the volumes that it has allocated. See docs/design/tenancy.md.

// UncertaintyGeneration is no generation of the usage. From cluster version 5, its counters have UsageStatus.Uncertainty by tenant.
const UncertaintyGeneration = 1 << 62

// UsageStatus describes the counters.
type UsageStatus struct {
	// Incarnation is that of the last InitializeUsage.
	Incarnation cluster.Incarnation `cbor:"Incarnation"`
	// Generation selects the current counters. A recount fills those of the next.
	Generation uint64 `cbor:"Generation"`
	// IsIncomplete is set if the counters may be wrong by any amount, and otherwise Uncertainty estimates by how much.
	IsIncomplete bool           `cbor:"IsIncomplete"`
	Uncertainty  metadata.Usage `cbor:"Uncertainty"`
	// A recount has covered the needles before RecountCursor.
	IsRecounting  bool              `cbor:"IsRecounting"`
	RecountCursor cluster.NeedleKey `cbor:"RecountCursor"`
	Deletes       DeleteSample      `cbor:"Deletes"`
}

func (s UsageStatus) isRecounted(key cluster.NeedleKey) bool {
	return s.IsRecounting && cmp.Or(cmp.Compare(key.Volume, s.RecountCursor.Volume), cmp.Compare(key.Sequence, s.RecountCursor.Sequence)) < 0
}

// GetUsageStatus returns the zero value before the first command about usage.
func (v View) GetUsageStatus() (UsageStatus, error) {
	status, err := getRecord[UsageStatus](v, makeKey(prefixUsageStatus))
	return *cmp.Or(status, &UsageStatus{}), err
}

// GetClusterUsage returns that of the last PublishUsage.
func (v View) GetClusterUsage() (metadata.ClusterUsage, error) {
	usage, err := getRecord[metadata.ClusterUsage](v, makeKey(prefixClusterUsage))
	return *cmp.Or(usage, &metadata.ClusterUsage{}), err
}

// ScanUsageCounters visits those of one generation.
func (v View) ScanUsageCounters(generation uint64, visit func(metadata.UsageKey, metadata.Usage)) error {
	prefix := makeKey(prefixUsageCounter, generation)
	return v.scanKeys(prefix, prefix, func(key, value []byte) (bool, error) {
		usage, err := decodeValue[metadata.Usage](value)
		visit(metadata.UsageKey{ExpiryBucket: uint32(getKeyPart(key, 1)), Tenant: cluster.TenantID(getKeyPart(key, 2))}, usage)
		return true, err
	})
}

func (t *transaction) getUsageStatus() UsageStatus {
	status, err := t.view.GetUsageStatus()
	t.recordError(err)
	return status
}

func (t *transaction) putUsageStatus(status UsageStatus) {
	t.setRecord(makeKey(prefixUsageStatus), status)
}

func (t *transaction) addUncertainty(amount metadata.Usage) {
	if amount != (metadata.Usage{}) {
		status := t.getUsageStatus()
		status.Uncertainty = status.Uncertainty.Add(amount)
		t.putUsageStatus(status)
	}
}

func (t *transaction) addTenantUncertainty(counters []metadata.UsageCounter) {
	if t.meta.ClusterVersion >= cluster.Version5 {
		t.addToCounters(UncertaintyGeneration, counters)
	}
}

// exportUsage returns nil if nothing is published, or a build of cluster version 4 may read the scan.
func (v View) exportUsage() (*metadata.ClusterUsage, error) {
	if meta, err := v.GetMeta(); err != nil || meta.ClusterVersion < cluster.Version5 {
		return nil, err
	}
	return getRecord[metadata.ClusterUsage](v, makeKey(prefixClusterUsage))
}

// importUsage gives a restored directory estimates, from which the other site's InitializeUsage takes its seed.
func (t *transaction) importUsage(usage *metadata.ClusterUsage) {
	if usage != nil && t.getUsageStatus().Incarnation == 0 {
		estimates := *usage
		estimates[cluster.SiteA].IsAccurate, estimates[cluster.SiteB].IsAccurate = false, false
		t.setRecord(makeKey(prefixClusterUsage), estimates)
	}
}

func (t *transaction) addToCounters(generation uint64, counters []metadata.UsageCounter) {
	for _, counter := range counters {
		key := makeKey(prefixUsageCounter, generation, uint64(counter.Key.ExpiryBucket), uint64(counter.Key.Tenant))
		known, err := getRecord[metadata.Usage](t.view, key)
		t.recordError(err)
		t.setRecord(key, counter.Usage.Add(*cmp.Or(known, &metadata.Usage{})))
	}
}

// MayLackReports reports whether a lost directory may have confirmed reports that the volume's writer will not repeat.
// Only a recount then counts its objects.
func (v *Volume) MayLackReports(meta Meta) bool {
	return v.Sealed && v.Volume.ID.GetIncarnation() != meta.Incarnation
}

// countUploads has to precede the rise of the volume's SettledCount, which makes a repeated report count once.
func (t *transaction) countUploads(volume *Volume, ranges []metadata.UsageRange) {
	for _, uploaded := range ranges {
		switch {
		case uploaded.End <= volume.SettledCount:
		case volume.MayLackReports(t.meta):
			for _, counter := range uploaded.Counters {
				t.addUncertainty(counter.Usage)
				t.addTenantUncertainty([]metadata.UsageCounter{{Key: metadata.UsageKey{Tenant: counter.Key.Tenant}, Usage: counter.Usage}})
			}
		default:
			status := t.getUsageStatus()
			if t.addToCounters(status.Generation, uploaded.Counters); status.IsRecounting && volume.Volume.ID < status.RecountCursor.Volume {
				t.addToCounters(status.Generation+1, uploaded.Counters)
			}
		}
	}
}

// InitializeUsage runs once for each incarnation.
type InitializeUsage struct {
	// Seed has the sums that the other site remembers of this directory's predecessor.
	Seed []metadata.UsageCounter `cbor:"Seed"`
}

func (c InitializeUsage) applyTo(t *transaction) error {
	status := t.getUsageStatus()
	if t.keepsVersion = true; status.Incarnation == t.meta.Incarnation {
		return nil
	}
	if status.Incarnation == 0 {
		t.addToCounters(status.Generation, c.Seed)
	}
	first, err := t.view.FindOwnVolume(t.meta.Incarnation.GetSite(), 0)
	t.recordError(err)
	status.Incarnation, status.IsRecounting = t.meta.Incarnation, false
	status.IsIncomplete = t.meta.RebuiltUnix != 0 || first != nil && !first.TracksOutcomes
	t.putUsageStatus(status)
	return nil
}

// FindOwnVolume returns the first volume from start on that site has allocated and not dropped, or nil.
func (v View) FindOwnVolume(site cluster.Site, start cluster.VolumeID) (*Volume, error) {
	const siteShift = 63
	ids, err := v.ListVolumeIDs(max(start, cluster.VolumeID(site)<<siteShift), 1)
	if len(ids) == 0 || ids[0].GetIncarnation().GetSite() != site {
		return nil, err
	}
	return v.GetVolume(ids[0])
}

// PublishUsage stores the sums that every member serves, and drops the counters up to ExpiredBucket.
type PublishUsage struct {
	Usage         metadata.ClusterUsage `cbor:"Usage"`
	ExpiredBucket uint32                `cbor:"ExpiredBucket"`
}

func (c PublishUsage) applyTo(t *transaction) error {
	t.keepsVersion = true
	t.setRecord(makeKey(prefixClusterUsage), c.Usage)
	generation := t.getUsageStatus().Generation
	t.recordError(t.view.scanKeys(makeKey(prefixUsageCounter, generation), makeKey(prefixUsageCounter, generation, 1), func(key, _ []byte) (bool, error) {
		isExpired := getKeyPart(key, 1) <= uint64(c.ExpiredBucket)
		if isExpired {
			t.deleteKey(key)
		}
		return isExpired, nil
	}))
	return nil
}
