package admin

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func sourceRow(id, location string) string { return "id,source\n" + id + "," + location + "\n" }

// restrictions each keep a title's film from playing in clear.
var restrictions = map[string]func(s *shelf, id, location string){
	"withdrawn": func(s *shelf, id, _ string) { require.NoError(s.t, s.client.Withdraw(s.t.Context(), []string{id})) },
	"deleted":   func(s *shelf, id, _ string) { require.NoError(s.t, s.client.Delete(s.t.Context(), []string{id})) },
	"embargoed": func(s *shelf, id, location string) {
		s.must(api.Catalog{}, "id,source,available_from\n"+id+","+location+",2999-01-01\n")
	},
	"protected": func(s *shelf, id, location string) { s.must(api.Catalog{Protect: &firstKey}, sourceRow(id, location)) },
}

// delivery is one film of a random library. Its folder and its name are its alone.
type delivery struct {
	id, folder, name string
	content          string            // of its live master
	dubs             map[string]string // the content that each language must play
	removed          []string          // languages
	restriction      string
	isStaged         bool
}

func (d *delivery) master() string { return d.folder + d.name + ".mp4" }

// librarian makes an operator's moves, renames and corrections at random.
type librarian struct {
	*shelf
	*rand.Rand
	root  string
	films []*delivery
	words int
}

func pick[T any](l *librarian, from []T) T { return from[l.IntN(len(from))] }

func (l *librarian) word() string {
	l.words++
	return fmt.Sprintf("w%03d", l.words)
}

func (l *librarian) deliver() {
	d := &delivery{folder: l.root + "films/" + l.word() + "/", name: l.word(), content: l.word(), dubs: map[string]string{}}
	l.files[d.master()], l.films = d.content, append(l.films, d)
	layout := l.IntN(3)
	for _, language := range []string{"de", "fr"} {
		d.dubs[language] = l.word()
		l.files[dubPlaces(d.master(), language)[layout]] = d.dubs[language]
	}
	d.id = path.Base(d.folder) + "-" + d.name
	if l.IntN(2) == 0 {
		d.id = "cms-" + l.word()
		l.must(api.Catalog{}, sourceRow(d.id, d.master()))
	}
	l.must(api.Catalog{SkipBad: true}, l.scan(l.root+"films/"))
}

func (l *librarian) dubAt(d *delivery, language string) string {
	places := dubPlaces(d.master(), language)
	return places[max(0, slices.IndexFunc(places, func(place string) bool { return l.files[place] != "" }))]
}

func (l *librarian) replace(d *delivery) {
	l.must(api.Catalog{Replace: true, Reencode: l.IntN(4) == 0}, sourceRow(d.id, d.master()))
}

// copyAway gives a film's files another folder or another name, and leaves the old ones.
func (l *librarian) copyAway(d *delivery) (old []string) {
	part, next := &d.name, l.word()
	if l.IntN(2) == 0 {
		part, next = &d.folder, l.root+"films/"+next+"/"
	}
	old, *part = l.copyAll(*part, next), next
	return old
}

// anyTimeSteps are for any film, and revisingSteps for one that is neither deleted nor staged.
var anyTimeSteps = map[string]func(*librarian, *delivery){
	"rename": func(l *librarian, d *delivery) { l.erase(l.copyAway(d)) },
	"copy": func(l *librarian, d *delivery) {
		spare := l.root + "films/" + l.word() + ".mp4"
		l.files[spare] = d.content
		l.importFolder()
		l.erase([]string{spare})
	},
	"move": func(l *librarian, d *delivery) {
		old := l.copyAway(d)
		l.must(api.Catalog{SkipBad: d.restriction == "deleted"}, sourceRow(d.id, d.master()))
		l.erase(old)
	},
}

