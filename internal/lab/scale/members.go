package scale

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	metricmodel "github.com/prometheus/common/model"
)

const scrapeTimeout = time.Second

// memberSample is a member's metrics. All but URL are zero for a member that does not answer.
type memberSample struct {
	URL                                                  string
	CPUSeconds, ResidentBytes, OpenFiles, Sessions, Term float64
	IsLeader                                             bool
}

func scrapeMembers(ctx context.Context, urls []string) []memberSample {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	samples := make([]memberSample, len(urls))
	var scrapes sync.WaitGroup
	for index, url := range urls {
		scrapes.Go(func() {
			values := fetchMetrics(ctx, url+"/metrics")
			samples[index] = memberSample{
				URL: url, CPUSeconds: values["process_cpu_seconds_total"], ResidentBytes: values["process_resident_memory_bytes"],
				OpenFiles: values["process_open_fds"], Sessions: values["haystore_directory_lease_sessions"],
				Term: values["haystore_consensus_term"], IsLeader: values["haystore_consensus_is_leader"] == 1,
			}
		})
	}
	scrapes.Wait()
	return samples
}

// fetchMetrics returns the first value of each counter and gauge, or none after an error.
func fetchMetrics(ctx context.Context, url string) map[string]float64 {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(metricmodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil
	}
	values := map[string]float64{}
	for name, family := range families {
		values[name] = family.Metric[0].GetCounter().GetValue() + family.Metric[0].GetGauge().GetValue()
	}
	return values
}

// subtractSamples leaves in after the CPU time since before, or since a restart that has lowered it.
func subtractSamples(after, before []memberSample) []memberSample {
	for index := range after {
		if after[index].CPUSeconds >= before[index].CPUSeconds {
			after[index].CPUSeconds -= before[index].CPUSeconds
		}
	}
	return after
}
