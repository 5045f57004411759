package space

// Site is the account of the writable disks on which a site keeps its old volumes.
type Site struct {
	// FreeBytes excludes what running jobs have been granted.
	CapacityBytes, FreeBytes int64
	// IncludesFlash is set if flash is most of the capacity, or the hard disks are on too few machines.
	IncludesFlash     bool
	MachineCount      int
	AllowsWideStripes bool
	// AppendedBytes is what the site's write replicas have received during the leader's term.
	AppendedBytes int64
}
