package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// A bucket may store an upload after its sender has given up, or has died. Where no fence stops that (fence.go),
// a deletion has to wait. So a title is noted on the disk before such an upload of it begins, and stays there until
// the upload has been answered, or lateUpload has passed.

const (
	uploadsNote = "uploads.1" // one title a line
	// lateUpload is how long a bucket may take to store an upload that its sender has given up. S3 accepts no
	// request 15 minutes after it was signed, and one that it has accepted gets a minute more.
	lateUpload = 16 * time.Minute
	// wholeGate is more uploads than can ever run at once.
	wholeGate = 1 << 30
)

// uploads knows the titles of which the bucket may yet store something from this node.
type uploads struct {
	store *disk.Store
	gate  *semaphore.Weighted // of which each upload takes one

	mu         sync.Mutex
	running    map[media.TitleID]int
	unanswered map[media.TitleID]time.Time // when an upload last ended with no answer

	writing sync.Mutex // held while the note is written, and taken before mu
	noted   []media.TitleID
	asks    atomic.Uint64 // calls of note
	met     uint64        // those that came before the last write began
}

// loadUploads takes whatever the last process left for unanswered just now, which needs no clock to be right.
func loadUploads(store *disk.Store) *uploads {
	u := &uploads{store: store, gate: semaphore.NewWeighted(wholeGate), running: map[media.TitleID]int{}, unanswered: map[media.TitleID]time.Time{}}
	if store != nil {
		data, _ := store.ReadNote(uploadsNote) // a disk that fails is not found clear of any title
		for id := range strings.Lines(string(data)) {
			u.unanswered[media.TitleID(strings.TrimSuffix(id, "\n"))] = time.Now()
		}
		u.noted = u.open()
	}
	return u
}

func (u *uploads) count(id media.TitleID, by int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.running[id] += by
	if u.running[id] == 0 {
		delete(u.running, id)
	}
}

func (u *uploads) gotNoAnswer(id media.TitleID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.unanswered[id] = time.Now()
}

// open lists the titles, in order.
func (u *uploads) open() []media.TitleID {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.unanswered, func(_ media.TitleID, at time.Time) bool { return time.Since(at) > lateUpload })
	ids := slices.AppendSeq(slices.Collect(maps.Keys(u.running)), maps.Keys(u.unanswered))
	slices.Sort(ids)
	return slices.Compact(ids)
}

// note brings the disk up to date. Uploads that wait here together share one sync.
func (u *uploads) note() error {
	ask := u.asks.Add(1)
	u.writing.Lock()
	defer u.writing.Unlock()
	asks, open := u.asks.Load(), u.open()
	if ask <= u.met || slices.Equal(open, u.noted) {
		return nil
	}
	var text []byte
	for _, id := range open {
		text = fmt.Appendln(text, id)
	}
	if err := u.store.WriteNote(uploadsNote, text); err != nil {
		return err
	}
	u.noted, u.met = open, asks
	return nil
}

// noteUploads does without a disk that takes no note, since an upload may be what frees it.
func (a *Archive) noteUploads() {
	if a.cfg.Store.Stalled() {
		return
	}
	if err := a.uploads.note(); err != nil {
		a.log.Warn("could not note on this disk which uploads are under way", "error", err)
	}
}

// beginUpload counts an upload of a title until end is called.
func (a *Archive) beginUpload(id media.TitleID) (end func()) {
	a.uploads.count(id, 1)
	a.noteUploads()
	return func() {
		a.uploads.count(id, -1)
		a.noteUploads()
	}
}

// AwaitUploads returns nil once this node can add nothing more of a title that it knows to be deleted.
// It fails while the bucket may yet store an upload that it did not answer.
func (a *Archive) AwaitUploads() error {
	_ = a.uploads.gate.Acquire(context.Background(), wholeGate) // each upload has a timeout
	defer a.uploads.gate.Release(wholeGate)
	a.noteUploads() // or each later start would wait again
	for _, id := range a.uploads.open() {
		if a.cfg.Ledger.Deleted(id) {
			return fmt.Errorf("the bucket did not answer an upload of %s, and may still store it", id)
		}
	}
	return nil
}
