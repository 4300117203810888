package check

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/bench/benchtest"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const second = 1_000_000

var key = media.Key{Title: "t", Rendition: media.R720}

// flawless is a record that keeps every promise, some narrowly. The coordinator changes at 10 s.
func flawless() *record.Record {
	return &record.Record{
		Run: record.Run{Nodes: []record.Node{{ID: "n1", Host: "a"}, {ID: "n2", Host: "b"}, {ID: "n3", Host: "a"}}},
		Starts: []record.Start{
			{Key: key, Began: 20 * second, Took: 3 * second, Cold: true},
			{Key: key, Began: 30 * second, Took: second},
			{Key: key.At(9), Began: 31 * second, Took: 1000, Outcome: record.TurnedAway},
		},
		Segments:  []record.Segment{{Key: key, Body: 1, Size: 10, Asked: 20 * second, Wait: 3 * second, Cold: true}},
		Documents: []record.Document{{Kind: record.MediaPlaylist, Title: "t", Content: 5}, {Kind: record.MediaPlaylist, Title: "t", Content: 5, Node: 1}},
		Probes:    []record.Probe{{Key: key, At: 23 * second, Saved: true, Body: 1, Size: 10, Epoch: 3, Holders: []string{"n1", "n2"}}},
		Lookups:   []record.Lookup{{Key: key, Asked: 20 * second, Answered: 21 * second}},
		Statuses:  []record.Status{{Coordinator: "n1", Epoch: 2}, {At: 9 * second, Epoch: 2}, {At: 10 * second, Coordinator: "n2", Epoch: 3}},
	}
}

// spent makes a start longer by time on one node, right at its beginning.
func spent(start int, node uint32, length record.Time) func(*record.Record) {
	return func(r *record.Record) {
		s := &r.Starts[start]
		s.Took, s.Moves, s.Tries = s.Took+length, 1, []record.Try{{Node: node, From: s.Began, To: s.Began + length}}
	}
}

// silent notes that the health checks of nodes failed throughout.
func silent(nodes ...uint32) func(*record.Record) {
	return func(r *record.Record) {
		for _, n := range nodes {
			r.Health = append(r.Health, record.Health{At: 15 * second, Node: n}, record.Health{At: 60 * second, Node: n, Up: true})
		}
	}
}

func TestOnlyAStatedArchiveExcusesASegmentWithNoHolders(t *testing.T) {
	archived := func(r *record.Record) { r.Probes[0].Holders = []string{record.InArchive} }
	unheld := func(r *record.Record) { r.Probes[0].Holders = nil }
	assert.Empty(t, judged(t, Options{Archive: true}, archived).Broken())
	assert.Equal(t, []Promise{SavedForever}, judged(t, Options{}, archived).Broken())
	assert.Equal(t, []Promise{SavedForever}, judged(t, Options{Archive: true}, unheld).Broken())
}

func TestOnlyAStatedPruningExcusesASegmentThatHasOnlyItsHash(t *testing.T) {
	pruned := func(r *record.Record) { r.Probes[0].Holders = []string{record.Pruned} }
	otherHash := func(r *record.Record) { r.Probes[0].Body++ }
	unheld := func(r *record.Record) { r.Probes[0].Holders = nil }
	assert.Empty(t, judged(t, Options{Pruned: true}, pruned).Broken())
	assert.Equal(t, []Promise{SavedForever}, judged(t, Options{Archive: true}, pruned).Broken())
	assert.Equal(t, []Promise{SavedForever}, judged(t, Options{Pruned: true}, pruned, otherHash).Broken())
	assert.Equal(t, []Promise{SavedForever}, judged(t, Options{Pruned: true}, unheld).Broken())

	beforeItWasMadeAgain := func(r *record.Record) { r.Probes[0].At, r.Probes[0].Epoch = 21*second, 2 }
	assert.Empty(t, judged(t, Options{Pruned: true}, pruned, beforeItWasMadeAgain).Broken())
	assert.Equal(t, []Promise{SavedForever}, judged(t, Options{}, pruned, beforeItWasMadeAgain).Broken())
}

func stating(kind record.StatedKind, subject string, from, to record.Time) Options {
	return Options{Stated: []record.Stated{{Kind: kind, Subject: subject, Interval: record.Interval{From: from * second, To: to * second}}}}
}

