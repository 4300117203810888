package admin

import (
	"context"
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

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

// copyRow gives a second title to the film of another.
func copyRow(id, location, of string) string {
	return "id,source,copy_of\n" + id + "," + location + "," + of + "\n"
}

// mustAsk imports what wick must ask about, and gives the code with which to answer.
func (s *shelf) mustAsk(how api.Catalog, text, title string) (code string) {
	s.t.Helper()
	_, err := s.try(how, text)
	requireRefusal(s.t, err, http.StatusConflict, title)
	require.Regexp(s.t, confirmCode, err.Error())
	return confirmCode.FindStringSubmatch(err.Error())[1]
}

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
	lostAMaster      bool // an earlier one was erased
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
	result := l.must(api.Catalog{SkipBad: true}, l.scan(l.root+"films/"))
	if asked := confirmCode.FindStringSubmatch(fmt.Sprint(result)); asked != nil {
		isMissed := func(d *delivery) bool {
			isRestricted := d.restriction != "" || d.isStaged || len(d.removed) > 0
			return isRestricted && d.lostAMaster
		}
		require.True(l.t, slices.ContainsFunc(l.films, isMissed), "asked for no reason: %v", result)
		l.must(api.Catalog{SkipBad: true, Confirm: asked[1]}, l.scan(l.root+"films/"))
	}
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
		d.content, d.lostAMaster = l.word(), true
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
					holdsIt := func(at media.Source) bool { return l.files[at.Location] == string(file.Digest) }
					require.True(l.t, slices.ContainsFunc(file.Locations(), holdsIt), "%s has %s", revision.ID, file.Location)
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
	need.FullRun(t, "it is slow")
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
		_, err := s.try(api.Catalog{}, sourceRow("chosen", "/library/b.mp4"))
		requireRefusal(t, err, http.StatusConflict, `"copy_of" with the value cms-1`)
		assert.Equal(t, 1, s.must(api.Catalog{}, copyRow("chosen", "/library/b.mp4", "cms-1")).Added, restriction)
	}
}

func TestCopiesThatWereDeletedTogetherComeBackTogether(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/b.mp4": "film"})
	s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4")+"b,/library/b.mp4\n")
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
	stale := s.mustAsk(api.Catalog{}, s.scan("/library/"), "have gone: a.")
	require.Empty(t, s.onAir())
	delete(s.files, "/library/b.mp4")
	code := s.mustAsk(api.Catalog{Confirm: stale}, s.scan("/library/"), "have gone: a.")
	s.must(api.Catalog{Confirm: code}, s.scan("/library/"))
	require.Equal(t, map[string]string{"c": "other"}, s.onAir())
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
					requireRefusal(t, err, http.StatusConflict, `import the row "a,/library/a.mp4"`)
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
	_, err = s.try(api.Catalog{}, "id,scanned_as,source,available_from\na,a,/library/a.mp4,2999-01-01\n")
	requireRefusal(t, err, http.StatusConflict, "cms-1")
}

