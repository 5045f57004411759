package cluster

// MaxUploadGateways is the number of a site's gateways to which clients and the shipped balancers send uploads. Each keeps
// four volumes open, which every restart ends. See journal/decisions/gateway/upload-gateways.md.
const MaxUploadGateways = 192

// PrefersWriterStore reports whether a site with nodeCount nodes places a write replica on the node that sends or relays its
// records. In a larger site, those few nodes would get a multiple of their share.
func PrefersWriterStore(nodeCount int) bool { return nodeCount <= 2*MaxUploadGateways }
