package prune

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// encoder makes every segment of one body, at once.
type encoder struct {
	encode.Encoder
	body string
	err  error
}

type doneTask struct{ encode.Task }

func (doneTask) SetPace(encode.Pace) {}

func (e encoder) Prepare(_ encode.Part, done func([]byte, error)) encode.Task {
	done(nil, e.err)
	return doneTask{}
}

func (e encoder) Join(*media.Plan, media.Key, [][]byte) ([]byte, error) { return []byte(e.body), nil }

func TestATitleThatMayNotComeBackKeepsItsCopies(t *testing.T) {
	for _, c := range []struct {
		reason  string
		recipe  int
		digest  []byte
		encoder encoder
		suspect []byte
	}{
		{"", 4, []byte{1}, encoder{body: "saved"}, nil},
		{"has no digest", 4, nil, encoder{body: "saved"}, nil},
		{"recipe is below 4", 3, []byte{1}, encoder{body: "saved"}, nil},
		{"recipe is below 4", 1, []byte{1}, encoder{body: "saved"}, nil},
		{"wrong bytes", 4, []byte{1}, encoder{body: "saved"}, []byte("n2")},
		{"gave other bytes", 4, []byte{1}, encoder{body: "other"}, nil},
		{"failed: no such file", 4, []byte{1}, encoder{err: errors.New("no such file")}, nil},
	} {
		l := ledger.OpenMemory()
		commit := func(_ context.Context, cmd ledger.Command) (*ledger.Result, error) {
			result, err := l.Apply(l.Applied()+1, 1, cmd.Encode())
			require.NoError(t, err)
			require.Empty(t, result.(*ledger.Result).Refused)
			return result.(*ledger.Result), nil
		}
		encoded, err := cbor.Marshal(recipe.Recipe{Version: c.recipe, Rungs: slices.Repeat([]recipe.Rung{{SPS: []byte("sps."), PPS: []byte("pps")}}, media.Tiers)})
		require.NoError(t, err)
		title := &media.Title{ID: "film", Plan: media.StandInPlan(3*time.Hour, media.StandIn{})}
		title.Plan.StandIn, title.Plan.Build, title.Plan.Source = nil, "libav", &media.Source{Location: "/film.mp4", Fingerprint: "1", Recipe: encoded, Digest: c.digest}
		cmd := ledger.Command{Titles: []media.Title{*title}, Settings: []ledger.Setting{{Name: ledger.SuspectPrefix + "film", Value: c.suspect}}}
		for index := range title.Plan.Segments() { // more than one command prunes
			record := ledger.Record{Digest: media.Sum([]byte("saved")), Size: 5, Holders: []member.ID{1, 2}}
			cmd.Adopt = append(cmd.Adopt, ledger.Adoption{Key: title.Key(media.R720, index), Record: record})
		}
		_, _ = commit(t.Context(), cmd)

		pruner := &Pruner{Ledger: l, Encoder: c.encoder, Reread: intact, History: func() member.History { return 1 }}
		report, err := pruner.Prune(t.Context(), Order{Titles: []*media.Title{title}, Commit: commit})
		require.NoError(t, err)
		if c.reason == "" {
			require.Empty(t, report.PassedOver)
			require.EqualValues(t, 2700*2*5, report.Titles[0].Bytes)
			require.Zero(t, l.Copies())
			continue
		}
		require.Contains(t, report.PassedOver[0].Reason, c.reason)
		require.EqualValues(t, 2700*2, l.Copies())
	}
}

// The catalogue changes about hourly for three years.
func TestTheCalendarNeverMakesATitleOlderAndSeldomMuchYounger(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
	var c calendar
	dates := []time.Time{{}}
	for now.Before(time.Unix(1e9, 0).AddDate(3, 0, 0)) {
		now = now.Add(time.Duration(1+random.IntN(120)) * time.Minute)
		c.add(member.LogIndex(len(dates)), now)
		dates = append(dates, now)
	}
	require.Len(t, c.Marks, mostMarks)
	worst := 0.0
	for index, date := range dates[1:] {
		said := c.dateOf(member.LogIndex(index+1), now)
		require.False(t, said.Before(date))
		if age := now.Sub(date); age > 24*time.Hour {
			worst = math.Max(worst, said.Sub(date).Seconds()/age.Seconds())
		}
	}
	t.Logf("at worst, a title seems %.1f%% younger", 100*worst)
	require.Less(t, worst, 0.1)
}
