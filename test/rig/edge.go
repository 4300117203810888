//go:build linux

package rig

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
)

// workerdConfig takes the function's compatibility date and flags, its settings, and its address.
const workerdConfig = `using Workerd = import "/workerd/workerd.capnp";
const config :Workerd.Config = (
  services = [
    (name = "edge", worker = (
      modules = [(name = "worker.js", esModule = embed "worker.js"), (name = "grants.js", esModule = embed "grants.js")],
      compatibilityDate = %s, compatibilityFlags = %s,
      bindings = [(name = "WICK_ORIGIN", text = %q), (name = "WICK_TOKEN", text = %q), (name = "WICK_TRUST_SECONDS", text = "%d")])),
    (name = "internet", network = (allow = ["127.0.0.1/32"])),
  ],
  sockets = [(name = "http", address = %q, http = (), service = "edge")],
);
`

// Edge runs deploy/edge in workerd, Cloudflare's own runtime. The function fetches from origin, which stands for the CDN's cache.
func Edge(t testing.TB, origin, token string, trustSeconds int) *Server {
	need.FullRun(t, "it needs workerd")
	programs, _ := filepath.Glob(filepath.Join(Root(), "node_modules/@cloudflare/workerd-*/bin/workerd")) // the pattern is sound
	if len(programs) == 0 {
		need.Missing(t, "workerd: run npm ci")
	}
	listen := loopback(Ports(t))
	s := &Server{URL: "http://" + listen, Dir: t.TempDir()}
	require.NoError(t, os.CopyFS(s.Dir, os.DirFS(filepath.Join(Root(), "deploy/edge"))))
	shipped, err := os.ReadFile(filepath.Join(s.Dir, "wrangler.toml"))
	require.NoError(t, err)
	value := func(name string) string {
		_, rest, _ := strings.Cut(string(shipped), name+" = ")
		line, _, _ := strings.Cut(rest, "\n")
		return line
	}
	config := fmt.Sprintf(workerdConfig, value("compatibility_date"), value("compatibility_flags"), origin, token, trustSeconds, listen)
	require.NoError(t, os.WriteFile(filepath.Join(s.Dir, "edge.capnp"), []byte(config), 0o600))
	s.start(t, programs[0], "serve", "edge.capnp")
	return s
}
