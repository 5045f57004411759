// Package node assembles the roles into the two kinds of process: a node and a directory member.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/services"
	"github.com/mipic/haystore/internal/table"
)

const httpTimeout = time.Minute

// ProcessConfig holds the settings of every process. The certificate determines the cluster and the site.
type ProcessConfig struct {
	// Name is unique within the site. It defaults to the host name.
	Name          string `toml:"name"`
	DataDirectory string `toml:"data_dir" config:"path"`
	HTTPListen    string `toml:"http_listen"`
	RPCListen     string `toml:"rpc_listen"`
	// RPCAddress is where both sites reach this process. It defaults to RPCListen, with the host name in
	// place of a wildcard address.
	RPCAddress string `toml:"rpc_address"`
	// DirectoryMembers and PeerDirectoryMembers are the RPC addresses of this site's and the other site's directory.
	DirectoryMembers     []string `toml:"directory_members"`
	PeerDirectoryMembers []string `toml:"peer_directory_members"`
	// LinkProxy is an optional HTTP CONNECT proxy for connections to the other site.
	LinkProxy string         `toml:"link_proxy"`
	Security  SecurityConfig `toml:"security"`
}

// SecurityConfig names the files that hold the secrets. A running process follows changes to them.
type SecurityConfig struct {
	AuthorityFile   string `toml:"authority_file" config:"path"`
	CertificateFile string `toml:"certificate_file" config:"path"`
	KeyFile         string `toml:"key_file" config:"path"`
	TokenFile       string `toml:"token_file" config:"path"`
	AdminTokenFile  string `toml:"admin_token_file" config:"path"`
	// URLSecretFile holds the secrets of signed URLs. Without it, the secret is derived from the ID keys and cannot be rotated.
	URLSecretFile string `toml:"url_secret_file" config:"path"`
	// EncryptSiteData is the inverse of rpc.Options.PlaintextSiteData.
	EncryptSiteData bool `toml:"encrypt_site_data"`
	// AllowPlainHTTP permits a listener without HTTPS on an address other than loopback, where tokens
	// cross the network in the clear.
	AllowPlainHTTP bool `toml:"allow_plain_http"`
}

// Config holds the settings of a node.
type Config struct {
	ProcessConfig
	// URL is the gateway's public base URL. It defaults to HTTPListen, with the host name in place of a wildcard.
	URL string `toml:"url" variable:"NODE_URL"` // HAYSTORE_URL belongs to the client commands
	// AdminListen, if set, takes metrics, administration and the status page off HTTPListen.
	AdminListen string `toml:"admin_listen"`
	// Machine defaults to the host name. Shards of a volume never share one.
	Machine string `toml:"machine"`
	Rack    string `toml:"rack"`
	// Disks lists one directory on each disk. It defaults to "disk" in DataDirectory.
	Disks []string `toml:"disks" config:"path"`
	// FlashDisks lists one directory on each flash disk. Flash disks take the uploads, and Disks the older volumes.
	FlashDisks    []string `toml:"flash_disks" config:"path"`
	EnableGateway bool     `toml:"enable_gateway"`
	EnableStore   bool     `toml:"enable_store"`
	// MemoryLimit is the memory that the node may use, page cache included. Zero is that of the machine or cgroup.
	MemoryLimit units.Bytes     `toml:"memory_limit"`
	Gateway     gateway.Config  `toml:"gateway"`
	Store       store.Config    `toml:"store"`
	Jobs        services.Config `toml:"jobs"`
}

// DirectoryConfig holds the settings of a directory member, whose RPCAddress is one of DirectoryMembers.
type DirectoryConfig struct {
	ProcessConfig
	Directory directory.Config `toml:"directory"`
	Table     table.Config     `toml:"table"`
}

// DefaultConfig returns a node's defaults.
func DefaultConfig() Config {
	return Config{
		ProcessConfig: ProcessConfig{Name: getHostName(), HTTPListen: "127.0.0.1:9000", RPCListen: ":9001", Security: SecurityConfig{EncryptSiteData: true}},
		Machine:       getHostName(), EnableGateway: true, EnableStore: true,
		Gateway: gateway.DefaultConfig(), Store: store.DefaultConfig(), Jobs: services.DefaultConfig(),
	}
}

// DefaultDirectoryConfig returns a directory member's defaults.
func DefaultDirectoryConfig() DirectoryConfig {
	return DirectoryConfig{
		ProcessConfig: ProcessConfig{Name: getHostName(), HTTPListen: "127.0.0.1:9100", RPCListen: ":9101", Security: SecurityConfig{EncryptSiteData: true}},
		Directory:     directory.DefaultConfig(), Table: table.DefaultConfig(),
	}
}