var revisingSteps = map[string]func(*librarian, *delivery){
	"restrict": func(l *librarian, d *delivery) {
		d.restriction = pick(l, slices.Sorted(maps.Keys(restrictions)))
		restrictions[d.restriction](l.shelf, d.id, d.master())
	},
	"stage": func(l *librarian, d *delivery) {
		corrected := d.folder + l.word() + ".mp4"
		l.files[corrected], d.isStaged = l.word(), true
		l.must(api.Catalog{Stage: true}, sourceRow(d.id, corrected))
	},
	"move with a new sidecar": func(l *librarian, d *delivery) {
		old := l.copyAway(d)
		l.files[source.Beside(d.master(), ".en.srt")] = l.word()
		l.replace(d)
		l.erase(old)
	},
	"move with a new master": func(l *librarian, d *delivery) {
		old := l.copyAway(d)
		d.content = l.word()
		l.files[d.master()] = d.content
		l.replace(d)
		l.erase(old)
	},
	"swap dubs": func(l *librarian, d *delivery) {
		if d.dubs["de"] != "" && d.dubs["fr"] != "" {
			d.dubs["de"], d.dubs["fr"] = d.dubs["fr"], d.dubs["de"]
			l.files[l.dubAt(d, "de")], l.files[l.dubAt(d, "fr")] = d.dubs["de"], d.dubs["fr"]
			l.replace(d)
		}
	},
	"add a dub": func(l *librarian, d *delivery) {
		if d.dubs["es"] == "" && !slices.Contains(d.removed, "es") {
			d.dubs["es"] = l.word()
			l.files[l.dubAt(d, "es")] = d.dubs["es"]
			_, err := l.client.AddTrack(l.t.Context(), d.id, api.NewTrack{Source: l.dubAt(d, "es"), TrackLabels: api.TrackLabels{Language: new("es")}})
			require.NoError(l.t, err)
		}
	},
	"correct a dub": withADub(func(l *librarian, d *delivery, language string) {
		d.dubs[language] = l.word()
		l.files[l.dubAt(d, language)] = d.dubs[language]
	}),
	"move a dub": withADub(func(l *librarian, d *delivery, language string) {
		delete(l.files, l.dubAt(d, language))
		l.files[pick(l, dubPlaces(d.master(), language))] = d.dubs[language]
	}),
	"label a dub": withADub(func(l *librarian, d *delivery, language string) {
		_, err := l.client.SetTrack(l.t.Context(), d.id, language, api.TrackLabels{Default: new(true)})
		require.NoError(l.t, err)
	}),
	"remove a dub": withADub(func(l *librarian, d *delivery, language string) {
		_, err := l.client.RemoveTrack(l.t.Context(), d.id, language)
		require.NoError(l.t, err)
		delete(l.files, l.dubAt(d, language))
		l.files[pick(l, dubPlaces(d.master(), language))] = d.dubs[language]
		delete(d.dubs, language)
		d.removed = append(d.removed, language)
	}),
}

func withADub(change func(l *librarian, d *delivery, language string)) func(*librarian, *delivery) {
	return func(l *librarian, d *delivery) {
		if len(d.dubs) > 0 {
			change(l, d, pick(l, slices.Sorted(maps.Keys(d.dubs))))
			l.replace(d)
		}
	}
}

func (l *librarian) importFolder() {
	how := pick(l, []api.Catalog{{}, {Defaults: true}, {Replace: true}})
	how.SkipBad = true
	result := l.must(how, l.scan(l.root+pick(l, []string{"", "films/"})))
	require.Zero(l.t, result.Added+result.Replaced)
}

func (l *librarian) check() {
	unrestricted, existing := map[string]string{}, slices.Collect(maps.Values(l.files))
	for _, d := range l.films {
		if d.restriction == "" {
			unrestricted[d.id] = d.content
		}
		title := l.filesOf(d.id)
		for _, revision := range title.Revisions {
			for _, file := range revision.Plan.Sources() {
				if slices.Contains(existing, string(file.Digest)) || revision == title.Live {
					require.Equal(l.t, string(file.Digest), l.files[file.Location], "%s has %s", revision.ID, file.Location)
				}
			}
		}
		if d.restriction == "deleted" {
			continue
		}
		dubs := map[string]string{}
		for _, track := range title.Live.Plan.Listed {
			own := title.Live.Plan.OfFile(track.File)
			require.NoError(l.t, l.CheckSidecars(l.t.Context(), &media.Title{Plan: *own}, nil))
			if track.Rendition.Kind() == media.Audio {
				dubs[track.Language] += string(own.Source.Digest)
			}
		}
		require.Equal(l.t, d.dubs, dubs, d.id)
	}
	require.Equal(l.t, unrestricted, l.onAir())
}

