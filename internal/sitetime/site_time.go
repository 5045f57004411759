package sitetime

// RecordSiteTime is FollowLeader for a reading that has the times of both sites, and no count.
func (c *Clock) RecordSiteTime(siteUnixMilli, peerUnixMilli int64) {
	c.FollowLeader(Reading{SiteUnixMilli: siteUnixMilli, PeerUnixMilli: peerUnixMilli, ExpiredUnixMilli: siteUnixMilli})
}
