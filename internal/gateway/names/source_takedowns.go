package names

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// A deletion marker needs both sites. So the takedown of an uncopied key is first a directory record, like that of an empty object.

// NewSourceKeyID returns the ID whose takedown hides the object that bucket.Source has under name.
func NewSourceKeyID(bucket Bucket, name string) objectid.ID {
	return protocol.NewEmptyObjectID(protocol.TableRow{Key: makeMarkerKey(bucket, name)})
}

func listSourceKeyNeedles(bucket Bucket, names ...string) (needles []cluster.NeedleKey) {
	for _, name := range names {
		needles = append(needles, NewSourceKeyID(bucket, name).Needle)
	}
	return needles
}

// selectTakenDown returns those of names whose NewSourceKeyID is taken down in the site that answers.
func (c *Client) selectTakenDown(ctx context.Context, groups, fallback *groupMap, bucket Bucket, names []string) (takenDown []string, _ error) {
	if len(names) == 0 {
		return nil, nil
	}
	needles := listSourceKeyNeedles(bucket, names...)
	response, err := c.readGroups(ctx, groups, fallback, makeObjectKey(bucket.Name, names[0]), protocol.TableRead{Takedowns: needles})
	for index, needle := range needles {
		if slices.Contains(response.Takedowns, needle) {
			takenDown = append(takenDown, names[index])
		}
	}
	return takenDown, err
}

// selectTakenDownInEitherSite covers the takedowns that the directories have yet to exchange after a cut.
func (c *Client) selectTakenDownInEitherSite(ctx context.Context, bucket Bucket, names []string) ([]string, error) {
	var takenDown [2][]string
	reads, ctx := errgroup.WithContext(ctx)
	for site, groups := range c.groups {
		reads.Go(func() (err error) {
			takenDown[site], err = c.selectTakenDown(ctx, groups, nil, bucket, names)
			return err
		})
	}
	err := reads.Wait()
	return slices.Concat(takenDown[:]...), err
}
