package source

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/encode"
)

const (
	// signatureLife allows for a node whose clock is behind.
	signatureLife = time.Hour
	listPatience  = 10 * time.Minute
	// maxListed is far more objects than a catalogue has titles, and maxListedBytes is for their names.
	maxListed      = 2_000_000
	maxListedBytes = 256 << 20
)

// keyFaults are the refusals that are about who asks, and not about the object.
var keyFaults = []string{
	"ExpiredToken", "InvalidToken", "TokenRefreshRequired", "InvalidAccessKeyId", "SignatureDoesNotMatch", "RequestTimeTooSkewed",
}

// clockFault matches what stores say of a signed URL whose time is not theirs.
var clockFault = regexp.MustCompile(`(?i)not (yet valid|valid yet)|has expired`)

// signer has the node's client for S3. It is made when it is needed, and anew once its keys have failed.
type signer struct {
	mu     sync.Mutex
	client *minio.Client
}

func (s *signer) get() (_ *minio.Client, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.client == nil {
		s.client, err = bucket.FromEnvironment()
		if err != nil {
			return nil, unauthorized("%w", err)
		}
	}
	return s.client, nil
}

func (s *signer) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.client = nil
}

// blame says of an error of the client's, or of a request that it signed, whether it will last.
func (s *signer) blame(err error) error {
	said := minio.ToErrorResponse(err)
	r := refusal{said.StatusCode, said.Code, said.Message, said.Region}
	switch answered := errors.As(err, &r) || r.status != 0; {
	case said.Code == minio.InvalidArgument && strings.Contains(said.Message, "anonymous credentials"):
		return unauthorized("the node's credentials file has no keys for S3")
	case slices.Contains(keyFaults, r.Code):
		s.forget()
		return unauthorized("the node's keys for S3 fail: %w", r)
	case r.Code == "AccessDenied" && clockFault.MatchString(r.Message):
		return unauthorized("the node's clock is wrong: %w", r)
	case answered:
		if r.Region != "" && r.status < http.StatusUnauthorized {
			s.forget() // and so the region that it took the bucket to be in
		}
		return r.blame()
	case err == nil, errors.As(err, new(fault)):
		return err
	}
	return brief("%v", err)
}

// object is the store at an s3 location. The client signs each read, which then goes as any other
// URL's does, with the same patience and checks.
type object struct {
	s3          *signer
	client      *http.Client
	bucket, key string

	// version, if set, is read in place of whatever the key has now, unless the bucket refuses that.
	version    string
	imported   fingerprint  // of a title's source
	superseded *atomic.Bool // the key had another version when it was last read
}

func (l *Library) objectAt(location string) (o object, err error) {
	o.bucket, o.key, err = bucket.Parse(location)
	if err != nil {
		return o, lasting("%w", err)
	}
	o.s3, o.client, o.superseded = &l.s3, l.client, new(atomic.Bool)
	return o, nil
}

// read asks for the version only once the key has failed to give it, since that takes a permission of its own.
func (o object) read(ctx context.Context, offset, count int64, silence time.Duration) (p piece, err error) {
	if o.version == "" {
		return o.readUnversioned(ctx, offset, count, silence)
	}
	if !o.superseded.Load() {
		p, err = o.get(ctx, nil, offset, count, silence)
		if p.id == o.version || errors.Is(err, encode.ErrSourceUnavailable) {
			return p, err
		}
	}
	old, oldErr := o.get(ctx, bucket.QueryFor(o.version), offset, count, silence)
	gone := errors.Is(oldErr, encode.ErrSource)
	o.superseded.Store(!gone)
	switch {
	case !gone:
		return old, oldErr
	case p.data == nil && err == nil: // the key was not asked
		return o.get(ctx, nil, offset, count, silence)
	}
	return p, err
}

// readUnversioned reads a source whose record has no version. If its bucket has begun to keep versions since, the
// imported one is called "null". That may also be an older file, so it must have the imported one's stamp.
func (o object) readUnversioned(ctx context.Context, offset, count int64, silence time.Duration) (piece, error) {
	isImported := func(p piece) bool { return p.size == o.imported.size && p.stamp == o.imported.stamp }
	p, err := o.get(ctx, nil, offset, count, silence)
	var r refusal
	versioned := p.id != "" && p.id != "null"
	mayHaveOlder := versioned || len(p.data) == 0
	superseded := err == nil && !isImported(p) && mayHaveOlder
	overwritten := errors.Is(err, errMisfit) || superseded
	deleted := errors.As(err, &r) && r.Code == minio.NoSuchKey
	gone := overwritten || deleted
	if o.imported.size == 0 || !gone {
		return p, err
	}
	switch old, oldErr := o.get(ctx, bucket.QueryFor("null"), offset, count, silence); {
	case oldErr == nil && isImported(old):
		return old, nil
	case p.id != "" && errors.Is(oldErr, encode.ErrSourceUnavailable):
		return piece{}, oldErr
	}
	return p, err
}

func (o object) get(ctx context.Context, query url.Values, offset, count int64, silence time.Duration) (piece, error) {
	s3, err := o.s3.get()
	if err != nil {
		return piece{}, err
	}
	signing, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	signed, err := s3.PresignedGetObject(signing, o.bucket, o.key, signatureLife, query)
	if err != nil {
		return piece{}, o.s3.blame(err)
	}
	p, err := remote{client: o.client, url: signed.String()}.read(ctx, offset, count, silence)
	return p, o.s3.blame(err)
}

// each visits the keys that a listing gives, for as long as visit wants more.
func (o object) each(ctx context.Context, listing minio.ListObjectsOptions, visit func(key string) (more bool)) error {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	s3, err := o.s3.get()
	if err != nil {
		return err
	}
	count, bytes := 0, 0
	for found := range s3.ListObjectsIter(ctx, o.bucket, listing) {
		count, bytes = count+1, bytes+len(found.Key)
		switch {
		case found.Err != nil:
			return o.s3.blame(found.Err)
		case count > maxListed || bytes > maxListedBytes:
			return lasting("it has over %d objects, or %d MiB of names", maxListed, maxListedBytes>>20)
		case !visit(found.Key):
			return nil
		}
	}
	return ctx.Err()
}

// ReadStart gives up to so many bytes of the file at a location, such as a playlist that List has found.
func (l *Library) ReadStart(ctx context.Context, location string, most int64) ([]byte, error) {
	at, err := l.storeAt(location, nil)
	if err != nil {
		return nil, err
	}
	p, err := fetch(ctx, at, 0, most)
	return p.data, err
}

// List gives the location of every object in or below an s3 prefix, in order.
func (l *Library) List(ctx context.Context, prefix string) ([]string, error) {
	o, err := l.objectAt(prefix)
	if err != nil {
		return nil, err
	}
	if o.key != "" && !strings.HasSuffix(o.key, "/") {
		o.key += "/"
	}
	var locations []string
	err = o.each(ctx, minio.ListObjectsOptions{Prefix: o.key, Recursive: true}, func(key string) bool {
		if !strings.HasSuffix(key, "/") {
			locations = append(locations, bucket.Scheme+o.bucket+"/"+key)
		}
		return true
	})
	slices.Sort(locations)
	return locations, err
}