func TestAFileKeepsItsIdentityThroughRandomChanges(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := &librarian{shelf: newShelf(t, map[string]string{}), Rand: rand.New(rand.NewPCG(seed, 0)), root: []string{"/library/", "s3://masters/"}[seed%2]}
			for step := range 30 {
				if step%10 == 0 {
					l.deliver()
				}
				d, steps := pick(l, l.films), maps.Clone(anyTimeSteps)
				if d.restriction != "deleted" && !d.isStaged {
					maps.Copy(steps, revisingSteps)
				}
				name := pick(l, slices.Sorted(maps.Keys(steps)))
				t.Log(d.id, name)
				steps[name](l, d)
				if name != "rename" { // which wick has not heard of yet
					l.check()
				}
				l.importFolder()
				l.check()
			}
		})
	}
}

func TestAListingAirsNoRestrictedFilm(t *testing.T) {
	const master = "/library/new/Harbour.mp4"
	for mistake, listing := range map[string]func(s *shelf) string{
		"a renamed folder": func(s *shelf) string { s.rename("/new/", "/films/"); return s.scan("/library/") },
		"a new export":     func(s *shelf) string { s.files[master] = "regraded"; return s.scan("/library/") },
		"an edited scan": func(s *shelf) string {
			s.rename("/new/", "/films/")
			return strings.Replace(s.scan("/library/"), ",Harbour,", ",The Harbour,", 1)
		},
		"another title's name": func(s *shelf) string { s.rename(master, "/library/open.mp4"); return s.scan("/library/") },
	} {
		for restriction, restrict := range restrictions {
			s := newShelf(t, map[string]string{master: "harbour", "/library/open.mp4": "open"})
			s.must(api.Catalog{}, sourceRow("cms-1", master)+"open,/library/open.mp4\n")
			restrict(s, "cms-1", master)
			rows := listing(s)
			result, err := s.try(api.Catalog{Replace: true, Undelete: true}, rows)
			isOverALivingTitle := mistake == "a new export" && restriction != "deleted"
			if isOverALivingTitle || mistake == "another title's name" {
				require.ErrorContains(t, err, "file of title cms-1", "%s, %s", restriction, mistake)
				assert.Equal(t, map[string]string{"open": "open"}, s.onAir(), "%s, %s", restriction, mistake)
				result, err = s.try(api.Catalog{Replace: true, Undelete: true, SkipBad: true}, rows)
			}
			require.NoError(t, err, "%s, %s", restriction, mistake)
			assert.Equal(t, map[string]string{"open": "open"}, s.onAir(), "%s, %s", restriction, mistake)
			assert.Contains(t, fmt.Sprint(result.Notes, result.LeftOut), "cms-1", "%s, %s", restriction, mistake)
		}
	}
}

func TestARestrictedFilmIsKnownAfterTheLedgerWasLost(t *testing.T) {
	for restriction, restrict := range restrictions {
		lost := newShelf(t, map[string]string{"/library/a.mp4": "film"})
		lost.must(api.Catalog{}, sourceRow("cms-1", "/library/a.mp4"))
		restrict(lost, "cms-1", "/library/a.mp4")
		s := newShelf(t, map[string]string{"/library/b.mp4": "film"})
		s.returnsWith(t, lost.takeNote(t))
		assert.Zero(t, s.must(api.Catalog{}, s.scan("/library/")).Added, restriction)
		assert.Equal(t, 1, s.must(api.Catalog{}, sourceRow("chosen", "/library/b.mp4")).Added, restriction)
	}
}

func TestCopiesThatWereDeletedTogetherComeBackTogether(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/b.mp4": "film"})
	s.must(api.Catalog{}, s.scan("/library/"))
	require.NoError(t, s.client.Delete(t.Context(), []string{"a", "b"}))
	assert.Equal(t, 2, s.must(api.Catalog{Undelete: true}, s.scan("/library/")).Added)
}

