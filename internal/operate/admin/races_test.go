package admin

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// These tests delay each kind of change past each other kind, and check its answer against the state that follows.
// They need no model of what a change does: they learn that from runs in which nothing is delayed.

type racer struct{ route, body string }

const (
	aFilm     = `{"ids": ["film"]}`
	bothFilms = `{"ids": ["film", "other"]}`
)

func protectWith(digit string) string {
	return `{"ids": ["film"], "keys": [{"kid": "` + strings.Repeat("a", 32) + `", "key": "` + strings.Repeat(digit, 32) + `"}]}`
}

var titleRacers = []racer{
	{"PUT /titles/film", `{"source": "/moved/film.mp4"}`},
	{"PUT /titles/film", `{"source": "/library/film.mp4", "stage": true, "reencode": true}`},
	{"PUT /titles/plain", `{"duration": 10, "replace": true}`},
	{"PUT /titles/plain", `{"duration": 20, "replace": true}`},
	{"PATCH /titles/film", `{"name": "First", "popularity": 7}`},
	{"PATCH /titles/film", `{"name": "Second", "available_until": "2999-01-01"}`},
	{"POST /catalog?base=/elsewhere", "id,source,name\nfilm,film.mp4,Third\n"},
	{"DELETE /titles/film", ""},
	{"POST /catalog/delete", `{"ids": ["film~4"]}`},
	{"POST /catalog/withdraw", bothFilms},
	{"POST /catalog/release", bothFilms},
	{"POST /catalog/protect", protectWith("2")},
	{"POST /catalog/unprotect", aFilm},
	{"POST /catalog/promote", aFilm},
	{"POST /catalog/discard", bothFilms},
	{"POST /warm", `{"ids": ["film", "plain"]}`},
	{"POST /warm/prepared", aFilm},
	{"POST /warm/cancel", aFilm},
	{"POST /titles/film/tracks", `{"source": "/library/it.srt", "language": "it"}`},
	{"POST /titles/film/tracks", `{"source": "/moved/de.srt", "language": "de"}`},
	{"POST /titles/film/tracks", `{"source": "/moved/fr.srt", "language": "fr"}`},
	{"PATCH /titles/film/tracks/subtitles1", `{"name": "Deutsch (neu)"}`},
	{"DELETE /titles/film/tracks/subtitles2", ""},
}

var settingRacers = []racer{
	{"PUT /profiles/tv", `{"rungs": ["360p"]}`},
	{"PUT /profiles/tv", `{"rungs": ["1080p"]}`},
	{"PUT /profiles/tv", `{"prepare": "av1"}`},
	{"DELETE /profiles/tv", ""},
	{"PUT /read-lease", `{"length": 5}`},
	{"PUT /read-lease", `{"length": 3600}`},
	{"PUT /config/signed", `{"value": ["on"]}`},
	{"PUT /config/public", `{"value": ["on"]}`},
	{"DELETE /config/signed", ""},
	{"POST /prewarm/pause", ""},
	{"POST /prewarm/resume", ""},
	{"POST /webhooks/new", `{"url": "https://cms.example/new"}`},
	{"DELETE /webhooks/old", ""},
	{"POST /tokens/new", ""},
	{"DELETE /tokens/old", ""},
}

// racedElsewhere has the changes whose outcome is random, or that need more than one node, and where they are delayed.
var racedElsewhere = map[*api.Operation]string{
	api.RotateKeys.Operation: "contraries", api.RotateToken.Operation: "contraries",
	api.StartImport.Operation: "it is POST /catalog, in the background",
	api.AddNode.Operation:     "package roster", api.RemoveNode.Operation: "package roster",
	api.RevokeSubjects.Operation: "nowhere: it only adds to a set",
	api.SetZones.Operation:       "package roster",
	api.DrainNode.Operation:      "package roster", api.UndrainNode.Operation: "package roster",
	api.BeginRotation.Operation: "nowhere: it only adds to a set", api.FinishRotation.Operation: "nowhere: it needs nodes with a new secret",
}

func TestEveryKindOfChangeIsRaced(t *testing.T) {
	f, raced := newFollower(t), maps.Clone(racedElsewhere)
	for _, r := range slices.Concat(titleRacers, settingRacers) {
		raced[f.handler.findOperation(f.request(t.Context(), r.route, nil))] = "here"
	}
	for pattern, operation := range f.handler.operations {
		assert.Equal(t, operation.Decides, raced[operation] != "", pattern)
	}
}

