//go:build linux

package rig

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/harness"
)

// With RIG_FRONT set, every cluster is public and its viewers come through a Front.
var throughFront = os.Getenv("RIG_FRONT") != ""

// Front is deploy/haproxy.cfg and deploy/nginx.conf, running in front of some nodes.
type Front struct {
	URL      string // https; Get and the viewers of Watch trust it
	Balancer string // the URL at which the cache's misses go on to the nodes
	Cache    *Server
}

// Server is a running nginx or HAProxy. It stops when the test ends.
type Server struct {
	URL string
	Dir string
	cmd *harness.Cmd
}

// ProcessID is that of the server's only process.
func (s *Server) ProcessID() int { return s.cmd.Process.Pid }

// Kill ends the server with SIGKILL.
func (s *Server) Kill() {
	_ = s.cmd.Process.Kill() // it may have ended
	_ = s.cmd.Wait()
}

func (s *Server) start(t testing.TB, program string, args ...string) {
	if _, err := exec.LookPath(program); err != nil {
		program = need.Program(t, "/usr/sbin/"+program)
	}
	s.cmd = Command(program, args...)
	s.cmd.Dir, s.cmd.Stderr = s.Dir, t.Output()
	require.NoError(t, s.cmd.Start())
	t.Cleanup(s.Kill)
	Await(t, program+" listens", func() bool { return Get(t.Context(), s.URL+"/readyz").Err == nil })
}

// Nginx runs nginx with the http block that config gives for a folder and a listening address.
func Nginx(t testing.TB, config func(dir, listen string) string) *Server {
	return nginxOn(t, loopback(Ports(t)), oneProcess, config)
}

// How nginx runs. Only a master has a process that evicts from the cache.
const oneProcess, withMaster = "master_process off;", "user root;"

func nginxOn(t testing.TB, listen, processes string, config func(dir, listen string) string) *Server {
	s := &Server{URL: "http://" + listen, Dir: t.TempDir()}
	var text strings.Builder
	text.WriteString(processes + " daemon off; pid nginx.pid; error_log stderr crit; events {}\nhttp {\n")
	block := config(s.Dir, listen)
	if !strings.HasPrefix(block, "access_log") {
		text.WriteString("access_log off;\n")
	}
	for _, use := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		fmt.Fprintf(&text, "%s_temp_path %s;\n", use, use)
	}
	text.WriteString(block + "\n}\n")
	require.NoError(t, os.WriteFile(filepath.Join(s.Dir, "nginx.conf"), []byte(text.String()), 0o600))
	s.start(t, "nginx", "-p", s.Dir, "-c", "nginx.conf", "-e", "stderr")
	t.Cleanup(func() {
		_ = s.cmd.Process.Signal(syscall.SIGTERM) // so that a master ends its workers; it may have been killed
		_ = s.cmd.Wait()
	})
	return s
}

// Front runs the shipped front, with only its addresses, paths and user changed.
func (c *Cluster) Front(nodes ...*Node) *Front { return front(c.t, "", nodes) }

// FrontWith is Front, with one piece of its configuration replaced.
func (c *Cluster) FrontWith(old, replacement string) *Front {
	return front(c.t, "", c.Nodes, old, replacement)
}

// FrontOf is Front, before servers that are no nodes. It calls them n1, n2 and so on.
func FrontOf(t testing.TB, urls ...string) *Front {
	var mocks []*Node
	for i, url := range urls {
		mock := &Node{Node: &harness.Node{}}
		mock.ID, mock.URL = fmt.Sprint("n", i+1), url
		mocks = append(mocks, mock)
	}
	return front(t, "", mocks)
}

// FrontOnDisk is Front, with the cache on a disk of a given size, such as "64m". It needs root.
func (c *Cluster) FrontOnDisk(size string) *Front {
	if os.Geteuid() != 0 {
		need.Missing(c.t, "root")
	}
	disk := c.t.TempDir()
	Run(c.t, "mount", "-t", "tmpfs", "-o", "size="+size, "none", disk)
	c.t.Cleanup(func() { Run(c.t, "umount", "-l", disk) })
	return front(c.t, disk, c.Nodes)
}

func front(t testing.TB, disk string, nodes []*Node, replacements ...string) *Front {
	port := Ports(t)
	t.Helper()
	var servers strings.Builder
	for _, n := range nodes {
		fmt.Fprintf(&servers, "    server %s %s id %s\n", n.ID, strings.TrimPrefix(n.URL, "http://"), n.ID[1:])
	}
	shipped := func(name, dir string) string {
		text, err := os.ReadFile(filepath.Join(Root(), "deploy", name))
		require.NoError(t, err)
		moved := strings.NewReplacer(
			":443", loopback(port), "127.0.0.1:8080", loopback(port+1), "127.0.0.1:8081", loopback(port+2), "127.0.0.1:8082", loopback(port+3),
			"/var/lib/nginx", dir, "/etc/haproxy/wick.pem", CertificateFile(), "user haproxy", "nbthread 2",
		).Replace(strings.NewReplacer(replacements...).Replace(string(text)))
		return regexp.MustCompile(`( *server n\d .*\n)+`).ReplaceAllString(moved, servers.String())
	}
	processes := oneProcess
	if disk != "" {
		processes = withMaster
	}
	cache := nginxOn(t, loopback(port+1), processes, func(dir, _ string) string { return shipped("nginx.conf", cmp.Or(disk, dir)) })
	haproxy := &Server{URL: "https://" + loopback(port), Dir: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(haproxy.Dir, "haproxy.cfg"), []byte(shipped("haproxy.cfg", haproxy.Dir)), 0o600))
	haproxy.start(t, "haproxy", "-db", "-f", "haproxy.cfg")
	return &Front{URL: haproxy.URL, Balancer: "http://" + loopback(port+2), Cache: cache}
}

// Get fetches a path through the front.
func (f *Front) Get(path string) Reply { return Get(context.Background(), f.URL+path) }

// certificate is the one for 127.0.0.1 that Go's test servers have.
var certificate = func() tls.Certificate {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	return server.TLS.Certificates[0]
}()

// TrustFront gives the TLS configuration of a client of a Front.
func TrustFront() *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(certificate.Leaf)
	return &tls.Config{RootCAs: roots}
}

// CertificateFile writes the certificate and its key, once, and gives the path.
var CertificateFile = sync.OnceValue(func() string {
	key, _ := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey) // fails only for an unknown kind of key
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
	path := filepath.Join(scratch, "front.pem")
	if err := os.WriteFile(path, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600); err != nil {
		panic(err)
	}
	return path
})