func fault(kind record.FaultKind) func(*record.Record) {
	return func(r *record.Record) {
		r.Faults = append(r.Faults, record.Fault{Kind: kind, Title: "t", Since: 40 * second, At: 41 * second})
	}
}

func judged(t *testing.T, opts Options, changes ...func(*record.Record)) *Result {
	r := flawless()
	for _, change := range changes {
		change(r)
	}
	merged, err := record.Merge(r)
	require.NoError(t, err)
	return Record(merged, opts)
}

func TestASoundRecordPasses(t *testing.T) {
	result := judged(t, Options{})
	assert.True(t, result.OK(), result)
	for _, f := range result.Findings[:4] {
		assert.Positive(t, f.Checked, "P%d", f.Promise)
	}
}

func TestOnlyAStatedFaultExcusesStalls(t *testing.T) {
	stalling := func(stalled record.Time) func(*record.Record) {
		return func(r *record.Record) {
			r.Timeline = make(record.Timeline, 100)
			r.Timeline[80] = record.Moment{Played: 1000 * second, Stalled: stalled}
		}
	}
	assert.Empty(t, judged(t, Options{}, stalling(second/2)).Broken())
	assert.Empty(t, judged(t, stating(record.Down, "n3", 45, 55), stalling(2*second)).Broken())
	assert.Equal(t, []Promise{PlaybackKept}, judged(t, Options{}, stalling(2*second)).Broken())
	assert.Equal(t, []Promise{PlaybackKept}, judged(t, stating(record.Down, "n3", 40, 45), stalling(2*second)).Broken())
}

func TestSlownessExcusesNoLateStart(t *testing.T) {
	assert.Equal(t, []Promise{StartsInTime}, judged(t, stating(record.Slow, "", 0, 60), spent(1, 1, second)).Broken())
}

func TestARecordWithNoRequestProvesNothing(t *testing.T) {
	empty := &record.Record{Run: flawless().Run}
	require.ErrorContains(t, new(Options).Validate(empty), "no request")
	assert.NotContains(t, Record(empty, Options{}).String(), "held")
}

func TestEachBreachIsFoundUnderItsPromiseAlone(t *testing.T) {
	for want, breaches := range map[Promise]map[string]func(*record.Record){
		SavedForever: {
			"two bodies":         func(r *record.Record) { r.Segments = append(r.Segments, record.Segment{Key: key, Body: 2}) },
			"served but unsaved": func(r *record.Record) { r.Probes[0] = record.Probe{Key: key} },
			"unsaved again":      func(r *record.Record) { r.Lookups = append(r.Lookups, record.Lookup{Key: key, Asked: 24 * second}) },
			"another hash":       func(r *record.Record) { r.Probes[0].Body++ },
			"another size":       func(r *record.Record) { r.Probes[0].Size++ },
			"one copy":           func(r *record.Record) { r.Probes[0].Holders = []string{"n1"} },
			"one holder twice":   func(r *record.Record) { r.Probes[0].Holders = []string{"n2", "n2"} },
			"one host":           func(r *record.Record) { r.Probes[0].Holders = []string{"n1", "n3"} },
		},
		ManifestsHold: {
			"playlist changed":          func(r *record.Record) { r.Documents[1].Content++ },
			"another segment's bytes":   func(r *record.Record) { r.Segments = append(r.Segments, record.Segment{Key: key.At(1), Body: 1}) },
			"body against its ETag":     fault(record.WrongBody),
			"bad steering":              fault(record.BadSteering),
			"a shorter rung":            func(r *record.Record) { r.Documents[1].Path, r.Documents[1].Entries = "steered", 7 },
			"no length":                 fault(record.NoLength),
			"incomplete playlist":       fault(record.BadPlaylist),
			"listed segment is missing": fault(record.NotFound),
		},
		StartsInTime: {
			"slow cold start":                     func(r *record.Record) { r.Starts[0].Took++ },
			"slow warm start":                     func(r *record.Record) { r.Starts[1].Took++ },
			"slow after a move":                   spent(1, 1, 1),
			"slow re-encode":                      func(r *record.Record) { r.Starts[1].Took, r.Starts[1].Timing.Encode = second+1, second },
			"saved, but called cold":              func(r *record.Record) { r.Starts[1].Took, r.Starts[1].Cold = second+1, true },
			"called cold, but looked up as saved": func(r *record.Record) { r.Lookups[0].Saved = true },
			"slow refusal":                        func(r *record.Record) { r.Starts[2].Took = 4 * second },
			"no answer":                           func(r *record.Record) { r.Starts[0].Outcome = record.Failed },
			"no retry hint":                       fault(record.NoRetryHint),
		},
		EpochsFence: {
			"a deposed epoch's record": func(r *record.Record) { r.Probes[0].Epoch = 2 },
			"two coordinators": func(r *record.Record) {
				r.Statuses = append(r.Statuses, record.Status{Node: 1, Coordinator: "n3", Epoch: 3})
			},
			"back to an old epoch": func(r *record.Record) {
				r.Statuses = append(r.Statuses, record.Status{At: 50 * second, Coordinator: "n1", Epoch: 2})
			},
			"no dispatch for 61 s": func(r *record.Record) {
				r.Segments = append(r.Segments, record.Segment{Key: key.At(1), Body: 2, Asked: 30 * second, Wait: 61 * second, Cold: true})
			},
		},
		PlaybackKept: {
			"later segment shed":      fault(record.Shed),
			"server error":            fault(record.BadStatus),
			"refused after admission": func(r *record.Record) { r.Starts[0].Outcome = record.Refused },
		},
	} {
		for name, breach := range breaches {
			t.Run(name, func(t *testing.T) {
				result := judged(t, Options{}, breach)
				assert.Equal(t, []Promise{want}, result.Broken(), result)
			})
		}
	}
}

