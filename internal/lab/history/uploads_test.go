package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatMustReturnTheFirstID(t *testing.T) {
	first := newUpload(0, 1)
	countViolations := func(id string, reply Reply) int {
		return len(Check([]Event{first, {Kind: Repeat, End: first.End, FirstID: first.ID, ID: id, Reply: reply}}, 0))
	}
	require.Zero(t, countViolations(first.ID, Reply{Status: 201}))
	require.Zero(t, countViolations("second", Reply{Status: 201, IsUnrecorded: true}))
	require.Equal(t, 1, countViolations("second", Reply{Status: 201}))
	require.Equal(t, 1, countViolations("", Reply{Status: 422}))
}
