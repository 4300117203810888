package bench

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench/abr"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// These give a script to a simulation that has no cluster. The catalogue lists the most popular title first.

// Play is a stretch of a session in one rendition, as an ideal cluster would be asked for it.
type Play struct {
	At       time.Duration
	First    media.Key
	Segments int
	Arrives  bool // it begins its session
	// Lead is how much of it is asked for at once, to fill the buffer.
	Lead time.Duration
}

// Plays lists the starts, seeks and switches of a run's script, in order of time.
func Plays(c Config, catalogue []api.Title) (plays []Play, err error) {
	s, err := ordinaryScriptFor(&c, catalogue)
	if err != nil {
		return nil, err
	}
	for v := range s.sessions() {
		for i, l := range v.legs {
			first := media.Key{Title: v.title.id, Rendition: l.rendition, Index: uint32(l.first)}
			plays = append(plays, Play{l.from, first, l.askedBy(l.to, s.Buffer, v.title.segments) - l.first, i == 0, l.from + s.Buffer - l.plays})
		}
	}
	slices.SortFunc(plays, func(a, b Play) int { return cmp.Compare(a.At, b.At) })
	return plays, nil
}

// Asked gives the list price, in seconds, of each segment that a run's script first asks for in its window.
func Asked(c Config, catalogue []api.Title) (map[media.Key]float64, error) {
	s, err := scriptFor(&c, catalogue)
	if err != nil {
		return nil, err
	}
	d, prices := s.newDemand(nil), map[media.Key]float64{}
	for v := range s.sessions() {
		d.add(v)
	}
	for t, asked := range d.asked {
		for index, when := range asked {
			if when == inWindow {
				prices[media.Key{Title: t.title.id, Rendition: t.rendition, Index: uint32(index)}] = t.title.price(t.rendition, index)
			}
		}
	}
	return prices, nil
}

// Visit is one viewer's session.
type Visit struct {
	Title  media.TitleID
	Player abr.Player
	Legs   []Leg
}

// Leg is a stretch of a visit in which the viewer wants one rendition. It begins with a start or a seek
// to its First segment, unless it is Switched.
type Leg struct {
	From, To  time.Duration
	Rendition media.Rendition
	First     int
	Switched  bool
}

// Visits lists the sessions of a run's script, in order of arrival.
func Visits(c Config, catalogue []api.Title) (visits []Visit, err error) {
	s, err := ordinaryScriptFor(&c, catalogue)
	if err != nil {
		return nil, err
	}
	for v := range s.sessions() {
		visit := Visit{Title: v.title.id, Player: c.Players.new(v.number)}
		for _, l := range v.legs {
			visit.Legs = append(visit.Legs, Leg{l.from, l.to, l.rendition, l.first, l.switched})
		}
		visits = append(visits, visit)
	}
	return visits, nil
}

// TitlesPlayed gives the title of each session of a run's script, whatever its client's habit.
func TitlesPlayed(c Config, catalogue []api.Title) (titles []media.TitleID, _ error) {
	s, err := scriptFor(&c, catalogue)
	if err != nil {
		return nil, err
	}
	for v := range s.sessions() {
		titles = append(titles, v.title.id)
	}
	return titles, nil
}

// ordinaryScriptFor is for what takes every session for an ordinary viewer's.
func ordinaryScriptFor(c *Config, catalogue []api.Title) (*script, error) {
	if c.hasHabits() {
		return nil, errors.New("a script with no cluster takes only ordinary viewers")
	}
	return scriptFor(c, catalogue)
}

func scriptFor(c *Config, catalogue []api.Title) (*script, error) {
	if c.Load > 0 || c.Fold > 0 || c.Premiere.Viewers > 0 || len(catalogue) == 0 {
		return nil, errors.New("a script with no cluster takes titles, and no load, fold or premiere")
	}
	if err := c.Validate(); err != nil {
		return nil, err
	}
	var titles []title
	for _, t := range catalogue {
		titles = append(titles, titleOf(t))
	}
	s := newScript(c, titles, nil)
	return s, s.fits()
}
