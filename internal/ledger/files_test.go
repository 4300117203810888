package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func TestTheDisksKnowTheFileOfATitleThatAnEarlierReleaseRestricted(t *testing.T) {
	f, film := fixture{OpenMemory(), t}, title("film", time.Minute, 1)
	film.Plan.StandIn, film.Plan.Source = nil, &media.Source{Location: "/library/a.mp4", Fingerprint: "1,film"}
	for _, command := range []Command{{Titles: []media.Title{film}}, {Edits: []Edit{{ID: "film", Withdrawn: new(true)}}, Since: 1}} {
		entry := command.Encode()
		entry[len("wl")] = byte(member.Version6)
		require.Empty(t, f.raw(entry).Refused)
	}
	f.run(Command{Boots: boots(1)})
	noted, err := f.FilesOf("film")
	require.NoError(t, err)
	require.True(t, noted.Live.Withdrawn)
	require.Empty(t, noted.Restricted)

	view, err := f.View()
	require.NoError(t, err)
	defer view.Close()
	kept, err := view.Restrictions("film")
	require.NoError(t, err)
	require.Equal(t, film.Plan.FileIDs(), kept.RestrictedFiles)
}