func TestAFilmThatAnEarlierReleaseDeletedStaysSoUnderANewName(t *testing.T) {
	earlier := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	earlier.must(api.Catalog{}, earlier.scan("/library/"))
	film := earlier.filesOf("a").Live
	stones := []merge.Tombstone{{Content: film.Content(), ID: film.ID, Tracks: film.Names()}}

	s := newShelf(t, map[string]string{"/library/b.mp4": "film", "/library/c.mp4": "other"})
	_, err := s.Commit(t.Context(), ledger.Command{Merge: &merge.State{Titles: []merge.Title{{ID: "a", Tombstones: stones}}}})
	require.NoError(t, err)
	s.must(api.Catalog{}, s.scan("/library/"))
	onAir := s.onAir()
	require.Contains(t, onAir, "c")
	known.Bug(t, `should not contain "b"`, func(t require.TestingT) { require.NotContains(t, onAir, "b") })
}

func TestAnEarlierMasterInTheFolderIsPassedOver(t *testing.T) {
	for _, corrected := range []string{"/library/a.mkv", "/library/a v2.mp4", "/incoming/a.mkv"} {
		s := newShelf(t, map[string]string{"/library/a.mp4": "first"})
		s.must(api.Catalog{}, s.scan("/library/"))
		s.files[corrected] = "second"
		s.must(api.Catalog{Replace: true}, sourceRow("a", corrected))
		for range 2 {
			for _, how := range []api.Catalog{{}, {Replace: true}} {
				_, err := s.try(how, s.scan("/library/"))
				if how.Replace && corrected != "/library/a.mkv" { // the earlier master is listed under the title's id
					requireRefusal(t, err, http.StatusConflict, `no "name"`)
				} else {
					require.NoError(t, err)
				}
				require.Equal(t, map[string]string{"a": "second"}, s.onAir(), corrected)
			}
			require.NoError(t, s.client.Delete(t.Context(), []string{"a~1"}))
		}
	}
}

func TestAListingThatRestrictsAnotherTitlesFileIsRefused(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{}, sourceRow("cms-1", "/library/a.mp4"))
	_, err := s.try(api.Catalog{Protect: &firstKey}, s.scan("/library/"))
	requireRefusal(t, err, http.StatusConflict, "cms-1")
	_, err = s.try(api.Catalog{}, "id,name,source,available_from\na,a,/library/a.mp4,2999-01-01\n")
	requireRefusal(t, err, http.StatusConflict, "cms-1")
}

func TestAStartMovesASourceOnlyIfThatIsGone(t *testing.T) {
	s := newShelf(t, map[string]string{"/old/a.mp4": "film", "/new/a.mp4": "film"})
	start := func() api.ImportResult { return s.must(api.Catalog{Defaults: true}, sourceRow("a", "/old/a.mp4")) }
	start()
	s.must(api.Catalog{}, sourceRow("a", "/new/a.mp4"))
	assert.Equal(t, []string{"a"}, start().DifferingIDs)
	assert.Equal(t, "/new/a.mp4", s.mustTitle(t, "a").Source)
	delete(s.files, "/new/a.mp4")
	assert.Equal(t, 1, start().Updated)
	assert.Equal(t, "/old/a.mp4", s.mustTitle(t, "a").Source)
}

func TestAMoveThatLeavesATrackBehindIsRefused(t *testing.T) {
	for _, lacking := range []string{"b.en.srt", "b.de.wav"} {
		s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/a.de.wav": "dub"})
		s.must(api.Catalog{}, sourceRow("film", "/library/a.mp4"))
		s.files["/library/a.en.srt"] = "late"
		s.must(api.Catalog{Replace: true}, sourceRow("film", "/library/a.mp4"))
		s.rename("/a.", "/b.")
		delete(s.files, "/library/"+lacking)
		_, err := s.try(api.Catalog{}, sourceRow("film", "/library/b.mp4"))
		requireRefusal(t, err, http.StatusBadRequest, "not at the new place")
	}
}

