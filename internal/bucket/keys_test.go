package bucket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// platform is a mock of the three services that give keys, and of a store.
type platform struct {
	url    string
	asked  atomic.Int32 // for keys
	life   atomic.Int64 // of the next keys
	signer atomic.Value // the Authorization and the session token of the store's last request
}

// newPlatform empties the environment, and lets no request for keys go anywhere but to the mock.
func newPlatform(t *testing.T) *platform {
	p := &platform{}
	p.life.Store(int64(time.Hour))
	server := httptest.NewServer(p.routes(t))
	t.Cleanup(server.Close)
	p.url = server.URL

	usual := dialForRole
	t.Cleanup(func() { dialForRole = usual })
	dialForRole = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !assert.Equal(t, server.Listener.Addr().String(), address) {
			return nil, errors.New("not the mock")
		}
		return usual(ctx, network, address)
	}
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if strings.HasPrefix(name, "AWS_") || name == roleVariable {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_REGION", "eu-west-1")
	t.Setenv("AWS_ENDPOINT_URL", p.url)
	t.Setenv("AWS_ENDPOINT_URL_STS", p.url+"/sts")
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", p.url+"/")
	return p
}

func (p *platform) routes(t *testing.T) http.Handler {
	const (
		asJSON = `{"Code": "Success", "AccessKeyId": "KEY%d", "SecretAccessKey": "s", "Token": "session", "Expiration": "%s"}`
		asXML  = `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>
			<AccessKeyId>KEY%d</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>session</SessionToken><Expiration>%s</Expiration>
			</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`
	)
	give := func(format string, proof func(*http.Request) string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			assert.Equal(t, "proof", proof(r))
			fmt.Fprintf(w, format, p.asked.Add(1), time.Now().Add(time.Duration(p.life.Load())).UTC().Format(time.RFC3339))
		}
	}
	say := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text) }
	}
	mux := http.NewServeMux()
	mux.Handle("POST /sts", give(asXML, func(r *http.Request) string { return r.FormValue("WebIdentityToken") }))
	mux.Handle("GET /container", give(asJSON, func(r *http.Request) string { return r.Header.Get("Authorization") }))
	mux.Handle("PUT /latest/api/token", say("proof"))
	mux.Handle("GET /latest/meta-data/iam/security-credentials/{$}", say("wick"))
	mux.Handle("GET /latest/meta-data/iam/security-credentials/wick", give(asJSON, func(r *http.Request) string { return r.Header.Get("X-Aws-Ec2-Metadata-Token") }))
	mux.HandleFunc("/films/", func(_ http.ResponseWriter, r *http.Request) {
		p.signer.Store(r.Header.Get("Authorization") + " " + r.Header.Get("X-Amz-Security-Token"))
	})
	return mux
}

// offer sets the variables that a role's platform would.
func (p *platform) offer(t *testing.T, role string) {
	proof := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(proof, []byte("proof"), 0o600))
	switch role {
	case webIdentity:
		t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", proof)
		t.Setenv("AWS_ROLE_ARN", "arn:aws:iam::123456789012:role/wick")
	case container:
		t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", p.url+"/container")
		t.Setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", proof)
	}
}

func TestARolesKeysAreUsedOnlyOnceItIsNamedAndAreRenewed(t *testing.T) {
	for _, role := range []string{webIdentity, container, instance} {
		t.Run(role, func(t *testing.T) {
			p := newPlatform(t)
			p.offer(t, role)
			_, err := FromEnvironment()
			require.ErrorContains(t, err, "no keys for S3")

			t.Setenv(roleVariable, role)
			client, err := FromEnvironment()
			require.NoError(t, err)
			require.Zero(t, p.asked.Load())
			signer := func() string {
				_, err := client.BucketExists(t.Context(), "films")
				require.NoError(t, err)
				return p.signer.Load().(string)
			}
			p.life.Store(int64(-time.Hour))
			require.Regexp(t, `Credential=KEY\d+/.* session$`, signer())

			p.life.Store(int64(time.Hour))
			lasting := fmt.Sprintf("Credential=KEY%d/", p.asked.Load()+1)
			require.Contains(t, signer(), lasting)
			require.Contains(t, signer(), lasting)
		})
	}
}

func TestNoOtherRoleStandsInForTheOneThatWasNamed(t *testing.T) {
	for _, c := range []struct{ named, offered, cause string }{
		{webIdentity, instance, "needs AWS_WEB_IDENTITY_TOKEN_FILE"},
		{container, instance, "needs AWS_CONTAINER_CREDENTIALS_FULL_URI"},
		{instance, container, "to be unset"},
		{"yes", instance, "use web-identity, container or instance"},
	} {
		t.Run(c.named, func(t *testing.T) {
			newPlatform(t).offer(t, c.offered)
			t.Setenv(roleVariable, c.named)
			_, err := FromEnvironment()
			require.ErrorContains(t, err, c.cause)
		})
	}
}
