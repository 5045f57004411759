package cli

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/config/validation"
)

// ConnectionFlags are the flags with which every client command finds a cluster.
type ConnectionFlags struct {
	urls, fallbackURLs []string
	token              string
	isTokenFlagSet     func() bool
	clusterPath, site  string
	authorityPath      string
}

// RegisterFlags adds the flags to command and its subcommands.
func (f *ConnectionFlags) RegisterFlags(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringSliceVar(&f.urls, "url", nil, "gateway `URLs` of the nearest site, comma-separated ($HAYSTORE_URL)")
	flags.StringSliceVar(&f.fallbackURLs, "fallback-url", nil, "gateway `URLs` of the other site")
	flags.StringVar(&f.token, "token", "", "bearer token ($HAYSTORE_TOKEN)")
	f.isTokenFlagSet = func() bool { return flags.Changed("token") }
	flags.StringVar(&f.clusterPath, "cluster", "", "`path` of a cluster.json, instead of --url and --token ($HAYSTORE_CLUSTER)")
	flags.StringVar(&f.authorityPath, "ca-file", "", "PEM `file` of a private certificate authority to trust ($HAYSTORE_CA_FILE)")
	flags.StringVar(&f.site, "site", "", "with --cluster: the nearest site (default: the first)")
}

// LoadCluster returns the cluster that the flags describe. The nearest site is first and has at least one node.
// With --url, nodes have only a URL and a name (its host). --token, or else $HAYSTORE_TOKEN, replaces both tokens.
func (f *ConnectionFlags) LoadCluster() (cluster *clusterfile.Cluster, err error) {
	if err := trustAuthority(cmp.Or(f.authorityPath, os.Getenv("HAYSTORE_CA_FILE"))); err != nil {
		return nil, fmt.Errorf("--ca-file: %w", err)
	}
	urls, clusterPath := f.urls, f.clusterPath
	if len(urls) == 0 && clusterPath == "" {
		urls = strings.FieldsFunc(os.Getenv("HAYSTORE_URL"), func(r rune) bool { return r == ',' })
		clusterPath = os.Getenv("HAYSTORE_CLUSTER")
	}
	token, hasToken := os.LookupEnv("HAYSTORE_TOKEN")
	if f.isTokenFlagSet() {
		token, hasToken = f.token, true
	}
	switch {
	case len(urls) > 0 && clusterPath != "":
		return nil, errors.New("set either --url or --cluster, not both")
	case len(urls) == 0 && len(f.fallbackURLs) > 0:
		return nil, errors.New("--fallback-url needs --url; a cluster file lists both sites")
	case len(urls) > 0:
		cluster, err = describeCluster(urls, f.fallbackURLs)
	case clusterPath != "" && hasToken && token == "": // an unset variable must not select the default tenant
		return nil, errors.New("--token or HAYSTORE_TOKEN is empty; omit it to use the cluster file's token")
	case clusterPath != "":
		cluster, err = loadClusterFile(clusterPath, f.site)
	default:
		return nil, errors.New("no cluster given: set --url and --token, or --cluster DIR/cluster.json")
	}
	if err == nil && token != "" {
		cluster.Token, cluster.AdminToken = token, token
	}
	return cluster, err
}

// trustAuthority applies to every HTTP client of the process. crypto/x509 reads the variable at its first handshake.
func trustAuthority(path string) error {
	if path == "" {
		return nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if !x509.NewCertPool().AppendCertsFromPEM(content) {
		return fmt.Errorf("%s has no PEM certificate", path)
	}
	return os.Setenv("SSL_CERT_FILE", path)
}

func loadClusterFile(path, nearestSite string) (*clusterfile.Cluster, error) {
	cluster, err := clusterfile.Load(path)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(cluster.Sites, func(site clusterfile.Site) bool {
		return len(site.Nodes) > 0 && (nearestSite == "" || site.Name == nearestSite)
	})
	if index < 0 {
		return nil, fmt.Errorf("cluster file %s has no nodes for --site %q", path, nearestSite)
	}
	cluster.Sites[0], cluster.Sites[index] = cluster.Sites[index], cluster.Sites[0]
	return cluster, nil
}

func describeCluster(urlsBySite ...[]string) (*clusterfile.Cluster, error) {
	cluster := &clusterfile.Cluster{}
	for index, urls := range urlsBySite {
		site := clusterfile.Site{Name: string(rune('a' + index))}
		for _, text := range urls {
			parsed, err := validation.ParseServerURL(text)
			if err != nil {
				return nil, err
			}
			site.Nodes = append(site.Nodes, clusterfile.Process{Name: parsed.Host, URL: parsed.String()})
		}
		if len(site.Nodes) > 0 {
			cluster.Sites = append(cluster.Sites, site)
		}
	}
	return cluster, nil
}
