package interfaces

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// The package is installed into a temporary root, to which its scripts confine themselves through DPKG_ROOT.
func TestDebianPackageInstallsAndKeepsDataWhenPurged(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"dpkg", "systemd-sysusers", "systemd-analyze"} {
		findProgram(t, program)
	}
	outputDirectory, root := t.TempDir(), t.TempDir()
	usage, err := exec.Command("../../scripts/release.sh", "latest", outputDirectory).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(usage), "usage:")
	runProgram(t, "../../scripts/release.sh", "1.2.3-rc.1", outputDirectory)
	runProgram(t, "env", "-C", outputDirectory, "sha256sum", "--check", "SHA256SUMS")

	runDpkg := func(arguments ...string) {
		runProgram(t, "dpkg", append([]string{"--root=" + root, "--log=" + root + "/dpkg.log", "--force-script-chrootless,not-root,depends,bad-path"}, arguments...)...)
	}
	require.NoError(t, os.MkdirAll(root+"/var/lib/dpkg", 0o700))
	require.NoError(t, os.Mkdir(root+"/etc", 0o700))
	runDpkg("--install", filepath.Join(outputDirectory, "haystore_1.2.3~rc.1_"+runtime.GOARCH+".deb"))
	requireStaticBinary(t, root+"/usr/bin/haystore")
	version, _ := runProgram(t, root+"/usr/bin/haystore", "version")
	require.Contains(t, version, "haystore v1.2.3-rc.1 ")
	require.Regexp(t, "(?m)^haystore:", string(harness.ReadFileContent(t, root+"/etc/passwd")))
	require.FileExists(t, root+"/usr/share/haystore/dashboard.json")

	// Every service requires this target. The verification also finds the binary of ExecStart.
	require.NoError(t, os.WriteFile(root+"/usr/lib/systemd/system/sysinit.target", []byte("[Unit]\n"), 0o600))
	runProgram(t, "systemd-analyze", "verify", "--root="+root, "--recursive-errors=no", "haystore-node.service", "haystore-directory.service", "haystore-table.service")

	require.NoError(t, os.MkdirAll(root+"/var/lib/haystore/node", 0o700))
	runDpkg("--purge", "haystore")
	require.NoFileExists(t, root+"/usr/bin/haystore")
	require.DirExists(t, root+"/var/lib/haystore/node")
}
