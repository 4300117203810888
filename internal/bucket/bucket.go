// Package bucket reaches S3-compatible stores with a node's own keys.
package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// Scheme starts the location of an object or a prefix.
const Scheme = "s3://"

// Parse splits a location. As with the AWS command, the key is taken as it is, with no escapes.
func Parse(location string) (name, key string, _ error) {
	rest, ok := strings.CutPrefix(location, Scheme)
	name, key, _ = strings.Cut(rest, "/")
	if !ok || s3utils.CheckValidBucketName(name) != nil || strings.Contains(name, ":") {
		return "", "", errors.New("write it as s3://BUCKET/KEY, with no keys or host in it")
	}
	return name, key, nil
}

// FromEnvironment gives a client that is set up by the usual AWS variables. It connects to nothing yet.
func FromEnvironment() (*minio.Client, error) {
	keys, err := keysFromEnvironment()
	if err != nil {
		return nil, err
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || !slices.Contains([]string{"http", "https"}, endpoint.Scheme) || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the node's AWS_ENDPOINT_URL must be like https://s3.example.com, with no path")
	}
	region := cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")) // if empty, each bucket is asked for its own
	client, err := inRegion(endpoint.Host, minio.Options{Creds: keys, Secure: endpoint.Scheme == "https"}, region)
	if err != nil {
		return nil, fmt.Errorf("the node's AWS_ENDPOINT_URL: %w", err)
	}
	return client, nil
}