func TestAStartMovesASourceOnlyIfThatIsGone(t *testing.T) {
	s := newShelf(t, map[string]string{"/old/a.mp4": "film", "/new/a.mp4": "film"})
	start := func() api.ImportResult { return s.must(api.Catalog{Defaults: true}, sourceRow("a", "/old/a.mp4")) }
	start()
	s.must(api.Catalog{}, sourceRow("a", "/new/a.mp4"))
	assert.Equal(t, api.ImportResult{Unchanged: 1}, start())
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
		s.mustLosing(api.Catalog{Stage: true}, sourceRow("a", "/new/a.mp4"))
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
		s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4")+"a-copy,/library/a copy.mp4\n") // as an earlier release listed them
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

func TestAnUnknownColumnRefusesAnImportUntilItIsNamed(t *testing.T) {
	client := newFollower(t).client
	file := api.Catalog{CSV: []byte("id,duration,status,notes\na,10,live,x\nb,10,draft,y\n"), SkipBad: true}
	_, err := client.Import(t.Context(), file, nil)
	requireRefusal(t, err, http.StatusBadRequest, "--ignore-column status --ignore-column notes")
	file.IgnoreColumns = []string{"status=live", "notes"}
	result, err := client.Import(t.Context(), file, nil)
	require.NoError(t, err)
	assert.Equal(t, []int{1, 1}, []int{result.Added, result.Skipped})
}

func TestATrackThatIsAddedDuringAnImportOvertakesOnlyAMove(t *testing.T) {
	for location, overtaken := range map[string][]string{"/old/a.mp4": nil, "/new/a.mp4": {"a"}} {
		s := newShelf(t, map[string]string{"/old/a.mp4": "film", "/new/a.mp4": "film", "/b.mp4": "other", "/late.srt": "text"})
		s.must(api.Catalog{}, sourceRow("a", "/old/a.mp4"))
		s.onProbe.Store(new(func() {
			_, err := s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: "/late.srt", TrackLabels: api.TrackLabels{Language: new("es")}})
			assert.NoError(t, err)
		}))
		result, err := s.try(api.Catalog{}, sourceRow("a", location)+"b,/b.mp4\n")
		assert.Equal(t, overtaken != nil, err != nil, "%s: %v", location, err)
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
	s.mustAsk(api.Catalog{}, s.scan("/library/"), "new-the-harbour, old-main")
	assert.Empty(t, s.onAir())
	assert.Equal(t, 1, s.must(api.Catalog{}, sourceRow("chosen", "/library/films/The Harbour.mp4")).Added)
	delete(s.files, "/library/films/The Harbour.mp4")
	s.must(api.Catalog{Confirm: s.mustAsk(api.Catalog{}, s.scan("/library/"), "old-main")}, s.scan("/library/"))
	assert.Equal(t, map[string]string{"chosen": "film", "x-main": "x", "y-main": "y", "bour": "z"}, s.onAir())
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
	require.Empty(t, s.onAir())
	require.Equal(t, []string{"/library/a.mp4", "/library/b.mp4"}, s.locationsOf("a"))
}

func TestARestrictedFilmStaysSoWhenItIsRenamedAndEdited(t *testing.T) {
	for restriction, restrict := range restrictions {
		s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/open.mp4": "open"})
		s.must(api.Catalog{}, s.scan("/library/"))
		restrict(s, "a", "/library/a.mp4")
		s.files = map[string]string{"/library/b.mp4": "film, with a tag", "/library/moved.mp4": "open"}
		s.mustAsk(api.Catalog{}, s.scan("/library/"), `import the row "a,/library/b.mp4"`)
		require.Equal(t, map[string]string{"open": "open"}, s.onAir(), restriction)
		require.Equal(t, []string{"/library/moved.mp4"}, s.locationsOf("open"), "known files go on")

		s.must(api.Catalog{Replace: true, Undelete: true}, sourceRow("a", "/library/b.mp4"))
		s.files["/library/new.mp4"] = "new"
		var answer api.Catalog
		if restriction != "deleted" { // nothing says that the new master is the one that went
			answer.Confirm = s.mustAsk(answer, s.scan("/library/"), "have gone: a")
		}
		require.Equal(t, 1, s.must(answer, s.scan("/library/")).Added, restriction)
	}
}

func TestARestrictionReachesANewExportThatLiesBesideItsFilm(t *testing.T) {
	for _, restrict := range restrictions {
		s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
		s.must(api.Catalog{}, s.scan("/library/"))
		restrict(s, "a", "/library/a.mp4")
		s.files["/library/b.mp4"] = "film, exported again"
		s.must(api.Catalog{SkipBad: true}, s.scan("/library/")) // a deleted title's own file is a bad row
		onAir := s.onAir()
		known.Limit(t, `was map\[b:film, exported again\]`, func(t require.TestingT) { require.Empty(t, onAir) })
	}
}

func TestEachMissingFilmIsAskedAboutOnceAndTheAnswerOutlivesTheLedger(t *testing.T) {
	for restriction, restrict := range restrictions {
		s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/incoming/b.mp4": "second"})
		s.must(api.Catalog{}, s.scan("/library/"))
		restrict(s, "a", "/library/a.mp4")
		require.Equal(t, 1, s.must(api.Catalog{}, s.scan("/incoming/")).Added, "its file is still there")

		s.files = map[string]string{"/library/c.mp4": "third"}
		code := s.mustAsk(api.Catalog{DryRun: true}, s.scan("/library/"), "have gone: a.")
		s.must(api.Catalog{Confirm: code, DryRun: true}, s.scan("/library/"))
		require.Equal(t, code, s.mustAsk(api.Catalog{}, s.scan("/library/"), "have gone: a."))
		require.Equal(t, 1, s.must(api.Catalog{Confirm: code}, s.scan("/library/")).Added, restriction)
		s.files["/library/d.mp4"] = "fourth"
		require.Equal(t, 1, s.must(api.Catalog{}, s.scan("/library/")).Added, restriction)

		next := newShelf(t, map[string]string{"/library/e.mp4": "fifth"})
		next.returnsWith(t, s.takeNote(t))
		require.Equal(t, 1, next.must(api.Catalog{}, next.scan("/library/")).Added, restriction)
	}
}