func TestRefusalsThatNeverEndBreakFailover(t *testing.T) {
	result := judged(t, Options{}, func(r *record.Record) {
		for at := record.Time(40); at < 110; at += 5 {
			r.Starts = append(r.Starts, record.Start{Key: key.At(1), Began: at * second, Took: second, Outcome: record.Refused})
		}
	})
	assert.Equal(t, []Promise{EpochsFence, PlaybackKept}, result.Broken())
}

func TestALostMajorityExcusesPromptRefusalsAndNothingElse(t *testing.T) {
	refuse := func(r *record.Record) { r.Starts[0].Outcome = record.Refused }
	lost := stating(record.NoMajority, "", 19, 45)
	assert.Empty(t, judged(t, lost, refuse, spent(0, 1, 3*second)).Broken())
	assert.NotEmpty(t, judged(t, lost, refuse, spent(0, 1, 3*second+1)).Broken(), "one request was held too long")
	assert.NotEmpty(t, judged(t, stating(record.NoMajority, "", 5, 19), refuse).Broken(), "the majority was back")
	assert.NotEmpty(t, judged(t, stating(record.NoMajority, "", 5, 21), spent(0, 1, second+1)).Broken(), "it was late after the majority was back")
	for _, kind := range []record.FaultKind{record.WrongBody, record.NotFound, record.NoRetryHint, record.BadStatus} {
		assert.NotEmpty(t, judged(t, lost, fault(kind)).Broken())
	}
}

func TestFailedHealthChecksExcuseNothing(t *testing.T) {
	for name, breach := range map[string]func(*record.Record){
		"a refusal":         func(r *record.Record) { r.Starts[0].Outcome = record.Refused },
		"time on that node": spent(1, 1, second),
		"an old epoch":      func(r *record.Record) { r.Probes[0].Epoch = 2 },
		"one host":          func(r *record.Record) { r.Probes[0].Holders = []string{"n1", "n3"} },
	} {
		assert.NotEmpty(t, judged(t, Options{}, silent(0, 1), breach).Broken(), name)
	}
}

func TestOnlyTimeOnANodeWithAStatedFaultIsExcused(t *testing.T) {
	down, cutOff := stating(record.Down, "n2", 29, 34), stating(record.CutOff, "n2", 29, 34)
	result := judged(t, down, spent(1, 1, 4*second))
	assert.True(t, result.OK(), result)
	assert.Contains(t, result.String(), "the slowest 5.000s")
	assert.NotEmpty(t, judged(t, down, spent(1, 1, 4*second+1)).Broken(), "the node was back")
	assert.NotEmpty(t, judged(t, down, spent(1, 2, 1)).Broken(), "it was another node")
	assert.Empty(t, judged(t, cutOff, spent(1, 1, 3*second)).Broken())
	assert.NotEmpty(t, judged(t, cutOff, spent(1, 1, 3*second+1)).Broken(), "a node that is cut off must refuse in time")
}

