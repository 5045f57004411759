package register

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLayoutThatReachedOneNodeSpreadsWithoutTheDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		stale := s.openRegister(0)
		for _, node := range s.nodes {
			go node.table.Load().fetchMissedLayouts(t.Context(), bindCall(s, (*Table).ServeLayout))
		}
		s.nodes["0"].StartRevision = s.layout.Load().Revision
		s.planLayout()
		s.transferValues("0")
		s.requireValues(t, 1, "first", "first")
		time.Sleep(5 * time.Minute)
		s.nodes["0"].isSilent.Store(true)
		chosen, err := setOnce(t.Context(), stale, "second")
		require.NoError(t, err)
		require.Equal(t, "first", chosen)
	})
}
