package devcluster

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessMayFailWithoutOnFailure(t *testing.T) {
	c := &Cluster{options: Options{Directory: t.TempDir(), Executable: "false"}, children: map[string]*child{}}
	require.NoError(t, os.Mkdir(c.getPath(logDirectoryName), 0o700))
	require.NoError(t, c.StartProcess(LinkName))
	<-c.getChild(LinkName).exited
	require.False(t, c.IsRunning(LinkName))
}
