package rpc

// GetSiteTime returns HeartbeatResponse.SiteUnixMilli to a gateway that gets none from its own site.
var GetSiteTime = NewDirectoryMethod[Empty, int64]("GetSiteTime", AllowNodes|LeaderOnly)
