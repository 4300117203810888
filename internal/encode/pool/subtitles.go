package pool

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// The limits on one source's sidecars.
const (
	maxSidecar      = 16 << 20 // admits an ASS file with fonts in it
	maxSidecarBytes = 32 << 20
	maxSidecars     = 4 * media.MaxTracks
	// fewSidecarBytes is what any number of imports may hold at once. Those with more take turns.
	fewSidecarBytes = 4 << 20
)

const gzipMagic = "\x1f\x8b"

// withSidecars reads the subtitle files near a source, and passes them to use with its files of audio. The notes name those that
// it never can. A fault that may pass fails the import, so that no track is left out by chance.
func (e *Encoder) withSidecars(group *child.Group, s *source.Source, use func(subtitles, audio []recipe.Sidecar) error) (notes []string, _ error) {
	found, err := s.Companions()
	if errors.Is(err, encode.ErrSource) {
		notes = append(notes, fmt.Sprintf("Any subtitles in a folder are left out if %s: %v.", source.Unread, err))
	} else if err != nil {
		return nil, err
	}
	sidecars := found.Subtitles.Own
	notes = append(notes, leftOut("Subtitle", found.Subtitles.Strays, label.NotClearlyOwn)...)
	notes = append(notes, leftOut("Audio", found.Audio.Strays, label.NotClearlyOwn)...)
	if len(sidecars) > maxSidecars {
		notes = append(notes, fmt.Sprintf("Subtitle files from %s on are left out: wick looks at %d at most.", sidecars[maxSidecars], maxSidecars))
		sidecars = sidecars[:maxSidecars]
	}
	sizes, causes := map[string]int64{}, map[string]string{}
	read := func(sidecar recipe.Sidecar, most int64) (source.Text, error) {
		text, err := s.Sidecar(source.SidecarLocation{Name: sidecar.Name}, most)
		if errors.Is(err, encode.ErrSource) {
			causes[sidecar.Name], err = fmt.Sprintf("%v, so %s", err, source.Unread), nil
		} else if bytes.HasPrefix(text.Data, []byte(gzipMagic)) {
			causes[sidecar.Name] = "it is compressed with gzip: store it as plain text"
		}
		return text, err
	}
	for _, sidecar := range sidecars {
		if sidecar.Pictures() {
			causes[sidecar.Name] = recipe.OnlyText
			continue
		}
		head, err := read(sidecar, 1)
		sizes[sidecar.Name] = head.Size
		if err != nil {
			return nil, err
		}
	}
	total := ration(sizes, causes)
	if total > fewSidecarBytes {
		leave, err := e.sidecars.imports.enter(group.Context())
		if err != nil {
			return nil, err
		}
		defer leave()
	}
	var whole []recipe.Sidecar
	for _, sidecar := range sidecars {
		if size := sizes[sidecar.Name]; causes[sidecar.Name] == "" {
			text, err := read(sidecar, size+1)
			if err != nil {
				return nil, err
			} else if text.Size != size && causes[sidecar.Name] == "" {
				return nil, fmt.Errorf("%w: the file %s is being written", encode.ErrSourceUnavailable, sidecar)
			}
			sidecar.Text = text.Data
		}
		if cause := causes[sidecar.Name]; cause != "" {
			notes = append(notes, fmt.Sprintf("Subtitle file %s is left out: %s.", sidecar, cause))
		} else {
			whole = append(whole, sidecar)
		}
	}
	return notes, use(whole, found.Audio.Own)
}

// leftOut names files of one kind, up to a limit.
func leftOut(kind string, files []recipe.Sidecar, cause string) (notes []string) {
	for _, file := range files[:min(len(files), maxSidecars)] {
		notes = append(notes, fmt.Sprintf("%s file %s is left out: %s.", kind, file, cause))
	}
	return notes
}

// ration gives a cause against each file that is past the limits, and the size of the rest. The largest go first.
func ration(sizes map[string]int64, causes map[string]string) (total int64) {
	names := slices.Sorted(maps.Keys(sizes))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) })
	for _, name := range names {
		switch size := sizes[name]; {
		case size > maxSidecar:
			causes[name] = fmt.Sprintf("it is larger than %d MiB", maxSidecar>>20)
		case total+size > maxSidecarBytes:
			causes[name] = fmt.Sprintf("a title's files of subtitles may come to %d MiB in all", maxSidecarBytes>>20)
		default:
			total += size
		}
	}
	return total
}
