package admin

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// canMake reports whether a node would find all that a track needs: its file at some location, or for a sidecar, its
// text beside one.
func (s *shelf) canMake(name media.TitleID, r media.Rendition) bool {
	track, known, err := s.leader.Title(name)
	require.NoError(s.t, err)
	require.True(s.t, known)
	return slices.ContainsFunc(track.Plan.Source.Locations(), func(at media.Source) bool {
		only := track.Plan.Relocated(&at)
		only.Listed = []media.Track{*only.Track(r)}
		if len(sidecarSums(&only)) > 0 {
			return s.CheckSidecars(s.t.Context(), &media.Title{Plan: only}, nil) == nil
		}
		return s.files[at.Location] == string(at.Digest)
	})
}

// lostTracks names the tracks of a title's living revisions that can't be made.
func (s *shelf) lostTracks(id string) (lost []string) {
	for _, revision := range s.filesOf(id).Revisions {
		for _, track := range revision.Plan.Listed {
			if !s.canMake(revision.NameOf(&track), track.Rendition) {
				lost = append(lost, fmt.Sprint(revision.ID, " ", track.Rendition))
			}
		}
	}
	return lost
}

func (s *shelf) locationsOf(id string) (locations []string) {
	for _, at := range s.filesOf(id).Live.Plan.Source.Locations() {
		locations = append(locations, at.Location)
	}
	return locations
}

// A parcel is one delivery of a title: the contents of its master, its subtitles and its dub, each of which may be missing.
type parcel struct{ master, text, dub string }

// courier delivers parcels to random places, and erases any that the title does not need.
type courier struct {
	*shelf
	*rand.Rand
	isURL  bool
	places map[string]parcel // by the master's location, of those that were imported and are still there
	count  int
}

func (c *courier) filesAt(master string, p parcel) map[string]string {
	files := map[string]string{master: p.master}
	if !c.isURL {
		files[strings.TrimSuffix(master, "mp4")+"de.srt"], files[dubPlaces(master, "fr")[0]] = p.text, p.dub
	}
	maps.DeleteFunc(files, func(_, content string) bool { return content == "" })
	return files
}

func (c *courier) deliver(p parcel) (master string) {
	c.count++
	master = fmt.Sprintf("/library/%s%d/%s.mp4", strings.Repeat("deep/", c.IntN(3)), c.count, []string{"a", "copy"}[c.IntN(2)])
	if c.isURL {
		master = fmt.Sprintf("https://store/get?%s=%d", []string{"sig", "token", "file"}[c.IntN(3)], c.count)
	}
	maps.Copy(c.files, c.filesAt(master, p))
	c.places[master] = p
	return master
}

// eraseSome leaves one imported copy of each parcel.
func (c *courier) eraseSome() {
	for _, master := range slices.Sorted(maps.Keys(c.places)) {
		p, copies := c.places[master], 0
		for _, other := range c.places {
			hasText, hasDub := p.text == "" || other.text == p.text, p.dub == "" || other.dub == p.dub
			if other.master == p.master && hasText && hasDub {
				copies++
			}
		}
		if isDue := c.IntN(2) == 0 || len(c.places) >= media.MaxLocations-1; isDue && copies > 1 {
			c.erase(slices.Collect(maps.Keys(c.filesAt(master, p))))
			delete(c.places, master)
		}
	}
}

// eraseUnused erases what only a discarded revision had, and wick has forgotten with that.
func (c *courier) eraseUnused() {
	isUsed := map[string]bool{}
	for _, revision := range c.filesOf("a").Revisions {
		p := c.parcelOf(revision)
		isUsed[p.master], isUsed[p.dub] = true, true
	}
	for master, p := range c.places {
		c.erase(slices.Collect(maps.Keys(c.filesAt(master, p))))
		delete(c.places, master)
		if !isUsed[p.dub] {
			p.dub = ""
		}
		if isUsed[p.master] {
			maps.Copy(c.files, c.filesAt(master, p))
			c.places[master] = p
		}
	}
}

func (c *courier) parcelOf(revision *media.Title) parcel {
	p := parcel{master: string(revision.Plan.Source.Digest)}
	for _, track := range revision.Plan.Listed {
		file := revision.Plan.OfFile(track.File)
		if track.Rendition.Kind() == media.Audio {
			p.dub = string(file.Source.Digest)
		}
		for _, text := range []string{"right", "wrong"} {
			if slices.Contains(slices.Collect(maps.Values(sidecarSums(file))), sumOf(text)) {
				p.text = text
			}
		}
	}
	return p
}

