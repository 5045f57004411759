package provision

import (
	"bytes"
	"embed"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"text/template"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/node"
)

//go:embed templates
var templateFiles embed.FS

// tableCommand runs with a directory's bundle too.
const tableCommand = "table"

// addExamples adds the TOML file and the systemd unit of each command that runs with a bundle.
func (f fileSet) addExamples(target bundle, clusterID string, members [2][]string) error {
	if target.Role == cluster.DirectoryRole {
		if err := f.addExample(target, tableCommand, clusterID, members); err != nil {
			return err
		}
	}
	return f.addExample(target, string(target.Role), clusterID, members)
}

func (f fileSet) addExample(target bundle, command, clusterID string, members [2][]string) error {
	templates, err := template.New("").
		Funcs(template.FuncMap{"formatTables": config.FormatTables, "formatList": formatList}).
		ParseFS(templateFiles, "templates/*")
	if err != nil {
		return err
	}
	var settings, defaults any = new(node.DefaultConfig()), new(node.DefaultConfig())
	exampleName := fmt.Sprintf("%s-node-0", target.Site)
	if command == tableCommand {
		settings, defaults, exampleName = new(node.DefaultTableConfig()), new(node.DefaultTableConfig()), fmt.Sprintf("%s-table-0", target.Site)
	} else if target.Role == cluster.DirectoryRole {
		member := node.DefaultDirectoryConfig()
		member.Directory.MemberNames = nameMembers(members[target.Site])
		settings, defaults, exampleName = &member, new(node.DefaultDirectoryConfig()), fmt.Sprintf("%s-directory-0", target.Site)
	}
	memberHost, memberPort, _ := net.SplitHostPort(members[target.Site][0]) // checkMembers has parsed it
	values := map[string]any{
		"Site": target.Site, "Role": command, "ClusterID": clusterID, "Files": target.getSecretPaths(""),
		"Members": members[target.Site], "PeerMembers": members[target.Site.GetPeer()], "MemberPort": memberPort,
		"Settings": settings, "Defaults": defaults, "ExampleName": exampleName, "UsesIPAddresses": net.ParseIP(memberHost) != nil,
	}
	for fileName, templateName := range map[string]string{
		fmt.Sprintf("%s.toml", command):             fmt.Sprintf("%s.toml.tmpl", command),
		fmt.Sprintf("haystore-%s.service", command): "service.tmpl",
	} {
		var content bytes.Buffer
		if err := templates.ExecuteTemplate(&content, templateName, values); err != nil {
			return err
		}
		f[filepath.Join(target.getDirectory(), fileName)] = content.Bytes()
	}
	return nil
}

// nameMembers returns the hosts of addresses, because a process's name defaults to its host name. If those are not
// distinct names, it returns nil, which names the members by their addresses.
func nameMembers(addresses []string) []string {
	var names []string
	for _, address := range addresses {
		name, _, _ := net.SplitHostPort(address)
		if net.ParseIP(name) != nil || slices.Contains(names, name) {
			return nil
		}
		names = append(names, name)
	}
	return names
}

func formatList(elements []string) string {
	var list strings.Builder
	for _, element := range elements {
		fmt.Fprintf(&list, "  %q,\n", element)
	}
	return "[\n" + list.String() + "]"
}
