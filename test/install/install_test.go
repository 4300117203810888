//go:build linux && install

// Package install installs wick as its users do, and plays a title outside the checkout.
// The tests of a release download and compile its libraries, so they run only by hand:
//
//	go test -tags install,manual -timeout 1h ./test/install
//
// docs/design/releases.md lists what they need.
package install

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/rig"
)

const (
	module  = "github.com/wick-cluster/wick"
	version = "v0.99.0"
)

func run(t *testing.T, dir string, env []string, program string, args ...string) string {
	t.Helper()
	cmd := rig.Command(program, args...)
	cmd.Dir, cmd.Env = dir, append(cmd.Env, env...)
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s %q\n%s", program, args, out)
	return strings.TrimSpace(string(out))
}

// taggedCopy is a git repository of the tracked files as they are now.
func taggedCopy(t *testing.T) string {
	repo := t.TempDir()
	run(t, rig.Root(), nil, "sh", "-c", `git ls-files -z | xargs -0 cp --parents -t "$0"`, repo)
	run(t, repo, nil, "sh", "-c",
		`git init -q && git add . && git -c user.name=test -c user.email=test@example.com commit -qm Release && git tag "$0"`, version)
	return repo
}

func TestGoInstall(t *testing.T) {
	home := t.TempDir()
	downloads := filepath.Join(run(t, home, nil, "go", "env", "GOMODCACHE"), "cache", "download")
	run(t, home, []string{
		"GOBIN=" + home, "CGO_ENABLED=0", "GOFLAGS=-modcacherw -trimpath", "GOMODCACHE=" + filepath.Join(home, "modules"),
		"GOPROXY=file://" + downloads, "GOSUMDB=off", "GOPRIVATE=" + filepath.Dir(module),
		"GIT_ALLOW_PROTOCOL=file", "GIT_CONFIG_COUNT=1",
		"GIT_CONFIG_KEY_0=url.file://" + taggedCopy(t) + ".insteadOf", "GIT_CONFIG_VALUE_0=https://" + module,
	}, "go", "install", module+"/cmd/wick@"+version)
	playsAColdTitle(t, filepath.Join(home, "wick"), "demo-01")

	run(t, rig.Root(), []string{"GOBIN=" + home}, "deploy/install-encoder.sh")
	playsAFile(t, filepath.Join(home, "wick"))
}

func playsAFile(t *testing.T, wick string) {
	playsAColdTitle(t, wick, "ordinary", "--catalog", filepath.Dir(videotest.Ordinary(t, 9)))
}

// playsAColdTitle runs the binary in an empty folder, with nothing on its PATH.
func playsAColdTitle(t *testing.T, wick, title string, flags ...string) {
	dir := t.TempDir()
	require.Equal(t, "wick version "+version, run(t, dir, nil, wick, "--version"))
	up := exec.Command(wick, append([]string{"up", "--port", fmt.Sprint(rig.Ports(t)), "--prewarm", "off"}, flags...)...)
	up.Dir, up.Env, up.Stderr = dir, []string{"PATH="}, t.Output()
	require.NoError(t, up.Start())
	defer func() {
		require.NoError(t, up.Process.Signal(syscall.SIGINT))
		require.NoError(t, up.Wait())
	}()
	var manifest local.Manifest
	rig.Await(t, "the cluster is ready", func() bool {
		var err error
		manifest, err = local.ReadManifest(filepath.Join(dir, "wick-data", local.ManifestName))
		return err == nil
	})
	server := manifest.Nodes[0].URL
	require.Empty(t, run(t, dir, nil, need.Program(t, "ffmpeg"), "-v", "error", "-xerror",
		"-i", server+"/titles/"+title+"/360p/index.m3u8", "-t", "8", "-f", "null", "-"))
	require.Contains(t, string(rig.Get(t.Context(), server+"/").Body), "<title>")
}