func TestTheLiveRevisionStaysWithItsSubtitles(t *testing.T) {
	s := newShelf(t, map[string]string{"/old/a.mp4": "film", "/old/a.en.srt": "text", "/new/a.mp4": "film"})
	s.must(api.Catalog{}, sourceRow("a", "/old/a.mp4"))
	for range 2 {
		s.must(api.Catalog{Stage: true}, sourceRow("a", "/new/a.mp4"))
		require.NoError(t, s.CheckSidecars(t.Context(), s.filesOf("a").Live, nil))
	}
}

func TestTheStatusNamesDoublesOfARestrictedTitle(t *testing.T) {
	for restriction, restrict := range restrictions {
		s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/a copy.mp4": "film"})
		attention := func() string {
			cluster, err := s.client.Health(t.Context())
			require.NoError(t, err)
			return strings.Join(cluster.Attention, "\n")
		}
		s.must(api.Catalog{}, s.scan("/library/"))
		s.must(api.Catalog{}, sourceRow("chosen", "/library/a.mp4"))
		assert.NotContains(t, attention(), "a-copy")
		restrict(s, "a", "/library/a.mp4")
		if restriction != "deleted" { // which is how a spare copy is removed
			assert.Contains(t, attention(), ": a-copy (of a).", restriction)
			restrictions["withdrawn"](s, "a-copy", "")
		}
		assert.NotContains(t, attention(), "a-copy", restriction)
	}
}

func TestIgnoredColumnsAreNamedBeforeAnyFileIsRead(t *testing.T) {
	var reports []api.ImportProgress
	_, err := newFollower(t).client.Import(t.Context(), api.Catalog{CSV: []byte("id,source,genre\na,/library/a.txt,\n")},
		func(p api.ImportProgress) { reports = append(reports, p) })
	requireRefusal(t, err, http.StatusBadRequest, "not media")
	assert.Zero(t, reports[0].Probed)
	assert.Contains(t, reports[0].IgnoredColumns, `"genre"`)
}

func TestATrackThatIsAddedDuringAnImportOvertakesOnlyAMove(t *testing.T) {
	for location, overtaken := range map[string][]string{"/old/a.mp4": nil, "/new/a.mp4": {"a"}} {
		s := newShelf(t, map[string]string{"/old/a.mp4": "film", "/new/a.mp4": "film", "/b.mp4": "other", "/late.srt": "text"})
		s.must(api.Catalog{}, sourceRow("a", "/old/a.mp4"))
		s.onProbe.Store(new(func() {
			_, err := s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: "/late.srt", TrackLabels: api.TrackLabels{Language: new("es")}})
			assert.NoError(t, err)
		}))
		result := s.must(api.Catalog{}, sourceRow("a", location)+"b,/b.mp4\n")
		assert.Equal(t, overtaken, result.Overtaken, location)
	}
}

func TestACopyOfARestrictedFilmIsKnownAtAnyDepth(t *testing.T) {
	for _, folder := range []string{"d/", "#/"} {
		for _, depth := range []int{30, 31, 32, 33, 200} {
			s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
			s.must(api.Catalog{}, s.scan("/library/"))
			restrictions["withdrawn"](s, "a", "")
			deep := "/library/x/" + strings.Repeat(folder, depth)
			s.files[deep+"copy.mp4"], s.files[deep+"new.mp4"] = "film", "new"
			for range 2 {
				s.must(api.Catalog{}, s.scan("/library/"))
				assert.Equal(t, []string{"new"}, slices.Collect(maps.Values(s.onAir())), "%d of %s", depth, folder)
			}
		}
	}
}

func TestAListingWithAnotherKeyForARenamedFileIsRefused(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{Protect: &firstKey}, s.scan("/library/"))
	s.rename("/a.", "/b.")
	for range 2 { // before the title has moved, and after
		_, err := s.try(api.Catalog{Protect: &secondKey}, s.scan("/library/"))
		requireRefusal(t, err, http.StatusConflict, "title a")
		s.must(api.Catalog{Protect: &firstKey}, s.scan("/library/"))
	}
}

