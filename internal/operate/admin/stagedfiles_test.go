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
			require.True(t, revision.Plan.Source.LiesAt(url+"3"), revision.ID)
		}
	}
}

func TestARenewedURLReachesTheLiveRevisionThoughItsRowMakesARevision(t *testing.T) {
	const url = "https://store/a.mp4?sig="
	s := newShelf(t, map[string]string{url + "1": "film", url + "2": "film", url + "3": "film"})
	s.must(api.Catalog{}, sourceRow("a", url+"1"))
	s.must(api.Catalog{Replace: true, Reencode: true, Stage: true}, sourceRow("a", url+"2"))
	require.Equal(t, url+"1", s.filesOf("a").Live.Plan.Source.Location, "a preview's URL may soon expire")
	require.Equal(t, 1, s.must(api.Catalog{Replace: true, Reencode: true}, sourceRow("a", url+"3")).Replaced)
	require.Contains(t, s.locationsOf("a"), url+"3")
}

// requireAnyQueryWillDo stages a copy of the live master, and imports that by a third URL. Each must serve alone.
func requireAnyQueryWillDo(t *testing.T, live, staged, third string) {
	const url = "https://store/get?"
	s := newShelf(t, map[string]string{url + live: "film", url + staged: "film", url + third: "film"})
	s.must(api.Catalog{}, sourceRow("a", url+live))
	s.must(api.Catalog{Replace: true, Reencode: true, Stage: true}, sourceRow("a", url+staged))
	s.must(api.Catalog{}, sourceRow("a", url+third))
	for _, only := range []string{live, staged, third} {
		s.files = map[string]string{url + only: "film"}
		require.Empty(t, s.lostTracks("a"), only)
	}
}

func TestTheRenewalOfAStagedCopyLeavesTheLiveFileThatAQueryChooses(t *testing.T) {
	for _, grant := range []string{"&sig=", "&token="} {
		live, staged := "file=1"+grant, "file=2"+grant
		requireAnyQueryWillDo(t, live+"a", staged+"b", staged+"c")
		requireAnyQueryWillDo(t, live+"a", staged+"b", live+"c")
	}
}

func TestAPartOfAQueryThatIsNoKnownSignatureLosesNoLocation(t *testing.T) {
	requireAnyQueryWillDo(t, "file=1", "file=2", "file=3")
	requireAnyQueryWillDo(t, "token=a", "token=b", "token=b")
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
		s.erase([]string{"/1/a.mp4", "/1/a.en.srt"})

		named := 0
		for _, track := range retired.Plan.Listed {
			if track.Rendition.Kind() != kind {
				continue
			}
			title, found, err := s.leader.Title(retired.NameOf(&track))
			require.NoError(t, err)
			require.True(t, found)
			require.True(t, s.canMake(title.ID, track.Rendition))
			require.False(t, title.Staged, "whoever still watches the first revision needs no preview")
			named++
		}
		require.Equal(t, 1, named)
	}
}

func TestTheRenewalOfAStagedCopyLeavesTheLiveFileThatOnlyItsQueryPins(t *testing.T) {
	requireAnyQueryWillDo(t, "version=1&sig=a", "sig=b", "sig=c")
}

func TestTheRenewalOfAnEarlierStagedCopyLeavesTheLiveFile(t *testing.T) {
	const live, copied, another = "https://store/get?file=1&sig=a", "https://store/get?file=2&sig=", "https://store/get?file=3"
	s := newShelf(t, map[string]string{live: "film", copied + "b": "film", copied + "c": "film", another: "another cut"})
	s.must(api.Catalog{}, sourceRow("a", live))
	s.must(api.Catalog{Replace: true, Reencode: true, Stage: true}, sourceRow("a", copied+"b"))
	s.must(api.Catalog{Replace: true, Stage: true}, sourceRow("a", another))
	s.must(api.Catalog{}, sourceRow("a", copied+"c"))
	s.erase([]string{copied + "b", copied + "c"})
	require.Empty(t, s.lostTracks("a"))
}