func (c *courier) step() string {
	title := c.filesOf("a")
	live, newest := c.parcelOf(title.Live), c.parcelOf(title.Revisions[0])
	other := parcel{master: []string{"first", "second"}[c.IntN(2)]}
	if !c.isURL {
		other.text, other.dub = []string{"", "right", "wrong"}[c.IntN(3)], []string{"", "dub"}[c.IntN(2)]
	}
	switch step := []string{"move", "move the newest", "replace", "stage", "list a copy", "list a bare copy", "settle"}[c.IntN(7)]; {
	case step == "move":
		c.must(api.Catalog{Defaults: c.IntN(4) == 0}, sourceRow("a", c.deliver(live)))
	case step == "move the newest":
		c.must(api.Catalog{}, sourceRow("a", c.deliver(newest)))
	case step == "replace", step == "stage":
		c.mustLosing(api.Catalog{Replace: true, Stage: step == "stage", Reencode: c.IntN(4) == 0}, sourceRow("a", c.deliver(other)))
	case step == "settle":
		if title.Live.ID != title.Revisions[0].ID {
			settle := []func(context.Context, []string) error{c.client.Promote, c.client.Discard}[c.IntN(2)]
			require.NoError(c.t, settle(c.t.Context(), []string{"a"}))
			c.eraseUnused()
		}
	case !c.isURL:
		if step == "list a bare copy" {
			live.text, live.dub = "", ""
		}
		c.deliver(live)
		require.Zero(c.t, c.must(api.Catalog{}, c.scan("/library/")).Added)
	}
	return fmt.Sprint(c.places)
}

func TestEveryTrackCanBeMadeWhileOneImportedCopyOfItsFilesStays(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &courier{shelf: newShelf(t, map[string]string{}), Rand: rand.New(rand.NewPCG(seed, 3)), isURL: seed%4 == 0, places: map[string]parcel{}}
			first := parcel{master: "first"}
			if !c.isURL {
				first.text, first.dub = "right", "dub"
			}
			c.must(api.Catalog{}, sourceRow("a", c.deliver(first)))
			for range 12 {
				t.Log(c.step())
				c.eraseSome()
				require.Empty(t, c.lostTracks("a"), "of %v", c.places)
			}
		})
	}
}

func TestAnImportDropsOnlyTheLocationsThatAreGone(t *testing.T) {
	s := newShelf(t, map[string]string{"/1/a.mp4": "film", "/2/a.mp4": "film", "/3/a.mp4": "film", "/4/a.mp4": "film"})
	for _, folder := range []string{"/1/", "/2/", "/3/"} {
		s.must(api.Catalog{}, sourceRow("a", folder+"a.mp4"))
	}
	assert.Equal(t, []string{"/3/a.mp4", "/2/a.mp4", "/1/a.mp4"}, s.mustTitle(t, "a").Locations)
	assert.Equal(t, api.ImportResult{Unchanged: 1}, s.must(api.Catalog{}, sourceRow("a", "/3/a.mp4")))
	delete(s.files, "/1/a.mp4")
	s.files["/3/a.mp4"] = "another film"
	s.must(api.Catalog{}, sourceRow("a", "/4/a.mp4"))
	assert.Equal(t, []string{"/4/a.mp4", "/2/a.mp4"}, s.mustTitle(t, "a").Locations)
}

func TestAFullListKeepsTheLocationThatEachRevisionWasImportedFrom(t *testing.T) {
	s := newShelf(t, map[string]string{"/first/a.mp4": "film", "/first/a.de.srt": "words"})
	s.must(api.Catalog{}, sourceRow("a", "/first/a.mp4"))
	for n := range 2 * media.MaxLocations {
		location := fmt.Sprintf("/%d/a.mp4", n)
		s.files[location] = "film"
		s.mustLosing(api.Catalog{Replace: true}, sourceRow("a", location))
		require.Equal(t, location, s.mustTitle(t, "a").Source)
	}
	assert.Len(t, s.locationsOf("a"), media.MaxLocations)
	assert.Empty(t, s.lostTracks("a"))
}
