package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/migration"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/lab/namehistory"
)

// migrationKind is namesKind in a bucket that has a source, from which names are copied meanwhile.
const migrationKind = "migration"

// newNameSource returns nil without migrationKind. The source has the names that are taken down too.
func (s *simulation) newNameSource() *namehistory.Source {
	if !slices.Contains(s.kinds, migrationKind) {
		return nil
	}
	var takenDownNames []string
	for number := range 300 {
		takenDownNames = append(takenDownNames, fmt.Sprint(takenDownPrefix, number))
	}
	return namehistory.NewSource(takenDownNames...)
}

func (l *nameLoad) newTable(client *names.Client) names.Table {
	if l.Source == nil {
		return client
	}
	return l.Source.NewTable(client)
}

// attachSource follows the creation of the bucket.
func (s *simulation) attachSource(load *nameLoad) {
	s.waitForCondition("the bucket has a source", func() (err error) {
		bucket, err := load.Source.AttachTo(context.Background(), load.Tables[0].(migration.Table).Client, load.Bucket)
		if err == nil {
			load.Bucket = bucket
		}
		return err
	})
}

func (l *nameLoad) copyName(ctx context.Context, site cluster.Site) error {
	return l.CopyName(ctx, l.Tables[site].(migration.Table))
}
