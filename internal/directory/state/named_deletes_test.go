package state_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
)

func TestGarbageOfNamesLowersTheUsageAndStaysOutOfTheHistory(t *testing.T) {
	siteA, siteB := statetest.NewPair(t)
	report, ids := newUsageReport(siteA.MustApply(state.CreateVolume{}).Volume, 5)
	siteA.MustApply(report)
	ids[0].MediaCode, ids[1].MediaCode = objectid.NamedMediaCode, objectid.NamedMediaCode
	siteA.MustApply(newObjectDeletes(ids[0]))
	siteB.MustApply(newObjectDeletes(ids[1]))
	siteB.MustApply(newObjectDeletes(ids[2]))
	siteA.SendOutbox(siteB)
	siteB.SendOutbox(siteA)
	requireObjectCount(t, siteA, 2)
	for _, machine := range []*statetest.Machine{siteA, siteB} {
		records, summary := readHistory(t, machine)
		records = slices.DeleteFunc(records, func(record metadata.DeleteRecord) bool { return len(record.Request.Uploads) > 0 })
		require.Len(t, records, 1)
		require.EqualValues(t, 1, records[0].Position.Sequence)
		require.Zero(t, summary.LossUnixMilli)
	}
}
