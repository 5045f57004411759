package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// getID identifies the node, because a name is unique only within a site.
func (s Store) getID() metadata.SkippedStore {
	return metadata.SkippedStore{Site: s.Endpoint.Site, Name: s.Name}
}

func containsNode(nodes []Store, id metadata.SkippedStore) bool {
	return slices.ContainsFunc(nodes, func(node Store) bool { return node.getID() == id })
}

// resolveSkippedNode takes SITE=NAME, or a name that only one site has. An unknown name belongs to unlistedSite.
func resolveSkippedNode(text string, nodes []Store, unlistedSite *cluster.Site) (id metadata.SkippedStore, _ error) {
	if siteName, name, _ := strings.Cut(text, "="); name != "" && id.Site.UnmarshalText([]byte(siteName)) == nil {
		id.Name = name
		return id, nil
	}
	inA, inB := metadata.SkippedStore{Site: cluster.SiteA, Name: text}, metadata.SkippedStore{Site: cluster.SiteB, Name: text}
	switch isInA, isInB := containsNode(nodes, inA), containsNode(nodes, inB); {
	case isInA && isInB:
		return id, fmt.Errorf("both sites have a node %q: pass --skip-store %s or %s", text, inA, inB)
	case isInA:
		return inA, nil
	case isInB:
		return inB, nil
	case unlistedSite != nil:
		return metadata.SkippedStore{Site: *unlistedSite, Name: text}, nil
	}
	return id, fmt.Errorf("the backup lists no node %q: if it joined later, pass --skip-store %s or %s", text, inA, inB)
}

// selectStores omits the skipped nodes, and all but the first entry for each name of a site.
func selectStores(stores []Store, skipped []metadata.SkippedStore) (selected []Store) {
	isOmitted := map[metadata.SkippedStore]bool{}
	for _, id := range skipped {
		isOmitted[id] = true
	}
	for _, store := range stores {
		if !isOmitted[store.getID()] {
			selected, isOmitted[store.getID()] = append(selected, store), true
		}
	}
	return selected
}

// readNodes returns every failure, so that the operator can resolve all before the next attempt.
func readNodes(role string, nodes []Store, read func(Store) error) error {
	failures := make([]error, len(nodes))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentListings)
	for index, node := range nodes {
		reads.Go(func() error {
			if err := read(node); err != nil {
				failures[index] = fmt.Errorf("%s %s of site %s: %w", role, node.Name, node.Endpoint.Site, err)
			}
			return nil
		})
	}
	_ = reads.Wait()
	return errors.Join(failures...)
}
