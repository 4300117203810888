package admin

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

const (
	datedHead  = "id,source,scanned_as,available_from\n"
	scannedRow = "films-light,/library/films/light.mp4,films-light,\n"
)

func shelfWithLight(t *testing.T) *shelf {
	return newShelf(t, map[string]string{"/library/old.mp4": "old", "/library/films/light.mp4": "film"})
}

func TestAListedRowYieldsToARestrictedRowThatLooksListedToo(t *testing.T) {
	for _, scannedAs := range []string{"", "films-light", "light"} {
		own := "light,/library/films/light.mp4," + scannedAs + ",2999-01-01\n"
		for _, rows := range []string{scannedRow + own, own + scannedRow} {
			s := shelfWithLight(t)
			result := s.must(api.Catalog{}, datedHead+rows)
			assert.Equal(t, 1, result.Added, rows)
			assert.Contains(t, fmt.Sprint(result.Notes), "it is a file of title light", rows)
			assert.Equal(t, api.Embargoed, s.mustTitle(t, "light").State, rows)
			s.must(api.Catalog{}, datedHead+rows)
			assert.Empty(t, s.onAir(), rows)
		}
	}

	before := maps.Clone(restrictions)
	delete(before, "deleted")
	for name, restrict := range before {
		s := shelfWithLight(t)
		s.must(api.Catalog{}, sourceRow("light", "/library/old.mp4"))
		restrict(s, "light", "/library/old.mp4")
		result := s.must(api.Catalog{Replace: true}, datedHead+scannedRow+"light,/library/films/light.mp4,,\n")
		assert.Equal(t, 1, result.Replaced, name)
		assert.Empty(t, s.onAir(), name)
	}
}

func TestAListedRowYieldsToARestrictedRowThatHasJustGoneIn(t *testing.T) {
	s := shelfWithLight(t)
	const own = "light,/library/films/light.mp4,,2999-01-01\n"
	s.onProbe.Store(new(func() { // as if its group had been committed first
		_, err := s.try(api.Catalog{}, datedHead+own)
		assert.NoError(t, err)
	}))
	s.must(api.Catalog{}, datedHead+scannedRow+own)
	require.Empty(t, s.onAir())
}

// To an import, a file behind a link is a second file with the same content. A dry run has one group of rows.
func TestAListedRowYieldsToARestrictedRowThatGoesThroughALink(t *testing.T) {
	s := shelfWithLight(t)
	s.copyAll("/films/", "/current/")
	result := s.must(api.Catalog{DryRun: true}, datedHead+scannedRow+"cms,/library/current/light.mp4,,2999-01-01\n")
	require.Equal(t, 1, result.Added)
}

func TestAListedRowYieldsToARestrictedRowThatIsSkippedAsBad(t *testing.T) {
	s := shelfWithLight(t)
	s.must(api.Catalog{SkipBad: true}, datedHead+scannedRow+"cms,/library/films/light.mp4,,01/03/2999\n")
	require.Empty(t, s.onAir())
}

func TestAFilmIsFollowedToTheFormerPlaceOfARestrictedOne(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "first", "/library/b.mp4": "second"})
	s.must(api.Catalog{}, s.scan("/library/"))
	restrictions["embargoed"](s, "a", "/library/a.mp4")
	s.rename("/a.mp4", "/c.mp4")
	s.must(api.Catalog{}, s.scan("/library/"))
	s.rename("/b.mp4", "/a.mp4")
	s.must(api.Catalog{}, s.scan("/library/"))
	require.Equal(t, "/library/a.mp4", s.mustTitle(t, "b").Source)
}
