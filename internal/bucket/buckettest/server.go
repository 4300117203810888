// Package buckettest runs a real S3-compatible server, SeaweedFS, on loopback.
package buckettest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
)

// The server's one bucket, and its one pair of keys.
const (
	Bucket    = "masters"
	AccessKey = "wick-test-access"
	SecretKey = "wick-test-secret"

	region = "us-east-1"
)

// Server is a running server.
type Server struct {
	URL    string
	Client *minio.Client
	t      testing.TB
}

// Start starts a server for the length of a test. Without the weed program it skips the test, or in CI fails it.
func Start(t testing.TB) *Server {
	t.Helper()
	weed := need.Program(t, "weed")
	// It sometimes hangs as it starts, and another program may take a port first.
	const tries = 4
	for range tries {
		if s := try(t, weed); s != nil {
			return s
		}
	}
	t.Fatalf("the server did not start in %d tries", tries)
	return nil
}

// try gives nil if the server does not come up.
func try(t testing.TB, weed string) *Server {
	dir := t.TempDir()
	users := filepath.Join(dir, "users.json")
	require.NoError(t, os.WriteFile(users, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`,
		AccessKey, SecretKey), 0o600))

	ports := freePorts(t, 8)
	args := []string{
		"-logtostderr", "server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.electionTimeout=100ms", "-master.heartbeatInterval=20ms", "-master.volumeSizeLimitMB=1024", "-volume.max=32",
		"-s3", "-s3.config=" + users, "-s3.port.iceberg=0", "-s3.localSocket=" + filepath.Join(dir, "s3"),
		"-filer.localSocket=" + filepath.Join(dir, "filer"),
	}
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", part, ports[2*i+1]))
	}
	var log bytes.Buffer
	server := exec.Command(weed, args...)
	server.Dir, server.Env, server.Stderr = dir, []string{"HOME=" + dir}, &log
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill() // it may have ended already
		_ = server.Wait()
		for _, port := range ports { // it puts a socket for each there, whatever it is told
			sockets, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-%d.sock", port))
			for _, socket := range sockets {
				os.Remove(socket)
			}
		}
		if t.Failed() {
			t.Logf("SeaweedFS's last words:\n%s", log.Bytes()[max(0, log.Len()-2000):])
		}
	})

	address := fmt.Sprint("127.0.0.1:", ports[0])
	s := &Server{URL: "http://" + address, t: t}
	var err error
	s.Client, err = minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	// It answers some time before it can store. An upload that is given up goes on inside it, and its end
	// can fail a later one, so each has all the time that is left.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	stores := func() bool {
		_ = s.Client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) // an earlier try may have made it
		_, err := s.Client.PutObject(ctx, Bucket, "ready", bytes.NewReader(make([]byte, 1<<20)), 1<<20, minio.PutObjectOptions{})
		return err == nil && s.Client.RemoveObject(ctx, Bucket, "ready", minio.RemoveObjectOptions{}) == nil
	}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if stores() {
			return s
		}
	}
	_ = server.Process.Kill() // it may have ended already
	return nil
}

// freePorts gives ports whose numbers no other test's server has. The server names its sockets in /tmp after its
// ports, and tests in different network namespaces share that folder, so equal numbers would join two servers.
func freePorts(t testing.TB, count int) (ports []int) {
	for len(ports) < count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		port := listener.Addr().(*net.TCPAddr).Port
		claim := fmt.Sprintf("/tmp/wick-seaweedfs-port-%d", port)
		err = os.Mkdir(claim, 0o700)
		if errors.Is(err, fs.ErrExist) {
			continue
		}
		require.NoError(t, err)
		t.Cleanup(func() { os.Remove(claim) })
		ports = append(ports, port)
	}
	return ports
}

// Env is the variables that lead a node to this server and to no other.
func (s *Server) Env() []string {
	return []string{
		"AWS_ENDPOINT_URL_S3=" + s.URL, "AWS_REGION=" + region, "AWS_SESSION_TOKEN=",
		"AWS_ACCESS_KEY_ID=" + AccessKey, "AWS_SECRET_ACCESS_KEY=" + SecretKey,
	}
}

// Setenv sets Env in the test's own process, and so in those that it starts.
func (s *Server) Setenv() {
	for _, variable := range s.Env() {
		name, value, _ := strings.Cut(variable, "=")
		s.t.Setenv(name, value)
	}
}

// Put stores an object, and gives its location. It tries again after an internal error, as S3 asks of its clients.
func (s *Server) Put(key string, data []byte) (location string) {
	s.t.Helper()
	var err error
	for range 5 {
		_, err = s.Client.PutObject(s.t.Context(), Bucket, key, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{})
		if minio.ToErrorResponse(err).Code != "InternalError" {
			break
		}
	}
	require.NoError(s.t, err)
	return "s3://" + Bucket + "/" + key
}