func TestAnEditInPlaceAirsNothingThoughASpareCopyIsLeft(t *testing.T) {
	for restriction, restrict := range restrictions {
		s := newShelf(t, map[string]string{"/first/a.mp4": "film", "/library/a.mp4": "film", "/library/spare.mp4": "film"})
		s.must(api.Catalog{}, sourceRow("cms", "/first/a.mp4"))
		restrict(s, "cms", "/first/a.mp4")
		s.must(api.Catalog{}, s.scan("/library/"))
		s.files["/library/a.mp4"] = "film, with a tag"
		for range 2 { // the first drops that location
			assert.Contains(t, fmt.Sprint(s.must(api.Catalog{}, s.scan("/library/")).Notes), "in the place of a file of title cms", restriction)
			assert.Empty(t, s.onAir(), restriction)
		}
	}
}

// downShelf has one folder whose store does not answer.
type downShelf struct {
	*shelf
	folder string
}

func (s *downShelf) Identify(ctx context.Context, location string) (media.FileID, error) {
	if strings.HasPrefix(location, s.folder) {
		return media.FileID{}, encode.ErrSourceUnavailable
	}
	return s.shelf.Identify(ctx, location)
}

func TestAFilmWhoseStoreIsDownIsAskedAboutAndNotSettled(t *testing.T) {
	s := newShelf(t, map[string]string{"/far/a.mp4": "film", "/library/new.mp4": "new"})
	s.must(api.Catalog{}, s.scan("/far/"))
	restrictions["withdrawn"](s, "a", "")
	s.handler.importing.importer.Sources = &downShelf{s, "/far/"}
	s.must(api.Catalog{Confirm: s.mustAsk(api.Catalog{}, s.scan("/library/"), "have gone: a.")}, s.scan("/library/"))
	s.handler.importing.importer.Sources = s
	s.files = map[string]string{"/library/b.mp4": "film, with a tag"}
	s.mustAsk(api.Catalog{}, s.scan("/library/"), "have gone: a.")
}

func TestADeletedTitlesPathOutlivesTheLedger(t *testing.T) {
	lost := newShelf(t, map[string]string{"/library/a.mp4": "film", "/incoming/b.mp4": "new"})
	lost.must(api.Catalog{}, lost.scan("/library/"))
	restrictions["deleted"](lost, "a", "")
	s := newShelf(t, lost.files)
	s.returnsWith(t, lost.takeNote(t))
	require.Equal(t, 1, s.must(api.Catalog{}, s.scan("/incoming/")).Added)
}

func TestNoAnswerSettlesAFilmThatWasEditedInItsPlace(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{}, sourceRow("cms", "/library/a.mp4"))
	restrictions["withdrawn"](s, "cms", "")
	s.files = map[string]string{"/library/a.mp4": "film, with a tag", "/library/new.mp4": "new"}
	s.must(api.Catalog{Confirm: s.mustAsk(api.Catalog{}, s.scan("/library/"), "cms")}, s.scan("/library/"))
	s.rename("/a.", "/b.")
	s.mustAsk(api.Catalog{}, s.scan("/library/"), "cms")
	require.Equal(t, map[string]string{"new": "new"}, s.onAir())
}

func TestOfEqualFilesTheOneWithAllTheirTracksAndDatesGetsTheTitle(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/x/b.mp4": "film", "/library/x/b.de.srt": "words", "/library/y/c.mp4": "film", "/library/y/c.fr.wav": "dub"})
	_, err := s.try(api.Catalog{}, s.scan("/library/"))
	requireRefusal(t, err, http.StatusConflict, "with other subtitles, dubs or dates")
	s.files["/library/y/c.de.srt"] = "words"
	dated := "id,source,scanned_as,available_from\na,/library/a.mp4,a,2999-01-01\ny-c,/library/y/c.mp4,y-c,\n"
	require.Zero(t, s.must(api.Catalog{SkipBad: true}, dated).Added)
	require.Equal(t, 1, s.must(api.Catalog{}, s.scan("/library/")).Added)
	require.ElementsMatch(t, []string{"/library/y/c.mp4", "/library/a.mp4", "/library/x/b.mp4"}, s.locationsOf("y-c"))
}

