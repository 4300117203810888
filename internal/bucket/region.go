package bucket

import (
	"cmp"
	"html"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/wick-cluster/wick/internal/outbound"
)

// locator tells a client in which region a bucket is. That is the one that the node was given, unless the
// store names another when it refuses a request. The store's own way to ask needs a permission that the
// keys may lack, and some stores' answers to it are not what they sign with.
type locator struct {
	http.RoundTripper
	region string
	client *minio.Client // which takes every bucket to be in that region
}

// inRegion gives a client that looks for each bucket in one region first.
func inRegion(host string, options minio.Options, region string) (*minio.Client, error) {
	transport, err := minio.DefaultTransport(options.Secure)
	if err != nil {
		return nil, err
	}
	transport.DialContext = outbound.Dial
	options.Transport = transport
	if region == "" {
		return minio.New(host, &options)
	}
	fixed := options
	fixed.Region, fixed.MaxRetries = region, 1
	client, err := minio.New(host, &fixed)
	if err != nil {
		return nil, err
	}
	options.Transport = locator{transport, region, client}
	return minio.New(host, &options)
}

// RoundTrip answers the client's question for a bucket's region. The client keeps that answer for good, so
// there is none unless the store has answered for the bucket.
func (l locator) RoundTrip(request *http.Request) (*http.Response, error) {
	if !request.URL.Query().Has("location") {
		return l.RoundTripper.RoundTrip(request)
	}
	name := cmp.Or(strings.Trim(request.URL.Path, "/"), strings.TrimSuffix(request.URL.Host, "."+l.client.EndpointURL().Host))
	exists, err := l.client.BucketExists(request.Context(), name)
	if ended := request.Context().Err(); ended != nil {
		return nil, ended
	}
	refusal := minio.ToErrorResponse(err)
	switch {
	case refusal.Region != "":
		return answer(request, http.StatusOK, "LocationConstraint", html.EscapeString(refusal.Region)), nil
	case exists, isFinal(refusal.StatusCode): // the keys may touch only objects
		return answer(request, http.StatusOK, "LocationConstraint", html.EscapeString(l.region)), nil
	case err == nil:
		return l.notFound(request, name), nil
	}
	return nil, err
}

// notFound answers for a bucket that gave 404. That reply had no body, so a listing must show whose word it was.
func (l locator) notFound(request *http.Request, name string) *http.Response {
	reply := answer(request, http.StatusNotFound, "Error", "<Code>"+minio.NoSuchBucket+"</Code>")
	var refusal error
	for first := range l.client.ListObjectsIter(request.Context(), name, minio.ListObjectsOptions{MaxKeys: 1}) {
		refusal = first.Err
		break
	}
	if !IsGone(refusal) {
		reply.Body = http.NoBody
	}
	return reply
}

// IsGone reports whether the store itself has said that a bucket does not exist. The client gives the same
// code to any 404 that is not XML, such as a gateway's.
func IsGone(err error) bool {
	refusal := minio.ToErrorResponse(err)
	return refusal.Code == minio.NoSuchBucket && refusal.XMLName.Local != ""
}

// LacksObject is IsGone for the GET of an object.
func LacksObject(err error) bool {
	refusal := minio.ToErrorResponse(err)
	return refusal.Code == minio.NoSuchKey && refusal.XMLName.Local != ""
}

// isFinal reports whether the store would answer the same if it were asked again.
func isFinal(status int) bool {
	switch status {
	case http.StatusRequestTimeout, http.StatusTooManyRequests:
		return false
	case http.StatusNotImplemented:
		return true
	}
	return status/100 == 4
}

func answer(request *http.Request, status int, tag, content string) *http.Response {
	body := io.NopCloser(strings.NewReader("<" + tag + ">" + content + "</" + tag + ">"))
	return &http.Response{StatusCode: status, Header: http.Header{}, Body: body, Request: request}
}