// racetrack is a cluster that can be put back to its start. Its film has two added tracks, and two staged masters.
type racetrack struct {
	*follower
	t        *testing.T
	entries  int
	snapshot []byte
}

func newRacetrack(t *testing.T) *racetrack {
	f := newFollower(t)
	const films = "id,source\nfilm,film.mp4\nother,other.mp4\n"
	f.mustImport(t, films)
	f.mustImport(t, "id,duration\nplain,10\n")
	f.addSubtitles(t, "/subtitles/de.srt", "de")
	f.addSubtitles(t, "/subtitles/fr.srt", "fr")
	for _, master := range []string{"reviewed", "corrected"} {
		f.change(func() { f.fingerprint = master })
		f.importWith(t, api.Catalog{Stage: true}, films)
	}
	for _, r := range []racer{
		{"POST /catalog/protect", protectWith("1")},
		{"POST /catalog/withdraw", `{"ids": ["other"]}`},
		{"PUT /profiles/tv", `{"rungs": ["720p"]}`},
		{"POST /webhooks/old", `{"url": "https://cms.example/old"}`},
		{"POST /tokens/old", ""},
	} {
		f.mustSend(t, r.route, r.body)
	}
	_, reader, err := f.leader.Snapshot()
	require.NoError(t, err)
	defer reader.Close()
	snapshot, err := io.ReadAll(reader)
	require.NoError(t, err)
	return &racetrack{follower: f, t: t, entries: len(f.log), snapshot: snapshot}
}

// restart gives the place of the start.
func (r *racetrack) restart() string {
	r.log = r.log[:r.entries]
	for _, l := range []*ledger.Ledger{r.leader, r.local} {
		_, err := l.Restore(bytes.NewReader(r.snapshot))
		require.NoError(r.t, err)
	}
	return r.place(r.t)
}

// facts has one entry for each thing that is decided as a whole. Secrets, which are random, count only as present.
type facts map[string]string

func (r *racetrack) facts() facts {
	found := facts{}
	for _, s := range r.leader.Settings("") {
		found[s.Name] = "present"
		if strings.HasPrefix(s.Name, ledger.ProfilePrefix) || strings.HasPrefix(s.Name, "read-lease") {
			found[s.Name] = string(s.Value)
		}
	}
	require.NoError(r.t, r.Barrier(r.t.Context()))
	require.NoError(r.t, r.leader.EachTitle(func(title *media.Title) bool {
		id := string(title.ID.Base())
		found[id+" revisions"] += title.ID.Exact() + " "
		if title.Replaced {
			return true
		}
		state, err := r.leader.TitleState(title.ID)
		require.NoError(r.t, err)
		found[id+" media"] = fmt.Sprint(title.ID, title.Plan.Frames, len(title.Plan.Listed), title.Staged)
		for _, file := range title.Plan.Sources() {
			found[id+" media"] += " " + file.Location
		}
		found[id+" name"], found[id+" popularity"] = fmt.Sprintf("%q", title.Name), fmt.Sprint(title.Popularity)
		found[id+" withdrawn"], found[id+" until"] = fmt.Sprint(title.Withdrawn), fmt.Sprint(title.Until)
		found[id+" warm"] = fmt.Sprint(state.Warm)
		if keys, err := r.handler.catalog.vault.Unwrap(title.Protection); err == nil {
			found[id+" keys"] = fmt.Sprint(keys.Sets[0].Tag)
		}
		return true
	}))
	return found
}

// inTurn gives the state after requests that each saw the one before.
func (r *racetrack) inTurn(racers ...racer) facts {
	r.restart()
	for _, each := range racers {
		r.sendAt(r.t, r.place(r.t), each.route, each.body)
	}
	return r.facts()
}

func (f facts) changesFrom(before facts) (changed []string) {
	all := maps.Clone(f)
	maps.Copy(all, before)
	for name := range all {
		if f[name] != before[name] {
			changed = append(changed, name)
		}
	}
	return changed
}

// forEachPair runs a test for each request that is late, and each that gets in before it.
func forEachPair(t *testing.T, test func(t *testing.T, r *racetrack, late, early racer)) {
	for _, racers := range [][]racer{titleRacers, settingRacers} {
		for _, late := range racers {
			t.Run(late.route, func(t *testing.T) {
				t.Parallel()
				r := newRacetrack(t)
				alone := r.sendAt(t, r.restart(), late.route, late.body)
				require.Equal(t, http.StatusOK, alone.Code, alone.Body.String())
				for _, early := range racers {
					test(t, r, late, early)
				}
			})
		}
	}
}

