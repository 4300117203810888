package evening

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// Library is a ledger of stand-in titles that holds only settings, and whether each segment is saved.
type Library struct {
	Listing  []api.Title
	rows     []*media.Title
	titles   map[media.TitleID]*title
	total    float64
	sparse   float64 // as in Config
	settings map[string][]byte
	// Once this share of the nodes is lost, so is each segment with all its copies among them, until it is made again.
	lost  float64
	since map[media.Key]bool
}

type title struct {
	id       media.TitleID
	rank     int
	segments int
	saved    map[media.Rendition][]bool // of the tracks that have a segment
}

// NewLibrary takes a catalogue whose most popular title is first, and saves nothing.
func NewLibrary(catalogue []api.Title) *Library { return newLibrary(catalogue, media.PriceList{}, nil) }

func newLibrary(catalogue []api.Title, prices media.PriceList, standby []media.Track) *Library {
	l := &Library{titles: map[media.TitleID]*title{}, settings: map[string][]byte{}, since: map[media.Key]bool{}}
	for rank, listed := range catalogue {
		length := time.Duration(math.Round(listed.Duration)) * time.Second
		row := &media.Title{ID: media.TitleID(listed.ID), Popularity: listed.Popularity, Plan: media.StandInPlan(length, media.StandIn{Burn: 1, BytesScale: 1, Prices: prices})}
		if len(standby) > 0 {
			row.Plan.Listed = slices.Concat(row.Plan.Tracks(), standby)
			slices.SortStableFunc(row.Plan.Listed, media.CompareTracks)
		}
		listed.Duration, listed.Segments = length.Seconds(), int(row.Plan.Segments())
		l.Listing, l.rows, l.total = append(l.Listing, listed), append(l.rows, row), l.total+row.Popularity
		l.titles[row.ID] = &title{id: row.ID, rank: rank, segments: listed.Segments, saved: map[media.Rendition][]bool{}}
	}
	return l
}

// Has reports whether a segment is saved.
func (l *Library) Has(key media.Key) bool {
	saved := l.titles[key.Title].saved[key.Rendition]
	return saved != nil && saved[key.Index]
}

// Save saves a segment.
func (l *Library) Save(key media.Key) {
	t := l.titles[key.Title]
	if t.saved[key.Rendition] == nil {
		t.saved[key.Rendition] = make([]bool, t.segments)
	}
	t.saved[key.Rendition][key.Index] = true
	if l.lost > 0 {
		l.since[key] = true
	}
}

// manyNodes is the size of the cluster whose losses the model stands for, though it has few.
const manyNodes = 200

// The holders of a segment that is within reach, and of one that is not.
var reached, gone = []member.ID{1, 2}, []member.ID{0}

// Record implements demand.Ledger.
func (l *Library) Record(key media.Key) (ledger.Record, bool, error) {
	if l.lost > 0 && !l.since[key] && float64(crc32.ChecksumIEEE([]byte(key.String()))) < math.Pow(l.lost, float64(key.Rendition.Form().Copies(manyNodes)))*math.MaxUint32 {
		return ledger.Record{Holders: gone}, l.Has(key), nil
	}
	record := ledger.Record{Holders: reached}
	if key.Rendition.Kind() == media.Video {
		record.Size = uint32((1 - l.sparse) * bits(key.Rendition) / 8)
	}
	return record, l.Has(key), nil
}

// Title implements inbox.Ledger.
func (l *Library) Title(id media.TitleID) (*media.Title, bool, error) { return l.Newest(id) }

// Set changes settings.
func (l *Library) Set(settings []ledger.Setting) {
	for _, s := range settings {
		l.settings[s.Name] = s.Value
	}
}

// Setting implements prewarm.Ledger.
func (l *Library) Setting(name string) ([]byte, bool) {
	value, ok := l.settings[name]
	return value, ok
}

// Newest implements prewarm.Ledger.
func (l *Library) Newest(id media.TitleID) (*media.Title, bool, error) {
	return l.rows[l.titles[id].rank], true, nil
}

// TitlesByPopularity implements prewarm.Ledger.
func (l *Library) TitlesByPopularity(after *media.Title, limit int) ([]*media.Title, error) {
	rest := l.rows
	if after != nil {
		rest = rest[l.titles[after.ID].rank+1:]
	}
	return rest[:min(limit, len(rest))], nil
}

// TitlesAmong implements sharing.Ledger.
func (l *Library) TitlesAmong(wanted func(media.TitleID) bool, after *media.Title, limit int) ([]*media.Title, error) {
	rest, err := l.TitlesByPopularity(after, len(l.rows))
	rest = slices.DeleteFunc(slices.Clone(rest), func(t *media.Title) bool { return !wanted(t.ID) })
	return rest[:min(limit, len(rest))], err
}

// TitleCount implements prewarm.Ledger.
func (l *Library) TitleCount() int { return len(l.rows) }

// TotalPopularity implements prewarm.Ledger.
func (l *Library) TotalPopularity() float64 { return l.total }

// ChangedSince implements prewarm.Ledger.
func (l *Library) ChangedSince(uint64) ([]media.TitleID, uint64, bool) { return nil, 1, true }

// IsPruned says no, since an evening prunes nothing.
func (l *Library) IsPruned(*media.Title) (bool, error) { return false, nil }

// Saved implements prewarm.Ledger.
func (l *Library) Saved(first media.Key, count uint32) ([]bool, error) {
	saved := make([]bool, count)
	if all := l.titles[first.Title].saved[first.Rendition]; all != nil {
		copy(saved, all[min(int(first.Index), len(all)):])
	}
	return saved, nil
}
