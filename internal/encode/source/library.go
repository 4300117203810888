// Package source reads media files, from a path, an HTTP server or a bucket, and knows them by their content.
//
// A read gives the bytes that were imported, or fails. It never holds its caller past the caller's
// context, whatever a server or a mount does. A decoder never sees a source's location: it reads
// through this package, so it can open nothing else, and a failed read, which it would take for
// the end of the file, is seen here.
package source

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// DefaultCacheBytes is the default of Config.CacheBytes.
	DefaultCacheBytes = 256 << 20
	// privateBlocks is the cache of a reader that shares none: one of a path, which the kernel
	// caches, or an import, which must not push out what viewers need.
	privateBlocks = 4
	knownFiles    = 1024
)

// Config configures a Library.
type Config struct {
	CacheBytes int // for the blocks of sources that are read over the network
	// Nodes, if set, share the reading of those sources.
	Nodes   *rendezvous.Nodes
	Renewer Renewer
	// Prefixes are where a token may import from now. Reads of what it imported earlier may go there too.
	Prefixes Prefixes
	// Sums, if set, is a folder in which to keep the hashes of sources' blocks.
	Sums string
	// OpenFile stands in for the operating system's, if it is set.
	OpenFile func(path string) (File, error)
}

// Renewer keeps the records of sources up to date.
type Renewer interface {
	// Touched hears of a source that is not the version that its record vouches for. It must not block.
	Touched(media.TitleID)
	// Broken reports whether a title's source has had a lasting fault, and is not proved mended.
	Broken(media.TitleID) bool
	// Prove gives a new record to a source that was touched before it had a digest. It fails with
	// encode.ErrSource if the file has other content.
	Prove(context.Context, media.TitleID) error
}

type noRenewer struct{}

func (noRenewer) Touched(media.TitleID) {}

func (noRenewer) Broken(media.TitleID) bool { return false }

func (noRenewer) Prove(context.Context, media.TitleID) error { return ErrUnproven }

// Library is one node's access to all sources.
type Library struct {
	heardWithin time.Duration
	config      Config
	client      *http.Client
	s3          signer
	mounts      *mounts
	cache       *cache
	shelf       shelf
	seen        seen
	allowance   *rate.Limiter // for reading whole files

	ctx  context.Context // of reads that several may wait for
	stop context.CancelFunc

	// belied has when a file was last found to have other bytes under the same stamp, by location.
	belied *lru.Cache[string, time.Time]

	mu    sync.Mutex
	known *lru.Cache[identity, *known]
}

// NewLibrary returns a Library. It reads nothing yet.
func NewLibrary(config Config) *Library {
	if config.OpenFile == nil {
		config.OpenFile = openFile
	}
	if config.Renewer == nil {
		config.Renewer = noRenewer{}
	}
	l := &Library{
		heardWithin: heardWithin,
		config:      config, client: newClient(), mounts: newMounts(), shelf: shelf(config.Sums),
		cache:     newCache(max(privateBlocks, cmp.Or(config.CacheBytes, DefaultCacheBytes)/blockSize)),
		allowance: rate.NewLimiter(allowanceRate/blockSize, allowanceBurst/blockSize),
	}
	l.known, _ = lru.New[identity, *known](knownFiles) // only a size below 1 fails
	l.belied, _ = lru.New[string, time.Time](knownFiles)
	l.seen.titles = map[media.TitleID]Blocks{}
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
	k, err := l.recall(plan.Source)
	if err != nil {
		return nil, err
	}
	s := l.newSource(ctx, k, newCache(privateBlocks))
	if s.title = title; IsURL(k.record.Location) {
		segment := k.size / int64(max(1, plan.Segments()))
		s.cache, s.ahead = l.cache, min(blocksIn(segment*5/4)+1, maxAhead, int64(l.cache.capacity/4))
	}
	return s, nil
}

type identity struct {
	location, fingerprint, digest, version, within string
	mark                                           uint64
}

// recall gives what the node has learnt about a source so far.
func (l *Library) recall(record *media.Source) (*known, error) {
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
