//go:build linux

package lifecycle

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestCommandsWithTheClusterFileSendNoTokenInClear(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	node, err := url.Parse(c.Nodes[1].URL)
	require.NoError(t, err)
	forward := httputil.NewSingleHostReverseProxy(node)
	tap := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Empty(t, strings.TrimSpace(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer")), r.URL.Path)
		forward.ServeHTTP(w, r)
	}))
	defer tap.Close()
	assert.Contains(t, wick(t, "status", "--json", "--cluster", clusterFile(c), "--server", tap.URL), `"n2"`)
	wick(t, "warm", "t00001", "--cluster", clusterFile(c), "--server", tap.URL)
}

// writeCertificate makes a certificate for loopback, and gives a client that trusts it alone.
func writeCertificate(t *testing.T, folder string) *http.Client {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	chain := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	require.NoError(t, os.WriteFile(filepath.Join(folder, "cert.pem"), chain, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(folder, "key.pem"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(chain))
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
}

func TestTheHTTPPortTakesACertificateAndItsRenewal(t *testing.T) {
	rig.Parallel(t)
	folder := t.TempDir()
	trusting := writeCertificate(t, folder)
	c := rig.Up(t, rig.Options{Flags: []string{"--tls-cert", filepath.Join(folder, "cert.pem"), "--tls-key", filepath.Join(folder, "key.pem")}})
	client := api.New(strings.Replace(c.Nodes[0].URL, "http:", "https:", 1), c.Token)
	client.HTTP = trusting

	resp, err := trusting.Get(client.Server() + "/titles/t00001/1080p/0.m4s")
	require.NoError(t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	segment, err := client.Segment(t.Context(), "t00001", "1080p", 0)
	require.NoError(t, err)
	assert.Equal(t, media.Sum(body).String(), segment.SHA256)

	client.HTTP = writeCertificate(t, folder)
	rig.Await(t, "the new certificate is served", func() bool { return client.Ready(t.Context()) == nil })
}

func TestAMachineDoesNotJoinWithoutTheOthersTLS(t *testing.T) {
	rig.Parallel(t)
	folder := t.TempDir()
	writeCertificate(t, folder)
	c := rig.Up(t, rig.Options{Flags: []string{"--tls-cert", filepath.Join(folder, "cert.pem"), "--tls-key", filepath.Join(folder, "key.pem")}})
	join := func(host string, more ...string) []string {
		return append([]string{"join", "--cluster", clusterFile(c), "--host", host, "--port", fmt.Sprint(rig.Ports(t))}, more...)
	}
	require.Contains(t, wick(t, join("127.0.0.8", "--remote", "--source-prefix", "/new films")...),
		"--host 127.0.0.8 '--source-prefix=/new films' --tls-cert CERT_FILE --tls-key KEY_FILE\n")
	require.Contains(t, refused(t, join("127.0.0.9", "--data", t.TempDir())...), "give --tls-cert")
}
