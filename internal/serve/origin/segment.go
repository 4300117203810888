package origin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/hls"
)

// delivery is the state of one request for a segment.
type delivery struct {
	*exchange
	key  media.Key
	hint demand.Hint

	record   ledger.Record
	warm     bool          // saved before the request arrived
	starts   bool          // the request may begin playback
	begins   bool          // and is known to
	unsaved  bool          // no ledger has the record
	made     []byte        // the unsaved bytes, if this node has made them
	lateBy   time.Duration // see demand.Outcome
	making   wire.Timing
	fetching time.Duration
	resumed  func() // of a reply that fetches again: called when it has room
}

// serveSegment waits for a segment and sends it. The wait may be long, so it checks again afterwards that the title
// still plays.
func (x *exchange) serveSegment(key media.Key) error {
	if key.Index >= x.title.Plan.Segments() {
		return errNoSegment // a plan never changes, so this needs no barrier
	}
	if err := x.checkOnlySaved(key); err != nil {
		return err
	}
	ctx, cancel := x.holdFor(key)
	defer cancel()

	d := delivery{exchange: x, key: key, hint: readHint(x.r)}
	d.hint.Skips = x.skipsRefused()
	d.hint.Probe = x.r.Method == http.MethodHead || x.ranksLast()
	attempt := x.starts.begin(x.cfg.Limits.viewer(x.r), key, time.Now())
	content, release, err := d.obtain(ctx)
	d.logSegment()
	if !errors.Is(err, errHandedBack) {
		x.starts.end(attempt, d.starts, d.warm, err == nil)
	}
	if err == nil {
		defer release()
	} else if refusalFor(err) == errFailed { // the coordinator may know of a deletion that this node does not
		briefly, cancel := context.WithTimeout(ctx, lastLook/2)
		_ = x.cfg.Consensus.Barrier(briefly)
		cancel()
		if failed, ok := errors.AsType[*demand.FailedError](err); ok && failed.Reason == wire.TitleDeleted {
			err = ErrCatchingUp // unless this node has heard of the deletion by now
		}
	}
	mustAnswerNow := err != nil || d.starts
	if denied := x.permitAgain(mustAnswerNow); denied != nil {
		return denied
	}
	if err != nil && refusalFor(err) == errFailed {
		if corrected := x.correctedSegment(key); corrected != "" {
			x.redirect(corrected)
			return nil
		}
	}
	if err != nil {
		return err
	}

	if d.starts {
		x.guessSecondSegment(key)
	}
	x.unshared.note(x.r, key, x.ticket.Viewer)
	total := time.Since(x.arrived)
	x.metrics.segments[d.warm].Observe(total.Seconds())
	f, err := x.segmentFile(d.record.Digest, content)
	if err != nil {
		return err
	}
	d.describe(x.w.Header(), total)
	if d.unsaved {
		d.markUnsaved(x.w.Header(), &f)
	}
	x.send(f)
	if x.ticket.Viewer != 0 && x.r.Context().Err() != nil && !x.isHandedOver() {
		x.cfg.Demand.HangUp(d.request())
	}
	return nil
}

// obtain waits until the segment may be served and its checked bytes are in hand.
func (d *delivery) obtain(ctx context.Context) (b body, release func(), err error) {
	ctx, done := d.orHandBack(ctx)
	defer done()
	if err := d.awaitSaved(ctx); err != nil {
		return body{}, nil, cmp.Or(context.Cause(ctx), err)
	}
	ctx, fetched := d.inTimeForStart(ctx)
	defer fetched()
	began := time.Now()
	p, err := d.fetchLatest(ctx)
	d.fetching = time.Since(began)
	if err != nil {
		return body{}, nil, cmp.Or(context.Cause(ctx), err)
	}
	b.payload = d.payloadOf(p)
	return b, b.payload.close, nil
}

func (d *delivery) request() demand.Request {
	return demand.Request{Title: d.title, Key: d.key, Hint: d.hint, Arrived: d.arrived, Viewer: d.ticket.Viewer, Admitted: d.ticket.Issued, Delayed: d.ticket.Delayed}
}

// awaitSaved finds the segment's record, and waits for one if there is none.
func (d *delivery) awaitSaved(ctx context.Context) (err error) {
	d.record, d.warm, err = d.cfg.Ledger.Record(d.key)
	if err != nil {
		return err
	}
	if d.warm {
		d.starts = d.cfg.Demand.Seen(d.request())
		d.begins = d.starts && d.hint.DeclaresStart()
		d.lookAhead()
		return nil
	}
	d.countWholeWait()
	outcome, err := d.order(ctx, func() (demand.Outcome, error) { return d.cfg.Demand.Await(ctx, d.request()) })
	d.record, d.making, d.warm, d.starts = outcome.Record, outcome.Timing, outcome.Warm, outcome.Start
	d.begins, d.unsaved, d.made, d.lateBy = outcome.Begins, outcome.Unsaved, outcome.Bytes, outcome.LateBy
	return err
}

// order asks the coordinator for an encode, within the viewer's allowance, and waits for its record.
func (d *delivery) order(ctx context.Context, ask func() (demand.Outcome, error)) (demand.Outcome, error) {
	d.metrics.waiting.Inc()
	defer d.metrics.waiting.Dec()
	began := time.Now()
	done, err := d.allowance.spend(ctx, d.cfg.Limits.viewer(d.r), d.key)
	if err != nil {
		return demand.Outcome{}, err
	}
	defer done()
	delayed := time.Since(began)
	outcome, err := ask()
	outcome.Timing.Queue += delayed
	return outcome, err
}

// describe adds the headers that only a segment has.
func (d *delivery) describe(h http.Header, total time.Duration) {
	h["X-Wick-Start"] = []string{temperature(d.warm)}
	if next := (hls.File{Kind: d.file.Kind, Key: d.key.At(d.key.Index + 1)}); d.title.Plan.Has(next.Key) {
		h["Link"] = []string{"<" + next.Name() + `>; rel="next"`}
	}

	timing := make([]byte, 0, 128)
	if !d.warm || d.making.Encode > 0 {
		timing = appendTiming(timing, "queue", d.making.Queue)
		timing = appendTiming(timing, "encode", d.making.Encode)
		timing = appendTiming(timing, "copy", d.making.Copy)
		timing = appendTiming(timing, "commit", d.making.Commit)
	}
	timing = appendTiming(timing, "fetch", d.fetching)
	h["Server-Timing"] = []string{string(appendTiming(timing, "total", total))}
}

func appendTiming(out []byte, name string, d time.Duration) []byte {
	if len(out) > 0 {
		out = append(out, ", "...)
	}
	tenths := int64(max(0, d) / (time.Millisecond / 10))
	out = strconv.AppendInt(append(append(out, name...), ";dur="...), tenths/10, 10)
	return append(out, '.', byte('0'+tenths%10))
}

func temperature(warm bool) string {
	if warm {
		return "warm"
	}
	return "cold"
}
