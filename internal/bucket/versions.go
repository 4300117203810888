package bucket

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/wick-cluster/wick/internal/outbound"
)

// Stores list an object's versions in two dialects. Amazon's has version ids. Google's has generations,
// under other tags and parameters, and minio-go fails on any tag that it does not know. So these
// requests are signed by minio-go, and sent and read here.

// Version is one version of an object, or a delete marker, which holds no bytes.
type Version struct {
	Key        string `xml:"Key"`
	ID         string `xml:"VersionId"`  // in Amazon's dialect
	Generation string `xml:"Generation"` // in Google's
	IsMarker   bool   `xml:"-"`
}

// generationPrefix begins the Name of a version in Google's dialect.
const generationPrefix = "generation "

// Name tells a version from its key's others, in either dialect. It is empty if the store keeps none.
func (v Version) Name() string {
	if v.ID == "" && v.Generation != "" {
		return generationPrefix + v.Generation
	}
	return v.ID
}

// VersionIn gives the version that a reply came from.
func VersionIn(header http.Header) Version {
	return Version{ID: header.Get("X-Amz-Version-Id"), Generation: header.Get("X-Goog-Generation")}
}

// QueryFor gives the parameter that asks for the version with a Name.
func QueryFor(name string) url.Values {
	if generation, atGoogle := strings.CutPrefix(name, generationPrefix); atGoogle {
		return url.Values{"generation": {generation}}
	}
	return url.Values{"versionId": {name}}
}

// VersionsOf lists those of one key that hold bytes, from the newest.
func VersionsOf(ctx context.Context, client *minio.Client, name, key string) ([]Version, error) {
	all, err := ListVersions(ctx, client, name, key, func() {})
	all = slices.DeleteFunc(all, func(v Version) bool { return v.Key != key || v.IsMarker || v.Name() == "" })
	// Generations are rising numbers. Amazon's versions have none, and come in this order.
	slices.SortStableFunc(all, func(a, b Version) int {
		return cmp.Or(cmp.Compare(len(b.Generation), len(a.Generation)), cmp.Compare(b.Generation, a.Generation))
	})
	return all, err
}

type versionsPage struct {
	XMLName     xml.Name
	Versions    []Version `xml:"Version"`
	Markers     []Version `xml:"DeleteMarker"`
	Objects     []Version `xml:"Contents"` // from a store that passes over the question about versions
	IsTruncated bool

	NextKeyMarker       string
	NextVersionIDMarker string `xml:"NextVersionIdMarker"`

	NextMarker           string
	NextGenerationMarker string
}

// next gives the parameters that ask for the following page.
func (p *versionsPage) next() url.Values {
	next := url.Values{}
	for name, value := range map[string]string{
		"key-marker": p.NextKeyMarker, "version-id-marker": p.NextVersionIDMarker,
		"marker": p.NextMarker, "generation-marker": p.NextGenerationMarker,
	} {
		if value != "" {
			next.Set(name, value)
		}
	}
	return next
}

const (
	signedFor = 15 * time.Minute // covers the clock skew that stores allow
	maxAnswer = 16 << 20         // a page has 1,000 versions
)

// ListVersions gives every version under a prefix, current ones too. It calls progress after each page.
func ListVersions(ctx context.Context, client *minio.Client, name, prefix string, progress func()) (all []Version, _ error) {
	for from := (url.Values{}); ; {
		asked := from.Encode()
		from.Set("versions", "")
		from.Set("prefix", prefix)
		body, err := send(ctx, client, http.MethodGet, name, "", from)
		if err != nil {
			return nil, err
		}
		var page versionsPage
		if err := xml.Unmarshal(body, &page); err != nil {
			return nil, fmt.Errorf("the answer is no listing: %w", err)
		}
		if root := page.XMLName.Local; root != "ListVersionsResult" && root != "ListBucketResult" {
			return nil, fmt.Errorf("the answer is no listing, but %.40q", root)
		}
		for i := range page.Markers {
			page.Markers[i].IsMarker = true
		}
		all = append(all, slices.Concat(page.Versions, page.Markers, page.Objects)...)
		progress()
		if !page.IsTruncated {
			return all, nil
		}
		from = page.next()
		if len(from) == 0 || from.Encode() == asked {
			return nil, errors.New("the listing is cut short, and does not say where it goes on")
		}
	}
}

// RemoveVersions deletes as many as it can, and gives the first failure. It calls progress after each answer.
func RemoveVersions(ctx context.Context, client *minio.Client, name string, versions []Version, progress func()) (failure error) {
	var batched []minio.ObjectInfo
	for _, v := range versions {
		if v.Generation == "" {
			batched = append(batched, minio.ObjectInfo{Key: v.Key, VersionID: v.ID})
			continue
		}
		_, err := send(ctx, client, http.MethodDelete, name, v.Key, url.Values{"generation": {v.Generation}})
		status := minio.ToErrorResponse(err).StatusCode
		if err != nil && status == 0 { // the store is out of reach
			return err
		}
		if status != http.StatusNotFound {
			failure = cmp.Or(failure, err)
		}
		progress()
	}
	results, err := client.RemoveObjectsWithIter(ctx, name, slices.Values(batched), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		failure = cmp.Or(failure, result.Err)
		progress()
	}
	return failure
}

// send makes one signed request. A refusal is a minio.ErrorResponse.
func send(ctx context.Context, client *minio.Client, method, name, key string, query url.Values) ([]byte, error) {
	signed, err := client.Presign(ctx, method, name, key, signedFor, query)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, signed.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := outbound.Shared.RoundTrip(request) // which follows no redirect, and puts no signature in its errors
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err != nil || response.StatusCode/100 == 2 {
		return body, err
	}
	refusal := minio.ErrorResponse{Message: response.Status}
	_ = xml.Unmarshal(body, &refusal) // a gateway's refusal is no XML
	refusal.StatusCode = response.StatusCode
	return nil, refusal
}
