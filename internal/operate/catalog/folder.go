package catalog

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/wick-cluster/wick/internal/encode/source"
)

// betweenPaths separates the paths in a cell. No clean path holds it.
const betweenPaths = "//"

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
	err = l.write(folder, strings.TrimSuffix(root, "/")+"/", l.withoutPackages(w.videos, w.assetMaps))
	return l, err
}

// FromPrefix is FromFolder for the locations of the objects under a prefix, which ends in a slash.
func FromPrefix(prefix string, locations []string) (Listing, error) {
	var videos []video
	var left passed
	var assetMaps []string
	for _, location := range locations {
		name := strings.TrimPrefix(location, prefix)
		if isAssetMap(name) {
			assetMaps = append(assetMaps, name)
		}
		taken := source.IsVideo(name)
		for end := 1; taken && end <= len(name); end++ {
			withinElement := end < len(name) && name[end] != '/'
			taken = withinElement || !left.over(name[:end])
		}
		if taken {
			videos = append(videos, video{paths: []string{name}})
		}
	}
	l := Listing{Notes: left.notes}
	err := l.write(prefix, prefix, l.withoutPackages(videos, assetMaps))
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
	records := [][]string{{"id", "name", "source", columnNames[columnOtherPaths], columnNames[columnSameFile]}}
	linked := false
	for i, id := range idsFor(videos) {
		own, others := videos[i].paths[0], videos[i].paths[1:]
		if unfit(root + own) {
			l.Bad = append(l.Bad, Problem{Cause: fmt.Sprintf("%q: rename it, since a catalogue holds only UTF-8 without control characters", root+own)})
			continue
		}
		for _, other := range others {
			l.Notes = append(l.Notes, fmt.Sprintf("%q and %q are one file, and are listed once.", own, other))
		}
		others = slices.DeleteFunc(others[:min(len(others), maxOtherPaths)], unfit)
		otherPaths, sameFile := strings.Join(others, betweenPaths), strings.ToValidUTF8(videos[i].sameFile, "?")
		linked = linked || otherPaths != "" || sameFile != ""
		records = append(records, []string{string(id), asText(nameOf(own)), root + own, asText(otherPaths), asText(sameFile)})
	}
	if len(records) == 1 {
		return Refuse(l.Bad)
	}
	for i := 0; !linked && i < len(records); i++ {
		records[i] = records[i][:3]
	}
	var text bytes.Buffer
	err := csv.NewWriter(&text).WriteAll(records)
	l.CSV = text.Bytes()
	return err
}
