package test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/cli/provision"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/test/harness"
)

// featureLoad is the production mix with one feature in use wherever it applies.
type featureLoad struct {
	name          string
	editUpload    func(*bench.Request)
	sendsKeys     bool
	signsReads    bool
	pollsStatus   bool
	generator     loadGenerator
	cpuPerRequest []float64
}

// signedReadTarget reads each object through a signed URL.
type signedReadTarget struct {
	bench.Target
	secret string
}

func (t signedReadTarget) Upload(servers bench.Servers, payload bench.Payload) (bench.Reference, error) {
	object, err := t.Target.Upload(servers, payload)
	if err == nil {
		object.Path, err = client.SignReadURL(t.secret, client.ID(strings.TrimPrefix(object.Path, "/v1/objects/")), time.Now().Add(time.Hour))
	}
	return object, err
}

// pollStatus sends the requests of an open status page until ctx ends.
func (c benchCluster) pollStatus(ctx context.Context) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, 2*time.Second) {
		c.FetchAsAdmin(c.Sites[0].Nodes[0].URL + "/v1/admin/status")
	}
}

// BenchmarkFeatureCost reports the servers' extra CPU time per request, as the median over alternating rounds. Every load
// has the same seed, and so the same requests. "control" uses no feature, and shows the noise. The goal is under 3%.
func BenchmarkFeatureCost(b *testing.B) {
	const rate, roundCount = 1500, 7
	c := startBenchCluster(b, harness.ReleaseBuild)
	secretPath := provision.GetSecurityConfig(c.GetFilePath("secrets"), cluster.SiteA, cluster.NodeRole).URLSecretFile
	secret := strings.TrimSpace(string(harness.ReadFileContent(b, secretPath)))
	loads := []*featureLoad{
		{name: "plain"},
		{name: "idempotency-key", sendsKeys: true},
		{name: "ttl", editUpload: func(request *bench.Request) { request.Path += "?ttl=86400" }},
		{name: "control"},
		{name: "upload-url", editUpload: func(request *bench.Request) {
			path, err := client.SignUploadURL(secret, client.UploadLimits{MaxSize: request.Payload.Size}, time.Now().Add(time.Hour))
			assert.NoError(b, err)
			request.Path, request.Header = path, ""
		}},
		{name: "read-url", signsReads: true},
		{name: "status-page", pollsStatus: true},
	}
	config, description := newMixConfig(), c.GetDescription()
	config.PreloadCount = 200
	for _, load := range loads {
		target := bench.NewHaystoreTarget(description.Sites, description.Token)
		if target.UploadKind = bench.UploadsPlain; load.sendsKeys {
			target.UploadKind = bench.UploadsLocalKey
		}
		if target.EditUpload = load.editUpload; load.signsReads {
			load.generator = c.newTargetGenerator(config, signedReadTarget{target, secret})
		} else {
			load.generator = c.newTargetGenerator(config, target)
		}
		load.generator.SetWindow(time.Second/2, getFaultDuration(2*time.Second))
	}
	for range roundCount {
		for _, load := range loads {
			ctx, stopPolling := context.WithCancel(b.Context())
			var poller sync.WaitGroup
			if load.pollsStatus {
				poller.Go(func() { c.pollStatus(ctx) })
			}
			result, err := load.generator.Run(ctx, rate)
			stopPolling()
			poller.Wait()
			require.NoError(b, err)
			require.NoError(b, result.CheckAnswers())
			summary := result.ComputeSummary()
			if summary.MissCount > 0 {
				b.Logf("%d requests of %s failed", summary.MissCount, load.name)
			}
			load.cpuPerRequest = append(load.cpuPerRequest, summary.ServerMicrosecondsPerRequest)
		}
	}
	for _, load := range loads[1:] {
		percentages := make([]float64, roundCount)
		for round := range percentages {
			percentages[round] = 100 * (load.cpuPerRequest[round]/loads[0].cpuPerRequest[round] - 1)
		}
		slices.Sort(percentages)
		b.Logf("%s: %+.1f%%", load.name, percentages)
		b.ReportMetric(percentages[roundCount/2], load.name+"-%")
	}
	b.ReportMetric(slices.Sorted(slices.Values(loads[0].cpuPerRequest))[roundCount/2], "plain-µs")
}
