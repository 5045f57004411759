package test

import (
	"testing"

	"github.com/mipic/haystore/test/harness"
)

func TestEdgeCaseLoadAndItsListingAreCorrect(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{HasEdgeCases: true})
	unrecorded, stopLoad := c.ListObjects(), c.StartLoad(2*harness.ScenarioRate)
	c.WaitUntilUploaded(400)
	stopLoad()
	c.AuditObjects(harness.ConvergenceTimeout)
	c.DeleteOrphans(unrecorded)
	c.RequireNoViolations()
}