func TestAFilmThatAnEarlierReleaseDeletedStaysSoInARenamedFolder(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/films/The Harbour.mp4": "film", "/library/x/main.mp4": "x", "/library/y/main.mp4": "y", "/library/bour.mp4": "z"})
	s.mergeBareDeletion("new-the-harbour")
	s.mergeBareDeletion("old-main")
	assert.Contains(t, fmt.Sprint(s.must(api.Catalog{}, s.scan("/library/")).Notes), "title new-the-harbour")
	assert.Equal(t, map[string]string{"x-main": "x", "y-main": "y", "bour": "z"}, s.onAir())
	assert.Equal(t, 1, s.must(api.Catalog{}, sourceRow("chosen", "/library/films/The Harbour.mp4")).Added)
}

func TestAddingAFileThatTheImportTookMakesNoSecondTrack(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/a.de.srt": "text", "/library/a.de.wav": "dub"})
	s.must(api.Catalog{}, s.scan("/library/"))
	before := len(s.filesOf("a").Live.Plan.Listed)
	for _, file := range []string{"/library/a.de.srt", "/library/a.de.wav"} {
		result, err := s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: file, TrackLabels: api.TrackLabels{Language: new("de"), Name: new("Ours")}})
		require.NoError(t, err)
		assert.Equal(t, "Ours", result.Affected[0].Name)
		assert.Len(t, s.filesOf("a").Live.Plan.Listed, before, file)
	}
}

func TestAWithdrawalReachesACopyThatWasImportedWithIt(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/b.mp4": "film"})
	s.must(api.Catalog{}, s.scan("/library/"))
	restrictions["withdrawn"](s, "a", "")
	onAir := s.onAir()
	known.Bug(t, `should not contain "b"`, func(t require.TestingT) { require.NotContains(t, onAir, "b") })
}

func TestARestrictedFilmStaysSoWhenItIsRenamedAndEdited(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{}, s.scan("/library/"))
	restrictions["withdrawn"](s, "a", "")
	s.files = map[string]string{"/library/b.mp4": "film, with a tag"}
	s.must(api.Catalog{}, s.scan("/library/"))
	onAir := s.onAir()
	known.Bug(t, `should not contain "b"`, func(t require.TestingT) { require.NotContains(t, onAir, "b") })
}

func TestAScanWithRelativePathsAirsNoRestrictedFilm(t *testing.T) {
	for restriction, restrict := range restrictions {
		for _, prefix := range []string{"", "./", "../library/"} {
			s := newShelf(t, map[string]string{"/library/new/a.mp4": "film"})
			s.must(api.Catalog{}, s.scan("/library/"))
			restrict(s, "new-a", "/library/new/a.mp4")
			s.rename("/new/", "/films/")
			s.files["/library/copy.mp4"], s.files["/library/open.mp4"] = "film", "open"
			rows := strings.NewReplacer("/library/", prefix, ",copy,", ",A Copy,").Replace(s.scan("/library/"))
			for range 2 {
				s.must(api.Catalog{Base: "/library", SkipBad: true}, rows)
				assert.Equal(t, map[string]string{"open": "open"}, s.onAir(), "%s, %q", restriction, prefix)
			}
		}
	}
}

func TestOneCatalogueMayGiveAFileTwoTitles(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	const clip = "id,name,source\nclip,A Clip,a.mp4\n"
	s.must(api.Catalog{Base: "/library"}, clip)
	assert.Equal(t, 1, s.must(api.Catalog{Base: "/library", DryRun: true}, clip+"a,The Film,a.mp4\n").Added)
	restrictions["withdrawn"](s, "clip", "")
	assert.Zero(t, s.must(api.Catalog{Base: "/library"}, clip+"a,a,a.mp4\n").Added)
}

func TestAnEarlierReleasesDeletionClaimsNoFileOfALivingTitle(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/new/Harbour.mp4": "film"})
	s.must(api.Catalog{}, s.scan("/library/"))
	s.mergeBareDeletion("old-harbour")
	s.rename("/new/", "/films/")
	_, err := s.try(api.Catalog{Protect: &firstKey}, s.scan("/library/"))
	requireRefusal(t, err, http.StatusConflict, "title new-harbour")
	s.must(api.Catalog{}, s.scan("/library/"))
	assert.Equal(t, "/library/films/Harbour.mp4", s.mustTitle(t, "new-harbour").Source)
}

