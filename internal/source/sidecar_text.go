package source

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"path"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/encode"
)

// Text is the start of a sidecar.
type Text struct {
	Data []byte
	Size int64 // of the whole file
	// Version changes with the file's content. It is empty if the store can't say yet.
	Version string
	// MayBeNotice says that it looks like a server's message, and not like subtitles.
	MayBeNotice bool
}

// SidecarLocation is where a sidecar may lie.
type SidecarLocation struct {
	Name    string // as recipe.Sidecar has it
	Version string // an earlier one that a bucket keeps, or empty for the present one
	Copy    int    // beside which of the source's Copies
}

// Sidecar reads so many bytes of one of the source's sidecars at most. Whether it is still the one that was
// imported is for the caller to check.
func (s *Source) Sidecar(place SidecarLocation, most int64) (Text, error) {
	defer s.waits.begin()()
	at, err := s.copyAt(place.Copy).sidecarAt(place.Name)
	if err != nil {
		return Text{}, err
	}
	if o, ok := at.(object); ok {
		o.version = place.Version
		at = o
	}
	// A title's import has read the file, so a ban may pass. Its earlier versions may never have been allowed.
	if s.pass == nil && place.Version == "" {
		at = proven{store: at}
	}
	p, err := fetch(s.ctx, at, 0, most)
	if master, atPath := s.copyAt(place.Copy).known.store.(file); atPath {
		err = master.beside(s.ctx, err)
	}
	if errors.Is(err, encode.ErrSourceUnavailable) {
		s.passTurn(place.Copy)
	}
	t := Text{Data: p.data, Size: p.size}
	if known, imported := at.(proven); imported {
		t.MayBeNotice = known.isNotice(p)
	}
	if p.young == 0 {
		t.Version = p.validator
	}
	return t, err
}

func (s *Source) sidecarAt(name string) (store, error) {
	// An encoder wrote the name into the recipe, so it is not trusted.
	leavesFolder := strings.Contains(name, "/") && !filepath.IsLocal(name)
	if !subtitleFiles.has(name) || leavesFolder {
		return nil, lasting("%.100q is no name of a file of subtitles", name)
	}
	return s.library.storeAt(Beside(s.known.record.Location, name), s.known.record.Within)
}

// maxEarlierVersions is how far back a sidecar that was overwritten is looked for.
const maxEarlierVersions = 100

// OtherPlaces lists where a sidecar may be that is no longer under its name: beside the source, if it was
// renamed with that, and among a bucket's earlier versions. It fails only for a fault that may pass.
func (s *Source) OtherPlaces(expected SidecarLocation) (places []SidecarLocation, err error) {
	defer s.waits.begin()()
	s, name := s.copyAt(expected.Copy), expected.Name
	if beside(name) {
		present, err := s.Sidecars()
		if err != nil && !errors.Is(err, encode.ErrSource) {
			return nil, err
		}
		for _, other := range present {
			if other.Name != name && beside(other.Name) && strings.EqualFold(path.Ext(other.Name), path.Ext(name)) && endAlike(other.Name, name) {
				places = append(places, SidecarLocation{Name: other.Name, Copy: expected.Copy})
			}
		}
	}
	at, _ := s.sidecarAt(name) // a bad name has no versions
	o, versioned := at.(object)
	if !versioned {
		return places, nil
	}
	versions, err := o.earlierVersions(s.ctx)
	for _, version := range versions {
		places = append(places, SidecarLocation{name, version, expected.Copy})
	}
	if errors.Is(err, encode.ErrSource) {
		err = nil
	}
	return places, err
}

// beside reports whether a sidecar lies in its source's own folder.
func beside(name string) bool { return !strings.Contains(strings.TrimPrefix(name, "./"), "/") }

// endAlike reports whether one name of a sidecar is the other, but for the film's name before it.
func endAlike(a, b string) bool {
	a, b = folded(a), folded(b)
	bothRelative := strings.HasPrefix(a, "./") && strings.HasPrefix(b, "./")
	return strings.HasSuffix(a, b) || strings.HasSuffix(b, a) || bothRelative
}

// earlierVersions lists those of the key, from the newest.
func (o object) earlierVersions(ctx context.Context) (versions []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s3, err := o.s3.get()
	if err != nil {
		return nil, err
	}
	all, err := bucket.VersionsOf(ctx, s3, o.bucket, o.key)
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
		return nil, nil
	}
	for _, v := range all[:min(len(all), maxEarlierVersions)] { // the latest too, since SeaweedFS may call an earlier one so
		versions = append(versions, v.Name())
	}
	return versions, o.s3.blame(err)
}

// Await counts some work on the source as a wait for it, during which the task's slots go to other work.
func (s *Source) Await(work func() error) error {
	defer s.waits.begin()()
	return work()
}

// Beside gives the location of a companion of the source at a location.
func Beside(location, name string) string {
	sibling := func(of string) string {
		if folder, _ := path.Split(of); strings.Contains(name, "/") {
			return folder + strings.TrimPrefix(name, "./")
		}
		return withoutExtension(of) + name
	}
	u, err := url.Parse(location)
	if !IsURL(location) || strings.HasPrefix(location, bucket.Scheme) || err != nil {
		return sibling(location)
	}
	u.Path, u.RawPath = sibling(u.Path), ""
	return u.String()
}
