package protocol

// GetSiteTime returns HeartbeatResponse.SiteUnixMilli. Builds of cluster version 3 use it instead of ExchangeTime.
var GetSiteTime = NewDirectoryMethod[Empty, int64]("GetSiteTime", AllowAll|LeaderOnly)

// GetElapsedTime returns the leader's elapsed time to those builds, or zero if it has none.
var GetElapsedTime = NewDirectoryMethod[Empty, int64]("GetElapsedTime", AllowDirectories|LeaderOnly)
