package protocol

// GetSiteTime returns HeartbeatResponse.SiteUnixMilli to the members of both directories, and to a gateway that gets
// none from its own site.
var GetSiteTime = NewDirectoryMethod[Empty, int64]("GetSiteTime", AllowAll|LeaderOnly)

// GetSteadyTime returns a member's copy of that time to a member that has started without one.
var GetSteadyTime = NewDirectoryMethod[Empty, int64]("GetSteadyTime", AllowLocalDirectory)

// GetTimeConfirmation tells such a member whether the other site has agreed with that time.
var GetTimeConfirmation = NewDirectoryMethod[Empty, bool]("GetTimeConfirmation", AllowLocalDirectory)

// GetElapsedTime returns the leader's time for erasure to the members of both directories, or zero if it has none.
var GetElapsedTime = NewDirectoryMethod[Empty, int64]("GetElapsedTime", AllowDirectories|LeaderOnly)