func TestADeletedStandInClaimsNoFile(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/01.mp4": "film"})
	s.must(api.Catalog{}, "id,duration\ndemo-01,10\n")
	restrictions["deleted"](s, "demo-01", "")
	assert.Equal(t, 1, s.must(api.Catalog{}, s.scan("/library/")).Added)
}

// mergeBareDeletion leaves what a deletion before cluster version 7 did.
func (s *shelf) mergeBareDeletion(id media.TitleID) {
	deleted := merge.Title{ID: id, Tombstones: []merge.Tombstone{{Content: (&media.Title{ID: id}).Content(), ID: id}}}
	_, err := s.Commit(s.t.Context(), ledger.Command{Merge: &merge.State{Titles: []merge.Title{deleted}}})
	require.NoError(s.t, err)
}

func TestAddingAnImportedFileThatHasChangedOrMovedReplacesItsTrack(t *testing.T) {
	for _, name := range []string{"a.de.srt", "a.de.wav"} {
		for place, content := range map[string]string{"/library/" + name: "corrected", "/elsewhere/" + name: "first"} {
			s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/" + name: "first"})
			s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4"))
			_, err := s.client.SetTrack(t.Context(), "a", "de", api.TrackLabels{Name: new("Ours")})
			require.NoError(t, err)
			delete(s.files, "/library/"+name)
			s.files[place] = content
			_, err = s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: place, TrackLabels: api.TrackLabels{Language: new("de")}})
			require.NoError(t, err)

			plan := s.filesOf("a").Live.Plan
			require.Len(t, plan.Listed, 2, place)
			file := plan.OfFile(plan.Listed[1].File).Source
			assert.Equal(t, []string{"Ours", place, content}, []string{plan.Listed[1].Name, file.Location, string(file.Digest)})
			assert.Zero(t, s.must(api.Catalog{Replace: true}, sourceRow("a", "/library/a.mp4")).Replaced, place)
		}
	}
}

func TestTheImportThatRestrictsAFilmGivesItNoOpenTitleUnderAListedID(t *testing.T) {
	for column, date := range map[string]string{"available_from": "2999-01-01", "available_until": "2001-01-01"} {
		s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
		rows := "id,name,source," + column + "\ncms,The Film,/library/a.mp4,"
		s.must(api.Catalog{}, rows+"\n")
		s.must(api.Catalog{}, rows+date+"\na,The Film,/library/a.mp4,\n")
		assert.Empty(t, s.onAir(), column)
	}
}

func TestASidecarThatACopyReplacedStaysOutOnceThatIsRemoved(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/a.de.srt": "words", "/elsewhere/a.de.srt": "words"})
	s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4"))
	_, err := s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: "/elsewhere/a.de.srt", TrackLabels: api.TrackLabels{Language: new("de")}})
	require.NoError(t, err)
	_, err = s.client.RemoveTrack(t.Context(), "a", "de")
	require.NoError(t, err)
	s.files["/library/a.de.srt"] = "corrected"
	s.must(api.Catalog{Replace: true}, sourceRow("a", "/library/a.mp4"))
	assert.Len(t, s.filesOf("a").Live.Plan.Listed, 1)
}

