package sharing

import (
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Titles is the slices of the catalogue that one share has. They are a random sample, so each share can rank its own prewarm.
type Titles struct {
	has [share.TitleSlices]bool
}

// TitlesOf gives those of a share.
func TitlesOf(table *share.Table, n share.Number) (t Titles) {
	for slice := range t.has {
		t.has[slice] = table == nil || table.Titles[slice] == n
	}
	return t
}

// Has reports whether a title is among them.
func (t *Titles) Has(id media.TitleID) bool { return t.has[share.SliceOfTitle(id)] }

// Kept leaves out the planner's settings that another share writes. Whichever has the first slice keeps what was learnt
// of viewers in general.
func (t *Titles) Kept(settings []ledger.Setting) []ledger.Setting {
	return slices.DeleteFunc(settings, func(s ledger.Setting) bool {
		if slice, isPage := audience.PageOf(s.Name); isPage {
			return !t.has[slice]
		}
		return !t.has[0]
	})
}

// Ledger is a planner's, of which a part can be listed.
type Ledger interface {
	prewarm.Ledger
	TitlesAmong(wanted func(media.TitleID) bool, after *media.Title, limit int) ([]*media.Title, error)
}

// Within shows a planner a catalogue that has only these titles.
func (t Titles) Within(l Ledger) prewarm.Ledger {
	count := 0
	for _, has := range t.has {
		if has {
			count++
		}
	}
	if count == share.TitleSlices {
		return l
	}
	return &sample{l, t, float64(count) / share.TitleSlices}
}

type sample struct {
	Ledger
	titles Titles
	part   float64
}

func (s *sample) TitleCount() int { return max(1, int(s.part*float64(s.Ledger.TitleCount()))) }

func (s *sample) TotalPopularity() float64 { return s.part * s.Ledger.TotalPopularity() }

func (s *sample) Newest(id media.TitleID) (*media.Title, bool, error) {
	if !s.titles.Has(id) {
		return nil, false, nil
	}
	return s.Ledger.Newest(id)
}

func (s *sample) TitlesByPopularity(after *media.Title, limit int) ([]*media.Title, error) {
	return s.TitlesAmong(s.titles.Has, after, limit)
}