func TestAClusterWithRoomMayTurnNobodyAway(t *testing.T) {
	assert.Equal(t, []Promise{StartsInTime}, judged(t, Options{NoRefusals: true}).Broken())
	assert.Empty(t, judged(t, Options{NoRefusals: true, Stated: stating(record.NoRoom, "", 30, 32).Stated}).Broken())
	assert.Empty(t, judged(t, Options{NoRefusals: true, Stated: stating(record.NoMajority, "", 30, 32).Stated}).Broken())
}

func TestAClusterWithRoomMustOfferEveryRendition(t *testing.T) {
	short := func(r *record.Record) { r.Starts, r.Starts[0].Rungs = r.Starts[:2], 3 }
	assert.Equal(t, []Promise{StartsInTime}, judged(t, Options{NoRefusals: true}, short).Broken())
	assert.Empty(t, judged(t, Options{}, short).Broken())
	assert.Empty(t, judged(t, Options{NoRefusals: true, Stated: stating(record.NoRoom, "", 19, 21).Stated}, short).Broken())
}

func TestASlowStartThatOnlyItsReplyCallsColdIsUndecided(t *testing.T) {
	assert.Contains(t, judged(t, Options{}).String(), "P3 held")
	for name, change := range map[string]func(*record.Record){
		"no lookup":              func(r *record.Record) { r.Lookups = nil },
		"one before the start":   func(r *record.Record) { r.Lookups[0].Asked-- },
		"one that came too late": func(r *record.Record) { r.Lookups[0].Saved, r.Lookups[0].Answered = true, 22*second },
	} {
		result := judged(t, Options{}, change)
		assert.Empty(t, result.Broken(), name)
		assert.Contains(t, result.String(), "P3 UNDECIDED 1 times", name)
	}
}

func TestASlowNodeCannotPassASavedSegmentOffAsCold(t *testing.T) {
	cluster, c := benchtest.New(t), bench.Standard()
	c.Seed, c.Viewers, c.Session, c.Ramp, c.Duration = 3, 30, 2*time.Second, 0, time.Second
	c.OnBegin = func(time.Time) { // as if prewarm had saved everything since the run began
		cluster.Break(func(_ int, w http.ResponseWriter, r *http.Request) bool {
			switch {
			case benchtest.IsSegment(r):
				time.Sleep(2 * time.Second)
				w.Header().Set("X-Wick-Start", "cold")
				benchtest.Serve(w, r.URL.Path)
			case strings.HasPrefix(r.URL.Path, "/api/v1/segments/"):
				_ = json.NewEncoder(w).Encode(api.Segment{Saved: true})
			default:
				return false
			}
			return true
		})
	}
	rec, err := bench.Run(t.Context(), cluster.Client(), c)
	require.NoError(t, err)
	assert.Contains(t, Record(rec, Options{Cold: time.Minute, Warm: 100 * time.Millisecond}).String(), "was never seen unsaved")
}

func TestCopiesMayShareTheOnlyLiveHost(t *testing.T) {
	oneHost := func(r *record.Record) { r.Probes[0].Holders = []string{"n1", "n3"} }
	assert.Empty(t, judged(t, stating(record.Down, "n2", 15, 60), oneHost).Broken())
	assert.NotEmpty(t, judged(t, stating(record.Down, "n2", 30, 60), oneHost).Broken(), "it fell later")
}

func TestAWithdrawnTitleMayBeMissing(t *testing.T) {
	gone := func(r *record.Record) {
		r.Starts = append(r.Starts, record.Start{Key: media.Key{Title: "t~2"}, Began: 40 * second, Took: 1000, Outcome: record.Failed})
	}
	assert.Empty(t, judged(t, stating(record.Withdrawn, "t", 39, 42), gone, fault(record.NotFound)).Broken())
	assert.Len(t, judged(t, stating(record.Withdrawn, "t", 35, 39), gone, fault(record.NotFound)).Broken(), 2, "it had been released")
	assert.Len(t, judged(t, stating(record.Withdrawn, "other", 39, 42), gone, fault(record.NotFound)).Broken(), 2)
	assert.NotEmpty(t, judged(t, stating(record.Withdrawn, "t", 39, 42), fault(record.WrongBody)).Broken())
}

