package bucket

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// roleVariable has a process take short-lived keys from its platform, which spares the operator static ones.
// It is off by default, so that wick asks no metadata service unless it is told to, and a machine's role
// never stands in for keys that were forgotten. Set it on EKS, ECS or EC2. See journal/s3-roles.md.
const roleVariable = "WICK_S3_ROLE"

// The values of roleVariable.
const (
	webIdentity = "web-identity"
	container   = "container"
	instance    = "instance"
)

// roleTimeout bounds each request for keys, during which every read of a bucket waits if it has none.
const roleTimeout = 5 * time.Second

// dialForRole opens the connections to the service that gives keys. Tests confine it to loopback.
var dialForRole = new(net.Dialer).DialContext

func keysFromEnvironment() (*credentials.Credentials, error) {
	role := os.Getenv(roleVariable)
	if role != "" {
		return keysOfRole(role)
	}
	keys := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	found, err := keys.GetWithContext(nil)
	if err != nil || found.SignerType.IsAnonymous() {
		return nil, errors.New("the node has no keys for S3: start it with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or a credentials file, or " + roleVariable)
	}
	return keys, nil
}

// keysOfRole gives keys that are fetched at their first use, and again before they expire.
func keysOfRole(role string) (*credentials.Credentials, error) {
	transport := &http.Transport{DialContext: dialForRole, DisableKeepAlives: true}
	provider := &credentials.IAM{Client: &http.Client{Transport: transport, Timeout: roleTimeout}}
	var needs string
	switch role {
	case webIdentity:
		provider.Endpoint = os.Getenv("AWS_ENDPOINT_URL_STS")
		transport.Proxy = http.ProxyFromEnvironment // the other two services are on the machine's own link
		needs = "AWS_WEB_IDENTITY_TOKEN_FILE"
	case container:
		needs = "AWS_CONTAINER_CREDENTIALS_FULL_URI or AWS_CONTAINER_CREDENTIALS_RELATIVE_URI, and no AWS_WEB_IDENTITY_TOKEN_FILE"
	case instance:
		provider.Endpoint = strings.TrimRight(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"), "/")
		needs = "AWS_WEB_IDENTITY_TOKEN_FILE and AWS_CONTAINER_CREDENTIALS_* to be unset"
	default:
		return nil, fmt.Errorf("%s is %q: use %s, %s or %s", roleVariable, role, webIdentity, container, instance)
	}
	if role != roleThatTheLibraryPicks() {
		return nil, fmt.Errorf("%s=%s needs %s", roleVariable, role, needs)
	}
	return credentials.New(&renewing{service: provider}), nil
}

// roleThatTheLibraryPicks follows credentials.IAM, which goes by the environment. It would ask the instance's
// metadata service whenever another role's variable is missing.
func roleThatTheLibraryPicks() string {
	switch {
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		return webIdentity
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") != "", os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "":
		return container
	}
	return instance
}
