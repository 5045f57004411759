package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/planner"
)

func TestSharedMachineOfAnEarlierVersionIsRecorded(t *testing.T) {
	s := newSite(t, 2, true)
	s.editDisk(2, func(disk *planner.Disk) { disk.Machine = "1" })
	require.NotNil(t, s.decideNext().Revise)
	s.input.Volume.SharesMachine = true
	require.Nil(t, planner.Decide(s.input).Revise)
}
