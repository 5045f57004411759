package cluster

// Role is the kind of process that holds a certificate.
type Role string

// The roles.
const (
	NodeRole      Role = "node"
	DirectoryRole Role = "directory"
)
