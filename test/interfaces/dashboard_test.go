package interfaces

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

// startPrometheus runs deploy/prometheus.yaml with the cluster's processes as its targets, and returns its URL.
func startPrometheus(t *testing.T, c *harness.Cluster) string {
	config, _, _ := strings.Cut(string(harness.ReadFileContent(t, "../../deploy/prometheus.yaml")), "      - labels:")
	for site, description := range c.Sites {
		targets := strings.ReplaceAll(strings.Join(harness.ListURLs(c.ListSiteProcesses(cluster.Site(site))), ", "), "http://", "")
		config += fmt.Sprintf("      - {labels: {site: %s}, targets: [%s]}\n", description.Name, targets)
	}
	require.NoError(t, os.WriteFile(c.GetFilePath("prometheus.yaml"), []byte(strings.ReplaceAll(config, "15s", "2s")), 0o600))
	require.NoError(t, os.WriteFile(c.GetFilePath("alerts.yaml"), harness.ReadFileContent(t, "../../deploy/alerts.yaml"), 0o600))
	address := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	startProgram(t, findProgram(t, "prometheus"), "--config.file", c.GetFilePath("prometheus.yaml"), "--storage.tsdb.path", t.TempDir(), "--web.listen-address", address)
	return "http://" + address
}

// checkQuery fails unless the query has a sample that is a number.
func checkQuery(prometheusURL, query string) error {
	response, err := http.PostForm(prometheusURL+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var reply struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return err
	}
	for _, sample := range reply.Data.Result {
		if sample.Value[1] != "NaN" {
			return nil
		}
	}
	return fmt.Errorf("query %s has the result %+v", query, reply)
}

func TestEveryDashboardPanelHasDataInPrometheus(t *testing.T) {
	findProgram(t, "prometheus")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	prometheusURL, gatewayURL := startPrometheus(t, c), c.Sites[0].Nodes[0].URL
	const backupAlert = `ALERTS{alertname="HaystoreBackupOverdue"}`
	harness.WaitUntil(t, "the missing backup is noticed", func() error { return checkQuery(prometheusURL, backupAlert) })
	harness.WaitUntil(t, "a backup is recorded", func() error {
		output, err := c.GetShell().TryCommand("directory", "backup", "--config", c.GetConfigPath(c.Sites[0].Directory[0].Name), "--output", c.GetFilePath("backup"))
		if err == nil && (strings.Contains(output, "not recorded") || strings.Contains(output, "may lack names")) {
			return fmt.Errorf("backup printed %q", output)
		}
		return err
	})
	harness.WaitUntil(t, "the alert ends", func() error { return checkQuery(prometheusURL, "absent("+backupAlert+")") })

	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	require.NoError(t, json.Unmarshal(harness.ReadFileContent(t, "../../deploy/dashboard.json"), &dashboard))
	require.Greater(t, len(dashboard.Panels), 20)
	variables := strings.NewReplacer("$site", "a", "$__rate_interval", "5m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			harness.WaitUntil(t, "panel "+panel.Title+" has data", func() error {
				err := checkQuery(prometheusURL, variables.Replace(target.Expr))
				if err != nil { // a quantile needs requests between two scrapes
					c.Client.GetObject(gatewayURL, c.UploadObject(gatewayURL, 1000))
				}
				return err
			})
		}
	}
}
