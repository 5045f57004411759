package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cli"
	"github.com/mipic/haystore/internal/cluster"
)

func newKeyCommand(flags *adminFlags) *cobra.Command {
	command := cli.RequireKnownSubcommand(&cobra.Command{Use: "key", Short: "Create, list and revoke a tenant's credentials"})
	printsJSON := command.PersistentFlags().Bool("json", false, "print JSON")
	command.AddCommand(newCreateKeyCommand(flags, printsJSON), newListKeysCommand(flags, printsJSON), newRevokeKeyCommand(flags, printsJSON))
	return command
}

func newCreateKeyCommand(flags *adminFlags, printsJSON *bool) *cobra.Command {
	command := &cobra.Command{Use: "create TENANT", Short: "Create a key, whose secret is a bearer token and an S3 secret key", Args: cobra.ExactArgs(1)}
	var request admin.KeyRequest
	command.Flags().StringVar(&request.Name, "name", "", "the key's name in logs and the delete history (default its access key)")
	command.Flags().StringSliceVar(&request.Scopes, "scopes", auth.DefaultScopes.ListNames(), "permitted operations")
	command.Flags().StringVar(&request.Priority, "priority", "", "batch makes the key's requests yield to other traffic")
	command.Flags().Float64Var(&request.Rate, "rate", 0, "limit at each gateway, in requests per second")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		request.Tenant, request.Secret = arguments[0], auth.GenerateKeySecret()
		change, err := changeInEitherSite(ctx, session, func(site cluster.Site) (admin.KeyChange, admin.Replication, error) {
			change, err := session.client.CreateKey(ctx, site, request)
			return change, change.Replication, err
		})
		if errors.Is(err, errPartialChange) { // a repeat would create another key
			fmt.Fprintln(session.progress, "warning:", err)
			err = nil
		}
		if err == nil && *printsJSON {
			return writeIndentedJSON(session.output, change)
		}
		return session.reportResult(err, "access key  %s\nsecret      %s", change.AccessKey, change.Secret)
	})
}

func newListKeysCommand(flags *adminFlags, printsJSON *bool) *cobra.Command {
	command := &cobra.Command{Use: "list [TENANT]", Short: "List the keys, without their secrets", Args: cobra.MaximumNArgs(1)}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		keys, err := readFromEitherSite(ctx, session, session.client.ListKeys)
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, func(key admin.Key) bool { return len(arguments) > 0 && key.Tenant != arguments[0] })
		if len(arguments) > 0 && len(keys) == 0 {
			if err := session.checkTenantExists(ctx, arguments[0]); err != nil {
				return err
			}
		}
		if *printsJSON {
			return writeIndentedJSON(session.output, keys)
		}
		table := tabwriter.NewWriter(session.output, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "ACCESS KEY\tTENANT\tNAME\tSCOPES\tCREATED\tREVOKED")
		for _, key := range keys {
			revokedAt := "-"
			if !key.RevokedAt.IsZero() {
				revokedAt = key.RevokedAt.Format(time.RFC3339)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", key.AccessKey, key.Tenant, key.Name, strings.Join(key.Scopes, ","), key.CreatedAt.Format(time.RFC3339), revokedAt)
		}
		return table.Flush()
	})
}

func newRevokeKeyCommand(flags *adminFlags, printsJSON *bool) *cobra.Command {
	command := &cobra.Command{Use: "revoke {ACCESS_KEY | SECRET}", Short: "Revoke a key for good, even while a site is dark", Args: cobra.ExactArgs(1)}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		accessKey := arguments[0]
		if strings.HasPrefix(accessKey, auth.KeySecretPrefix) {
			accessKey = auth.DeriveAccessKey(accessKey)
		} else if !strings.HasPrefix(accessKey, auth.KeyAccessKeyPrefix) {
			return errors.New(`expected a key from "admin key create"; to revoke a token of a file, remove its line`)
		}
		change, err := changeInEitherSite(ctx, session, func(site cluster.Site) (admin.KeyChange, admin.Replication, error) {
			change, err := session.client.RevokeKey(ctx, site, accessKey)
			return change, change.Replication, err
		})
		if (err == nil || errors.Is(err, errPartialChange)) && *printsJSON {
			return errors.Join(err, writeIndentedJSON(session.output, change))
		}
		return session.reportResult(err, "revoked key %s of tenant %s; gateways refuse it within 60 s", change.AccessKey, change.Tenant)
	})
}
