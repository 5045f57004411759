package interfaces

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/test/harness"
)

func TestHAProxiesOfALargeSiteUploadThroughTheSameFewGateways(t *testing.T) {
	findProgram(t, "haproxy")
	var gateways []clusterfile.Process
	for index := range 3 * cluster.MaxUploadGateways {
		name := fmt.Sprint("a-node-", index)
		server := harness.NewFakeGateway(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Gateway", name) }))
		t.Cleanup(server.Close)
		gateways = append(gateways, clusterfile.Process{Name: name, URL: server.URL})
	}
	isWriter := map[string]bool{}
	for range 2 {
		url := harness.StartBalancerForSites(t, "haproxy", gateways[1:], gateways[:1])
		for index := range 2 * cluster.MaxUploadGateways {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/objects", strings.NewReader("content"))
			require.NoError(t, err)
			if index%2 == 0 {
				request.Header.Set(uploadtoken.AffinityHeader, rand.Text())
			}
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			isWriter[response.Header.Get("Gateway")] = true
		}
	}
	t.Logf("%d gateways took uploads", len(isWriter))
	require.Greater(t, len(isWriter), cluster.MaxUploadGateways/2)
	require.LessOrEqual(t, len(isWriter), cluster.MaxUploadGateways)
}

func TestBalancersSendAnAffinityToOneGatewayAndSpreadDifferentOnes(t *testing.T) {
	const gatewayCount, affinityCount = 4, 200
	for program := range harness.BalancerFiles {
		t.Run(program, func(t *testing.T) {
			findProgram(t, program)
			var gateways []clusterfile.Process
			for index := range gatewayCount {
				name := fmt.Sprint("a-node-", index)
				server := harness.NewFakeGateway(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Gateway", name) }))
				t.Cleanup(server.Close)
				gateways = append(gateways, clusterfile.Process{Name: name, URL: server.URL})
			}
			other := []clusterfile.Process{{Name: "b-node-0", URL: gateways[0].URL}}
			urls := []string{harness.StartBalancerForSites(t, program, gateways, other), harness.StartBalancerForSites(t, program, gateways, other)}
			findGateway := func(url, affinity string) string {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/objects", strings.NewReader("content"))
				require.NoError(t, err)
				if affinity != "" {
					request.Header.Set(uploadtoken.AffinityHeader, affinity)
				}
				response, err := http.DefaultClient.Do(request)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				return response.Header.Get("Gateway")
			}
			// A busy machine can exceed a balancer's connect timeout, after which it takes another gateway.
			stableCounts, plainCounts := map[string]int{}, map[string]int{}
			for index := range affinityCount {
				plainCounts[findGateway(urls[0], "")]++
				if name := findGateway(urls[0], fmt.Sprint(index)); name == findGateway(urls[1], fmt.Sprint(index)) && name == findGateway(urls[0], fmt.Sprint(index)) {
					stableCounts[name]++
				}
			}
			t.Log(stableCounts, plainCounts)
			for _, gateway := range gateways {
				require.Greater(t, stableCounts[gateway.Name], affinityCount/gatewayCount/3, gateway.Name)
				require.Positive(t, plainCounts[gateway.Name], gateway.Name)
			}
		})
	}
}
