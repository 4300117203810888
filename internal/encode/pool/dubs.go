package pool

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// attachDubs adds the tracks of a film's companion files of audio to its plan, and names those that it leaves out.
// A fault that may pass fails the import, and so does a sound file that can't meet the film's options.
func (e *Encoder) attachDubs(ctx context.Context, group *child.Group, film *media.Plan, files []recipe.Sidecar) (notes []string, _ error) {
	wasMute := recipe.LacksProgramme(film)
	var names []media.Track
	if len(files) > media.MaxTracks {
		notes = append(notes, fmt.Sprintf("Audio files from %s on are left out: wick looks at %d at most.", files[media.MaxTracks], media.MaxTracks))
		files = files[:media.MaxTracks]
	}
	for _, file := range files {
		if cause := whyNoDub(file, files, wasMute); cause != "" {
			notes = append(notes, leftOut("Audio", []recipe.Sidecar{file}, cause)...)
			continue
		}
		location := source.Beside(film.Source.Location, file.Name)
		dub, said, err := e.probeAddition(ctx, group, location, wire.Addition{Film: film, File: file, MustFit: true})
		_, isUnmet := errors.AsType[encode.Unmet](err)
		isBadFile := errors.Is(err, encode.ErrSource) && !isUnmet
		if err != nil && !isBadFile {
			return nil, fmt.Errorf("the audio file %s: %w", file, err)
		}
		if err == nil {
			_, err = film.Attach(&dub)
		} else if source.Forbidden(err) {
			err = fmt.Errorf("%w, so %s", err, source.Unread)
		}
		if err != nil {
			notes = append(notes, leftOut("Audio", []recipe.Sidecar{file}, err.Error())...)
			continue
		}
		names = append(names, label.NamedAudio(file.Remark))
		notes = append(append(notes, fmt.Sprintf("Took the audio file %s.", file)), said...)
	}
	chooseDefaultAudio(film, names)
	return notes, nil
}

var (
	// Studios deliver a mix as a file for each channel. Some channels have the names of languages, as Lt and SL do.
	surelyChannel = regexp.MustCompile(`(?i)(^|[._ -])(l|r|c|lfe|ls|rs|rt|lss|rss|lrs|rrs|fl|fc|left|right|cent(er|re))$`)
	maybeChannel  = regexp.MustCompile(`(?i)(^|[._ -])(lt|sl|sr|fr|bl|br)$`)
	// Tools that take a stream out of a disc put its offset into its name.
	delayed = regexp.MustCompile(`(?i)delay[ _]?-?0*[1-9]`)
)

// whyNoDub gives the cause, if a file's name does not make it a whole soundtrack of the film.
func whyNoDub(file recipe.Sidecar, all []recipe.Sidecar, filmIsMute bool) string {
	named := label.NamedAudio(file.Remark)
	hasChannels := slices.ContainsFunc(all, func(other recipe.Sidecar) bool { return surelyChannel.MatchString(other.Remark) })
	switch {
	case surelyChannel.MatchString(file.Remark), hasChannels && maybeChannel.MatchString(file.Remark):
		return "it seems to be one channel of a mix: join the channels in one file"
	case delayed.MatchString(file.Remark):
		return "its name gives a delay, and wick starts audio with the picture"
	case label.MayBeAnothers(file.Remark, file.Doubtful):
		return label.NotClearlyOwn
	case named.Language == "" && !filmIsMute:
		return `its name gives no language: add one, or use "wick catalog track add"`
	}
	return ""
}
