package bench

import (
	"cmp"
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// Kind describes the clients of one habit. A length of 0 stands for the run's own.
type Kind struct {
	// It fetches until it holds Most, and then rests until it holds Least.
	Least, Most time.Duration
	Lanes       int           // segments that it asks for at once
	Speed       int           // of play; 0 if it plays nothing
	Session     time.Duration // the mean
	TopRung     bool          // it wants the best rendition, and never switches by choice
	Unsteered   bool          // it ignores steering, even with a ticket
}

// Kinds describes each habit, for the viewers of this package and for those of simulations.
var Kinds = [record.Habits]Kind{
	record.Ordinary:   {Lanes: 1, Speed: 1},
	record.Resting:    {Lanes: 1, Speed: 1, Least: 15 * time.Second, Most: 50 * time.Second},
	record.Television: {Lanes: 1, Speed: 1, Session: 20 * time.Minute, TopRung: true, Unsteered: true},
	record.Fast:       {Lanes: 1, Speed: 2},
	record.Download:   {Lanes: 5, TopRung: true, Unsteered: true}, // as Shaka's Storage does
	record.Preload:    {Unsteered: true},
}

// topRung is what a client wants that wants the best. It stands for the whole of any ladder.
const topRung = media.R1080

// playTime is how long such a client takes to play a length of video.
func (k *Kind) playTime(video time.Duration) time.Duration { return video / time.Duration(k.Speed) }

// videoIn is the length of video that such a client plays in some time.
func (k *Kind) videoIn(d time.Duration) time.Duration { return d * time.Duration(k.Speed) }

// hasHabits reports whether any client is not an ordinary viewer.
func (c *Config) hasHabits() bool {
	return c.Resting > 0 || c.Fast > 0 || c.Televisions > 0 || c.Downloads > 0 || c.Preloads > 0
}

// habitOf gives the habit of a session that is no television's.
func (c *Config) habitOf(session int) record.Habit {
	step := math.Sqrt(3)
	switch {
	case among(session+1, c.Resting, step):
		return record.Resting
	case among(session+1, c.Resting+c.Fast, step):
		return record.Fast
	}
	return record.Ordinary
}

// habitInCrowd gives the habit of a session of a flood or a premiere, who all watch at once.
func (c *Config) habitInCrowd(session int) record.Habit {
	if among(session+1, c.Televisions, math.Pi) {
		return record.Television
	}
	return c.habitOf(session)
}

func (c *Config) meanSession(h record.Habit) time.Duration {
	return cmp.Or(Kinds[h].Session, c.Session)
}

// marks gives the lengths of video between which a session keeps its buffer while it plays a rendition.
func (c *Config) marks(s *session, r media.Rendition) (least, most time.Duration) {
	switch k := &Kinds[s.habit]; {
	case k.Most > 0:
		return k.Least, k.Most
	case s.habit == record.Television: // deep buffers are a browser's
		return c.Buffer, c.Buffer
	}
	most = c.bufferOf(s.number, r)
	return most, most
}
