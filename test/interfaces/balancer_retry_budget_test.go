package interfaces

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/test/harness"
)

func TestBalancersLimitOnlyTheRetriesOfAnOverload(t *testing.T) {
	nearest := harness.NewFakeGateway(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/overloaded") {
			w.Header().Set("Haystore-Overloaded", "1")
		}
		if !strings.HasPrefix(r.URL.Path, "/readyz") {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer nearest.Close()
	other := harness.NewFakeGateway(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer other.Close()
	var gateways []clusterfile.Process
	for index := range 3 {
		gateways = append(gateways, clusterfile.Process{Name: fmt.Sprint("a-node-", index), URL: nearest.URL}, clusterfile.Process{Name: fmt.Sprint("b-node-", index), URL: other.URL})
	}
	for program, fileName := range harness.BalancerFiles {
		t.Run(program, func(t *testing.T) {
			const readCount, burst, retriesPerSecond = 2000, 100, 50
			findProgram(t, program)
			url := harness.StartBalancer(t, gateways, program, fileName, "rate=500r/s", fmt.Sprint("rate=", retriesPerSecond, "r/s"))
			countRetries := func(name string) (retryCount int) {
				for range readCount {
					response, err := http.Head(url + "/v1/objects/" + name)
					require.NoError(t, err)
					require.NoError(t, response.Body.Close())
					if response.StatusCode == http.StatusOK {
						retryCount++
						continue
					}
					require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
					require.NotEmpty(t, response.Header.Get("Retry-After"))
				}
				return retryCount
			}
			start := time.Now()
			retryCount := countRetries("overloaded")
			require.GreaterOrEqual(t, retryCount, burst)
			require.Less(t, retryCount, readCount/5+2*burst+int(retriesPerSecond*time.Since(start).Seconds()))
			require.Equal(t, readCount, countRetries("unavailable"))
		})
	}
}
