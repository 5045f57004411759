package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatMustReturnTheFirstID(t *testing.T) {
	first := Event{Kind: Upload, ID: "first", Reply: Reply{Status: 201}}
	countViolations := func(id string, reply Reply) int {
		return len(Check([]Event{first, {Kind: Repeat, FirstID: first.ID, ID: id, Reply: reply}}, 0))
	}
	require.Zero(t, countViolations("first", Reply{Status: 201}))
	require.Zero(t, countViolations("second", Reply{Status: 201, IsUnrecorded: true}))
	require.Equal(t, 1, countViolations("second", Reply{Status: 201}))
	require.Equal(t, 1, countViolations("", Reply{Status: 422}))
}
