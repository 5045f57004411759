package sitetime

// RecordSiteTime is FollowLeader for the two times that a leader of cluster version 3 gives.
func (c *Clock) RecordSiteTime(siteUnixMilli, peerUnixMilli int64) {
	c.FollowLeader(NewVersion3Reading(siteUnixMilli, peerUnixMilli))
}

// NewVersion3Reading converts those times. The result has no count, because they may come from wall clocks.
func NewVersion3Reading(siteUnixMilli, peerUnixMilli int64) Reading {
	return Reading{SiteUnixMilli: siteUnixMilli, PeerUnixMilli: peerUnixMilli, ExpiredUnixMilli: siteUnixMilli}
}
