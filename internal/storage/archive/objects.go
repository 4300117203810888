package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	// A transfer fails after leastTimeout, plus the time that it takes at slowestRate.
	leastTimeout = 5 * time.Second
	slowestRate  = 256 << 10 // bytes a second

	uploadTries = 5
	uploadPause = 200 * time.Millisecond // after the first try, and longer after each
)

func titleIn(folder string, id media.TitleID) string {
	return folder + url.QueryEscape(string(id)) + "/"
}

func objectOf(folder string, c disk.Copy) string { return titleIn(folder, c.Key.Title) + c.String() }

func (a *Archive) locate(location string) (client minio.Core, name, key string, err error) {
	client.Client, err = a.client()
	if err == nil {
		name, key, err = bucket.Parse(location)
	}
	return client, name, key, err
}

// Timeout is how long one transfer of a segment may take.
func Timeout(size int) time.Duration {
	return leastTimeout + time.Duration(size)*time.Second/slowestRate
}

// object is one key of a bucket.
type object struct {
	client      minio.Core
	bucket, key string
}

func (a *Archive) objectAt(location string) (o object, err error) {
	o.client, o.bucket, o.key, err = a.locate(location)
	return o, err
}

// put sends one request, so that a crash leaves no parts.
func (o object) put(ctx context.Context, body []byte, options minio.PutObjectOptions) (minio.UploadInfo, error) {
	return o.putHashed(ctx, body, media.Sum(body), options)
}

// putHashed puts the hash in the request, so that the bucket refuses damaged bytes instead of laying them over a good object.
func (o object) putHashed(ctx context.Context, body []byte, digest media.Digest, options minio.PutObjectOptions) (minio.UploadInfo, error) {
	options.DisableContentSha256 = true
	sum := md5.Sum(body)                               // a bucket with Object Lock takes nothing without it
	once := struct{ io.Reader }{bytes.NewReader(body)} // the client would repeat, unseen, what it can rewind
	return o.client.PutObject(ctx, o.bucket, o.key, once, int64(len(body)), base64.StdEncoding.EncodeToString(sum[:]), digest.String(), options)
}

// remove passes over a failure, since the keys need not allow it.
func (o object) remove(ctx context.Context, version string) {
	_ = o.client.RemoveObject(ctx, o.bucket, o.key, minio.RemoveObjectOptions{VersionID: version})
}

// mayBeStored reports whether a write has failed with no answer from the bucket itself.
func mayBeStored(err error) bool {
	status := minio.ToErrorResponse(err).StatusCode
	isUnanswered := status == 0 || status == http.StatusBadGateway || status == http.StatusGatewayTimeout
	return err != nil && isUnanswered
}

// upload is what to write, and how to guard against a try that the bucket stores late.
type upload struct {
	body     []byte
	digest   media.Digest
	metadata map[string]string
	fenced   bool // see fence.go
	isSpare  bool // see WriteThrough
	// unanswered is called after each try that no deletion would stop, even if a later one succeeds.
	unanswered func()
}

// errThere ends an upload that is needless.
var errThere = errors.New("the bucket has the object already")

func (u upload) try(ctx context.Context, to object) (_ minio.UploadInfo, err error) {
	var found minio.ObjectInfo
	var options minio.PutObjectOptions
	if u.fenced || u.isSpare {
		found, err = to.client.StatObject(ctx, to.bucket, to.key, minio.StatObjectOptions{})
	}
	exists := err == nil
	switch {
	case err != nil && minio.ToErrorResponse(err).StatusCode != http.StatusNotFound:
		return minio.UploadInfo{}, err
	case exists && u.isSpare && found.Size == int64(len(u.body)):
		return minio.UploadInfo{}, errThere
	case u.fenced:
		options, err = to.fence(ctx, found.ETag, exists)
		if err != nil {
			return minio.UploadInfo{}, err
		}
	}
	options.UserMetadata = u.metadata
	written, err := to.putHashed(ctx, u.body, u.digest, options)
	if mayBeStored(err) && !u.fenced {
		u.unanswered()
	}
	return written, err
}

// upload writes an object, and reads it back unless it is a spare.
func (a *Archive) upload(ctx context.Context, location string, u upload) (version string, _ error) {
	to, err := a.objectAt(location)
	if err != nil {
		return "", err
	}
	writing, cancel := context.WithTimeout(ctx, Timeout(len(u.body)))
	defer cancel()
	var written minio.UploadInfo
	for try := 1; ; try++ {
		written, err = u.try(writing, to)
		if err == nil {
			break
		} else if errors.Is(err, errThere) {
			return "", err
		}
		status := minio.ToErrorResponse(err).StatusCode
		lacksBucket := status == http.StatusNotFound && !failedCondition(err)
		if status == http.StatusForbidden || lacksBucket || try == uploadTries || !sleep.For(writing, time.Duration(try)*uploadPause) {
			return "", fmt.Errorf("write to %s: %w", to.bucket, err)
		}
	}
	if u.isSpare {
		return written.VersionID, nil
	}
	// Once versioning is suspended, AWS names the version only when it is read.
	_, read, err := a.downloadVersion(ctx, location, u.digest, len(u.body), nil)
	if err != nil {
		return written.VersionID, fmt.Errorf("read back from %s: %w", to.bucket, err)
	}
	return cmp.Or(written.VersionID, read), nil
}

// has reports whether the bucket says that it has an object of this size.
func (a *Archive) has(ctx context.Context, location string, size uint32) bool {
	client, name, key, err := a.locate(location)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, leastTimeout)
	defer cancel()
	info, err := client.StatObject(ctx, name, key, minio.StatObjectOptions{})
	return err == nil && info.Size == int64(size)
}

func (a *Archive) download(ctx context.Context, location string, digest media.Digest, size int, hear func()) ([]byte, error) {
	body, _, err := a.downloadVersion(ctx, location, digest, size, hear)
	return body, err
}

// downloadVersion also gives the version that it read, if the bucket names one.
func (a *Archive) downloadVersion(ctx context.Context, location string, digest media.Digest, size int, hear func()) (body []byte, version string, _ error) {
	client, name, key, err := a.locate(location)
	if err != nil {
		return nil, "", err
	}
	ctx, cancel := context.WithTimeout(ctx, Timeout(size))
	defer cancel()
	object, info, _, err := client.GetObject(ctx, name, key, minio.GetObjectOptions{})
	if bucket.LacksObject(err) {
		return nil, "", disk.ErrMissing
	} else if err != nil {
		return nil, "", err
	}
	defer object.Close()
	if info.Size != int64(size) {
		return nil, "", disk.ErrCorrupt
	}
	body = make([]byte, size)
	// A trickle must not pass for progress, or it would hold off the encode that could beat it.
	const step = 256 << 10
	for at := 0; at < size; at += step {
		if _, err := io.ReadFull(object, body[at:min(size, at+step)]); err != nil {
			return nil, "", err
		}
		if hear != nil {
			hear()
		}
	}
	if media.Sum(body) != digest {
		return nil, "", disk.ErrCorrupt
	}
	return body, info.VersionID, nil
}
