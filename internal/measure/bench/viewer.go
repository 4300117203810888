package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench/abr"
	"github.com/wick-cluster/wick/internal/measure/bench/playlist"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A viewer plays one session.
type viewer struct {
	*run
	*session
	player       abr.Player
	video, audio lane
	buffer       buffer

	master   document
	revision media.TitleID // the id under which the title's present revision is served
	next     int           // the first segment that is not in the buffer
	stage    stage
	dropped  []playlist.Track // the video of the variants that it has given up
	chosen   media.Rendition  // of the variant that it last fetched

	pathway  atomic.Value // the query that steering adds to its playlists
	advised  atomic.Int64 // the throughput of its last poll
	steering sync.WaitGroup
}

// A stage is what a viewer's requests are for.
type stage uint8

const (
	starting stage = iota
	seeking
	watching
)

// A lane fetches one kind of track for a viewer, one request at a time.
type lane struct {
	*viewer
	node   *backend
	tracks map[string]document // by URL, the media playlists whose init segment is loaded too
	asked  time.Time           // when it first asked for what it now waits for
	moves  int
	tries  []record.Try
}

func (r *run) newViewer(s *session) *viewer {
	v := &viewer{run: r, session: s, player: r.script.Players.new(s.number), revision: s.title.id, buffer: buffer{log: r.log, habit: s.habit}}
	node := cmp.Or(r.balancer.front, r.balancer.backends[int(s.node)%len(r.balancer.backends)])
	for _, l := range []*lane{&v.video, &v.audio} {
		*l = lane{viewer: v, node: node, tracks: map[string]document{}}
	}
	return v
}

func (v *viewer) play(ctx context.Context) {
	defer func() { v.log.viewing(v.habit, v.audience, v.buffer.viewing) }()
	ctx, leave := context.WithCancel(ctx)
	defer v.steering.Wait()
	defer leave()
	for i, l := range v.legs {
		if l.from >= v.script.end() {
			return
		}
		if !l.switched && !v.start(ctx, &l, i > 0) {
			v.miss(v.legs[i:])
			return
		}
		last := i == len(v.legs)-1 || v.legs[i+1].from >= v.script.end()
		if err := v.watch(ctx, &l, last || !v.legs[i+1].switched); err != nil {
			if errors.Is(err, errGaveUp) {
				v.legs[i].from = time.Since(v.log.began)
				v.miss(v.legs[i:])
			}
			return
		}
	}
}

// miss logs the rest of a session as wanted and not got.
func (v *viewer) miss(legs []leg) {
	for _, l := range legs {
		stay := record.Interval{From: record.TimeOf(l.from), To: record.TimeOf(min(l.to, v.script.end()))}
		v.log.spread(v.habit, stay, func(t record.Time) record.Moment { return record.Moment{Missed: t, Wanted: bits(l.rendition, t)} })
	}
}

// start plays a start, resume or seek up to its first segment and that one's audio. It outlasts the
// viewer's scripted stay if need be, because cutting it short would hide the slowest starts.
func (v *viewer) start(ctx context.Context, l *leg, seek bool) bool {
	for {
		s, got, err := v.tryStart(ctx, l, seek)
		if ctx.Err() != nil {
			return false
		}
		v.log.start(s)
		if !seek {
			v.log.arrival(v.habit, s.Began, s.Outcome == record.TurnedAway)
		}
		if err == nil {
			return v.receive(ctx, l, got, v.skipped(l, got.length))
		}
		if v.script.OnMiss != nil {
			v.script.OnMiss()
		}
		// Only the ramp's viewers try again, so that the audience is full when the figures begin.
		hint, refused := errors.AsType[refusal](err)
		wait := max(hint.retryAfter, time.Second)
		if !refused || time.Since(v.log.began)+wait > min(l.to, v.script.Ramp) || !sleep.For(ctx, wait) {
			return false
		}
	}
}