func TestAWithdrawnTitleMustNotPlay(t *testing.T) {
	for subject, want := range map[string][]Promise{"t": {SavedForever}, "t~1": {SavedForever}, "t~2": nil} {
		assert.Equal(t, want, judged(t, stating(record.Withdrawn, subject, 27, 40)).Broken(), "a warm start, with %s gone", subject)
	}
	noStarts := func(r *record.Record) { r.Starts = nil }
	assert.NotEmpty(t, judged(t, stating(record.Withdrawn, "t", 17, 26), noStarts).Broken(), "a later segment")
	assert.Empty(t, judged(t, stating(record.Withdrawn, "t", 29, 40)).Broken(), "the news was on its way")
	assert.Empty(t, judged(t, stating(record.Withdrawn, "t", 27, 32)).Broken(), "it was being released")
	for node, owed := range map[string]bool{"n1": false, "n2": true} {
		opts := stating(record.Withdrawn, "t", 27, 40)
		opts.Stated = append(opts.Stated, stating(record.CutOff, node, 26, 29).Stated...)
		assert.Equal(t, owed, !judged(t, opts).OK(), "%s was cut off", node)
	}
}

// A takedown that has returned holds at once, on every node. In this record, n1 serves a start at 30 s.
func TestATitleThatPlaysAfterItsTakedownReturnedIsAlwaysReported(t *testing.T) {
	broken := []Promise{SavedForever}
	assert.Equal(t, broken, judged(t, stating(record.TakenDown, "t", 29, 40)).Broken(), "just after")
	assert.Equal(t, broken, judged(t, stating(record.TakenDown, "t~1", 29, 32)).Broken(), "just before its release")
	opts := stating(record.TakenDown, "t", 27, 40)
	opts.Stated = append(opts.Stated, stating(record.CutOff, "n1", 26, 29).Stated...)
	assert.Equal(t, broken, judged(t, opts).Broken(), "by a node that was cut off")

	assert.Empty(t, judged(t, stating(record.TakenDown, "t", 31, 40)).Broken(), "it had not returned yet")
	assert.Empty(t, judged(t, stating(record.TakenDown, "t", 27, 29)).Broken(), "it had been released")
	assert.Empty(t, judged(t, stating(record.TakenDown, "t~2", 29, 40)).Broken(), "another revision")
	assert.Empty(t, judged(t, stating(record.TakenDown, "t", 39, 42), fault(record.NotFound)).Broken(), "it may be missing")
}

func TestOnlyTheDeletedRevisionMayBeMissing(t *testing.T) {
	missing := func(id media.TitleID, file string) func(*record.Record) {
		return func(r *record.Record) {
			r.Faults = []record.Fault{{Kind: record.NotFound, Title: id, Path: "/titles/" + string(id) + file, Since: 40 * second, At: 41 * second}}
		}
	}
	deleted := stating(record.Withdrawn, "t~1", 39, 3600)
	assert.Empty(t, judged(t, deleted, missing("t", "/720p/3.m4s")).Broken())
	assert.NotEmpty(t, judged(t, deleted, missing("t~2", "/720p/3.m4s")).Broken())
	assert.NotEmpty(t, judged(t, deleted, missing("t", "/master.m3u8")).Broken())
}

func TestNewViewersGetTheNewRevision(t *testing.T) {
	replaced := stating(record.Replaced, "t~2", 27, 3600)
	assert.Equal(t, []Promise{ManifestsHold}, judged(t, replaced).Broken())
	assert.Empty(t, judged(t, replaced, func(r *record.Record) { r.Starts[1].Key.Title = "t~2" }).Broken())
	assert.Empty(t, judged(t, replaced, func(r *record.Record) { r.Starts[1].Seek = true }).Broken(), "a viewer of the old one watches on")
	assert.Empty(t, judged(t, stating(record.Replaced, "t~2", 29, 3600)).Broken())
}

func TestServersTextCannotSteerTheTerminal(t *testing.T) {
	result := judged(t, Options{}, func(r *record.Record) { r.Faults = []record.Fault{{Detail: "\x1b[2J"}} })
	assert.Contains(t, result.String(), `\x1b[2J`)
}

