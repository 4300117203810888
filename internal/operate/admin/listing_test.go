package admin

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// inProcess takes requests straight to a handler, so that they can run on simulated time.
type inProcess struct{ http.Handler }

func (h inProcess) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, own := httptest.NewRecorder(), httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.RequestURI(), r.Body)
	own.Header = r.Header
	h.ServeHTTP(reply, own)
	return reply.Result(), nil
}

// unevenShelf takes some seconds to read each file, so that an import commits its rows in an order that depends on a salt.
type unevenShelf struct {
	*shelf
	salt uint64
}

func (s unevenShelf) ProbeWith(ctx context.Context, location string, options recipe.Options) (media.Plan, []string, error) {
	time.Sleep(time.Duration(xxhash.Sum64String(fmt.Sprint(s.salt, location))%5000) * time.Millisecond)
	return s.shelf.ProbeWith(ctx, location, options)
}

// filmOf is what only the test knows: which film a file shows, whatever tags it has been given.
func filmOf(content string) string {
	film, _, _ := strings.Cut(content, "+")
	return film
}

// archivist does to a library all that people do, and answers wick's questions truthfully.
type archivist struct {
	*shelf
	*rand.Rand
	count      int
	restricted map[string]bool // by film
	hasLost    bool            // some restricted film has had its file edited or erased
}

func (a *archivist) word() string {
	a.count++
	return fmt.Sprint("w", a.count)
}

func (a *archivist) newPath() string {
	return "/library/" + []string{"", "films/", "backup/old/"}[a.IntN(3)] + a.word() + ".mp4"
}

func (a *archivist) copiesOf(content string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.files)), func(file string) bool { return a.files[file] != content })
}

// restrict restricts every title of a file's film.
func (a *archivist) restrict(file string) {
	film, how := filmOf(a.files[file]), []string{"withdrawn", "deleted", "embargoed", "protected"}[a.IntN(4)]
	a.importAll("")
	for _, id := range slices.Sorted(maps.Keys(a.onAir())) {
		master := a.filesOf(id).Live.Plan.Source
		if filmOf(string(master.Digest)) != film {
			continue
		}
		if at := a.copiesOf(string(master.Digest)); len(at) > 0 {
			restrictions[how](a.shelf, id, at[0])
		} else {
			restrictions["withdrawn"](a.shelf, id, "")
			a.hasLost = true
		}
	}
	// A restriction covers a title and its exact bytes, so the operator erases any other export that has no title.
	for _, other := range slices.Sorted(maps.Keys(a.files)) {
		if filmOf(a.files[other]) == film && a.files[other] != a.files[file] {
			delete(a.files, other)
			a.hasLost = true
		}
	}
	record, _ := a.record(file)
	titles, err := a.handler.importing.importer.Owners.Of(media.FileID{Samples: record.FileID().Samples})
	require.NoError(a.t, err)
	if len(titles) == 0 {
		delete(a.files, file)
		a.hasLost = true
	}
	a.restricted[film] = true
}

// edit gives every copy of a file a tag, and perhaps a new name. A new export beside its original would be a new film.
func (a *archivist) edit(file string) {
	content, tagged := a.files[file], a.files[file]+"+"+a.word()
	for _, old := range a.copiesOf(content) {
		delete(a.files, old)
		a.files[[]string{old, a.newPath()}[a.IntN(2)]] = tagged
	}
	a.hasLost = a.hasLost || a.restricted[filmOf(content)]
}

// deliverEmbargoed imports a new film by an operator's row, which may be bad, together with a listing that has it too.
func (a *archivist) deliverEmbargoed() {
	film, file := a.word(), a.newPath()
	a.files[file], a.restricted[film] = film, true
	if a.IntN(2) == 0 {
		a.files[a.newPath()] = film
	}
	row := "cms-" + film + ",," + file + ",,"
	a.importAll(row + []string{"2999-01-01", "soon", `"2999-01-01`, "2999-01-01,,spare"}[a.IntN(4)] + "\n")
	a.requireNoneAired()
	a.must(api.Catalog{}, "id,name,source,scanned_as,available_from\n"+row+"2999-01-01\n")
}

var confirmCode = regexp.MustCompile(`--confirm (\w+)`)

// importAll imports the library's listing, and perhaps further rows that have the column available_from.
func (a *archivist) importAll(more string) {
	rows := strings.Split(strings.TrimSpace(a.scan("/library/")), "\n")
	text := rows[0] + ",available_from\n" + strings.Join(rows[1:], ",\n") + ",\n" + more
	result := a.must(api.Catalog{SkipBad: true}, text)
	asked := confirmCode.FindStringSubmatch(fmt.Sprint(result.Notes))
	if asked == nil {
		return
	}
	require.True(a.t, a.hasLost, "no restricted film has lost its file, so a new one needs no flag")
	for file, content := range a.files {
		if a.restricted[filmOf(content)] && strings.Contains(result.Notes[slices.IndexFunc(result.Notes, confirmCode.MatchString)], file) {
			return
		}
	}
	require.Positive(a.t, a.must(api.Catalog{SkipBad: true, Confirm: asked[1]}, text).Added)
}

func (a *archivist) step() string {
	files := slices.Sorted(maps.Keys(a.files))
	file := files[a.IntN(len(files))]
	steps := map[string]func(){
		"deliver":           func() { a.files[a.newPath()] = a.word() },
		"deliver twice":     func() { film := a.word(); a.files[a.newPath()], a.files[a.newPath()] = film, film },
		"deliver embargoed": a.deliverEmbargoed,
		"copy":              func() { a.files[a.newPath()] = a.files[file] },
		"rename":            func() { a.rename(file, a.newPath()) },
		"edit":              func() { a.edit(file) },
		"restrict":          func() { a.restrict(file) },
		"erase": func() {
			a.hasLost = a.hasLost || a.restricted[filmOf(a.files[file])]
			delete(a.files, file)
		},
		"give a new id": func() {
			if content := a.files[file]; a.restricted[filmOf(content)] && !a.hasLost {
				a.must(api.Catalog{SkipBad: true}, sourceRow(a.word(), file))
			}
		},
	}
	name := slices.Sorted(maps.Keys(steps))[a.IntN(len(steps))]
	steps[name]()
	if len(a.files) < 2 {
		a.files[a.newPath()], a.files[a.newPath()] = a.word(), a.word()
	}
	return name + " " + file
}

func (a *archivist) requireNoneAired() {
	titleOf := map[string]string{}
	for id, content := range a.onAir() {
		require.False(a.t, a.restricted[filmOf(content)], "%s airs %s", id, content)
		require.Empty(a.t, titleOf[content], "%s has the file of another title", id)
		titleOf[content] = id
	}
}

// keepLibrary gives what is on air after each step.
func keepLibrary(t *testing.T, seed, salt uint64) (history []map[string]string) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "first", "/library/b.mp4": "second"})
	s.client.HTTP.Transport, s.handler.importing.importer.Sources = inProcess{s.handler}, unevenShelf{s, salt}
	synctest.Test(t, func(t *testing.T) {
		s.t, s.handler.Life = t, t.Context()
		a := &archivist{shelf: s, Rand: rand.New(rand.NewPCG(seed, 2)), restricted: map[string]bool{}}
		for range 20 {
			t.Log(a.step())
			if a.IntN(3) > 0 {
				a.importAll("")
				a.requireNoneAired()
				history = append(history, a.onAir())
			}
		}
	})
	return history
}

func TestNoListingAirsARestrictedFilmInAnyOrderOfReads(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			require.Equal(t, keepLibrary(t, seed, 1), keepLibrary(t, seed, 2))
		})
	}
}
