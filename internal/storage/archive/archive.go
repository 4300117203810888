// Package archive keeps segments in a bucket, and knows which of a node's copies have been idle longest.
//
// Each cluster writes to a folder of its own under the operator's location, so two clusters can share
// one. The ledger lists every folder that the cluster has used, and any node reads from all of them.
// An object is named like a copy on a disk, by its hash, and is deleted only with its title.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	maxRecalls = 256

	// The bucket is tried this often while it fails, and every soundProbes times as long while it works.
	probeEvery  = 500 * time.Millisecond
	soundProbes = 60
	probes      = ".probes/" // no title's id starts with a dot
)

var (
	errDeleted    = errors.New("the title was deleted")
	errNoLocation = errors.New("the node has no archive")
	probe         = []byte("wick\n")
)

// Ledger is what an archive reads of this node's replica.
type Ledger interface {
	Archives() []ledger.Archive
	Deleted(media.TitleID) bool
	Title(media.TitleID) (*media.Title, bool, error)
}

// Config describes one node's use of the archive.
type Config struct {
	// Location gives the operator's s3://BUCKET/PREFIX, which may change at any time. Without one the node evicts
	// nothing, and still reads.
	Location func() string
	// Mark tells the cluster's folders from all others.
	Mark string
	// History may be asked once the node has caught up.
	History func() member.History
	Connect func() (*minio.Client, error)

	Ledger  Ledger
	Store   *disk.Store
	Net     *peer.Network
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Archive is safe for concurrent use.
type Archive struct {
	cfg     Config
	log     *slog.Logger
	client  func() (*minio.Client, error)
	fault   atomic.Pointer[string]
	unread  atomic.Pointer[failedRead] // the last, in an earlier folder
	uploads *uploads
	recalls chan disk.Copy

	loadedUses func() *uses
	arrivals   arrivals
	uploader   atomic.Pointer[Uploader]

	conditions conditions

	written, read prometheus.Counter
}

// Check finds what is wrong with a location or with this process's keys, without connecting.
func Check(location string) error {
	if _, _, err := bucket.Parse(location); err != nil {
		return err
	}
	_, err := bucket.FromEnvironment()
	return err
}

// untilConnected keeps the first client, but no failure: a file of keys may be written after the node has started.
func untilConnected(connect func() (*minio.Client, error)) func() (*minio.Client, error) {
	var mu sync.Mutex
	var client *minio.Client
	return func() (_ *minio.Client, err error) {
		mu.Lock()
		defer mu.Unlock()
		if client == nil {
			client, err = connect()
		}
		return client, err
	}
}

// New starts to answer other nodes.
func New(cfg Config) *Archive {
	auto := promauto.With(cfg.Metrics)
	moved := auto.NewCounterVec(prometheus.CounterOpts{
		Name: "wick_archive_bytes_total", Help: "Bytes of segments written to the archive, and read from it.",
	}, []string{"direction"})
	a := &Archive{
		cfg: cfg, log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), client: untilConnected(cfg.Connect), uploads: loadUploads(cfg.Store),
		conditions: conditions{turn: make(chan struct{}, 1)},
		recalls:    make(chan disk.Copy, maxRecalls), written: moved.WithLabelValues("written"), read: moved.WithLabelValues("read"),
	}
	a.loadedUses = sync.OnceValue(func() *uses { return loadUses(cfg.Store) })
	a.uses() // the note is read now, and not for the first viewer
	flag := func(name, help string, is func() bool) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return map[bool]float64{true: 1}[is()] })
	}
	flag("wick_archive_writable", "1 while this node can write to the archive.", a.Writable)
	flag("wick_archive_fault", "1 while the archive fails for this node.", func() bool { return a.fault.Load() != nil })
	peer.HandleCall(cfg.Net, idlePath, a.serveIdle)
	peer.HandleCall(cfg.Net, uploadPath, a.serveUpload)
	return a
}

// location ends in a slash, or is empty.
func (a *Archive) location() string {
	if a.cfg.Location == nil {
		return ""
	}
	if given := a.cfg.Location(); given != "" {
		return strings.TrimRight(given, "/") + "/"
	}
	return ""
}

// stem begins the folder of each of this cluster's histories, or is empty.
func (a *Archive) stem() string {
	if location := a.location(); location != "" {
		return location + a.cfg.Mark + "-"
	}
	return ""
}