// overtake has one request get in between another's look at the ledger and its commit.
func (r *racetrack) overtake(place string, late, early racer) *httptest.ResponseRecorder {
	r.onCommit.Store(new(func() { r.sendAt(r.t, r.place(r.t), early.route, early.body) }))
	reply := r.sendAt(r.t, place, late.route, late.body)
	runOnce(&r.onCommit) // if it never came to commit
	return reply
}

func TestALateChangeWithAPlaceDoesWhatItsAnswerSays(t *testing.T) {
	forEachPair(t, func(t *testing.T, r *racetrack, late, early racer) {
		start, alone, before, both := r.inTurn(), r.inTurn(late), r.inTurn(early), r.inTurn(early, late)
		check := func(reply *httptest.ResponseRecorder) {
			got, about := r.facts(), fmt.Sprintf("%v, after %v, got %d %s", late, early, reply.Code, reply.Body)
			hadBadRow := strings.Contains(reply.Body.String(), "line 2:") // which refuses an import whole
			switch {
			case reply.Code == http.StatusOK:
				assert.Equal(t, both, got, about)
				for _, name := range before.changesFrom(start) {
					if strings.HasSuffix(name, " media") || strings.Contains(name, "/v1") {
						assert.Equal(t, before[name], got[name], "%s: it undid what it never saw", about)
						assert.Contains(t, []string{start[name], got[name]}, alone[name], "%s: it was not done", about)
					}
				}
			case reply.Code == http.StatusPreconditionFailed && !hadBadRow:
				want := maps.Clone(before)
				for _, name := range alone.changesFrom(start) {
					id, value, ofTitle := strings.Cut(name, " ")
					if pinned, isPin := strings.CutPrefix(strings.Replace(name, ledger.WarmPreparedPrefix, ledger.WarmPrefix, 1), ledger.WarmPrefix); isPin {
						id, ofTitle = string(media.TitleID(pinned).Base()), true
					}
					named := strings.Contains(reply.Body.String(), `"`+id+`"`)
					single := slices.Contains([]string{"name", "popularity", "until"}, value) && before[name] == start[name] && alone[name] != ""
					lostOnlyValues := value == "media" && alone[name] != "" && early.route == "PATCH /titles/film"
					isOfTheRest := ofTitle && !named
					if single || lostOnlyValues || isOfTheRest {
						want[name] = alone[name]
					}
				}
				assert.Equal(t, want, got, about)
			default:
				assert.Equal(t, before, got, about)
			}
		}
		place := r.restart()
		r.sendAt(t, place, early.route, early.body)
		check(r.sendAt(t, place, late.route, late.body))
		check(r.overtake(r.restart(), late, early))
	})
}

func TestALateChangeWithNoPlaceIsMadeWholeOrNotAtAll(t *testing.T) {
	forEachPair(t, func(t *testing.T, r *racetrack, late, early racer) {
		r.restart()
		reply := r.overtake("", late, early)
		got, about := r.facts(), fmt.Sprintf("%v, after %v, got %d %s", late, early, reply.Code, reply.Body)
		switch {
		case strings.Contains(reply.Body.String(), `"overtaken"`): // an import names what it left alone
			assert.Equal(t, http.StatusPreconditionFailed, reply.Code, about)
		case reply.Code != http.StatusOK:
			assert.Equal(t, r.inTurn(early), got, about)
		case !maps.Equal(got, r.inTurn(late, early)):
			assert.Equal(t, r.inTurn(early, late), got, about)
		}
	})
}

func TestAChangeThatIsRepeatedUnderItsKeyAfterAnyOtherSucceedsAndDoesNothing(t *testing.T) {
	forEachPair(t, func(t *testing.T, r *racetrack, repeated, between racer) {
		r.handler.Commit = diesBeforeItAnswers{r}
		place := r.restart()
		send := func() *httptest.ResponseRecorder {
			return r.sendWith(t, repeated.route, repeated.body, api.IdempotencyHeader, "one", api.PlaceHeader, place)
		}
		send()
		r.sendAt(t, r.place(t), between.route, between.body)
		want, reply := r.facts(), send()
		about := fmt.Sprintf("%v, repeated after %v, got %d %s", repeated, between, reply.Code, reply.Body)
		assert.Equal(t, want, r.facts(), about)
		if strings.Contains(repeated.body, `"ids"`) { // any other 4xx would say that it was made to none
			assert.Equal(t, http.StatusOK, reply.Code, about)
		}
	})
}
