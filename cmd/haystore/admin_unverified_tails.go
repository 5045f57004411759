package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
)

// reportUnverifiedTails follows an audit that has passed. Both sites record the same tails, so it prints one site's.
func (s *adminSession) reportUnverifiedTails(ctx context.Context) error {
	for _, site := range s.sites {
		page, err := s.client.GetAuditPage(ctx, site, "")
		if err != nil {
			return fmt.Errorf("site %s: %w", site, err)
		}
		if page.UnverifiedTailCount > 0 {
			fmt.Fprintf(s.progress, "Unverified tail in %s, including: %s\n"+
				"The writer and all four holders restarted before the seal. If all four came from old disks, the objects of the last seconds are lost.\n"+
				"After a plain crash or power loss, nothing is. \"haystore admin accept-loss {--all | VOLUME}\" ends this report.\n",
				english.Plural(page.UnverifiedTailCount, "volume", ""), strings.Join(page.UnverifiedTails, " "))
			break
		}
	}
	return nil
}
