//go:build linux && install && manual

package install

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

// distVariable names the folder that holds the release's files, for a test that runs itself again.
const distVariable = "INSTALL_TEST_DIST"

// release begins the name of each of those files.
const release = "wick_0.99.0"

func TestMain(m *testing.M) {
	if os.Getenv(distVariable) == "" {
		folder, err := os.MkdirTemp("", "wick-dist-")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(folder)
		os.Setenv(distVariable, folder)
	}
	rig.Main(m)
}

// dist builds a release, once, and gives the folder of its files.
func dist(t *testing.T) string {
	folder := os.Getenv(distVariable)
	if _, err := os.Stat(filepath.Join(folder, release+"_checksums.txt")); err != nil {
		run(t, taggedCopy(t), nil, "sh", "-c", `deploy/release.sh "$0" && mv dist/* "$1"`, version, folder)
	}
	return folder
}

// unpack gives the folder of a processor's archive.
func unpack(t *testing.T, processor string) string {
	home, name := t.TempDir(), release+"_linux_"+processor
	run(t, home, nil, "tar", "-xzf", filepath.Join(dist(t), name+".tar.gz"))
	return filepath.Join(home, name)
}

func TestTheReleasesEncoderMakesTheBytesOfEveryRecipe(t *testing.T) {
	for processor, emulator := range map[string]string{"amd64": "env", "arm64": "qemu-aarch64"} {
		t.Run(processor, func(t *testing.T) {
			command := fmt.Sprintf(`exec %q %q "$@"`, need.Program(t, emulator), filepath.Join(unpack(t, processor), "wick-encoder"))
			encoder := videotest.Script(t, filepath.Join(t.TempDir(), "wick-encoder"), command)
			run(t, rig.Root(), []string{"TEST_ENCODER=" + encoder, "CI=true"},
				"go", "test", "-count=1", "-timeout=30m", "-tags=libav", "-run=TestReleasedTitlesKeepTheirBytes|TestTitlesOfEarlierRecipesKeepTheirPreparedBytes", "./internal/encode/pool")
		})
	}
}

// The libraries can take a failed allocation for damage, and so make other bytes. The encoder's own malloc notices,
// but only if the static link has put it before the C library's.
func TestTheReleasesEncoderNoticesAFailedAllocation(t *testing.T) {
	program := filepath.Join(unpack(t, "amd64"), "wick-encoder")
	starved := videotest.Script(t, program+"-starved", fmt.Sprintf(`ulimit -s 1024 -d 300000; GOMAXPROCS=2 exec %q "$@"`, program))
	encoder := pool.New(pool.Config{Programs: []string{starved}})
	defer encoder.Close()
	_, _, err := encoder.Probe(t.Context(), videotest.Make(t, "8k.mp4", "-c:v libx264 -preset ultrafast", "color=s=7680x4320:r=25:d=0.4"))
	require.ErrorContains(t, err, "the machine is short of memory")
}

func TestTheReleasesEncoderCanBeKept(t *testing.T) {
	folder := unpack(t, "amd64")
	run(t, folder, nil, "./wick-encoder", "keep", "kept")
	run(t, folder, nil, "cmp", "wick-encoder", "kept/wick-encoder")
}

func TestTheReleaseHasTheLicenceAndSourceOfEachLibrary(t *testing.T) {
	licences := run(t, unpack(t, "amd64"), nil, "cat", "LICENSE", "THIRD-PARTY-LICENSES")
	sources := run(t, dist(t), nil, "tar", "-tzf", release+"_sources.tar.gz")
	for pin := range strings.Lines(run(t, rig.Root(), nil, "cat", "deploy/release/sources.sha256")) {
		dsc := strings.Fields(pin)[1]
		assert.True(t, strings.Contains(licences, "==== "+strings.TrimSuffix(dsc, ".dsc")), "the licence of %s", dsc)
		assert.True(t, strings.Contains(sources, dsc), "the source of %s", dsc)
	}
}

func TestTheImageHasTheArchivesPrograms(t *testing.T) {
	for _, processor := range []string{"amd64", "arm64"} {
		home, archive := t.TempDir(), unpack(t, processor)
		image := "oci-archive:" + filepath.Join(dist(t), release+"_image.tar")
		run(t, home, nil, need.Program(t, "skopeo"), "--override-arch", processor, "copy", image, "oci:layout:wick")
		run(t, home, nil, need.Program(t, "umoci"), "unpack", "--image", "layout:wick", "bundle")
		for _, program := range []string{"wick", "wick-encoder"} {
			run(t, home, nil, "cmp", "bundle/rootfs/usr/local/bin/"+program, filepath.Join(archive, program))
		}
		var config struct {
			Process struct {
				Args []string
				User struct{ UID int }
			}
		}
		require.NoError(t, json.Unmarshal([]byte(run(t, home, nil, "cat", "bundle/config.json")), &config))
		assert.Equal(t, []string{"wick"}, config.Process.Args)
		assert.NotZero(t, config.Process.User.UID)
	}
}
