package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestARenewedURLReachesTheLiveRevisionThoughAnotherIsStaged(t *testing.T) {
	for _, url := range []string{"https://store/a.mp4?Signature=", "https://store/a.mp4?token=", "https://store/get?film=a&sig="} {
		s := newShelf(t, map[string]string{url + "1": "film", url + "2": "film", url + "3": "film"})
		s.must(api.Catalog{}, sourceRow("a", url+"1"))
		s.must(api.Catalog{Replace: true, Reencode: true, Stage: true}, sourceRow("a", url+"2"))
		s.must(api.Catalog{}, sourceRow("a", url+"3"))
		revisions := s.filesOf("a").Revisions
		require.Len(t, revisions, 2)
		for _, revision := range revisions {
			require.Equal(t, url+"3", revision.Plan.Source.Location, revision.ID)
		}
	}
}

func TestTheRenewalOfAStagedCopyLeavesTheLiveFileThatAQueryChooses(t *testing.T) {
	const live, staged = "https://store/get?file=1&sig=", "https://store/get?file=2&sig="
	s := newShelf(t, map[string]string{live + "1": "film", staged + "2": "film", staged + "3": "film"})
	s.must(api.Catalog{}, sourceRow("a", live+"1"))
	s.must(api.Catalog{Replace: true, Reencode: true, Stage: true}, sourceRow("a", staged+"2"))
	s.must(api.Catalog{}, sourceRow("a", staged+"3"))
	files := s.filesOf("a")
	require.Equal(t, []string{live + "1", staged + "3"}, []string{files.Live.Plan.Source.Location, files.Revisions[0].Plan.Source.Location})
}

func TestAStagedTrackIsMadeFromItsOwnFileAndNotFromARetiredOne(t *testing.T) {
	for kind, master := range map[media.Kind]string{media.Video: "first", media.Subtitles: "third"} {
		s := newShelf(t, map[string]string{
			"/1/a.mp4": "first", "/1/a.en.srt": "words",
			"/2/a.mp4": "second", "/2/a.en.srt": "other words",
			"/3/a.mp4": master, "/3/a.en.srt": "words",
		})
		s.must(api.Catalog{}, sourceRow("a", "/1/a.mp4"))
		retired := s.filesOf("a").Live
		s.must(api.Catalog{Replace: true}, sourceRow("a", "/2/a.mp4"))
		s.must(api.Catalog{Replace: true, Stage: true}, sourceRow("a", "/3/a.mp4"))

		named := 0
		for _, track := range retired.Plan.Listed {
			if track.Rendition.Kind() != kind {
				continue
			}
			title, found, err := s.leader.Title(retired.NameOf(&track))
			require.NoError(t, err)
			require.True(t, found)
			require.Equal(t, "/3/a.mp4", title.Plan.Source.Location, track.Rendition)
			require.False(t, title.Staged, "whoever still watches the first revision needs no preview")
			named++
		}
		require.Equal(t, 1, named)
	}
}
