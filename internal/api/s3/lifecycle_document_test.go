package s3

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLifecycleFilterWithStrayTextDoesNotSelectTheWholeBucket(t *testing.T) {
	const format = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>%s</Filter><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
	for filter, isValid := range map[string]bool{"\n <And> <Prefix>logs/</Prefix> </And>\n": true, "logs/": false, "<And>logs/</And>": false, "<Prefix/>logs/": false} {
		var configuration lifecycleConfiguration
		require.NoError(t, decodeXML(fmt.Appendf(nil, format, filter), "LifecycleConfiguration", &configuration))
		_, err := configuration.parseRules()
		require.Equal(t, isValid, err == nil, "%q: %v", filter, err)
	}
}
