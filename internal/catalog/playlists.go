package catalog

import (
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/source"
)

// An HLS recording is a playlist and many short files with a video's extension. None of those is a film. The playlist
// says which they are, so a listing reads it, and never goes by names.

const (
	// MaxPlaylistBytes is ample for a day of segments.
	MaxPlaylistBytes = 16 << 20
	playlistsAtOnce  = 16
	// namedAudio is how many files of audio a note names.
	namedAudio = 20
)

// ReadFile gives up to MaxPlaylistBytes of the file at a location.
type ReadFile func(location string) ([]byte, error)

func isPlaylist(name string) bool {
	return slices.Contains([]string{".m3u8", ".m3u", ".mpd"}, strings.ToLower(path.Ext(name)))
}

// isOtherMedia reports whether a file gets no title, though an operator may expect one.
func isOtherMedia(name string) bool { return isPlaylist(name) || source.IsAudio(name) }

// withoutSegments drops the videos that are pieces of a playlist, and names all other media that gets no title.
func (l *Listing) withoutSegments(root string, videos []video, others []string, read ReadFile) []video {
	playlists := slices.DeleteFunc(slices.Clone(others), func(name string) bool { return !isPlaylist(name) })
	segments, failures := make([][]string, len(playlists)), make([]error, len(playlists))
	var reading errgroup.Group
	reading.SetLimit(playlistsAtOnce)
	for i, name := range playlists {
		reading.Go(func() error {
			var text []byte
			text, failures[i] = read(root + name)
			segments[i] = segmentsOf(name, string(text))
			return nil
		})
	}
	_ = reading.Wait() // each failure is kept apart
	isSegment := map[string]bool{}
	for i, name := range playlists {
		what := "it is a playlist"
		if len(segments[i]) > 0 {
			what = fmt.Sprintf("it is a playlist, whose %d segments are only pieces of a film", len(segments[i]))
		}
		l.Notes = append(l.Notes, passedOver(name, fmt.Sprintf("%s. To import it, make one file: ffmpeg -i %q -c copy NEW.mp4", what, path.Base(name))))
		if failures[i] != nil {
			l.Bad = append(l.Bad, Problem{Cause: fmt.Sprintf("the playlist %q can't be read, so its segments may pass for films: %v", name, failures[i])})
		}
		for _, segment := range segments[i] {
			isSegment[segment] = true
		}
	}
	videos = slices.DeleteFunc(videos, func(v video) bool {
		return slices.ContainsFunc(v.paths, func(name string) bool { return isSegment[name] })
	})
	l.nameAudio(videos, slices.DeleteFunc(others, func(name string) bool { return isPlaylist(name) || isSegment[name] }))
	return videos
}

// segmentsOf gives the paths of the files that an HLS media playlist joins. It gives none for a list of whole films,
// which has no target duration, nor for ranges of one file, which is then the whole film.
func segmentsOf(playlist, text string) (segments []string) {
	isMedia := false
	for line := range strings.Lines(text) {
		line = trim(line)
		isMedia = isMedia || strings.HasPrefix(line, "#EXT-X-TARGETDURATION:")
		if strings.HasPrefix(line, "#EXT-X-MAP:") {
			_, rest, _ := strings.Cut(line, `URI="`)
			line, _, _ = strings.Cut(rest, `"`)
		}
		if line == "" || line[0] == '#' {
			continue
		}
		if u, err := url.Parse(line); err == nil && u.Path != "" {
			line = u.Path
		}
		if path.IsAbs(line) { // as it was served, so only its name says which file it is
			line = path.Base(line)
		}
		segments = append(segments, path.Join(path.Dir(playlist), line))
	}
	slices.Sort(segments)
	segments = slices.Compact(segments)
	if !isMedia || len(segments) < 2 {
		return nil
	}
	return segments
}

// nameAudio notes the files of audio that are not named for a video, as a dub is.
func (l *Listing) nameAudio(videos []video, audio []string) {
	isFilm := map[string]bool{}
	for _, v := range videos {
		isFilm[strings.ToLower(nameOf(v.paths[0]))] = true
	}
	var named []string
	for _, file := range audio {
		name, isDub := strings.ToLower(path.Base(file)), false
		for end := range name {
			isDub = isDub || isFilm[name[:end]]
		}
		if !isDub {
			named = append(named, fmt.Sprintf("%q", file))
		}
	}
	if len(named) > namedAudio {
		named = append(named[:namedAudio], fmt.Sprintf("and %d more", len(named)-namedAudio))
	}
	if len(named) > 0 {
		l.Notes = append(l.Notes, "These have only audio and get no title, though a film beside one may take it as a dub: "+strings.Join(named, ", ")+".")
	}
}
