package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/config/units"
)

type signOptions struct {
	transferFlags
	secretPath string
	ttl        time.Duration
	maxSize    units.Bytes
	limits     client.UploadLimits
}

func newSignCommand() *cobra.Command {
	var options signOptions
	command := &cobra.Command{
		Use:   "sign {ID | upload}",
		Short: "Print a path that reads an object, or uploads one, without a token",
		Example: `  haystore sign upload --max-size 20MB --content-type image/jpeg
  haystore sign $ID --ttl 1h --secret-file url-secrets`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			path, err := options.signPath(command, arguments[0])
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), path)
			}
			return err
		},
	}
	options.parallelism = 1
	options.connection.RegisterFlags(command)
	flags := command.Flags()
	flags.DurationVar(&options.ttl, "ttl", 5*time.Minute, "lifetime of the path")
	flags.StringVar(&options.secretPath, "secret-file", "", "sign with the first secret in this `file`, instead of asking a gateway")
	flags.TextVar(&options.maxSize, "max-size", units.Bytes(0), "for an upload: the largest `size`; required")
	flags.StringVar(&options.limits.ContentType, "content-type", "", "for an upload: the only permitted media `type`")
	flags.DurationVar(&options.limits.ObjectTTL, "object-ttl", 0, "for an upload: let the object expire after this `duration`")
	flags.StringVar(&options.limits.Tenant, "tenant", "", "for an upload: the `name` of the tenant that owns the token or --secret-file")
	return command
}

func (o *signOptions) signPath(command *cobra.Command, subject string) (string, error) {
	isUpload := subject == "upload"
	if isUpload != command.Flags().Changed("max-size") || o.ttl <= 0 {
		return "", errors.New(`--max-size is required for "upload" and only there, and --ttl must be positive`)
	}
	if !isUpload && o.limits != (client.UploadLimits{}) {
		return "", errors.New(`--tenant, --content-type and --object-ttl apply only to "upload"`)
	}
	if command.Flags().Changed("tenant") && o.limits.Tenant == "" {
		return "", errors.New("--tenant is empty")
	}
	o.limits.MaxSize = int64(o.maxSize)
	if o.secretPath == "" {
		batch, err := o.createBatch(command)
		if err != nil {
			return "", err
		} else if isUpload {
			return batch.Client.CreateUploadURL(command.Context(), o.limits, o.ttl)
		}
		return batch.Client.CreateReadURL(command.Context(), client.ID(subject), o.ttl)
	}
	content, readErr := os.ReadFile(o.secretPath)
	secrets, err := auth.ParseTokenFile(content)
	switch err = cmp.Or(readErr, err); {
	case err != nil:
		return "", err
	case len(secrets) == 0 || secrets[0].Secret == auth.DerivedURLSecret:
		return "", fmt.Errorf("%s does not start with a secret", o.secretPath)
	case isUpload:
		return client.SignUploadURL(secrets[0].Secret, o.limits, time.Now().Add(o.ttl))
	}
	return client.SignReadURL(secrets[0].Secret, client.ID(subject), time.Now().Add(o.ttl))
}
