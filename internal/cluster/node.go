package cluster

// Endpoint is the internal address of a process.
type Endpoint struct {
	Site    Site   `json:"Site"`
	Address string `json:"Address"`
}

// Health is the detector's health status on a node or disk.
type Health uint8

// The detector's states.
const (
	// Healthy takes new volumes.
	Healthy Health = iota
	// Suspect takes no new volumes.
	Suspect
	// Down has its shards repaired elsewhere after a grace period.
	Down
	// Probation has recovered and waits for readmission.
	Probation
)

func (h Health) String() string {
	switch h {
	case Healthy:
		return "healthy"
	case Suspect:
		return "suspect"
	case Down:
		return "down"
	case Probation:
		return "probation"
	}
	return "unknown"
}

// Node is a node process as it registers with its directory.
type Node struct {
	// Name is unique within the site and stable across restarts.
	Name     string    `cbor:"Name"`
	Process  ProcessID `cbor:"Process"`
	Endpoint Endpoint  `cbor:"Endpoint"`
	// URL is the gateway's public base URL. It is empty if the gateway role is off.
	URL string `cbor:"URL"`
	// Shards of a volume never share a Machine, and share a Rack only if there are too few racks.
	Machine string `cbor:"Machine"`
	Rack    string `cbor:"Rack"`
	// Disks is empty if the store role is off.
	Disks []DiskID `cbor:"Disks"`
}