// getHostName returns "" on failure, which Validate reports as a missing name.
func getHostName() string {
	name, _ := os.Hostname()
	return name
}

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	errs := []error{
		c.validateCommon(), validateLabel("machine", c.Machine), validateLabel("rack", cmp.Or(c.Rack, "none")),
		validation.Check(c.MemoryLimit == 0 || c.MemoryLimit >= c.GetMinMemoryLimit(), "memory_limit", c.MemoryLimit, "0 or at least "+c.GetMinMemoryLimit().String()),
		validation.AddSection("gateway", c.Gateway.Validate()),
		validation.AddSection("store", c.Store.Validate()),
		validation.AddSection("jobs", c.Jobs.Validate()),
	}
	if _, err := validation.ParseServerURL(c.URL); err != nil && c.URL != "" {
		errs = append(errs, fmt.Errorf("url: %w", err))
	}
	if c.AdminListen != "" {
		errs = append(errs, validation.CheckListenAddress("admin_listen", c.AdminListen))
	}
	if len(c.FlashDisks) > 0 && len(c.Disks) == 0 {
		errs = append(errs, fmt.Errorf("flash_disks is set without disks: list the hard disks in disks, with %q if the node has used it, "+
			"or list the flash disks there if the node has no others", c.getDiskPaths()[0]))
	}
	for _, path := range c.FlashDisks {
		if slices.Contains(c.Disks, path) {
			errs = append(errs, fmt.Errorf("%q is in both disks and flash_disks", path))
		}
	}
	if !c.EnableGateway && !c.EnableStore {
		errs = append(errs, errors.New("enable_gateway and enable_store are both false"))
	}
	return errors.Join(errs...)
}

// Validate reports every setting that is out of range.
func (c DirectoryConfig) Validate() error {
	err := c.validateCommon()
	if err == nil {
		_, err = c.findRPCAddress()
	}
	return errors.Join(err, validation.AddSection("directory", c.Directory.Validate()), validation.AddSection("table", c.Table.Validate()))
}

// DeriveDefaults implements config.DependentDefaults.
func (c *DirectoryConfig) DeriveDefaults(assignedKeys map[string]bool) {
	if !assignedKeys["directory.trash_retention"] {
		c.Directory.TrashRetention = min(c.Directory.TrashRetention, c.Directory.GetMaxTrashRetention())
	}
}

// setting is a key and its value, for error messages.
type setting struct{ key, path string }

func (c SecurityConfig) listFiles() []setting {
	files := []setting{
		{"security.authority_file", c.AuthorityFile}, {"security.certificate_file", c.CertificateFile}, {"security.key_file", c.KeyFile},
		{"security.token_file", c.TokenFile}, {"security.admin_token_file", c.AdminTokenFile},
	}
	if c.URLSecretFile != "" {
		files = append(files, setting{"security.url_secret_file", c.URLSecretFile})
	}
	return files
}

func (c ProcessConfig) validateCommon() error {
	errs := []error{
		validateLabel("name", c.Name),
		validation.CheckListenAddress("http_listen", c.HTTPListen), validation.CheckListenAddress("rpc_listen", c.RPCListen),
		validation.CheckAddresses("directory_members", c.DirectoryMembers),
		validation.CheckAddresses("peer_directory_members", c.PeerDirectoryMembers),
	}
	if c.RPCAddress != "" && c.RPCAddress != AutomaticAddress {
		errs = append(errs, validation.CheckAddress("rpc_address", c.RPCAddress))
	}
	if c.LinkProxy != "" {
		errs = append(errs, validation.CheckAddress("link_proxy", c.LinkProxy))
	}
	for _, required := range append(c.Security.listFiles(), setting{"data_dir", c.DataDirectory}) {
		if required.path == "" {
			errs = append(errs, fmt.Errorf("%s is not set", required.key))
		}
	}
	return errors.Join(errs...)
}

var labelPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

func validateLabel(key, value string) error {
	if !labelPattern.MatchString(value) {
		return fmt.Errorf("%s is %q, expected letters, digits, \".\", \"_\" and \"-\"", key, value)
	}
	return nil
}

func (c Config) getDiskPaths() []string {
	if len(c.Disks) == 0 {
		return []string{filepath.Join(c.DataDirectory, defaultDiskName)}
	}
	return slices.Concat(c.Disks, c.FlashDisks)
}
