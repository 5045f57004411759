package provision

import (
	"bytes"
	"embed"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"text/template"

	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/node"
)

//go:embed templates
var templateFiles embed.FS

// addExamples adds a bundle's TOML file and systemd unit.
func (f fileSet) addExamples(target bundle, clusterID string, members [2][]string) error {
	templates, err := template.New("").
		Funcs(template.FuncMap{"formatDefaults": config.FormatDefaults, "formatList": formatList}).
		ParseFS(templateFiles, "templates/*")
	if err != nil {
		return err
	}
	var defaults any = new(node.DefaultConfig())
	if target.Role == identity.Directory {
		defaults = new(node.DefaultDirectoryConfig())
	}
	_, memberPort, _ := net.SplitHostPort(members[target.Site][0]) // checkMembers has parsed it
	values := map[string]any{
		"Site": target.Site, "Role": target.Role, "ClusterID": clusterID, "Files": target.getSecretPaths(""),
		"Members": members[target.Site], "PeerMembers": members[target.Site.Peer()], "MemberPort": memberPort,
		"Defaults": defaults,
	}
	for fileName, templateName := range map[string]string{
		fmt.Sprintf("%s.toml", target.Role):             fmt.Sprintf("%s.toml.tmpl", target.Role),
		fmt.Sprintf("haystore-%s.service", target.Role): "service.tmpl",
	} {
		var content bytes.Buffer
		if err := templates.ExecuteTemplate(&content, templateName, values); err != nil {
			return err
		}
		f[filepath.Join(target.getDirectory(), fileName)] = content.Bytes()
	}
	return nil
}

func formatList(elements []string) string {
	var list strings.Builder
	for _, element := range elements {
		fmt.Fprintf(&list, "  %q,\n", element)
	}
	return "[\n" + list.String() + "]"
}
