package interfaces

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/test/harness"
)

// BenchmarkS3RoundTrips writes images of 150 KB through a gateway of each site, open-loop, on a link of 60 ms. It separates
// the keys whose home is the gateway's site from the others. Run it with -benchtime 1x.
func BenchmarkS3RoundTrips(b *testing.B) {
	const objectCount, objectSize, requestsPerSecond = 200, 150_000, 100
	c := harness.StartCluster(b, harness.Options{Build: harness.ReleaseBuild, NodesPerSite: 3, RoundTrip: 60 * time.Millisecond})
	sendRequest := newRequestSender(b, c)
	sendRequest("PUT", c.Sites[0].Nodes[0].URL+"/images", nil)
	contents := make([][]byte, 2*objectCount)
	for index := range contents {
		contents[index] = needletest.GenerateContent(uint64(index), objectSize)
	}
	for site := range cluster.Site(2) {
		gatewayURL, otherURL := c.Sites[site].Nodes[0].URL, c.Sites[site.GetPeer()].Nodes[1].URL
		pathsByKind := map[string][]string{}
		for number := 0; min(len(pathsByKind["home"]), len(pathsByKind["away"])) < objectCount; number++ {
			name, kind := fmt.Sprintf("%s/%d", site, number), "away"
			if protocol.HashTableKey(tabletest.MakeObjectKey("images", name)).GetHomeSite() == site {
				kind = "home"
			}
			pathsByKind[kind] = append(pathsByKind[kind], "/images/"+name)
		}
		for index := range 10 { // opens the volumes and connections
			sendRequest("PUT", fmt.Sprintf("%s/images/warm-up/%d", gatewayURL, index), contents[index])
		}
		measure := func(name string, send func(index int)) {
			measureRequests(b, c, fmt.Sprintf("%s-%s", site, name), objectCount, requestsPerSecond, send)
		}
		measure("native", func(index int) { sendRequest("POST", gatewayURL+"/v1/objects", contents[index]) })
		for _, kind := range []string{"home", "away"} {
			paths := pathsByKind[kind]
			measure(kind+"-create", func(index int) { sendRequest("PUT", gatewayURL+paths[index], contents[index]) })
			measure(kind+"-overwrite", func(index int) { sendRequest("PUT", gatewayURL+paths[index], contents[objectCount+index]) })
			for index, path := range paths[:objectCount] {
				assert.True(b, bytes.Equal(contents[objectCount+index], sendRequest("GET", otherURL+path, nil)), path)
			}
			measure(kind+"-delete", func(index int) { sendRequest("DELETE", gatewayURL+paths[index], nil) })
		}
	}
}
