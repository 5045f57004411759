package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cli/inventory"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/validation"
)

// timeFlag takes a time, a date in UTC, or a duration before now.
type timeFlag struct {
	*time.Time
	text string
}

func (*timeFlag) Type() string     { return "time" }
func (f *timeFlag) String() string { return f.text }

func (f *timeFlag) Set(text string) (err error) {
	f.text = text
	if age, err := time.ParseDuration(text); err == nil {
		if strings.ContainsAny(text, "+-") {
			return fmt.Errorf("an age has no sign; for that long ago, write %s", text[1:])
		}
		*f.Time = time.Now().Add(-age)
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if *f.Time, err = time.Parse(layout, text); err == nil && f.Unix() > 0 { // the zero time would mean no filter
			return nil
		}
	}
	return fmt.Errorf("expected a time like %s, a date, or an age like 90m", time.Now().UTC().Format(time.RFC3339))
}

// tenantFlag refuses an empty name, which would select every object.
type tenantFlag string

func (*tenantFlag) Type() string     { return "name" }
func (f *tenantFlag) String() string { return string(*f) }

func (f *tenantFlag) Set(text string) error {
	*f = tenantFlag(text)
	return cluster.ValidateTenantName(text)
}

// scanFlags are shared by list and export.
type scanFlags struct {
	filter      admin.ObjectFilter
	tenant      string
	partition   inventory.Partition
	parallelism int
}

func (f *scanFlags) register(command *cobra.Command, defaultParallelism int) {
	flags := command.Flags()
	f.partition = inventory.Partition{Number: 1, Count: 1}
	flags.Var(&timeFlag{Time: &f.filter.Since}, "since", "only objects uploaded at or after this time (RFC 3339), UTC date or age (such as 24h)")
	flags.Var(&timeFlag{Time: &f.filter.Before}, "before", "only objects uploaded before this time, date or age")
	flags.Var((*tenantFlag)(&f.tenant), "tenant", "only the objects of this tenant")
	flags.Var(&f.partition, "partition", "only the I-th of N disjoint sets of volumes")
	flags.IntVarP(&f.parallelism, "parallel", "p", defaultParallelism, "volumes to read at once")
}

func (f *scanFlags) newScan(session *adminSession) (*inventory.Scan, error) {
	scan := &inventory.Scan{Source: session.client, Filter: f.filter, Tenant: f.tenant, Partition: f.partition, Parallelism: f.parallelism}
	return scan, validation.CheckRange("--parallel", f.parallelism, 0, inventory.MaxParallelism)
}

// checkTenants reports whether the cluster has tenants, and refuses an unknown --tenant.
func (f *scanFlags) checkTenants(ctx context.Context, session *adminSession) (hasTenants bool, _ error) {
	page, err := session.client.ListVolumes(ctx, f.filter, 0)
	if err != nil || f.tenant == "" {
		return page.HasTenants, err
	}
	return page.HasTenants, session.checkTenantExists(ctx, f.tenant)
}

func (s *adminSession) checkTenantExists(ctx context.Context, name string) error {
	tenants, err := readFromEitherSite(ctx, s, s.client.ListTenants)
	if err == nil && !slices.ContainsFunc(tenants, func(tenant admin.Tenant) bool { return tenant.Name == name }) {
		err = fmt.Errorf("tenant %q does not exist", name)
	}
	return err
}

// describeSelection returns the flags that decide the content of a list.
func describeSelection(command *cobra.Command) string {
	var arguments []string
	for _, name := range []string{"since", "before", "tenant", "partition", "json", "s3-objects"} {
		if flag := command.Flags().Lookup(name); flag != nil && flag.Value.String() != flag.DefValue {
			arguments = append(arguments, "--"+name+"="+flag.Value.String())
		}
	}
	return strings.Join(arguments, " ")
}

func newListCommand(flags *adminFlags) *cobra.Command {
	var (
		options            scanFlags
		format             inventory.Format
		cursor, outputPath string
		omitsTenants       bool
	)
	command := &cobra.Command{
		Use:   "list",
		Short: "List the live objects with their sizes, upload times and tenants",
		Long: `List the live objects in no particular order, as CSV, which "haystore get" and "haystore delete" accept.

The stores read the objects' headers in the background, by default from as many volumes at once as the site has disks.
An upload in progress, and a duplicate that a hedge or a failure left, can be listed for some seconds: use --before 5m to
leave them out.`,
		Args: cobra.NoArgs,
	}
	options.register(command, 0)
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write to this `file`, which appears when it is complete; until then the same command continues it")
	command.Flags().StringVar(&cursor, "cursor", "", "continue an interrupted listing from the `position` in its error message")
	command.Flags().BoolVar(&format.IsJSON, "json", false, "print one JSON object per line")
	command.Flags().BoolVar(&omitsTenants, "no-tenant-column", false, "omit the CSV column for tenants, as a listing does that starts before the cluster has any")
	command.Flags().BoolVar(&options.filter.IsNamed, "s3-objects", false, "list the objects that were stored for S3 keys, whether or not a key still has them")
	command.MarkFlagsMutuallyExclusive("output", "cursor")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		scan, err := options.newScan(session)
		if err == nil && cursor != "" {
			err = cmp.Or(scan.Cursor.UnmarshalText([]byte(cursor)), checkAbsoluteSince(command.Flag("since").Value.String()))
		}
		if err == nil {
			format.HasTenants, err = options.checkTenants(ctx, session)
		}
		if err != nil {
			return err
		}
		format.HasTenants = format.HasTenants && !omitsTenants
		if outputPath != "" && outputPath != "-" {
			return inventory.ListFile{Path: outputPath, Format: format, Arguments: describeSelection(command)}.WriteList(ctx, scan)
		}
		if err = format.WriteStream(ctx, scan, session.output); err != nil && !scan.Cursor.IsZero() {
			return fmt.Errorf("the listing is incomplete; continue it with %s: %w", formatContinuationFlags(scan, format), err)
		}
		return err
	})
}

// checkAbsoluteSince refuses an age, which would select fewer objects than it did in the interrupted listing.
func checkAbsoluteSince(text string) error {
	if _, err := time.ParseDuration(text); err == nil {
		return fmt.Errorf("--since %s is an age; with --cursor, use the time in the interrupted listing's error message", text)
	}
	return nil
}

func formatContinuationFlags(scan *inventory.Scan, format inventory.Format) string {
	flags := "--cursor " + scan.Cursor.String()
	if !format.HasTenants && !format.IsJSON {
		flags = "--no-tenant-column " + flags
	}
	if !scan.Filter.Since.IsZero() {
		flags = "--since " + scan.Filter.Since.UTC().Format(time.RFC3339Nano) + " " + flags
	}
	return flags
}
