package origin

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/offer/offertest"
	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/internal/storage/buffer"
	"github.com/wick-cluster/wick/internal/storage/copies"
)

// world is the rest of the cluster, as an origin sees it. It has the titles "film" and "other".
type world struct {
	queuedUntil   time.Time // until when the coordinator says that a job waits for a slot
	polled        wire.Cap
	startsAreSlow bool
	knowsStarts   bool // each request for an unsaved segment is known to be a start, though it does not say so
	cap           wire.Cap
	begun         []media.Key
	visitors      []demand.Visitor
	ticketKey     []byte
	viewers       []wire.ViewerID // of the requests in seen
	*Origin
	registry *prometheus.Registry

	encodeTime time.Duration
	encodeErr  error
	fetchTime  time.Duration
	lookUpTime time.Duration // if set, a segment that this node lacks turns out to be saved after this long
	noMajority bool
	trickles   bool            // a slow read makes progress all the time
	unsaved    *demand.Outcome // what a request for a cold segment gets, if set
	refusal    wire.Refusal
	rungsCut   int
	lite       bool
	remakes    bool          // this node rebuilds a start's segment itself
	down       member.ID     // a holder that can't be reached
	silence    time.Duration // how long it takes to fail
	onBarrier  func()
	onFetch    func()
	onAdmit    func()
	unvouched  error
	ring       signing.Keyring

	mu       sync.Mutex
	titles   map[media.TitleID]*media.Title
	records  map[media.Key]ledger.Record
	pruned   ledger.Record // of every unsaved segment
	seen     []demand.Hint
	orders   int
	rebuilds int

	remembered int
	ladders    fakeLadders
}

func newWorld(t testing.TB, adjust ...func(*Config)) *world {
	w := &world{
		registry:   prometheus.NewRegistry(),
		encodeTime: 300 * time.Millisecond,
		onBarrier:  func() {},
		onFetch:    func() {},
		onAdmit:    func() {},
		ring:       signing.Keyring{{ID: "0000000a", Secret: []byte("a")}},
		titles:     map[media.TitleID]*media.Title{},
		records:    map[media.Key]ledger.Record{},
	}
	w.addTitle("film")
	w.addTitle("other")
	cfg := Config{
		Ledger: w, Consensus: w, AwaitReadLease: w.present, Demand: w, Copies: w, Encoder: w, Ladders: &w.ladders, Access: Access{Public: true}.always(), Metrics: w.registry,
		Keys: func() (signing.Verifier, error) { return signing.Verifier{Keyring: w.ring}, nil },
		Log:  slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	for _, f := range adjust {
		f(&cfg)
	}
	w.Origin = New(cfg)
	return w
}

func (w *world) present(context.Context, time.Time) error {
	return w.unvouched
}

func segment(index uint32) media.Key {
	return media.Key{Title: "film", Rendition: media.R720, Index: index}
}

// bodyOf makes the segments of 1080p large enough for their memory to be reused.
func bodyOf(key media.Key) []byte {
	if key.Rendition == media.R1080 {
		return bytes.Repeat([]byte(key.String()), 50_000)
	}
	return bytes.Repeat([]byte(key.String()), 1000)
}

func (w *world) addTitle(id media.TitleID) {
	w.titles[id] = &media.Title{ID: id, Plan: media.StandInPlan(90*time.Minute, media.StandIn{})}
}

func (w *world) save(key media.Key, holder member.ID) ledger.Record {
	w.mu.Lock()
	defer w.mu.Unlock()
	body := bodyOf(key)
	w.records[key] = ledger.Record{Digest: media.Sum(body), Size: uint32(len(body)), Holders: []member.ID{holder}}
	return w.records[key]
}

func request(method, path string, header ...string) *http.Request {
	r := httptest.NewRequest(method, path, nil)
	for pair := range slices.Chunk(header, 2) {
		r.Header.Add(pair[0], pair[1])
	}
	return r
}

func (w *world) do(r *http.Request) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	w.ServeHTTP(reply, r)
	return reply
}

func (w *world) get(path string, header ...string) *httptest.ResponseRecorder {
	return w.do(request(http.MethodGet, path, header...))
}

func pause(ctx context.Context, d time.Duration) error {
	if d == 0 {
		return nil
	}
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *world) Title(id media.TitleID) (*media.Title, bool, error) {
	title, ok := w.titles[id]
	return title, ok, nil
}

func (w *world) Live(id media.TitleID) (*media.Title, bool, error) {
	if newest, found, _ := w.Newest(id); found && newest.Live != "" {
		return w.Title(newest.Live)
	}
	return w.Newest(id)
}

func (w *world) Newest(id media.TitleID) (*media.Title, bool, error) {
	if title, ok := w.titles[id.At(2)]; ok {
		return title, true, nil
	}
	return w.Title(id)
}

func (w *world) UnservedFor() time.Duration {
	if w.noMajority {
		return time.Since(time.Unix(0, 0))
	}
	return time.Second // a slow one
}