func TestAudit(t *testing.T) {
	cluster, c := benchtest.New(t), bench.Standard()
	c.Viewers, c.Session, c.Ramp, c.Duration = 10, 2*time.Second, 0, time.Second
	rec, err := bench.Run(t.Context(), cluster.Client(), c)
	require.NoError(t, err)

	ledgerSays := func(change func(*api.Segment)) benchtest.Fault {
		return func(node int, w http.ResponseWriter, r *http.Request) bool {
			name, ok := strings.CutPrefix(r.URL.Path, "/api/v1/segments/")
			if !ok || node != 2 {
				return false
			}
			name = strings.Replace(name, "~1/", "/", 1)
			s := api.Segment{Saved: true, SHA256: media.Sum([]byte(name)).String(), Size: len(name), Epoch: 2, Holders: []string{"n1", "n2"}}
			change(&s)
			return json.NewEncoder(w).Encode(s) == nil
		}
	}
	for want, fault := range map[string]benchtest.Fault{
		"P1 held":               ledgerSays(func(*api.Segment) {}),
		"it is not saved":       ledgerSays(func(s *api.Segment) { *s = api.Segment{} }),
		"has it recorded as":    ledgerSays(func(s *api.Segment) { s.SHA256 = "00" + s.SHA256[2:] }),
		"has only the holders":  ledgerSays(func(s *api.Segment) { s.Holders = s.Holders[:1] }),
		"no archive was stated": ledgerSays(func(s *api.Segment) { s.Holders, s.Archived = nil, true }),
		"no pruning was stated": ledgerSays(func(s *api.Segment) { s.Holders, s.Saved, s.Pruned = nil, false, true }),
		"disagree":              ledgerSays(func(s *api.Segment) { s.Epoch++ }),
		"now serves": func(_ int, w http.ResponseWriter, r *http.Request) bool {
			if benchtest.IsSegment(r) {
				benchtest.Serve(w, "rotten")
			}
			return benchtest.IsSegment(r)
		},
		"now can't": func(_ int, w http.ResponseWriter, r *http.Request) bool {
			if benchtest.IsSegment(r) {
				http.NotFound(w, r)
			}
			return benchtest.IsSegment(r)
		},
	} {
		cluster.Break(fault)
		result, err := Audit(t.Context(), cluster.Client(), rec, Options{})
		require.NoError(t, err)
		assert.Contains(t, result.String(), want)
		assert.Equal(t, want == "P1 held", result.OK(), result)
	}

	cluster.Break(func(_ int, w http.ResponseWriter, r *http.Request) bool {
		gone := strings.Contains(r.URL.Path, "/t0/")
		if gone {
			w.WriteHeader(http.StatusNotFound)
		}
		return gone
	})
	for deleted, opts := range map[bool]Options{false: {}, true: stating(record.Withdrawn, "t0", 0, 3600)} {
		rec.Segments[0].Key.Title = "t0" // the first in order, if no viewer chose it
		result, err := Audit(t.Context(), cluster.Client(), rec, opts)
		require.NoError(t, err)
		assert.Equal(t, deleted, result.OK(), result)
	}

	cluster.Break(func(int, http.ResponseWriter, *http.Request) bool { return false })
	stays := stating(record.Withdrawn, string(rec.Segments[1].Key.Title), -10, 3600)
	result, err := Audit(t.Context(), cluster.Client(), &record.Record{Run: rec.Run, Documents: rec.Documents}, stays)
	require.NoError(t, err)
	assert.Contains(t, result.String(), "still serves")

	cluster.Servers[1].Close()
	cluster.Servers[2].Close()
	_, err = Audit(t.Context(), cluster.Client(), rec, Options{})
	assert.ErrorContains(t, err, "only 1 of 3 nodes")
}

func TestAChangeOfATitleThatNoViewerAskedForProvesNothing(t *testing.T) {
	rec := flawless()
	rec.Faults = []record.Fault{{Kind: record.NotFound, Title: "gone"}}
	validate := func(kind record.StatedKind, subject string) error {
		opts := stating(kind, subject, 40, 50)
		return opts.Validate(rec)
	}
	for _, kind := range []record.StatedKind{record.Withdrawn, record.TakenDown, record.Replaced} {
		for _, subject := range []string{"t", "t~1", "t~2", "gone"} {
			require.NoError(t, validate(kind, subject), "--%s %s", kind, subject)
		}
		for _, subject := range []string{"", "T", "tt~2"} {
			require.ErrorContains(t, validate(kind, subject), "no viewer asked for", "--%s %s", kind, subject)
		}
		for _, subject := range []string{"t~", "t~0", "t~02", "t~two"} {
			require.ErrorContains(t, validate(kind, subject), "is no revision", "--%s %s", kind, subject)
		}
	}
}