func (v *viewer) tryStart(ctx context.Context, l *leg, seek bool) (s record.Start, got arrival, err error) {
	began, turnedAway := time.Now(), false
	v.next, v.video.moves, v.audio.moves, v.video.tries, v.audio.tries = l.first, 0, 0, nil, nil
	s = record.Start{Wanted: l.rendition, Audience: v.audience, Seek: seek, Began: v.log.at(began)}
	s.Key.Rendition = l.rendition
	if seek {
		v.stage = seeking
	}
	if v.master.Playlist == nil {
		v.video.asked = began
		turnedAway, err = v.video.enter(ctx)
	}
	for again := err == nil; again; {
		variant := v.choose(v.player.Choose(v.state(l)))
		s.Key.Rendition, s.Sound, s.Rungs = variant.Video.Rendition, variant.Audio.Rendition, uint8(v.master.tiers())
		s.Key.Title, s.Key.Index = v.revision, uint32(v.next)
		defer v.watcher.lookUp(s, v.video.node)()
		got, err = v.download(ctx, variant, "su")
		if !got.sent.IsZero() {
			s.Lead = record.TimeOf(got.sent.Sub(began))
			s.Key.Rendition = got.rendition
		}
		again = errors.Is(err, errGaveUp) && v.drop(variant)
	}
	if errors.Is(err, errGaveUp) {
		v.log.waiting(v.video.asked, record.Waiting{Failed: 1})
	}
	s.Key.Title, s.Key.Index = v.revision, uint32(v.next)
	s.Took, s.Cold, s.Timing = record.TimeOf(time.Since(began)), got.cold, got.timing
	s.Moves, s.Node = uint8(min(v.video.moves+v.audio.moves, 255)), v.video.node.number
	if s.Moves > 0 || s.Took.Duration() > time.Second {
		s.Tries = slices.Concat(v.video.tries, v.audio.tries)
	}
	switch _, refused := errors.AsType[refusal](err); {
	case refused && turnedAway:
		// The question that followed the refusal is no part of the viewer's wait.
		s.Outcome, s.Took = record.TurnedAway, v.video.tries[len(v.video.tries)-1].To-s.Began
	case refused:
		s.Outcome = record.Refused
	case err != nil:
		s.Outcome = record.Failed
	}
	return s, got, err
}

// watch keeps the buffer full until the leg ends. An error says why the viewer has left.
func (v *viewer) watch(ctx context.Context, l *leg, dropsBuffer bool) (left error) {
	from, end := time.Now(), v.log.began.Add(min(l.to, v.script.end()))
	legCtx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	v.stage = watching
	for left == nil && v.more() && v.sleepUntil(legCtx, v.buffer.refillAt(v.script.marks(v.session, v.chosen))) {
		v.video.tries, v.audio.tries = v.video.tries[:0], v.audio.tries[:0]
		err := v.fetchNext(legCtx, l)
		if err != nil && legCtx.Err() == nil && !errors.Is(err, errWrong) {
			_ = v.video.fault(record.Shed, media.Key{Title: v.revision, Rendition: l.rendition, Index: uint32(v.next)}.String(), err.Error())
		}
		if errors.Is(err, errGone) || errors.Is(err, errGaveUp) {
			left = err
			cancel()
		} else if err != nil {
			sleep.For(legCtx, time.Second)
		}
	}
	<-legCtx.Done()
	now := time.Now()
	v.buffer.viewing.Watched += v.log.window.Overlap(v.log.at(from), v.log.at(now))
	left = cmp.Or(left, ctx.Err())
	if dropsBuffer || left != nil {
		if v.more() {
			v.buffer.stallUntil(now, l.rendition)
		}
		v.buffer.drop(now)
	}
	return left
}

// fetchNext adds a segment to the buffer, unless the player gives it up for another rung.
func (v *viewer) fetchNext(ctx context.Context, l *leg) error {
	state, waiting := v.state(l), ctx
	variant := v.choose(v.player.Choose(state))
	patience := v.player.Patience(state)
	if patience > 0 {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
	}
	rounded := func(d time.Duration) int64 { return d.Round(100 * time.Millisecond).Milliseconds() }
	got, err := v.download(waiting, variant, fmt.Sprintf("bl=%d,dl=%d", rounded(state.Buffer), rounded(v.kind().playTime(state.Buffer))))
	if errors.Is(err, context.DeadlineExceeded) && waiting.Err() != nil && ctx.Err() == nil {
		v.player.GaveUp(v.state(l), patience)
		return nil
	}
	if errors.Is(err, errGaveUp) {
		if v.drop(variant) {
			return nil
		}
		v.log.waiting(v.video.asked, record.Waiting{Failed: 1})
	}
	if err != nil {
		return err
	}
	if v.log.window.Has(v.log.at(got.sent)) {
		v.buffer.viewing.Later++
		if !got.cold {
			v.buffer.viewing.LaterReady++
		}
	}
	v.receive(ctx, l, got, 0)
	return nil
}

// more reports whether the title has segments that are not yet buffered.
func (v *viewer) more() bool {
	for _, t := range v.video.tracks {
		if v.next >= t.Len() {
			return false
		}
	}
	return true
}

func (v *viewer) sleepUntil(ctx context.Context, t time.Time) bool {
	wait := time.Until(t)
	live := sleep.For(ctx, wait)
	if live && wait > 0 {
		v.log.late(t)
	}
	return live
}

