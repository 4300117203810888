package archive

import (
	"context"
	"errors"
	"path"
	"sync"

	"github.com/minio/minio-go/v7"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// Every saved segment is written through to the archive, so that it outlives both of its holders. The ledger does not
// say which have arrived: a reader asks by key and hash, and checks what it gets. Package repair decides who writes
// what, and when.

// MaxArrivals is how many new copies wait in Arrivals. The keeper's pass finds the rest.
const MaxArrivals = 1 << 14

type arrivals struct {
	mu     sync.Mutex
	copies []disk.Copy
}

// Arrived says that this node has stored a copy of a segment that had no record yet, or no live holder.
func (a *Archive) Arrived(c disk.Copy) {
	a.arrivals.mu.Lock()
	defer a.arrivals.mu.Unlock()
	if len(a.arrivals.copies) < MaxArrivals {
		a.arrivals.copies = append(a.arrivals.copies, c)
	}
}

// Arrivals takes the copies that were passed to Arrived since the last call.
func (a *Archive) Arrivals() (arrived []disk.Copy) {
	a.arrivals.mu.Lock()
	defer a.arrivals.mu.Unlock()
	arrived, a.arrivals.copies = a.arrivals.copies, nil
	return arrived
}

const uploadPath = "/archive/v1/upload"

// An Uploader puts a saved segment in the archive. With verify, it succeeds only once it has read the object, and
// writes it again if that is damaged.
type Uploader func(ctx context.Context, c disk.Copy, verify bool) error

type uploadRequest struct {
	Copy   string `cbor:"1,keyasint"`
	Verify bool   `cbor:"2,keyasint,omitempty"`
}

// SetUploader says what this node does when another asks it for an upload.
func (a *Archive) SetUploader(upload Uploader) { a.uploader.Store(&upload) }

// AskToUpload runs another node's Uploader.
func (a *Archive) AskToUpload(ctx context.Context, node member.ID, c disk.Copy, verify bool) error {
	return a.cfg.Net.Call(ctx, node, uploadPath, uploadRequest{c.String(), verify}, new(struct{}))
}

func (a *Archive) serveUpload(ctx context.Context, _ member.ID, request uploadRequest) (none struct{}, _ error) {
	c, err := disk.ParseCopy(request.Copy)
	if err != nil {
		return none, err
	}
	upload := a.uploader.Load()
	if upload == nil {
		return none, errors.New("the node is still starting")
	}
	return none, (*upload)(ctx, c, request.Verify)
}

// WriteThrough is Put for a segment that keeps its copies. It leaves an object of the right size alone, and reads
// nothing back: the bucket checks the hashes in the request, and the object is read before any copy is dropped.
func (a *Archive) WriteThrough(ctx context.Context, c disk.Copy, body []byte) error {
	return a.put(ctx, c, upload{body: body, isSpare: true})
}

// Sizes gives the size of each object that this cluster's own folders have under a name. An earlier folder that can't
// be listed counts as empty.
func (a *Archive) Sizes(ctx context.Context, name media.TitleID) (map[disk.Copy]int64, error) {
	sizes := map[disk.Copy]int64{}
	for _, folder := range a.ownFolders() {
		if err := a.addSizes(ctx, folder, name, sizes); err != nil && folder == a.Folder() {
			return nil, err
		}
	}
	return sizes, nil
}

func (a *Archive) addSizes(ctx context.Context, folder string, name media.TitleID, sizes map[disk.Copy]int64) (err error) {
	v, end := a.visit(ctx, ledger.Archive{Folder: folder})
	defer end()
	for found := range v.list(minio.ListObjectsOptions{Prefix: titleIn(v.key, name), Recursive: true}, &err) {
		if c, foreign := disk.ParseCopy(path.Base(found.Key)); foreign == nil {
			sizes[c] = max(sizes[c], found.Size)
		}
	}
	return err
}
