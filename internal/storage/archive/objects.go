package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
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

// upload writes an object in one request, so that a crash leaves no parts, and reads it back. It calls
// unanswered after each try that the bucket may yet store, even if a later one succeeds.
func (a *Archive) upload(ctx context.Context, location string, body []byte, digest media.Digest, metadata map[string]string, unanswered func()) (version string, _ error) {
	client, name, key, err := a.locate(location)
	if err != nil {
		return "", err
	}
	writing, cancel := context.WithTimeout(ctx, Timeout(len(body)))
	defer cancel()
	// With the hash in the request, the bucket refuses damaged bytes instead of laying them over a good object.
	options := minio.PutObjectOptions{DisableContentSha256: true, UserMetadata: metadata}
	sum := md5.Sum(body) // a bucket with Object Lock takes nothing without it
	var written minio.UploadInfo
	for try := 1; ; try++ {
		once := struct{ io.Reader }{bytes.NewReader(body)} // the client would repeat, unseen, what it can rewind
		written, err = client.PutObject(writing, name, key, once, int64(len(body)), base64.StdEncoding.EncodeToString(sum[:]), digest.String(), options)
		if err == nil {
			break
		}
		status := minio.ToErrorResponse(err).StatusCode
		if status == 0 || status == http.StatusBadGateway || status == http.StatusGatewayTimeout {
			unanswered()
		}
		if status == http.StatusForbidden || status == http.StatusNotFound || try == uploadTries || !sleep.For(writing, time.Duration(try)*uploadPause) {
			return "", fmt.Errorf("write to %s: %w", name, err)
		}
	}
	// Once versioning is suspended, AWS names the version only when it is read.
	_, read, err := a.downloadVersion(ctx, location, digest, len(body), nil)
	if err != nil {
		return written.VersionID, fmt.Errorf("read back from %s: %w", name, err)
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
