package buckettest

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// Google's XML API lists versions with the tags that its reference gives as the legacy ones, under the header
// x-goog-interop-list-objects-format. It deletes one by the parameter "generation".

type googleListing struct {
	XMLName              xml.Name `xml:"ListBucketResult"`
	Marker               string
	NextMarker           string `xml:",omitempty"`
	NextGenerationMarker string `xml:",omitempty"`
	IsTruncated          bool
	Version              []googleVersion
}

type googleVersion struct{ Key, Generation string }

// googlePage is small, so that every listing has several.
const googlePage = 3

// serveAsGoogle answers the requests in which Google differs, and reports whether this was one.
func (f *Front) serveAsGoogle(w http.ResponseWriter, r *http.Request) bool {
	query := r.URL.Query()
	switch {
	case query.Has("versioning"): // keys that may touch only objects
		refuse(w, http.StatusForbidden, minio.AccessDenied, "Access Denied")
	case query.Has("generation") && r.Method == http.MethodDelete:
		key := strings.TrimPrefix(r.URL.Path, "/"+Bucket+"/")
		if f.Client.RemoveObject(r.Context(), Bucket, key, minio.RemoveObjectOptions{VersionID: query.Get("generation")}) != nil {
			w.WriteHeader(http.StatusInternalServerError)
		}
	case query.Has("versions"):
		f.listAsGoogle(w, r)
	default:
		return false
	}
	return true
}

func (f *Front) listAsGoogle(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	var all []googleVersion
	for found := range f.Client.ListObjectsIter(r.Context(), Bucket, minio.ListObjectsOptions{Prefix: query.Get("prefix"), Recursive: true, WithVersions: true}) {
		if found.Err != nil {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		if !found.IsDeleteMarker { // Google has none
			all = append(all, googleVersion{found.Key, found.VersionID})
		}
	}
	marker := googleVersion{query.Get("marker"), query.Get("generation-marker")}
	rest := all[slices.Index(all, marker)+1:]
	page := googleListing{Marker: marker.Key, Version: rest[:min(len(rest), googlePage)], IsTruncated: len(rest) > googlePage}
	if page.IsTruncated {
		page.NextMarker, page.NextGenerationMarker = rest[googlePage-1].Key, rest[googlePage-1].Generation
	}
	_ = xml.NewEncoder(w).Encode(page) // the client notices if this fails
}