func TestARowOfAnOperatorAirsARestrictedFilmOnlyAsADeclaredCopy(t *testing.T) {
	all := maps.Clone(restrictions)
	all["staged"] = func(s *shelf, id, location string) {
		s.must(api.Catalog{Replace: true}, sourceRow(id, "/library/old.mp4"))
		require.NoError(t, s.client.Delete(t.Context(), []string{id + "~1"}))
		s.must(api.Catalog{Stage: true}, sourceRow(id, location))
	}
	for restriction, restrict := range all {
		for _, id := range []string{"new", "open"} {
			s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/copy.mp4": "film", "/library/open.mp4": "open", "/library/old.mp4": "old"})
			s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4")+"open,/library/open.mp4\n")
			restrict(s, "a", "/library/a.mp4")
			for _, of := range []string{"", id, "open", "unknown"} {
				_, err := s.try(api.Catalog{Replace: true}, copyRow(id, "/copy.mp4", of))
				requireRefusal(t, err, http.StatusConflict, `"copy_of" with the value a`)
			}
			_, err := s.client.PutTitle(t.Context(), id, api.TitleChange{Source: new("/copy.mp4"), Replace: true})
			requireRefusal(t, err, http.StatusConflict, "copy_of")
			_, err = s.client.PutTitle(t.Context(), id, api.TitleChange{Source: new("/copy.mp4"), Replace: true, CopyOf: "a"})
			require.NoError(t, err, restriction)
			require.Equal(t, "film", s.onAir()[id], restriction)
		}
	}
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
	assert.Zero(t, s.must(api.Catalog{Base: "/library", SkipBad: true}, clip+"a,a,a.mp4\n").Added)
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
		rows := "id,scanned_as,source," + column + "\ncms,,/library/a.mp4,"
		s.must(api.Catalog{}, rows+"\n")
		s.must(api.Catalog{}, rows+date+"\na,a,/library/a.mp4,\n")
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
	const head, listed = "id,source,scanned_as,available_from,available_until\n", "new,/library/new.mp4,new,,\n"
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
	const head = "id,source,copy_of,available_from,available_until\n"
	for rows, isMeant := range map[string]bool{
		"film,/a.mp4,,,\ncms,/b.mp4,,,\n":                                 true,
		"film,/a.mp4,,2999-01-01,\ncms,/b.mp4,,2999-01-01,\n":             true,
		"film,/a.mp4,cms,,\ncms,/b.mp4,,2999-01-01,\n":                    true,
		"film,/a.mp4,,,\ncms,/b.mp4,film,2999-01-01,\n":                   true,
		"film,/a.mp4,,2998-01-01,\ncms,/b.mp4,film,,2997-01-01\n":         true,
		"film,/a.mp4,,,\ncms,/b.mp4,,2999-01-01,\n":                       false,
		"film,/a.mp4,,,\ncms,/b.mp4,,,2999-01-01\n":                       false,
		"film,/a.mp4,other,,\ncms,/b.mp4,,,2001-01-01\nother,/c.mp4,,,\n": false,
	} {
		s := newShelf(t, map[string]string{"/a.mp4": "film", "/b.mp4": "film", "/c.mp4": "other", "/v2.mp4": "new cut"})
		_, err := s.try(api.Catalog{}, head+rows)
		if !isMeant {
			requireRefusal(t, err, http.StatusConflict, `"copy_of" with the value cms`)
			continue
		}
		require.NoError(t, err, rows)
		rows = strings.NewReplacer("/a.mp4", "/v2.mp4", "/b.mp4", "/v2.mp4").Replace(rows)
		assert.Equal(t, 2, s.must(api.Catalog{Replace: true}, head+rows).Replaced, rows)
	}
}

func TestALicencesEndReachesAListedRowOfTheSameImport(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/pier.mp4": "film"})
	result := s.must(api.Catalog{DryRun: true}, "id,source,scanned_as,available_until\npier,/library/pier.mp4,pier,\ncms,/library/pier.mp4,,2999-01-01\n")
	require.Equal(t, 1, result.Added)
}
