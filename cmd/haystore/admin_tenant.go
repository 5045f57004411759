package main

import (
	"context"
	"errors"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cli"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/protocol"
)

// gatewayMaxAge is the value of --max-age that stands for gateway.max_age.
const gatewayMaxAge = "default"

func newTenantCommand(flags *adminFlags) *cobra.Command {
	command := cli.RequireKnownSubcommand(&cobra.Command{Use: "tenant", Short: "Create, list and change tenants, and show their usage"})
	printsJSON := command.PersistentFlags().Bool("json", false, "print JSON")
	command.AddCommand(newCreateTenantCommand(flags, printsJSON), newSetTenantCommand(flags, printsJSON), newListTenantsCommand(flags, printsJSON),
		newTenantUsageCommand(flags, printsJSON), newRecountCommand(flags))
	return command
}

// registerTenantFlags returns a function that parses the flags that were given.
func registerTenantFlags(command *cobra.Command) func() (protocol.TenantSettings, error) {
	flags, quota := command.Flags(), units.Bytes(0)
	isPrivate := flags.Bool("private", false, "reads need the tenant's token or signature; --private=false undoes it")
	flags.Var(&quota, "quota", "refuse uploads beyond this many bytes of live objects; 0 is no limit")
	maxAgeText := flags.String("max-age", gatewayMaxAge, "cache lifetime, as a `duration`; above 15s, caches may serve a deleted object for more than 60 s")
	return func() (settings protocol.TenantSettings, _ error) {
		if flags.Changed("private") {
			settings.IsPrivate = isPrivate
		}
		if flags.Changed("quota") {
			settings.QuotaBytes = new(int64(quota))
		}
		var maxAge units.Duration
		switch {
		case !flags.Changed("max-age"):
		case *maxAgeText == gatewayMaxAge:
			settings.MaxAgeSeconds = new(int64(-1))
		case maxAge.UnmarshalText([]byte(*maxAgeText)) != nil || maxAge.Get()%time.Second != 0:
			return settings, fmt.Errorf("--max-age is %q, expected whole seconds such as 10s or 24h, or %s", *maxAgeText, gatewayMaxAge)
		default:
			settings.MaxAgeSeconds = new(int64(maxAge.Get() / time.Second))
		}
		return settings, cluster.ValidateTenantName(flags.Arg(0))
	}
}

func newCreateTenantCommand(flags *adminFlags, printsJSON *bool) *cobra.Command {
	command := &cobra.Command{Use: "create NAME", Short: "Create a tenant in both sites", Args: cobra.ExactArgs(1)}
	parseSettings := registerTenantFlags(command)
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		settings, err := parseSettings()
		if err != nil {
			return err
		}
		settings.URLSecret = auth.GenerateToken()
		return admin.PollUntil(ctx, func() (bool, error) {
			change, err := session.client.CreateTenant(ctx, arguments[0], settings)
			if err != nil {
				return false, err
			}
			return true, session.printTenantChange(change, *printsJSON)
		})
	})
}

func newSetTenantCommand(flags *adminFlags, printsJSON *bool) *cobra.Command {
	command := &cobra.Command{Use: "set NAME", Short: "Change some settings of a tenant, even while a site is dark", Args: cobra.ExactArgs(1)}
	parseSettings := registerTenantFlags(command)
	rotatesSecret := command.Flags().Bool("rotate-url-secret", false, "replace the URL secret, which revokes all signed URLs of the native API")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		settings, err := parseSettings()
		if err != nil {
			return err
		}
		if *rotatesSecret {
			settings.URLSecret = auth.GenerateToken()
		} else if settings == (protocol.TenantSettings{}) {
			return errors.New("expected --private, --quota, --max-age or --rotate-url-secret")
		}
		change, err := changeInEitherSite(ctx, session, func(site cluster.Site) (admin.TenantChange, admin.Replication, error) {
			change, err := session.client.UpdateTenant(ctx, site, arguments[0], settings)
			return change, change.Replication, err
		})
		if err != nil && !errors.Is(err, errPartialChange) {
			return err
		}
		return errors.Join(err, session.printTenantChange(change, *printsJSON))
	})
}

func newListTenantsCommand(flags *adminFlags, printsJSON *bool) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the tenants and their settings", Args: cobra.NoArgs}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		tenants, err := readFromEitherSite(ctx, session, session.client.ListTenants)
		if err != nil {
			return err
		} else if *printsJSON {
			return writeIndentedJSON(session.output, tenants)
		}
		return session.printTenants(tenants...)
	})
}

func (s *adminSession) printTenantChange(change admin.TenantChange, printsJSON bool) error {
	if seconds := change.MaxAgeSeconds; seconds != nil && time.Duration(*seconds)*time.Second > gateway.MaxMaxAge.Get() {
		fmt.Fprintf(s.progress, "warning: caches may serve this tenant's objects for up to %s after a delete, not 60 s\n", time.Duration(*seconds)*time.Second+time.Minute)
	}
	if printsJSON {
		return writeIndentedJSON(s.output, change)
	}
	err := s.printTenants(change.Tenant)
	if change.URLSecret == "" {
		return err
	}
	return s.reportResult(err, "\nURL secret, for backends that sign without a request: %s", change.URLSecret)
}

func (s *adminSession) printTenants(tenants ...admin.Tenant) error {
	table := tabwriter.NewWriter(s.output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TENANT\tID\tPRIVATE\tQUOTA\tMAX-AGE")
	for _, tenant := range tenants {
		maxAge := gatewayMaxAge
		if tenant.MaxAgeSeconds != nil {
			maxAge = (time.Duration(*tenant.MaxAgeSeconds) * time.Second).String()
		}
		fmt.Fprintf(table, "%s\t%d\t%t\t%s\t%s\n", tenant.Name, tenant.ID, tenant.IsPrivate, formatQuota(tenant.QuotaBytes), maxAge)
	}
	return table.Flush()
}

func formatQuota(byteCount int64) string {
	if byteCount == 0 {
		return "none"
	}
	return units.Bytes(byteCount).String()
}
