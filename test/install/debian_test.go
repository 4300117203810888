//go:build linux && install && manual

package install

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/rig"
)

// debian13 installs a minimal Debian 13 from this machine's mirror, once, and gives its root.
func debian13(t *testing.T) string {
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	root := filepath.Join(cache, "wick-release", "trixie")
	if _, err := os.Stat(root); err != nil {
		mirror := run(t, "", nil, "sh", "-c", `apt-get indextargets --format '$(REPO_URI)' 'Codename: bookworm' 'Origin: Debian' | head -n 1`)
		require.NoError(t, os.RemoveAll(root+".part"))
		run(t, "", nil, need.Program(t, "debootstrap"), "--variant=minbase", "trixie", root+".part", mirror)
		require.NoError(t, os.Rename(root+".part", root))
	}
	return root
}

func TestTheInstallPageLeadsToAPlayingTitleOnACleanDebian13(t *testing.T) {
	files, debian := dist(t), debian13(t)
	if !rig.InOwnNetwork(t) {
		return
	}
	root := filepath.Join(t.TempDir(), "root")
	run(t, "", nil, "cp", "-a", debian, root)
	run(t, root, nil, "sh", "-c", `cp "$0"/* tmp`, files)
	// inRoot gives the arguments of unshare that run a part of the page there, as a user.
	inRoot := func(user, heading string) []string {
		return []string{
			"--mount-proc=" + root + "/proc", "chroot", "--userspec=" + user, root,
			"bash", "-c", "cd /tmp\n" + commands(t, "start/install.md", heading),
		}
	}
	path := "PATH=/usr/local/bin:/usr/bin:/usr/sbin"
	require.Contains(t, run(t, "", []string{path}, "unshare", inRoot("root", "Install")...), version)

	bucket, films := bucketOfFilms(t)
	up := rig.Command("unshare", inRoot("nobody", "Start a cluster")...)
	up.Env, up.Stdout, up.Stderr = append(bucket.Env(), path, "FILMS="+films), t.Output(), t.Output()
	up.SysProcAttr.Setpgid = true
	require.NoError(t, up.Start())
	defer func() {
		require.NoError(t, syscall.Kill(-up.Process.Pid, syscall.SIGINT)) // as Ctrl-C does
		require.NoError(t, up.Wait())
	}()
	rig.Await(t, "the cluster is ready", func() bool {
		_, err := local.ReadManifest(filepath.Join(root, "tmp", "wick-data", local.ManifestName))
		return err == nil
	})
	require.Empty(t, run(t, "", nil, "bash", "-c", commands(t, "start/install.md", "Play")))
}
