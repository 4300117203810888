// Package source reads media files, from a path, an HTTP server or a bucket, and knows them by their content.
//
// A segment may be encoded long after its title's import, when the file could have been replaced. So an
// import reads the whole file and hashes each block, and a later read gives only blocks that match, or
// fails. The blocks' hashes are too many for the ledger. It keeps a digest, with one hash for each of up to
// 64 extents of the file (identity.go), and nodes keep the blocks' hashes on their disks (sums.go).
//
// A read returns when its context ends, whatever a server or a mount does.
//
// A decoder never learns a source's location, and reads only through this package. A decoder would take a
// failed read for the end of the file, so callers must check Source.Err before they use its output.
package source

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// DefaultCacheBytes is the default of Config.CacheBytes.
	DefaultCacheBytes = 256 << 20
	// privateBlocks is the cache of a reader that shares none: one of a path, which the kernel caches.
	privateBlocks = 4 + pathAhead
	knownFiles    = 1024

	// A store that takes slowBlock for one block of a title is short of bandwidth. Whole files are then read
	// by one request at a time, for backOff.
	slowBlock = 500 * time.Millisecond
	backOff   = 2 * time.Second
)

// Config configures a Library.
type Config struct {
	CacheBytes int // for the blocks of sources that are read over the network
	// Nodes, if set, share the reading of those sources.
	Nodes *rendezvous.Nodes
	// Members is set in place of Nodes at a worker. It reads every block itself, and asks them only for hashes.
	Members *rendezvous.Nodes
	// Digester, if set, is asked for the digest of an Undigested source. Without one, such a source can't be read.
	Digester Digester
	// Prefixes are where a token may import from now. Reads of what it imported earlier may go there too.
	Prefixes func() Prefixes
	// Sums, if set, is a folder in which to keep the hashes of sources' blocks.
	Sums string
	// OpenFile stands in for the operating system's, if it is set.
	OpenFile func(path string) (File, error)
}

// Digester gives digests to the sources that earlier releases left without one.
type Digester interface {
	// Digest returns a title's record once that has a digest. The work goes on if ctx ends first.
	// It fails with encode.ErrSource if the file is not the title's.
	Digest(context.Context, media.TitleID) (media.Source, error)
	// Recorded reports whether a segment has a hash on record, which any new encode of it must match.
	Recorded(media.Key) bool
}

// Library is one node's access to all sources.
type Library struct {
	heardWithin time.Duration
	config      Config
	client      *http.Client
	s3          signer
	mounts      *mounts
	cache       *cache
	shelf       shelf
	listings    listings
	passes      sync.Map     // has each *pass that is under way as a key
	reaches     sync.Map     // has a *reach for each store
	slowRead    atomic.Int64 // when a title's read last took over slowBlock, in Unix nanoseconds

	ctx  context.Context // of reads that several may wait for
	stop context.CancelFunc

	turns *lru.Cache[string, *atomic.Int32] // by a file's locations: see copies.go

	mu    sync.Mutex
	known *lru.Cache[identity, *knownSource]
}

// NewLibrary returns a Library. It reads nothing yet.
func NewLibrary(config Config) *Library {
	if config.OpenFile == nil {
		config.OpenFile = openFile
	}
	l := &Library{
		heardWithin: heardWithin,
		config:      config, client: newClient(), mounts: newMounts(), shelf: shelf{dir: config.Sums},
		cache: newCache(max(privateBlocks, cmp.Or(config.CacheBytes, DefaultCacheBytes)/blockSize)),
	}
	l.known, _ = lru.New[identity, *knownSource](knownFiles) // only a size below 1 fails
	l.turns, _ = lru.New[string, *atomic.Int32](knownFiles)
	l.ctx, l.stop = context.WithCancel(context.Background())
	if config.Nodes != nil {
		config.Nodes.Net.Mux().HandleFunc("PUT "+blockPath, l.serveBlock)
		l.serveSums(config.Nodes.Net)
	}
	return l
}

// Close ends all reads.
func (l *Library) Close() error {
	l.stop()
	l.client.CloseIdleConnections()
	return nil
}

// Open opens a title's source, without reading anything. Its reads end with ctx.
func (l *Library) Open(ctx context.Context, title media.TitleID, plan *media.Plan) (*Source, error) {
	if len(plan.Source.Copies) > 0 {
		return l.openCopies(ctx, title, plan)
	}
	return l.openAt(ctx, title, plan, plan.Source)
}

// openAt opens one location of a plan's source.
func (l *Library) openAt(ctx context.Context, title media.TitleID, plan *media.Plan, record *media.Source) (*Source, error) {
	k, err := l.recall(record)
	if err != nil {
		return nil, err
	}
	s := l.newSource(ctx, k, newCache(privateBlocks))
	s.title = title
	if IsURL(k.record.Location) {
		segment := k.size / int64(max(1, plan.Segments()))
		s.cache, s.ahead = l.cache, min(blocksIn(segment*5/4)+1, maxAhead, int64(l.cache.capacity/4))
	}
	return s, nil
}

// fetchBlock reads a block of a title from its store.
func (l *Library) fetchBlock(ctx context.Context, k *knownSource, number int64) (piece, error) {
	slow := time.AfterFunc(slowBlock, func() { l.slowRead.Store(time.Now().UnixNano()) })
	defer slow.Stop()
	if IsURL(k.record.Location) {
		ctx = l.reachOf(k).follow(ctx)
	}
	return k.fetch(ctx, number, 1)
}

func (l *Library) strained() bool { return time.Since(time.Unix(0, l.slowRead.Load())) < backOff }

type identity struct {
	location, fingerprint, digest, version, within string
	mark                                           uint64
}

// recall gives what the node has learnt about a source so far.
func (l *Library) recall(record *media.Source) (*knownSource, error) {
	key := identity{record.Location, record.Fingerprint, string(record.Digest), record.Version, strings.Join(record.Within, "\x00"), record.Mark}
	l.mu.Lock()
	defer l.mu.Unlock()
	if k, ok := l.known.Get(key); ok {
		return k, nil
	}
	k, err := l.newKnown(*record)
	if err == nil {
		l.known.Add(key, k)
	}
	return k, err
}
