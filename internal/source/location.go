package source

import (
	"net/url"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/bucket"
)

// VideoExtensions are those of the files that are taken for videos in a folder.
var VideoExtensions = strings.Fields(".3g2 .3gp .asf .avi .divx .f4v .flv .m2t .m2ts .m4v .mkv .mov .mp4 .mpeg .mpg .mts .mxf .ogv .qt .ts .vob .webm .wmv")

// IsVideo goes by a name's extension.
func IsVideo(name string) bool {
	return slices.Contains(VideoExtensions, strings.ToLower(path.Ext(name)))
}

// IsAudio goes by a name's extension too.
func IsAudio(name string) bool { return audioFiles.has(name) }

// IsURL reports whether location has a scheme.
func IsURL(location string) bool {
	return !strings.HasPrefix(location, "/") && strings.Contains(location, "://")
}

// Redact is location without the password and query that a URL may have.
func Redact(location string) string {
	if !IsURL(location) {
		return location
	}
	if _, _, err := bucket.Parse(location); err == nil {
		return location
	}
	u, err := url.Parse(location)
	if err != nil {
		return "a malformed URL"
	}
	u.User, u.RawQuery = nil, ""
	return u.String()
}

// signature matches the names under which the usual stores and CDNs put a signature in a URL's query.
var signature = regexp.MustCompile(`(?i)^(x-amz-.*|x-goog-.*|awsaccesskeyid|googleaccessid|key-pair-id|policy|expires|signature|sig|s[etpvr]|spr|sk[etvs]|sk[ot]id)$`)

// SamePlace reports whether two locations differ only in what is known to grant access.
func SamePlace(a, b string) bool { return unsigned(a) == unsigned(b) }

// unsigned is location without what only grants access to it.
func unsigned(location string) string {
	return strings.Join(append([]string{Redact(location)}, choices(location)...), "&")
}

// choices lists the parts of a URL's query that may choose the file, which are all but those of a signature.
func choices(location string) (parts []string) {
	if _, query, ok := strings.Cut(location, "?"); ok && Redact(location) != location {
		for part := range strings.SplitSeq(query, "&") {
			if name, _, _ := strings.Cut(part, "="); !signature.MatchString(name) {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// storeAt gives the store that a location names. With prefixes, it follows no link or redirect out of them.
func (l *Library) storeAt(location string, within Prefixes) (store, error) {
	if len(within) > 0 && l.config.Prefixes != nil {
		within = slices.Concat(within, l.config.Prefixes())
	}
	if !IsURL(location) {
		if !filepath.IsAbs(location) {
			return nil, lasting("the path is not absolute")
		}
		return file{path: location, open: l.config.OpenFile, mounts: l.mounts, within: within}, nil
	}
	if strings.HasPrefix(location, bucket.Scheme) {
		o, err := l.objectAt(location)
		if err != nil {
			return o, err
		}
		if o.key == "" || strings.HasSuffix(o.key, "/") {
			err = lasting("it is a prefix, not a file")
		}
		return o, err
	}
	u, err := url.Parse(location)
	if err != nil || !isHTTP(u) {
		return nil, lasting("only http and https URLs and s3 locations are read")
	}
	return remote{l.client, location, within}, nil
}

func isHTTP(u *url.URL) bool { return u.Scheme == "http" || u.Scheme == "https" }