// Folder is where this node writes, or empty.
func (a *Archive) Folder() string {
	stem := a.stem()
	if stem == "" {
		return ""
	}
	return stem + a.cfg.History().String() + "/"
}

// Owns reports whether some history of this cluster made a folder, in the location that the operator gave this node.
func (a *Archive) Owns(folder string) bool {
	stem := a.stem()
	name, ok := strings.CutPrefix(folder, stem)
	return ok && stem != "" && strings.Count(name, "/") == 1
}

// InUse reports whether some node may write to a folder, in whichever location.
func (a *Archive) InUse(folder string) bool {
	return strings.HasSuffix(folder, "-"+a.cfg.History().String()+"/")
}

// Unlisted stands for this node's location while the ledger lacks its folder, or else is nil. Until
// then nobody has looked there for what a lost ledger left.
func (a *Archive) Unlisted() *ledger.Archive {
	if a.location() == "" || slices.Contains(a.folders(), a.Folder()) {
		return nil
	}
	_, fault := a.State()
	return &ledger.Archive{Folder: a.location(), Left: ledger.Remains{Reason: fault}}
}

// State says whether this node evicts, and why the archive fails if it does.
func (a *Archive) State() (evicts bool, fault string) {
	if f := a.fault.Load(); f != nil {
		fault = *f
	}
	return a.location() != "", fault
}

// Reach is State, as a record needs it.
func (a *Archive) Reach() saved.ArchiveState {
	evicts, fault := a.State()
	return saved.ArchiveState{IsWritten: evicts, Fails: fault != ""}
}

// Writable reports whether the bucket seems to work, and every node can learn of this node's folder.
func (a *Archive) Writable() bool {
	return a.location() != "" && a.fault.Load() == nil && slices.Contains(a.folders(), a.Folder())
}

// folders puts this node's own first.
func (a *Archive) folders() (folders []string) {
	for _, listed := range a.cfg.Ledger.Archives() {
		if listed.Folder == a.Folder() {
			folders = slices.Insert(folders, 0, listed.Folder)
		} else {
			folders = append(folders, listed.Folder)
		}
	}
	return folders
}

// Get gives a segment's bytes, checked against its hash, and calls hear, if that is set, as they arrive.
func (a *Archive) Get(ctx context.Context, c disk.Copy, size uint32, hear func()) ([]byte, error) {
	return a.getFrom(ctx, a.folders(), c, size, hear)
}

// ownFolders leaves out the borrowed ones, whose owners may erase them.
func (a *Archive) ownFolders() []string {
	listed := a.cfg.Ledger.Archives()
	return slices.DeleteFunc(a.folders(), func(folder string) bool {
		return !slices.ContainsFunc(listed, func(l ledger.Archive) bool { return l.Folder == folder && l.Cleared != ledger.Borrowed })
	})
}

// Confirm returns nil if a copy may be given up: one of this cluster's own folders has just returned
// the segment with the right hash.
func (a *Archive) Confirm(ctx context.Context, c disk.Copy, size uint32) error {
	_, err := a.getFrom(ctx, a.ownFolders(), c, size, nil)
	return err
}

// Lists is Confirm by the object's size alone, which moves no bytes.
func (a *Archive) Lists(ctx context.Context, c disk.Copy, size uint32) bool {
	return slices.ContainsFunc(a.ownFolders(), func(folder string) bool { return a.has(ctx, objectOf(folder, c), size) })
}

// Lost reports whether a read failed because every folder answered that it has no sound object.
func Lost(err error) bool { return errors.Is(err, disk.ErrMissing) || errors.Is(err, disk.ErrCorrupt) }

func (a *Archive) getFrom(ctx context.Context, folders []string, c disk.Copy, size uint32, hear func()) ([]byte, error) {
	var failure error
	var unread *failedRead
	for _, folder := range folders {
		body, err := a.download(ctx, objectOf(folder, c), c.Digest, int(size), hear)
		if err == nil || Lost(err) {
			a.answered(folder)
		} else if ctx.Err() == nil && folder != a.Folder() { // which Probe watches
			unread = &failedRead{folder, err, time.Now()}
		}
		if err == nil {
			a.read.Add(float64(size))
			return body, nil
		}
		if Lost(failure) && bucket.IsGone(err) { // it was removed, since the endpoint works
			continue
		}
		mayStillExist := Lost(failure) && !Lost(err) // a folder that fails may still have it
		if failure == nil || mayStillExist {
			failure = err
		}
	}
	if unread != nil {
		a.unread.Store(unread)
	}
	return nil, fmt.Errorf("read %s from the archive: %w", c.Key, cmp.Or(failure, disk.ErrMissing))
}

