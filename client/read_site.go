package client

import (
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
)

// addReadRouting applies Options.RouteReadsFromSite. The other site's reads get a client with the sites exchanged, which
// learns that site's holders and fails over like any other.
func (c *Client) addReadRouting() (err error) {
	options := c.options
	if options.RouteReadsFromSite == "" {
		return nil
	}
	if err := c.site.UnmarshalText([]byte(options.RouteReadsFromSite)); err != nil {
		return fmt.Errorf("client option RouteReadsFromSite: %w", err)
	}
	if len(options.FallbackURLs) == 0 {
		return errors.New("client option RouteReadsFromSite is set, but FallbackURLs is empty")
	}
	options.URLs, options.FallbackURLs = options.FallbackURLs, options.URLs
	options.RouteReadsFromSite, options.TLSConfig = "", nil // options.Transport has the TLSConfig
	c.otherSiteClient, err = New(options)
	return err
}

// getReadClient returns the client whose nearest site should serve the volume.
func (c *Client) getReadClient(volume cluster.VolumeID) *Client {
	if c.otherSiteClient != nil && volume.GetReadSite() != c.site {
		return c.otherSiteClient
	}
	return c
}
