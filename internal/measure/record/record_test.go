package record

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/seeded"
)

var key = media.Key{Title: "t", Rendition: media.R720}

func shard(number int, segments ...Segment) *Record {
	return &Record{
		Run:      Run{Began: 1, Script: 2, Nodes: []Node{{ID: "n1"}}, Shards: 2},
		Starts:   []Start{{Key: key, Began: Time(9 - number)}},
		Faults:   []Fault{{Detail: "not UTF-8: \xff"}},
		Segments: segments, Shards: []Shard{{Number: number}}, Viewing: [Audiences]Viewing{{Watched: 5}},
		Groups: Groups{Download: {Timeline: Timeline{{Played: 3}}, Arrivals: 1, TurnedAway: 2, Errors: 3, Fetched: 4, LongestWait: Time(number)}},
	}
}

func TestShardsMergeThroughTheirFiles(t *testing.T) {
	paths := []string{filepath.Join(t.TempDir(), "0"), filepath.Join(t.TempDir(), "1")}
	require.NoError(t, shard(0, Segment{Key: key.At(1), Body: 1, Asked: 8}, Segment{Key: key, Body: 2}).Save(paths[0]))
	require.NoError(t, shard(1, Segment{Key: key.At(1), Body: 1, Asked: 3}, Segment{Key: key, Body: 3}).Save(paths[1]))

	all, err := Load(paths...)
	require.NoError(t, err)
	assert.Equal(t, []Segment{{Key: key, Body: 2}, {Key: key, Body: 3}, {Key: key.At(1), Body: 1, Asked: 3}}, all.Segments,
		"a second body stays, and of equal ones the first")
	assert.Equal(t, []Start{{Key: key, Began: 8}, {Key: key, Began: 9}}, all.Starts)
	assert.EqualValues(t, 10, all.Viewing[0].Watched)
	assert.Equal(t, Groups{Download: {Timeline: Timeline{{Played: 6}}, Arrivals: 2, TurnedAway: 4, Errors: 6, Fetched: 8, LongestWait: 1}}, all.Groups)

	_, err = Load(paths[0], paths[0])
	assert.ErrorContains(t, err, "given twice")
	other := shard(1)
	other.Run.Script++
	_, err = Merge(shard(0), other)
	assert.ErrorContains(t, err, "not of one run")
}

func TestReadRefusesBadFiles(t *testing.T) {
	var good, stranger bytes.Buffer
	require.NoError(t, shard(0).Write(&good))
	for cut := range good.Len() {
		_, err := Read(bytes.NewReader(good.Bytes()[:cut]))
		assert.Error(t, err, "cut at %d", cut)
	}
	_, err := Read(strings.NewReader("wick record 9\n"))
	assert.ErrorContains(t, err, `format "9"`)
	require.NoError(t, shard(0, Segment{Node: 1}).Write(&stranger))
	_, err = Read(&stranger)
	assert.ErrorContains(t, err, "does not exist")
}

func TestSavedKeepsEveryMark(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		marks, saved := rapid.StringMatching("[01]{0,40}").Draw(t, "marks"), Saved{}
		saved.Set(key.Title, key.Rendition, marks)
		for i, mark := range marks {
			assert.Equal(t, mark == '1', saved.Has(key.At(uint32(i))))
		}
	})
}

func TestWasCold(t *testing.T) {
	r := shard(0, Segment{Key: key, Asked: 100, Wait: 300, Cold: true}, Segment{Key: key.At(1), Asked: 100, Wait: 300})
	assert.True(t, r.WasCold(&Start{Key: key, Began: 390}), "it was saved while the playlists loaded")
	assert.False(t, r.WasCold(&Start{Key: key, Began: 410}))
	assert.False(t, r.WasCold(&Start{Key: key, Began: 410, Cold: true}), "it had been served, whatever the reply says")
	assert.False(t, r.WasCold(&Start{Key: key.At(1), Began: 90}))
	assert.True(t, r.WasCold(&Start{Key: key.At(1), Began: 90, Moves: 1}), "the first node may have had it made")
	r.Cluster = &Cluster{SavedBefore: Saved{}}
	r.Cluster.SavedBefore.Set(key.Title, key.Rendition, "01")
	assert.False(t, r.WasCold(&Start{Key: key.At(1), Began: 90, Moves: 1}))
}

func TestBehindAFrontADeadNodeExcusesOnlyTheStartsAtItsDeathOrReturn(t *testing.T) {
	r := shard(0, Segment{Key: key, Asked: 1000, Wait: 300})
	r.Run.Front = "http://front"
	for fault, want := range map[Stated]bool{
		{Down, "n1", Interval{1100, Forever}}:  true,
		{Down, "n1", Interval{100, 1200}}:      true,
		{Down, "n1", Interval{100, Forever}}:   false,
		{Down, "n1", Interval{100, 900}}:       false,
		{Down, "n1", Interval{1400, 1500}}:     false,
		{CutOff, "n1", Interval{100, Forever}}: true,
	} {
		r.Stated = []Stated{fault}
		assert.Equal(t, want, r.WasCold(&Start{Key: key, Began: 1000, Took: 300}), "%v", fault)
	}
}

func TestASaveGapCountsOnlyWhileSomeoneWaits(t *testing.T) {
	r := shard(0,
		Segment{Asked: 0, Wait: 10, Cold: true},
		Segment{Asked: 500, Wait: 100, Cold: true}, // nobody waited from 10 to 500
		Segment{Asked: 505, Wait: 15, Cold: true},
		Segment{Asked: 550, Wait: 1}, // warm
	)
	assert.Equal(t, Interval{520, 600}, r.LongestSaveGap(Interval{0, 1000}))
	assert.Equal(t, Interval{0, 10}, r.LongestSaveGap(Interval{0, 100}))
}

func TestADispatchGapEndsWithAnyLaterStartsEncode(t *testing.T) {
	start := func(began, took Time) Start {
		return Start{Began: began, Took: took, Cold: true, Timing: Timing{Encode: 25, Commit: 5}}
	}
	r := &Record{Starts: []Start{
		start(90, 100),  // was dispatched before the failure at 100, and only its reply was held up
		start(110, 200), // is dispatched at 280
		start(150, 90),  // at 210
	}}
	assert.Equal(t, Interval{110, 210}, r.LongestDispatchGap(Interval{0, 1000}))
}

func FuzzRead(f *testing.F) {
	var file bytes.Buffer
	r := shard(0, Segment{Key: key, Cold: true})
	require.NoError(f, r.Write(&file))
	unpacked, err := cbor.Marshal(r)
	require.NoError(f, err)
	f.Add(file.Bytes())
	f.Add(unpacked)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Read(bytes.NewReader(data))
		if r, err := decode(data); err == nil {
			var again bytes.Buffer
			require.NoError(t, r.Write(&again))
			_, err = Read(&again)
			require.NoError(t, err)
			for _, s := range r.Segments {
				assert.NotEmpty(t, s.Key.String()+r.Run.Nodes[s.Node].ID)
			}
		}
	})
}
