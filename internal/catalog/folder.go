package catalog

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/wick-cluster/wick/internal/source"
)

// Listing is the catalogue of a folder or of a bucket's prefix, and what is not in it.
type Listing struct {
	CSV   []byte
	Bad   []Problem // what could not go in
	Notes []string  // what was left out on purpose
}

// FromFolder lists the video files in and below a folder. It knows them by their extension, follows
// symbolic links, and passes over hidden files and folders. A file that links lead to has one row.
func FromFolder(folder string) (Listing, error) {
	root, err := filepath.Abs(folder)
	if err != nil {
		return Listing{}, err
	}
	w, err := walk(root)
	if err != nil {
		return Listing{}, err
	}
	l := Listing{Bad: w.problems, Notes: w.passed.notes}
	root = strings.TrimSuffix(root, "/") + "/"
	err = l.write(folder, root, l.withoutSegments(root, l.withoutPackages(w.videos, w.assetMaps), w.others, readLocal))
	return l, err
}

// FromFile is the listing of one video, at an absolute path or a URL. With an id, its row is the operator's own.
func FromFile(location, id string) (Listing, error) {
	if unfit(location) {
		return Listing{}, fmt.Errorf("%q: rename it, since a catalogue holds only UTF-8 without control characters", location)
	}
	records := [][]string{{"id", "source"}, {id, location}}
	if id == "" {
		name := path.Base(location)
		if u, err := url.Parse(location); err == nil && strings.HasPrefix(u.Scheme, "http") { // only these have escapes and queries
			name = path.Base(u.Path)
		}
		id = string(idsFor([]video{{paths: []string{name}}})[0])
		records = [][]string{{"id", "name", "source", columnNames[columnScannedAs]}, {id, asText(nameOf(name)), location, id}}
	}
	var text bytes.Buffer
	err := csv.NewWriter(&text).WriteAll(records)
	return Listing{CSV: text.Bytes()}, err
}

func readLocal(name string) ([]byte, error) {
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, MaxPlaylistBytes))
}

// FromPrefix is FromFolder for the locations of the objects under a prefix, which ends in a slash.
func FromPrefix(prefix string, locations []string, read ReadFile) (Listing, error) {
	var videos []video
	var left passed
	var assetMaps, others []string
	for _, location := range locations {
		name := strings.TrimPrefix(location, prefix)
		if isAssetMap(name) {
			assetMaps = append(assetMaps, name)
		}
		taken := source.IsVideo(name) || isOtherMedia(name)
		for end := 1; taken && end <= len(name); end++ {
			withinElement := end < len(name) && name[end] != '/'
			taken = withinElement || !left.over(name[:end])
		}
		if taken && source.IsVideo(name) {
			videos = append(videos, video{paths: []string{name}})
		} else if taken {
			others = append(others, name)
		}
	}
	l := Listing{Notes: left.notes}
	err := l.write(prefix, prefix, l.withoutSegments(prefix, l.withoutPackages(videos, assetMaps), others, read))
	return l, err
}

func passedOver(path, cause string) string { return fmt.Sprintf("%q is passed over: %s.", path, cause) }

func unfit(path string) bool {
	return !utf8.ValidString(path) || strings.ContainsFunc(path, unicode.IsControl)
}

func (l *Listing) write(place, root string, videos []video) error {
	switch {
	case len(videos) == 0 && len(l.Bad) > 0:
		return Refuse(l.Bad)
	case len(videos) == 0:
		return fmt.Errorf("%s holds no video files (%s)", strings.Join(append([]string{place}, l.Notes...), " "), strings.Join(source.VideoExtensions, " "))
	case len(videos) > MaxTitles:
		return fmt.Errorf("%s holds more than %d video files: import its folders one by one", place, MaxTitles)
	}
	records := [][]string{{"id", "name", "source", columnNames[columnScannedAs]}}
	for i, id := range idsFor(videos) {
		own, others := videos[i].paths[0], videos[i].paths[1:]
		if unfit(root + own) {
			l.Bad = append(l.Bad, Problem{Cause: fmt.Sprintf("%q: rename it, since a catalogue holds only UTF-8 without control characters", root+own)})
			continue
		}
		for _, other := range others {
			l.Notes = append(l.Notes, fmt.Sprintf("%q and %q are one file, and are listed once.", own, other))
		}
		records = append(records, []string{string(id), asText(nameOf(own)), root + own, string(id)})
	}
	if len(records) == 1 {
		return Refuse(l.Bad)
	}
	var text bytes.Buffer
	err := csv.NewWriter(&text).WriteAll(records)
	l.CSV = text.Bytes()
	return err
}
