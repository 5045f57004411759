package register

import "time"

// firstLayoutTimeout is ample for a new cluster to commit the first layouts of both sites.
const firstLayoutTimeout = 10 * time.Second

// IsFirstLayoutDue reports whether a request that has found no holders since start should keep waiting for them.
func (t *Table) IsFirstLayoutDue(start time.Time) bool {
	expectedAt := t.layoutExpectedAt.Load()
	return expectedAt != nil && max(time.Since(*expectedAt), time.Since(start)) < firstLayoutTimeout
}
