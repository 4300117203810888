package main

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

const (
	buffer    = 30 * time.Second
	download  = 100 * time.Millisecond // of a segment
	leastSeek = 8                      // segments, either way; a shorter seek may land in the buffer
	// A viewer plays for meanPlay on average. One in three then seeks, and the others make way for a new one.
	meanPlay = 200 * time.Second
	// The evening's viewers come over seatWithin, a premiere's over arriveWithin, and a flood's over floodWithin.
	seatWithin   = 24 * time.Second
	arriveWithin = 8 * time.Second
	floodWithin  = time.Minute
)

var originSeed = maphash.MakeSeed()

// viewer plays one rung and the sound. It changes its rung only when it is steered.
type viewer struct {
	fleet    *fleet
	id       wire.ViewerID
	admitted time.Time
	title    *media.Title
	rung     media.Rendition // that it wants
	steered  atomic.Pointer[wire.Cap]
	polled   time.Time
	next     uint32
	dry      time.Time // when its buffer runs out; zero until it plays
	hint     demand.Hint
}

func (f *fleet) newViewer(title *media.Title) *viewer {
	v := &viewer{fleet: f, id: wire.ViewerID(rand.Uint64() | 1), title: title}
	for x := rand.Float64(); v.rung < media.R1080 && x >= v.rung.Share(); v.rung++ {
		x -= v.rung.Share()
	}
	v.steered.Store(&wire.Cap{Viewer: v.id})
	return v
}

// watchAllEvening keeps one seat taken. Its first viewer has a full buffer already, so the peak needs no hour to build up.
// That viewer states its buffer once, in place of the requests from which the coordinator would have worked it out.
func (f *fleet) watchAllEvening(ctx context.Context) {
	time.Sleep(rand.N(seatWithin))
	v := f.newViewer(f.pick())
	v.next, v.dry = rand.N[uint32](segments), time.Now().Add(buffer)
	v.admitted, v.hint = time.Now().Add(-meanPlay), demand.Hint{Buffer: buffer}
	v.watch(ctx, time.Now())
	for {
		v := f.newViewer(f.pick())
		if rand.N(3) == 0 {
			v.next = rand.N[uint32](segments)
		}
		v.arrive(ctx)
	}
}

func (f *fleet) watchPremiere(ctx context.Context) {
	time.Sleep(rand.N(arriveWithin))
	f.newViewer(&f.titles[len(f.titles)-1]).arrive(ctx)
}

// watchInFlood is one of many newcomers, who choose titles like anybody else.
func (f *fleet) watchInFlood(ctx context.Context) {
	time.Sleep(rand.N(floodWithin))
	v := f.newViewer(f.pick())
	v.next = rand.N[uint32](segments)
	v.arrive(ctx)
}

func (v *viewer) arrive(ctx context.Context) {
	began := time.Now()
	verdict := v.fleet.origins[rand.N(len(v.fleet.origins))].Admit(ctx, v.title, demand.Visitor{Viewer: v.id})
	v.fleet.tally.Load().arrived(verdict)
	if verdict.Rungs == 0 {
		time.Sleep(time.Minute)
		return
	}
	v.rung = min(v.rung, media.Rendition(verdict.Rungs-1))
	v.admitted = began
	v.watch(ctx, began)
}

func (v *viewer) watch(ctx context.Context, began time.Time) {
	for v.play(ctx, began); rand.N(3) == 0; v.play(ctx, time.Now()) {
		v.next, v.dry = (v.next+leastSeek+rand.N[uint32](segments-2*leastSeek))%segments, time.Time{}
	}
}

func (v *viewer) play(ctx context.Context, began time.Time) {
	end := began.Add(time.Duration(rand.ExpFloat64() * float64(meanPlay)))
	for ; v.next < segments && time.Now().Before(end); v.next++ {
		audio := v.fetch(ctx, media.Audio.Track(0))
		coldVideo := <-v.fetch(ctx, v.steer(ctx))
		coldAudio := <-audio
		v.hint = demand.Hint{}
		now := time.Now()
		if v.dry.IsZero() {
			v.dry = now
			v.fleet.tally.Load().started(now.Sub(began), coldVideo || coldAudio)
		}
		stall := max(0, now.Sub(v.dry))
		v.fleet.tally.Load().played(stall)
		v.dry = v.dry.Add(stall + media.SegmentLength)
		time.Sleep(max(download, v.dry.Sub(now)-buffer))
	}
}

// steer gives the rung that the viewer may use, and asks for its next cap if that is due.
func (v *viewer) steer(ctx context.Context) media.Rendition {
	present := *v.steered.Load()
	if time.Since(v.polled) >= wire.PollEvery-download {
		v.polled = time.Now()
		origin := v.fleet.origins[rand.N(len(v.fleet.origins))]
		go func() { v.steered.Store(new(origin.Steer(ctx, v.title.ID, present, v.admitted))) }()
	}
	if present.Capped {
		return min(v.rung, present.Top)
	}
	return v.rung
}

// fetch asks for the next segment of a track. Once that is saved, the channel says whether it had to wait.
func (v *viewer) fetch(ctx context.Context, track media.Rendition) <-chan bool {
	key := v.title.Key(track, v.next)
	if isPremiere := v.title == &v.fleet.titles[len(v.fleet.titles)-1]; isPremiere && *cached > 0 {
		return v.fleet.cdn.fetch(key, func() <-chan bool { return v.fetchFromOrigin(ctx, key) })
	}
	return v.fetchFromOrigin(ctx, key)
}

func (v *viewer) fetchFromOrigin(ctx context.Context, key media.Key) <-chan bool {
	waited := make(chan bool, 1)
	origin := v.fleet.origins[maphash.Comparable(originSeed, key)%uint64(len(v.fleet.origins))]
	r := demand.Request{Title: v.title, Key: key, Viewer: v.id, Admitted: v.admitted, Hint: v.hint, Arrived: time.Now()}
	if v.fleet.saved[key.Title].has(key.Index) {
		origin.Seen(r)
		waited <- false
		return waited
	}
	watching := !v.dry.IsZero()
	go func() {
		for ; ; r.Arrived = time.Now() {
			_, err := origin.Await(ctx, r)
			if err == nil {
				break
			}
			v.fleet.tally.Load().failed(err, watching)
			time.Sleep(time.Second)
		}
		waited <- true
	}()
	return waited
}
