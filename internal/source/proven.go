package source

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/wick-cluster/wick/internal/encode"
)

// proven is a store from which a title's file was imported. An import refuses at once what it can't read, but here
// any failure may pass, unless a server says that the file is gone. Package renew times the others.
type proven struct {
	store
	size int64 // of the imported file, or zero for a sidecar
}

func (s proven) read(ctx context.Context, offset, count int64, silence time.Duration) (piece, error) {
	p, err := s.store.read(ctx, offset, count, silence)
	switch {
	case err != nil:
		return piece{}, s.doubt(err)
	case p.page:
		return piece{}, brief("the server sent a web page in place of the file")
	case s.size > 0 && s.isNotice(p):
		return piece{}, brief("the server sent %d bytes in place of the file's %d", p.size, s.size)
	}
	return p, nil
}

// doubt makes a passing fault of one that would have refused an import.
func (s proven) doubt(err error) error {
	switch {
	case !errors.Is(err, encode.ErrSource), errors.Is(err, ErrOutside):
		return err
	case Gone(err) && s.isMasterAtPath(): // a deleted file and a dropped share look the same
		return passing("%v", err)
	case Gone(err) && !s.fromGateway(err):
		return err
	case errors.Is(err, errMisfit):
		return brief("%v", err)
	}
	return unauthorized("%v", err)
}

func (s proven) isMasterAtPath() bool {
	_, atPath := s.store.(file)
	return atPath && s.size > 0
}

// fromGateway reports whether a 404 may come from something in front of a bucket, which would have named the key.
func (s proven) fromGateway(err error) bool {
	_, inBucket := s.store.(object)
	answer, _ := errors.AsType[refusal](err)
	return inBucket && answer.Code != minio.NoSuchKey
}

// Gone reports whether a store has said that it has no such file.
func Gone(err error) bool {
	answer, _ := errors.AsType[refusal](err)
	missing := answer.status == http.StatusNotFound || answer.status == http.StatusGone || errors.Is(err, fs.ErrNotExist)
	return missing && errors.Is(err, encode.ErrSource)
}

// Unreachable reports whether a store did not give a file, as it yet may to another node.
func Unreachable(err error) bool {
	return errors.As(err, new(fault)) && !errors.Is(err, ErrChanged) && !errors.Is(err, ErrOutside)
}
