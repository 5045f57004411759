package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cli"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// recountTimeout is how long "admin table ranges" waits for exact counts after a split.
	recountTimeout      = 3 * time.Second
	recountPollInterval = 100 * time.Millisecond
)

func newAdminTableCommand(flags *adminFlags) *cobra.Command {
	command := cli.RequireKnownSubcommand(&cobra.Command{Use: "table", Short: "List and split the ranges of the name table"})
	ranges := &cobra.Command{Use: "ranges", Short: "List the ranges in the order of their keys", Args: cobra.NoArgs}
	isJSON := ranges.Flags().Bool("json", false, "print a JSON array")
	split := &cobra.Command{
		Use:   "split BUCKET/KEY",
		Short: "Make a key the first of a new range, in both sites",
		Long: `Make a key the first of a new range, in both sites. Neither the bucket nor the key has to exist.

Ranges never merge. A split that times out may still take effect.`,
		Args: cobra.ExactArgs(1),
	}
	command.AddCommand(
		flags.bindSession(ranges, func(ctx context.Context, session *adminSession, _ []string) error {
			return session.printTableRanges(ctx, *isJSON)
		}),
		flags.bindSession(split, func(ctx context.Context, session *adminSession, arguments []string) error {
			err := session.client.SplitTableRange(ctx, session.sites[0], arguments[0])
			return session.reportResult(err, "a range starts at %s", arguments[0])
		}),
	)
	return command
}

// listTableRanges returns those of the first site that answers.
func (s *adminSession) listTableRanges(ctx context.Context) (ranges []admin.TableRange, err error) {
	for _, site := range s.sites {
		for deadline := time.Now().Add(recountTimeout); ; wakeup.Sleep(ctx, recountPollInterval) {
			if ranges, err = s.client.ListTableRanges(ctx, site); err != nil {
				break
			} else if time.Now().After(deadline) || !slices.ContainsFunc(ranges, func(listed admin.TableRange) bool { return listed.IsCounting }) {
				return ranges, nil
			}
		}
		err = fmt.Errorf("site %s: %w", site, err)
	}
	return nil, err
}

func (s *adminSession) printTableRanges(ctx context.Context, isJSON bool) error {
	ranges, err := s.listTableRanges(ctx)
	if err != nil {
		return err
	} else if isJSON {
		return json.NewEncoder(s.output).Encode(ranges)
	}
	table := admin.NewTable(s.output)
	table.AddRow("FIRST KEY", "ROWS", "SIZE", "LEADER", "MEMBERS", "PROBLEM")
	for _, listed := range ranges {
		rowCount := strconv.FormatInt(listed.RowCount, 10)
		if listed.IsCounting {
			rowCount = "about " + rowCount
		}
		table.AddRow(strconv.Quote(listed.FirstKey), rowCount, admin.FormatBytes(listed.StoredBytes), listed.Leader, strings.Join(listed.Members, ","), listed.Problem)
	}
	return table.Flush()
}

// selectTableServers returns those of the selection's name or rack, and those on the machine of a selected node.
func selectTableServers(site admin.Site, selection admin.Selection) (servers []admin.TableServer) {
	if site.Directory.Names == nil || selection.Disk != "" {
		return nil
	}
	for _, server := range site.Directory.Names.Servers {
		if server.Name == selection.Name || selection.Rack != "" && server.Rack == selection.Rack ||
			slices.ContainsFunc(site.Nodes, func(node admin.Node) bool { return isSelected(selection, node) && node.Machine == server.Machine }) {
			servers = append(servers, server)
		}
	}
	return servers
}

// describeTableDrain returns "" once the selected table servers have no replica. hasNodes is false if there are only those.
func describeTableDrain(site admin.Site, selection admin.Selection) (pending string, hasNodes bool, _ error) {
	servers := selectTableServers(site, selection)
	hasNodes = len(servers) == 0 || slices.ContainsFunc(site.Nodes, func(node admin.Node) bool { return isSelected(selection, node) })
	for _, server := range servers {
		if !server.Draining {
			return "", hasNodes, &admin.Error{Message: fmt.Sprintf("the drain of table server %s was cancelled, or its directory was rebuilt", server.Name)}
		} else if server.ReplicaCount > 0 {
			return fmt.Sprintf("table server %s holds %d replicas", server.Name, server.ReplicaCount), hasNodes, nil
		}
	}
	return "", hasNodes, nil
}