func (w *world) Record(key media.Key) (ledger.Record, bool, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	record, ok := w.records[key]
	return record, ok, nil
}

func (w *world) Pruned(media.Key) (ledger.Record, bool, error) {
	return w.pruned, w.pruned.Facts.Pruned, nil
}

func (w *world) Barrier(ctx context.Context) error {
	if w.noMajority {
		return pause(ctx, time.Hour)
	}
	w.onBarrier()
	return nil
}

func (w *world) Steer(_ context.Context, _ media.TitleID, present wire.Cap, _ time.Time) wire.Cap {
	w.polled = present
	return w.cap
}

func (w *world) PollEvery(*media.Title, wire.Cap) time.Duration { return wire.PollEvery }

func (w *world) HangUp(demand.Request) {}

func (w *world) WaitsForSlot(media.Key) bool { return time.Now().Before(w.queuedUntil) }

func (w *world) Opens(demand.Request) {}

func (w *world) Guess(_ *media.Plan, g wire.Guess) { w.begun = append(w.begun, g.Key) }

func (w *world) TicketKey() []byte { return w.ticketKey }

func (w *world) Admit(_ context.Context, _ *media.Title, v demand.Visitor) wire.Verdict {
	came := time.Now()
	w.onAdmit()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.visitors = append(w.visitors, v)
	return wire.Verdict{Refusal: w.refusal, Rungs: len(media.Ladder) - w.rungsCut, Lite: w.lite, Delayed: time.Since(came) > time.Second}
}

func (w *world) Seen(r demand.Request) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seen = append(w.seen, r.Hint)
	w.viewers = append(w.viewers, r.Viewer)
	return r.Hint.Startup
}

func (w *world) Await(ctx context.Context, r demand.Request) (demand.Outcome, error) {
	if w.startsAreSlow && !r.Hint.Skips {
		time.Sleep(demand.RefuseAfter - time.Since(r.Arrived))
		return demand.Outcome{}, demand.ErrEncoding
	}
	if w.unsaved != nil {
		return *w.unsaved, pause(ctx, demand.UnsavedAfter)
	}
	if w.lookUpTime > 0 {
		return demand.Outcome{Record: w.save(r.Key, 1), Start: r.Hint.Startup}, pause(ctx, w.lookUpTime)
	}
	outcome, err := w.encode(ctx, r, &w.orders)
	outcome.Start = r.Hint.Startup || w.knowsStarts
	outcome.Begins = outcome.Start
	return outcome, err
}

func (w *world) Rebuild(ctx context.Context, r demand.Request, _ ledger.Record, p media.Priority) (demand.Outcome, error) {
	if w.remakes && p == media.Start {
		return demand.Outcome{Bytes: bodyOf(r.Key)}, pause(ctx, w.encodeTime)
	}
	return w.encode(ctx, r, &w.rebuilds)
}

func (w *world) encode(ctx context.Context, r demand.Request, count *int) (demand.Outcome, error) {
	w.mu.Lock()
	*count++
	w.mu.Unlock()
	if w.noMajority {
		if err := pause(ctx, demand.RefuseAfter-time.Since(r.Arrived)); err != nil {
			return demand.Outcome{}, err
		}
		return demand.Outcome{}, demand.ErrNoMajority
	}
	if err := pause(ctx, w.encodeTime); err != nil {
		return demand.Outcome{}, err
	}
	if w.encodeErr != nil {
		return demand.Outcome{}, w.encodeErr
	}
	return demand.Outcome{Record: w.save(r.Key, 9), Timing: wire.Timing{Encode: w.encodeTime, Commit: 1250 * time.Microsecond}}, nil
}

// stuckAfter is how long holders may be silent before a read says so.
const stuckAfter = 120 * time.Millisecond

func (w *world) Read(ctx context.Context, key media.Key, record ledger.Record, stuck func()) (*buffer.Buffer, error) {
	w.onFetch()
	wait := w.fetchTime
	if record.Holders[0] == w.down {
		wait += w.silence
	}
	if wait > stuckAfter && !w.trickles {
		_ = pause(ctx, stuckAfter)
		stuck()
		wait -= stuckAfter
	}
	if err := pause(ctx, wait); err != nil {
		return nil, err
	}
	if record.Holders[0] == w.down {
		return nil, copies.ErrUnreachable
	}
	body := bodyOf(key)
	reused := buffer.New(len(body))
	copy(reused.Bytes(), body)
	return reused, nil
}

func (w *world) Remember(media.Key, ledger.Record, *buffer.Buffer) { w.remembered++ }

func (*world) Variant(plan *media.Plan, r media.Rendition) (media.Variant, error) {
	return offertest.Encoder{}.Variant(plan, r)
}

func (*world) Init(_ *media.Plan, r media.Rendition) ([]byte, error) {
	return []byte("init " + r.String()), nil
}