// state is what the player goes by. The rendition that the viewer wants is the best that its screen shows,
// and its line is a multiple of what that rendition needs, also where the ladder ends below it.
func (v *viewer) state(l *leg) abr.State {
	usable := v.master.Variants
	for len(usable) > 1 && usable[len(usable)-1].Video.Rendition.Tier() > l.rendition.Tier() {
		usable = usable[:len(usable)-1]
	}
	top := usable[len(usable)-1]
	s := abr.State{
		Listed: min(v.master.Listed, len(usable)-1), Segment: media.SegmentLength, Buffer: v.buffer.length(), Advised: float64(v.advised.Load()),
		Line: v.script.Line * float64(top.Peak) * float64(l.rendition.Bitrate()) / float64(top.Video.Rendition.Quick().Bitrate()),
	}
	for _, variant := range usable {
		s.Variants = append(s.Variants, abr.Variant{Peak: float64(variant.Peak), Average: float64(variant.Average)})
	}
	return s
}

// An arrival is a segment as it left the cluster.
type arrival struct {
	reply
	rendition media.Rendition
	index     int
	length    time.Duration
	sent      time.Time
}

// download fetches the next segment of a variant, and its audio beside it.
func (v *viewer) download(ctx context.Context, variant playlist.Variant, cmcd string) (arrival, error) {
	var audio arrival
	var audioErr error
	var beside sync.WaitGroup
	v.chosen = variant.Video.Rendition
	if variant.Audio.URI != "" {
		v.audio.node = v.video.node
		beside.Go(func() { audio, audioErr = v.audio.fetch(ctx, variant.Audio, cmcd) })
	}
	got, err := v.video.fetch(ctx, variant.Video, cmcd)
	beside.Wait()
	if err == nil {
		v.next = got.index
	}
	if !got.cold {
		got.timing = cmp.Or(got.timing, audio.timing)
	}
	got.size, got.cold = got.size+audio.size, got.cold || audio.cold
	return got, cmp.Or(err, audioErr)
}

// receive waits for as long as a segment takes over the viewer's simulated network line, and then adds it
// to the buffer. Only viewers who adapt their rendition have such a line.
func (v *viewer) receive(ctx context.Context, l *leg, got arrival, skipped time.Duration) bool {
	if v.script.Players != Fixed {
		state := v.state(l)
		d := abr.Download{Bits: 8 * float64(got.size), Sent: got.sent, Wait: time.Since(got.sent)}
		d.Transfer = seconds(d.Bits / state.Line)
		if !sleep.For(ctx, d.Transfer) {
			return false
		}
		v.player.Loaded(state, d)
	}
	v.buffer.add(got.length, skipped, got.rendition, l.rendition)
	v.next++
	return true
}

// fetch gets and logs the viewer's next segment of one track.
func (l *lane) fetch(ctx context.Context, t playlist.Track, cmcd string) (got arrival, err error) {
	l.asked = time.Now()
	list, err := l.open(ctx, t)
	if err != nil {
		return got, err
	}
	if !l.script.CMCD {
		cmcd = ""
	}
	l.asked = time.Now()
	got = arrival{rendition: list.RenditionOr(t.Rendition), index: min(l.next, list.Len()-1), sent: l.asked}
	got.length = list.Duration(got.index)
	got.reply, err = l.get(ctx, request{path: list.resolve(list.URI(got.index)), segment: true, encrypted: list.Encrypted, cmcd: cmcd})
	if err != nil {
		return got, err
	}
	s := record.Segment{
		Key:  media.Key{Title: l.revision, Rendition: got.rendition, Index: uint32(got.index)},
		Body: record.FingerprintOf(got.digest), Size: uint32(got.size), Millis: uint32(got.length.Milliseconds()),
		Asked: l.log.at(l.asked), Wait: record.TimeOf(time.Since(l.asked)), Cold: got.cold, Node: l.node.number,
	}
	if list.Encrypted {
		l.log.write(func(r *record.Record) { r.NoteEncrypted(l.revision) })
	}
	if got.unsaved && !got.stored && l.stage == starting {
		_ = l.fault(record.UnsavedStart, s.Key.String(), "after "+s.Wait.String())
	}
	if got.unsaved && got.lateBy > 0 {
		l.log.write(func(r *record.Record) {
			r.Late = append(r.Late, record.LateCommit{Reply: s, By: record.TimeOf(got.lateBy)})
		})
	}
	if got.unsaved {
		l.log.write(func(r *record.Record) { r.Unsaved = append(r.Unsaved, s) })
	} else if l.log.segment(s) && got.cold {
		l.watcher.probe(s.Key, l.node)
	}
	return got, nil
}
