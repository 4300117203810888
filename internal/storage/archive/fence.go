package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// A bucket may store an upload at any time after its sender has given up, and so bring back a deleted film. So a
// segment is only written over an object that is there already, on the condition that it still is (If-Match). If
// there is none, a placeholder is written first. A deletion removes that too, and the bucket then refuses the late
// upload by itself, whatever has become of the sender.
//
// A placeholder can come late too. So each has random bytes, and thus an ETag of its own: an upload names one that the
// bucket has been seen to have, and no later one lets it in. Nobody then needs to wait for a write that got no answer.
//
// Not every store has conditional writes, and some ignore the header. Each process tries that once.

// placeholderSize is less than that of any segment.
const placeholderSize = 5

func newPlaceholder() []byte {
	body := make([]byte, placeholderSize)
	rand.Read(body)
	return body
}

// conditions remembers whether the store honours them.
type conditions struct {
	turn           chan struct{} // has a value while a caller looks, or tries
	tried, honours bool
}

// honoursConditions fails, and will try again, if the store's answers prove nothing.
func (a *Archive) honoursConditions(ctx context.Context) (_ bool, err error) {
	c := &a.conditions
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	if !c.tried {
		c.honours, err = a.tryConditions(ctx)
		c.tried = err == nil
	}
	return c.honours, err
}

// tryConditions makes each kind of conditional write that a fence relies on.
func (a *Archive) tryConditions(ctx context.Context) (bool, error) {
	object, err := a.objectAt(a.Folder() + probes + rand.Text())
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, longestSilence)
	defer cancel()
	var etag string
	for _, step := range []struct {
		options func() minio.PutObjectOptions
		stores  bool
	}{
		{func() minio.PutObjectOptions { return over(emptyETag) }, false},
		{ifAbsent, true},
		{ifAbsent, false},
		{func() minio.PutObjectOptions { return over(emptyETag) }, false},
		{func() minio.PutObjectOptions { return over(etag) }, true},
	} {
		written, err := object.put(ctx, newPlaceholder(), step.options())
		if err == nil {
			etag = written.ETag
			defer object.remove(ctx, written.VersionID)
		}
		switch status := minio.ToErrorResponse(err).StatusCode; {
		case status == http.StatusNotImplemented || status == http.StatusBadRequest:
			return false, nil
		case err != nil && !failedCondition(err):
			return false, err
		case step.stores != (err == nil):
			return false, nil
		}
	}
	return true, nil
}

// emptyETag is the MD5 of no bytes.
const emptyETag = "d41d8cd98f00b204e9800998ecf8427e"

func over(etag string) (options minio.PutObjectOptions) {
	options.SetMatchETag(etag)
	return options
}

func ifAbsent() (options minio.PutObjectOptions) {
	options.SetMatchETagExcept("*")
	return options
}

// failedCondition reports whether a write was refused because the object is not as it was expected.
func failedCondition(err error) bool {
	refusal := minio.ToErrorResponse(err)
	return refusal.StatusCode == http.StatusPreconditionFailed || refusal.Code == minio.NoSuchKey
}

var errNoETag = errors.New("the bucket gave an object no ETag")

// fence gives the options for a write that only replaces what is there now.
func (o object) fence(ctx context.Context, etag string, exists bool) (_ minio.PutObjectOptions, err error) {
	if !exists {
		var written minio.UploadInfo
		written, err = o.put(ctx, newPlaceholder(), ifAbsent())
		etag = written.ETag
	}
	if err == nil && etag == "" {
		err = errNoETag
	}
	return over(etag), err
}
