package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	resyncLimitsPath = "/resync-limits"
	secondsPerDay    = 24 * 60 * 60
)

func setResyncLimits(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	limits, err := decodeBody[protocol.ResyncLimits](r)
	if err != nil {
		return nil, err
	}
	baseRevision, err := getMaintenanceBase(r, directory)
	if err != nil {
		return nil, err
	}
	return rpc.CallDirectory(r.Context(), directory, protocol.SetResyncLimits, protocol.SetResyncLimitsRequest{ResyncLimits: limits, BaseRevision: baseRevision})
}

// SetResyncLimits changes those limits of the copies into site that are not nil.
func (c *Client) SetResyncLimits(ctx context.Context, site cluster.Site, limits protocol.ResyncLimits) error {
	query := url.Values{}
	if err := c.addMaintenanceRevision(ctx, site, query); err != nil {
		return err
	}
	return c.sendChange(ctx, site, http.MethodPut, resyncLimitsPath+"?"+query.Encode(), limits)
}

func addResyncs(table Table, sites [2]Site) {
	for index, site := range sites {
		resync := site.Resync
		if resync == nil {
			continue
		}
		table.AddRow()
		table.AddRow(fmt.Sprintf("Resync of site %s: %s", site.Name, resync.State))
		table.AddRow(fmt.Sprintf("  only site %s has %s", sites[1-index].Name, describeResyncBacklog(resync)))
		table.AddRow("  by age: " + describeAgeGroups(resync.BytesByAge))
		table.AddRow("  rate: " + describeResyncRate(resync))
		table.AddRow("  space: " + describeResyncSpace(resync))
	}
}

func describeResyncBacklog(resync *protocol.ResyncStatus) string {
	text := FormatBytes(resync.RemainingBytes) + " in " + english.Plural(resync.VolumeCount, "volume", "")
	if resync.IsCounting {
		text = "at least " + text
	}
	if resync.DegradedCount > 0 {
		text += fmt.Sprintf(", %d of them short of copies", resync.DegradedCount)
	}
	return text
}

func describeAgeGroups(groups []protocol.AgeGroup) string {
	var parts []string
	for _, group := range groups {
		parts = append(parts, group.Age+" "+FormatBytes(group.ByteCount))
	}
	return strings.Join(parts, ", ")
}

func describeResyncRate(resync *protocol.ResyncStatus) string {
	formatRate := func(bitsPerSecond int64) string { return humanize.SIWithDigits(float64(bitsPerSecond), 1, "bit/s") }
	text := formatRate(resync.BitsPerSecond) + " of a budget of " + formatRate(resync.BudgetBitsPerSecond)
	switch seconds := resync.RemainingSeconds; {
	case seconds == nil:
		return text
	case *seconds < 2*secondsPerDay:
		return text + "; ends in " + FormatSeconds(*seconds)
	default:
		return fmt.Sprintf("%s; ends in %.0f days", text, *seconds/secondsPerDay)
	}
}

func describeResyncSpace(resync *protocol.ResyncStatus) string {
	text := "enough for all volumes"
	if resync.LackingBytes > 0 {
		text = fmt.Sprintf("add %s for all volumes; %s is left to uploads", FormatBytes(resync.LackingBytes), FormatBytes(resync.ReserveBytes))
	}
	if resync.DaysUntilFull != nil {
		text += fmt.Sprintf("; full in %.1f days", *resync.DaysUntilFull)
	}
	return text
}
