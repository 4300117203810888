//go:build linux

// Package cdn tests wick behind nginx, and times the two against each other.
package cdn

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// nginx is one nginx process.
type nginx struct {
	t   testing.TB
	url string
	pid int
}

// startNginx runs nginx with the http block that config gives for a folder and a listening address.
func startNginx(t testing.TB, config func(dir, listen string) string) nginx {
	t.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin")
	program, dir, listen := rig.Need(t, "nginx"), t.TempDir(), fmt.Sprintf("127.0.0.1:%d", rig.Ports(t))
	var text strings.Builder
	text.WriteString("daemon off; master_process off; pid nginx.pid; events {}\nhttp {\naccess_log off; log_not_found off;\n")
	for _, use := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		fmt.Fprintf(&text, "%s_temp_path %s;\n", use, use)
	}
	text.WriteString(config(dir, listen) + "\n}\n")
	require.NoError(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(text.String()), 0o600))

	cmd := rig.Command(program, "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	cmd.Stderr = t.Output()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	n := nginx{t, "http://" + listen, cmd.Process.Pid}
	rig.Await(t, "nginx listens", func() bool { return rig.Get(t.Context(), n.url+"/ready").Err == nil })
	return n
}

// startCache runs deploy/nginx.conf in front of the nodes.
func startCache(t *testing.T, nodes ...*rig.Node) nginx {
	shipped, err := os.ReadFile(filepath.Join(rig.Root(), "deploy", "nginx.conf"))
	require.NoError(t, err)
	return startNginx(t, func(dir, listen string) string {
		var servers strings.Builder
		for _, n := range nodes {
			fmt.Fprintf(&servers, "server %s $1\n", strings.TrimPrefix(n.URL, "http://"))
		}
		text := regexp.MustCompile(`(?: *server 127\S+ (.*)\n)+`).ReplaceAllString(string(shipped), servers.String())
		return strings.NewReplacer("/var/lib/nginx", dir, "listen 8080", "listen "+listen).Replace(text)
	})
}

var verbatim = &http.Client{Timeout: rig.Patience, Transport: &http.Transport{DisableCompression: true}}

// get requires a status, and the cache's word on where the reply came from.
func (n nginx) get(path string, status int, source string, header ...string) rig.Reply {
	n.t.Helper()
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodGet, n.url+path, nil)
	require.NoError(n.t, err)
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := verbatim.Do(request)
	require.NoError(n.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(n.t, err)
	require.Equal(n.t, status, response.StatusCode, "%s: %.200s", path, body)
	require.Equal(n.t, source, response.Header.Get("X-Cache"), path)
	return rig.Reply{URL: path, Status: status, Header: response.Header, Body: body}
}
