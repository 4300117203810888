package label_test

import (
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/media"
)

// Files' names and tags end up in playlists, where a label must be one line and a language one word.
func FuzzALabelIsPlain(f *testing.F) {
	for _, seed := range []string{".en.forced", " - Português (Brasil) SDH", "ENGLISH.AD.STEREO", "fre", "a\n\"\xff"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var tagged media.Track
		label.Complete(&tagged, media.Audio, text, text)
		label.MayBeAnothers(text, true)
		for _, track := range []media.Track{tagged, label.Named(text), label.NamedAudio(text)} {
			require.Regexp(t, `^[A-Za-z0-9-]*$`, track.Language)
		}
		require.True(t, utf8.ValidString(tagged.Name))
		require.NotRegexp(t, `[\x00-\x1f]`, tagged.Name)
	})
}
