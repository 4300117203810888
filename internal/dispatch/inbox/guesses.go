package inbox

import (
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// guessesPerViewer is how many segments of video may be guessed for one viewer: its first, that in another rung,
// and its second.
const guessesPerViewer = 3

// Guess is a segment that a new viewer will probably ask for.
type Guess struct {
	Segment
	Viewer wire.ViewerID
	From   member.ID
}

// guesses keeps the last guess of video for each new viewer. Behind a balancer, no origin sees them all.
type guesses struct {
	mu       sync.Mutex
	byViewer fading.Map[wire.ViewerID, lastGuess]
	habits   [256]habit // by the player's hash; one that is rare loses its place
}

// habit is the rung with which a player's last viewer began. It is believed once the one before began with it too.
type habit struct {
	player   uint32
	rung     media.Rendition
	repeated bool
}

func (g *guesses) habitOf(player uint32) *habit { return &g.habits[uint8(player)] }

type lastGuess struct {
	key   media.Key
	count int
	// player is set until the viewer's first request has come.
	player uint32
}

// readGuess appends a guess, unless it is a repeat or its position is unknown.
func (in *Inbox) readGuess(now time.Time, from member.ID, g wire.Guess, all []Guess) []Guess {
	key, isNews := g.Key, true
	if key.Rendition.Kind() == media.Video {
		key, isNews = in.locate(now, g)
	}
	if !isNews {
		return all
	}
	return append(all, Guess{Segment{key, in.facts(now, key)}, g.Viewer, from})
}

// locate gives the segment that a guess of video stands for.
func (in *Inbox) locate(now time.Time, g wire.Guess) (key media.Key, isNews bool) {
	in.guesses.mu.Lock()
	defer in.guesses.mu.Unlock()
	last, guessedBefore := in.guesses.byViewer.Get(now, g.Viewer)
	key = g.Key
	if g.RungOnly {
		asked, hasAsked := in.playheads.lastAsked(now, g.Viewer, key)
		switch {
		case hasAsked:
			key.Index = asked + 1
		case guessedBefore:
			key.Index = last.key.Index
		default:
			return key, false
		}
	}
	if g.Player != 0 {
		key, last.player = in.inHabitualRung(now, g), g.Player
	}
	if key == last.key || last.count == guessesPerViewer {
		return key, false
	}
	in.guesses.byViewer.Put(now, g.Viewer, lastGuess{key, last.count + 1, last.player})
	return key, true
}

// inHabitualRung moves a guess to the rung with which its player begins, if that is known and the title has it.
func (in *Inbox) inHabitualRung(now time.Time, g wire.Guess) media.Key {
	h, plan := in.guesses.habitOf(g.Player), in.priced(now, g.Key).Plan
	if h.player != g.Player || !h.repeated || plan == nil {
		return g.Key
	}
	for key := range plan.InEachRung(g.Key) {
		if key.Rendition == h.rung {
			return key
		}
	}
	return g.Key
}

// learn takes a request that starts playback.
func (g *guesses) learn(now time.Time, r *wire.Request) {
	g.mu.Lock()
	defer g.mu.Unlock()
	last, _ := g.byViewer.Get(now, r.Viewer)
	rung := r.Ask.Key.Rendition
	if last.player == 0 || rung.Kind() != media.Video {
		return
	}
	h := g.habitOf(last.player)
	*h = habit{player: last.player, rung: rung, repeated: h.player == last.player && h.rung == rung}
	last.player = 0
	g.byViewer.Put(now, r.Viewer, last)
}

func (p *playheads) lastAsked(now time.Time, viewer wire.ViewerID, track media.Key) (index uint32, known bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.table.LastAsked(now, viewer, track)
}
