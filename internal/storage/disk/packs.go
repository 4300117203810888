package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/wick-cluster/wick/internal/media"
)

const (
	// maxPacked is the largest body that goes in a pack. Subtitles lie below it, and so does the
	// video of an emulated fleet. Sound would gain little, and every start would have to read it.
	maxPacked = 16 << 10
	packSize  = 8 << 20
	// packedLimit bounds the index in memory, and what is read after a start.
	packedLimit = 1 << 30
	packSuffix  = ".pack"
	// A start reads the newest packs up to readAtOnce, and the rest while the node serves.
	readAtOnce = 2 * packSize
)

// packs keeps small copies side by side in a few large files.
//
// The index is in memory only, and is rebuilt from the packs at each start. A pack is appended
// to only by the process that made it. Removal is only forgetting, until compact moves what is
// left of a pack and deletes it, or blanks the rest.
type packs struct {
	disk disk
	dir  string
	// indexed is closed once the packs that were there at the start have been read. Until then, a miss proves nothing.
	indexed chan struct{}

	appending sync.Mutex // guards what follows, and is taken before mu
	active    *pack
	writer    *packWriter
	next      uint64

	compacting sync.Mutex

	mu      sync.Mutex // never held during I/O
	index   map[Copy]packedAt
	all     map[string]*pack // by path
	settled *sync.Cond       // when an append has ended
	used    int64
}

type pack struct {
	path       string
	used, live int32 // bytes of all entries, and of those in the index
	arriving   int   // appends that are written and not yet in the index
	// blankedAround is what live was when the pack was last blanked, or 0. A sealed pack's live only falls.
	blankedAround int32
}

// packedAt says where a packed copy lies.
type packedAt struct {
	pack *pack
	extent
}

// openPacks skips what it can't read: repair finds those copies missing, and replaces them.
func openPacks(d disk, dir string, log *slog.Logger) (*packs, error) {
	p := &packs{disk: d, dir: dir, index: map[Copy]packedAt{}, all: map[string]*pack{}, indexed: make(chan struct{})}
	p.settled = sync.NewCond(&p.mu)
	if _, err := d.list(dir); err != nil {
		return nil, err
	}
	readUpTo := func(limit int64) (isWhole bool) {
		isWhole = true
		err := p.discover(func(read func() error) error {
			isWhole = !p.hasOver(limit)
			if !isWhole {
				return nil
			}
			return read()
		})
		if isWhole {
			close(p.indexed)
		}
		if isWhole && err != nil {
			log.Warn("can't read a pack of copies", "error", err)
		}
		return isWhole
	}
	if !readUpTo(readAtOnce) {
		go readUpTo(math.MaxInt64)
	}
	return p, nil
}

// hasOver reports whether the packs that are known have some copy, and take more than so many bytes.
func (p *packs) hasOver(bytes int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.index) > 0 && p.used > bytes
}

// discover loads the packs in the folder that are not listed, the newest first.
func (p *packs) discover(watch func(func() error) error) error {
	p.compacting.Lock() // or a pack could be dropped after the folder was listed
	defer p.compacting.Unlock()
	var names []string
	errs := []error{watch(func() (err error) { names, err = p.disk.list(p.dir); return err })}
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		digits, ok := strings.CutSuffix(name, packSuffix)
		number, err := strconv.ParseUint(digits, 10, 63)
		if path := filepath.Join(p.dir, name); ok && err == nil && !p.knows(path, number) {
			errs = append(errs, watch(func() error { return p.load(&pack{path: path}) }))
		}
	}
	return errors.Join(errs...)
}

// knows reports whether a pack is listed, and sees to it that no new one takes its number.
func (p *packs) knows(path string, number uint64) bool {
	p.appending.Lock() // which covers a new pack until it is listed
	defer p.appending.Unlock()
	p.next = max(p.next, number+1)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.all[path] != nil
}

// load leaves a copy that another pack has where it is.
func (p *packs) load(k *pack) error {
	data, err := p.disk.salvage(k.path)
	if err != nil {
		return fmt.Errorf("read the pack %s: %w", filepath.Base(k.path), err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for c, e := range entries(data) {
		if at, known := p.index[c]; !known || at.pack == k {
			p.set(c, packedAt{k, e})
		}
		k.used = e.end()
	}
	k.used = max(k.used, int32(len(bytes.TrimRight(data, "\x00")))) // with a torn entry at the end
	p.all[k.path] = k
	p.used += int64(k.used)
	return nil
}

// set and unset need mu.
func (p *packs) set(c Copy, at packedAt) {
	p.unset(c)
	c.Key.Title = media.TitleID(strings.Clone(string(c.Key.Title))) // or it pins the text that it was parsed from
	p.index[c] = at
	at.pack.live += at.end() - at.start
}

func (p *packs) unset(c Copy) {
	if at, ok := p.index[c]; ok {
		at.pack.live -= at.end() - at.start
		delete(p.index, c)
	}
}

func (p *packs) takes(size int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return size <= maxPacked && p.used < packedLimit
}

func (p *packs) find(c Copy) (packedAt, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at, ok := p.index[c]
	return at, ok
}

func (p *packs) forget(c Copy) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unset(c)
}

func (p *packs) list() []Copy {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.AppendSeq(make([]Copy, 0, len(p.index)), maps.Keys(p.index))
}

// get reports false if no pack has the copy.
func (p *packs) get(c Copy) ([]byte, bool, error) {
	for at, ok := p.find(c); ok; {
		body, err := p.disk.readAt(at.pack.path, int64(at.body), int(at.size))
		was := at
		at, ok = p.find(c) // compact may have just moved it, or blanked its old place
		if at == was {
			return body, true, err
		}
	}
	return nil, false, nil
}

func (p *packs) put(c Copy, body []byte) error {
	data, e := appendEntry(nil, c, body)
	index := func(k *pack, start int32) { p.set(c, packedAt{k, e.shifted(start)}) }
	err := p.append(data, index)
	if errors.Is(err, fs.ErrNotExist) { // the pack was deleted under us
		err = p.append(data, index)
	}
	return err
}

// append makes entries durable, and then calls index with mu held.
func (p *packs) append(data []byte, index func(k *pack, start int32)) error {
	k, w, start, err := p.write(data)
	if err != nil {
		return err
	}
	err = w.sync(start + int32(len(data)))
	if err != nil {
		p.seal(k)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	k.arriving--
	p.settled.Broadcast()
	if err == nil {
		index(k, start)
	}
	return err
}

func (p *packs) write(data []byte) (k *pack, w *packWriter, start int32, err error) {
	p.appending.Lock()
	defer p.appending.Unlock()
	if p.active != nil && p.writer.written.Load() >= packSize {
		p.closeActive()
	}
	if p.active == nil {
		path := filepath.Join(p.dir, fmt.Sprintf("%012d%s", p.next, packSuffix))
		p.next++
		p.writer, err = createPack(p.disk, path)
		if err != nil {
			return nil, nil, 0, err
		}
		p.active = &pack{path: path}
	}
	k, w = p.active, p.writer
	start, err = w.write(data)
	if err != nil {
		p.closeActive()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.all[k.path] = k
	k.used += int32(len(data)) // a write that failed may have left some of it
	p.used += int64(len(data))
	if err == nil {
		k.arriving++
	}
	return k, w, start, err
}

// seal makes sure that nothing more is appended to k.
func (p *packs) seal(k *pack) {
	p.appending.Lock()
	defer p.appending.Unlock()
	if p.active == k {
		p.closeActive()
	}
}

func (p *packs) closeActive() {
	p.writer.close()
	p.active, p.writer = nil, nil
}
