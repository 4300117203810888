//go:build linux && install && manual

package install

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/test/rig"
)

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

// player stands in for ffplay, which needs a screen. It decodes a whole title, and fails at any error.
const player = `ffplay() { ffmpeg -nostdin -v error -xerror -i "$1" -f null -; }` + "\n"

// commands gives the shell commands under a heading of the manual, as they are written.
func commands(t *testing.T, page, heading string) string {
	text, err := os.ReadFile(filepath.Join(rig.Root(), "docs", page))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(text), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	var script strings.Builder
	for _, block := range shellBlock.FindAllStringSubmatch(section, -1) {
		script.WriteString(block[1])
	}
	require.NotEmpty(t, script.String(), "%s has no commands under %q", page, heading)
	return "set -eo pipefail\n" + player + script.String()
}

// bucketOfFilms starts a server that has the video of the manual's examples.
func bucketOfFilms(t *testing.T) (server *buckettest.Server, films string) {
	video, err := os.ReadFile(videotest.Ordinary(t, 9))
	require.NoError(t, err)
	server = buckettest.Start(t)
	return server, strings.TrimSuffix(server.Put("films/Harbour.mp4", video), "/Harbour.mp4")
}