func TestTheImportThatGivesARestrictedTitleItsFileAirsThatUnderNoListedID(t *testing.T) {
	const head, listed = "id,source,name,available_from,available_until\n", "new,/library/new.mp4,new,,\n"
	newFiles := func() map[string]string {
		return map[string]string{"/library/old.mp4": "old", "/library/new.mp4": "film"}
	}
	for _, dates := range []string{"2999-01-01,", ",2001-01-01"} {
		s := newShelf(t, newFiles())
		result := s.must(api.Catalog{}, head+listed+"cms,/library/new.mp4,,"+dates+"\n")
		assert.Empty(t, s.onAir(), dates)
		assert.Contains(t, fmt.Sprint(result.Notes), "it is a file of title cms", dates)
	}

	before := maps.Clone(restrictions)
	delete(before, "deleted")
	before["staged"] = func(s *shelf, id, location string) {
		s.must(api.Catalog{Stage: true, Reencode: true}, sourceRow(id, location))
	}
	for name, restrict := range before {
		s := newShelf(t, newFiles())
		s.must(api.Catalog{}, sourceRow("cms", "/library/old.mp4"))
		restrict(s, "cms", "/library/old.mp4")
		assert.Equal(t, 1, s.must(api.Catalog{Replace: true}, head+listed+"cms,/library/new.mp4,,,\n").Replaced, name)
		assert.NotContains(t, s.onAir(), "new", name)
	}

	s := newShelf(t, newFiles())
	_, err := s.try(api.Catalog{}, head+"new,/library/new.mp4,new,,2998-01-01\ncms,/library/new.mp4,,2997-01-01,\n")
	requireRefusal(t, err, http.StatusConflict, "is a file of title cms")
}

func TestOneImportGivesANewFileSeveralTitlesThatAnOperatorMeant(t *testing.T) {
	const head = "id,source,name,available_from\n"
	for _, rows := range []string{
		"film,/library/film.mp4,film,\ncms,/library/film.mp4,,\n",
		"film,/library/film.mp4,film,2999-01-01\ncms,/library/film.mp4,,2999-01-01\n",
		"film,/library/film.mp4,The Film,\ncms,/library/film.mp4,,2999-01-01\n",
		"film,/library/film.mp4,,\ncms,/library/film.mp4,,2999-01-01\n",
	} {
		s := newShelf(t, map[string]string{"/library/film.mp4": "film"})
		assert.Equal(t, 2, s.must(api.Catalog{Replace: true, DryRun: true}, head+rows).Added, rows)
	}
}

// These are dry runs, in which neither row can be committed before the other is judged.
func TestOneImportGivesAFileToAFilmAndToASecondTitleWithDates(t *testing.T) {
	const head = "id,source,name,available_from,available_until\n"
	for _, own := range []string{",", "2998-01-01,"} {
		s := newShelf(t, map[string]string{"/library/pier.mp4": "film"})
		rows := "pier,/library/pier.mp4,pier," + own + "\nfest,/library/pier.mp4,At the festival,,2997-01-01\n"
		assert.Equal(t, 2, s.must(api.Catalog{DryRun: true}, head+rows).Added, own)
	}
	for _, dates := range []string{",2999-01-01", "2999-01-01,"} {
		s := newShelf(t, map[string]string{"/v1/pier.mp4": "film", "/v2/pier.mp4": "new cut"})
		s.must(api.Catalog{}, head+"pier,/v1/pier.mp4,pier,,\n")
		s.must(api.Catalog{}, head+"fest,/v1/pier.mp4,,"+dates+"\n")
		rows := "pier,/v2/pier.mp4,pier,,\nfest,/v2/pier.mp4,," + dates + "\n"
		assert.Equal(t, 2, s.must(api.Catalog{Replace: true, DryRun: true}, head+rows).Replaced, dates)
	}
	for _, other := range []string{"The Pier,2999-01-01,", "The Pier,,2001-01-01", "pier,,2999-01-01", ",,2999-01-01"} {
		s := newShelf(t, map[string]string{"/library/pier.mp4": "film"})
		rows := "pier,/library/pier.mp4,pier,,\ncms,/library/pier.mp4," + other + "\n"
		assert.Equal(t, 1, s.must(api.Catalog{DryRun: true}, head+rows).Added, other)
	}
}

func TestALicencesEndReachesAListedRowOfTheSameImport(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/pier.mp4": "film"})
	result := s.must(api.Catalog{DryRun: true}, "id,source,name,available_until\npier,/library/pier.mp4,pier,\ncms,/library/pier.mp4,The Pier,2999-01-01\n")
	known.Bug(t, "Not equal", func(t require.TestingT) { require.Equal(t, 1, result.Added) })
}
