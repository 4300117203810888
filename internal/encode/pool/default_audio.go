package pool

import (
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/media"
)

// chooseDefaultAudio picks among a film's own audio and its dubs. It takes what the name of each dub's file says,
// in the order of the film's Files. Among equals, the first wins.
func chooseDefaultAudio(film *media.Plan, names []media.Track) {
	rank := func(t media.Track) (rank int) {
		var named media.Track
		if t.File > 0 {
			named = names[t.File-1]
		}
		isWhole := recipe.IsWholeProgramme(film, t) && !label.Partial.MatchString(t.Name)
		for _, holds := range []bool{isWhole, t.Default, t.Role == media.Main, named.Default, named.Language == "", named.Name == ""} {
			rank *= 2 // each outweighs all that follow it
			if holds {
				rank++
			}
		}
		return rank
	}
	audio := slices.DeleteFunc(slices.Clone(film.Listed), func(t media.Track) bool { return t.Rendition.Kind() != media.Audio })
	if len(audio) == 0 {
		return
	}
	main := slices.MaxFunc(audio, func(a, b media.Track) int { return rank(a) - rank(b) })
	for _, t := range audio {
		isOfMix := t.File == main.File && t.Name == main.Name && t.Default == main.Default // its stereo, or any 5.1
		film.Track(t.Rendition).Default = isOfMix
	}
}
