package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func TestALabelMatchesOnlyWhatIsShownToBeTheSameMedia(t *testing.T) {
	label := func(build, location, fingerprint, digest string) Label {
		source := &media.Source{Location: location, Fingerprint: fingerprint}
		if digest != "" {
			source.Digest = []byte(digest)
		}
		return LabelOf(media.Plan{Build: build, Source: source})
	}
	read := label("x", "/a", "9,monday,s", "all")
	for other, want := range map[Label]bool{
		label("x", "/b", "9,monday,s", ""):        true,
		label("x", "/b", "9,friday,s", "all"):     true,
		label("x", "/a", "9,monday,s", "patched"): false,
		label("x", "/a", "9,friday,s", ""):        false,
		label("y", "/a", "9,monday,s", "all"):     false,
		"":                                        false,
	} {
		require.Equal(t, want, read.Matches(other), other)
		require.Equal(t, want, other.Matches(read), other)
	}
	require.False(t, Label("").Matches(""))
}