// Put returns nil once the bucket has given the segment back with the right hash.
func (a *Archive) Put(ctx context.Context, c disk.Copy, body []byte) error {
	return a.put(ctx, c, upload{body: body})
}

// put fills in the rest of an upload.
func (a *Archive) put(ctx context.Context, c disk.Copy, u upload) (err error) {
	if err := a.uploads.gate.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.uploads.gate.Release(1)
	if a.cfg.Ledger.Deleted(c.Key.Title) {
		return errDeleted
	}
	folder := a.Folder()
	if !slices.Contains(a.folders(), folder) { // the location has just changed, and no other node would look there yet
		return errNoFolder
	}
	u.digest, u.metadata = c.Digest, map[string]string{}
	if title, known, _ := a.cfg.Ledger.Title(c.Key.Title); known && !c.Key.Title.Hashed() { // or only a record would lead to the object
		u.metadata[labelField] = string(ledger.LabelOf(title.Plan))
	}
	u.fenced, err = a.honoursConditions(ctx)
	if err == nil && !u.fenced {
		end := a.beginUpload(c.Key.Title)
		if u.isSpare { // there is one for every save, so Probe writes their ends down, many at a time
			end = func() { a.uploads.count(c.Key.Title, -1) }
		}
		defer end()
		u.unanswered = func() { a.uploads.gotNoAnswer(c.Key.Title) }
	}
	if err == nil {
		_, err = a.upload(ctx, objectOf(folder, c), u)
	}
	if errors.Is(err, errThere) {
		return nil
	}
	if err != nil {
		a.report(ctx, err)
		return fmt.Errorf("archive %s: %w", c.Key, err)
	}
	a.written.Add(float64(len(u.body)))
	return nil
}

// Recall asks for a segment to be brought back to the nodes. If too many wait, its next viewer asks again.
func (a *Archive) Recall(c disk.Copy) {
	select {
	case a.recalls <- c:
	default:
	}
}

// Recalls gives the segments that were passed to Recall.
func (a *Archive) Recalls() <-chan disk.Copy { return a.recalls }

// Probe keeps State true until ctx ends, so that a wrong key shows long before the disks are full. It also
// takes the uploads that have ended out of the note.
func (a *Archive) Probe(ctx context.Context) {
	tick := time.NewTicker(probeEvery)
	defer tick.Stop()
	defer a.noteUploads()
	for n := 0; ; {
		a.noteUploads()
		switch {
		case len(a.folders()) == 0:
			if a.location() == "" { // a mistyped one may have been taken back
				a.report(ctx, nil)
			}
		case a.location() == "":
			_, err := a.client()
			a.report(ctx, err)
		case slices.Contains(a.folders(), a.Folder()):
			n++
			if n%soundProbes == 1 || a.fault.Load() != nil {
				_ = a.Try(ctx) // which reports a fault
			}
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
	}
}

// Try writes to this node's folder and reads that back.
func (a *Archive) Try(ctx context.Context) error {
	if a.location() == "" {
		return errNoLocation
	}
	_, err := a.probeIn(ctx, a.Folder())
	a.report(ctx, err)
	return err
}

// probeIn writes an object to a folder and reads it back. It gives the object's version, if the bucket named one.
func (a *Archive) probeIn(ctx context.Context, folder string) (version string, err error) {
	location := folder + probes + a.cfg.Net.Self().String()
	version, err = a.upload(ctx, location, upload{body: probe, digest: media.Sum(probe), unanswered: func() {}})
	if object, _ := a.objectAt(location); version != "" { // or the versions would pile up
		ctx, cancel := context.WithTimeout(ctx, leastTimeout)
		defer cancel()
		object.remove(ctx, version)
	}
	return version, err
}

func (a *Archive) report(ctx context.Context, err error) {
	switch {
	case ctx.Err() != nil:
	case err != nil:
		if a.fault.Swap(new(err.Error())) == nil {
			a.log.Error("the archive fails, so nothing is uploaded or evicted", "error", err)
		}
	case a.fault.Swap(nil) != nil:
		a.log.Info("the archive works again")
	}
}
