package cluster

// SiteGeneration tells the deployments of one site apart. The first has zero, and a substitute a higher one than its predecessor.
type SiteGeneration uint32
