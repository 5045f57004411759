package interfaces

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// checkS3Programs runs the script of each installed client. They get only the cluster's endpoints and credentials.
func checkS3Programs(t *testing.T, f *s3Fixture) {
	guidePath, err := filepath.Abs("../../docs/operate/migration.md")
	require.NoError(t, err)
	for name, probe := range map[string]string{
		"aws": "aws --version", "boto3": "python3 -c 'import boto3'", "rclone": "rclone version", "restic": "restic version", "s3fs": "s3fs --version",
		"forms": "python3 -c 'import boto3'", "django": "python3 -c 'import storages'", "lifecycle": "aws --version && python3 -c 'import boto3'",
	} {
		t.Run(name, func(t *testing.T) {
			if name == "s3fs" && exec.Command("unshare", "--mount", "test", "-w", "/dev/fuse").Run() != nil {
				t.Skip("s3fs needs FUSE and a mount namespace")
			}
			workDirectory := t.TempDir()
			shell := []string{
				"--ignore-environment", "--chdir", workDirectory, "PATH=" + os.Getenv("PATH"), "HOME=" + workDirectory, "LC_ALL=C.UTF-8",
				"GUIDE=" + guidePath, "URL_A=" + f.urls[0], "URL_B=" + f.urls[1], "AWS_EC2_METADATA_DISABLED=true", "AWS_DEFAULT_REGION=us-east-1",
				"AWS_ACCESS_KEY_ID=" + f.key.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + f.key.SecretAccessKey, "bash", "-o", "pipefail", "-exc",
			}
			requireInstalled(t, name, exec.Command("env", append(shell, probe)...).Run())
			require.NoError(t, os.MkdirAll(filepath.Join(workDirectory, "source/album 1"), 0o700))
			for path, size := range map[string]int{"empty": 0, "album 1/caf\u00e9 +%&=.jpg": 150_000, "large.bin": 17<<20 + 1} {
				require.NoError(t, os.WriteFile(filepath.Join(workDirectory, "source", path), generateS3Content(size), 0o600))
			}
			runProgram(t, "env", append(shell, string(harness.ReadFileContent(t, "testdata/s3/"+name+".sh")))...)
		})
	}
}

func checkS3Playlist(t *testing.T, f *s3Fixture) {
	outputDirectory := t.TempDir()
	playlist := filepath.Join(outputDirectory, "index.m3u8")
	runProgram(t, "ffmpeg", "-nostdin", "-filter_complex", "testsrc=duration=6:size=160x120:rate=10", "-c:v", "mpeg2video", "-g", "10", "-hls_time", "2", "-hls_playlist_type", "vod", playlist)
	entries, err := os.ReadDir(outputDirectory)
	require.NoError(t, err)
	require.Greater(t, len(entries), 2)
	for _, entry := range entries {
		f.putText("clip/"+entry.Name(), string(harness.ReadFileContent(t, filepath.Join(outputDirectory, entry.Name()))))
	}
	f.publishPrefix("")
	expected, _ := runProgram(t, "ffmpeg", "-nostdin", "-i", playlist, "-f", "framemd5", "-")
	played, _ := runProgram(t, "ffmpeg", "-nostdin", "-http_proxy", "", "-i", f.urls[1]+"/hls/clip/index.m3u8", "-f", "framemd5", "-")
	require.Equal(t, expected, played)
}

// checkS3Balancer runs the shipped configuration of the balancer that the bucket is named after.
func checkS3Balancer(t *testing.T, f *s3Fixture) {
	const path = "/a//b/../caf%C3%A9%20%2B"
	findProgram(t, *f.bucket)
	f.urls[1] = harness.StartBalancer(t, f.cluster.ListNodes(), *f.bucket, harness.BalancerFiles[*f.bucket])
	f.sendSigned("PUT", path, "text", "X-Amz-Meta-User_id", "7").requireResult(200, "")
	require.Equal(t, "7", f.sendSigned("GET", path, "", "Range", "bytes=1-").requireResult(206, "ext").header.Get("X-Amz-Meta-User_id"))
	f.sendSigned("DELETE", path, "").requireResult(204, "")
	f.sendSigned("GET", path, "").requireResult(404, "NoSuchKey")
	f.postForm(f.signForm(time.Hour, nil), "form").requireResult(204, "")
	checkS3VirtualHosts(t, f)
}
