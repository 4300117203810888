// Package traffic counts what each node sends to viewers and reads from sources, and when each title was last played.
//
// A node keeps its own counts, in a note on its disk, and the cluster's are added up when an operator looks. Nothing
// goes through the log, so a node that loses its folder loses its share of the history.
package traffic

import (
	"context"
	"hash/fnv"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// KeptHours is how far back the hourly counts go.
	KeptHours = 62 * 24

	// The present rates are those of the last recentSteps whole steps.
	step        = 5 * time.Second
	recentSteps = 12

	note      = "traffic.1"
	saveEvery = 5 * time.Minute // which is what a crash loses of the counts
	// playsNote has the plays since then, so that a crash makes no title seem idle. It is written at the next step, and
	// takes a title's plays once in playsApart, which is the shortest idleness that an operator can ask about.
	playsNote  = "plays.1"
	playsApart = time.Minute
)

// Counts are those of some period.
type Counts struct {
	Sent uint64 `cbor:"1,keyasint,omitempty"` // bytes, to viewers
	Read uint64 `cbor:"2,keyasint,omitempty"` // bytes, from sources
	// Video is the length of the video that was sent. A viewer takes a second of it each second, whichever nodes
	// it asks, so this adds up across nodes as a count of their connections would not.
	Video time.Duration `cbor:"3,keyasint,omitempty"`
}

// Plus adds two periods, or two nodes.
func (c Counts) Plus(other Counts) Counts {
	return Counts{c.Sent + other.Sent, c.Read + other.Read, c.Video + other.Video}
}

// periods has counts by the number of their hour or step since 1970.
type periods map[int64]Counts

func numberOf(t time.Time, length time.Duration) int64 { return t.Unix() / int64(length/time.Second) }

func (p periods) dropBefore(first int64) {
	maps.DeleteFunc(p, func(number int64, _ Counts) bool { return number < first })
}

// titleHash stands for a title's quick ladder, or its prepared ones. Two with one hash would only share their last play.
type titleHash uint64

func hashOf(id media.TitleID, isPrepared bool) titleHash {
	h := fnv.New64a()
	h.Write([]byte(id.Base()))
	if isPrepared {
		h.Write([]byte{0})
	}
	return titleHash(h.Sum64())
}

// history is what the note holds.
type history struct {
	Hours  periods              `cbor:"1,keyasint"`
	Played map[titleHash]uint32 `cbor:"2,keyasint"` // Unix seconds
}

// Notes is where a node keeps its history.
type Notes interface {
	ReadNote(name string) ([]byte, error)
	WriteNote(name string, data []byte) error
	Stalled() bool
}

// Config describes one node's meter.
type Config struct {
	Net   *peer.Network
	Notes Notes
	// Answers reports whether a member is worth asking: it is up, and runs a release that has a meter.
	Answers func(member.ID) bool
	// SourceBytes gives all that the process has read from sources.
	SourceBytes func() uint64
	Log         *slog.Logger
	Metrics     prometheus.Registerer
}

// Meter is safe for concurrent use.
type Meter struct {
	cfg         Config
	sent, video prometheus.Counter

	mu sync.Mutex
	history
	steps   periods
	unsaved bool
	// latest is what playsNote is to hold.
	latest    map[titleHash]uint32
	hasLatest bool // that the disk lacks
}

// New reads the node's history, and begins to answer other nodes.
func New(cfg Config) *Meter {
	auto := promauto.With(cfg.Metrics)
	m := &Meter{
		cfg: cfg, steps: periods{}, latest: map[titleHash]uint32{},
		sent: auto.NewCounter(prometheus.CounterOpts{
			Name: "wick_origin_sent_bytes_total", Help: "Bytes of the replies to viewers and CDNs. A reply that is cut off counts whole.",
		}),
		video: auto.NewCounter(prometheus.CounterOpts{
			Name: "wick_origin_video_seconds_total", Help: "Seconds of video sent. Its rate is the number of viewers, but for those that a CDN serves.",
		}),
	}
	data, err := cfg.Notes.ReadNote(note)
	if err != nil || codec.Unmarshal(data, &m.history) != nil || m.Hours == nil || m.Played == nil {
		m.history = history{Hours: periods{}, Played: map[titleHash]uint32{}} // it can begin again
	}
	var latest map[titleHash]uint32
	if data, err := cfg.Notes.ReadNote(playsNote); err == nil && codec.Unmarshal(data, &latest) == nil {
		for title, at := range latest {
			if at > m.Played[title] {
				m.Played[title], m.latest[title], m.unsaved = at, at, true
			}
		}
	}
	m.serveToPeers()
	return m
}

// Sent counts a reply. Its video is zero unless it is a segment of that.
func (m *Meter) Sent(id media.TitleID, bytes int, video time.Duration, isPrepared bool) {
	m.sent.Add(float64(bytes))
	m.video.Add(video.Seconds())
	now, title := time.Now(), hashOf(id, isPrepared)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.add(now, Counts{Sent: uint64(bytes), Video: video})
	if video > 0 {
		m.Played[title] = uint32(now.Unix())
		if now.Sub(timeOf(m.latest[title])) >= playsApart {
			m.latest[title], m.hasLatest = m.Played[title], true
		}
	}
}

func (m *Meter) add(now time.Time, c Counts) {
	hour, present := numberOf(now, time.Hour), numberOf(now, step)
	m.Hours[hour], m.steps[present] = m.Hours[hour].Plus(c), m.steps[present].Plus(c)
	m.unsaved = true
}

// Run counts what is read from sources, and saves the history now and then, and when ctx ends.
func (m *Meter) Run(ctx context.Context) {
	counted, saved := m.cfg.SourceBytes(), time.Now()
	for running := true; running; {
		running = sleep.For(ctx, step)
		now, read := time.Now(), m.cfg.SourceBytes()
		m.mu.Lock()
		if read > counted {
			m.add(now, Counts{Read: read - counted})
		}
		m.steps.dropBefore(numberOf(now, step) - recentSteps)
		m.mu.Unlock()
		counted = read
		if !running || now.Sub(saved) >= saveEvery {
			m.save()
			saved = now
		}
		m.saveLatest()
	}
}

func (m *Meter) save() {
	m.mu.Lock()
	if !m.unsaved || m.cfg.Notes.Stalled() {
		m.mu.Unlock()
		return
	}
	m.Hours.dropBefore(numberOf(time.Now(), time.Hour) - KeptHours)
	copied := history{maps.Clone(m.Hours), maps.Clone(m.Played)} // so that no viewer waits for the encoding
	m.unsaved = false
	m.mu.Unlock()
	data, err := cbor.Marshal(copied)
	if err == nil {
		err = m.cfg.Notes.WriteNote(note, data)
	}
	if err != nil {
		m.cfg.Log.Warn("could not write down the node's traffic", "error", err)
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.latest, func(title titleHash, at uint32) bool { return at <= copied.Played[title] })
}

// saveLatest leaves it to save to report a disk that fails.
func (m *Meter) saveLatest() {
	m.mu.Lock()
	if !m.hasLatest || m.cfg.Notes.Stalled() {
		m.mu.Unlock()
		return
	}
	latest := maps.Clone(m.latest)
	m.hasLatest = false
	m.mu.Unlock()
	data, _ := cbor.Marshal(latest) // it is plain data
	_ = m.cfg.Notes.WriteNote(playsNote, data)
}
