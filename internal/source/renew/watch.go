package renew

import (
	"errors"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// hungAfter is far longer than a part takes that a viewer waits for.
const hungAfter = 10 * time.Second

// Watch gives an encoder whose failures are followed up.
func (r *Renewer) Watch(e encode.Encoder) encode.Encoder { return watched{e, r} }

type watched struct {
	encode.Encoder
	r *Renewer
}

func (w watched) Prepare(p encode.Part, done func([]byte, error)) encode.Task {
	if p.Plan.Source == nil {
		return w.Encoder.Prepare(p, done)
	}
	// A prepared form's encoder may fail by itself, and its title still play. So the quick form is what is tried again.
	quick := p.Key
	quick.Rendition = quick.Rendition.Quick()
	task := w.Encoder.Prepare(p, func(output []byte, err error) {
		switch {
		case err == nil:
		case quick != p.Key:
			w.r.failing.add(retry{Title: quick.Title, Segment: &quick})
		default:
			w.r.failed(p.Key.Title, &p.Key, err)
		}
		done(output, err)
	})
	return &watchedTask{Task: task, r: w.r, key: quick}
}

// Join holds a lost segment to its hash, if its source could not be held to a digest.
func (w watched) Join(plan *media.Plan, key media.Key, parts [][]byte) ([]byte, error) {
	body, err := w.Encoder.Join(plan, key, parts)
	if err != nil || !plan.Undigested() {
		return body, err
	}
	record, recorded, err := w.r.cfg.Ledger.Record(key)
	if recorded && record.Digest != media.Sum(body) {
		err = notReproduced(key)
		w.r.failed(key.Title, &key, err)
	}
	if err != nil {
		return nil, err
	}
	return body, nil
}

// failed breaks a title at once for a fault in its source's bytes, and has any other failure timed.
func (r *Renewer) failed(id media.TitleID, segment *media.Key, err error) {
	if liesInBytes(err) {
		offer(r.faults, Fault{Title: id, Reason: r.reasonOf(id, err), Segment: segment})
		return
	}
	r.failing.add(retry{Title: id, Segment: segment})
}

// liesInBytes reports whether a file was read, and found to be changed or undecodable.
func liesInBytes(err error) bool { return errors.Is(err, encode.ErrSource) && !source.Gone(err) }

// Unread says that this node may be unable to read a track's source.
func (r *Renewer) Unread(id media.TitleID) { r.failing.add(retry{Title: id}) }

// watchedTask notices work that never fails because its viewers give up first.
type watchedTask struct {
	encode.Task
	r   *Renewer
	key media.Key

	mu      sync.Mutex
	running time.Time // since when it has run for a viewer, or zero
}

func (t *watchedTask) SetPace(pace encode.Pace) {
	t.Task.SetPace(pace)
	t.mu.Lock()
	defer t.mu.Unlock()
	if pace.Width == 0 || pace.Priority.Background() {
		t.running = time.Time{}
	} else if t.running.IsZero() {
		t.running = time.Now()
	}
}

func (t *watchedTask) Cancel() {
	progress, ran := t.Progress(), t.ranFor()
	t.Task.Cancel()
	switch {
	case progress.Waiting:
		t.r.Unread(t.key.Title)
	case ran >= hungAfter: // work that keeps a core busy may only be dear, and can be tried in idle time
		t.r.failing.add(retry{Title: t.key.Title, Segment: &t.key, Hung: progress.Work < ran/10})
	}
}

func (t *watchedTask) ranFor() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.running.IsZero() {
		return 0
	}
	return time.Since(t.running)
}
