package schedule

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/wick-cluster/wick/internal/bucket"
)

// partSize is what an upload holds in memory. S3's 10,000 parts then make 160 GB.
const partSize = 16 << 20

// Bucket is the Store that a process's keys for S3 lead to.
type Bucket struct {
	Client func() (*minio.Client, error)
}

// do names the location in any error.
func (b Bucket) do(verb, location string, act func(c *minio.Client, name, key string) error) error {
	name, key, badLocation := bucket.Parse(location)
	client, err := b.Client()
	err = errors.Join(badLocation, err)
	if err == nil {
		err = act(client, name, key)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", verb, location, err)
	}
	return nil
}

// Put streams the body, so it needs no room on a disk.
func (b Bucket) Put(ctx context.Context, location string, body io.Reader) (size int64, _ error) {
	sent, stored := sha256.New(), sha256.New()
	err := b.do("write", location, func(c *minio.Client, name, key string) error {
		// A bucket that locks its objects takes none without a checksum.
		info, err := c.PutObject(ctx, name, key, io.TeeReader(body, sent), -1, minio.PutObjectOptions{PartSize: partSize, SendContentMd5: true})
		size = info.Size
		return err
	})
	if err == nil {
		err = b.Get(ctx, location, stored)
	}
	if err == nil && !bytes.Equal(sent.Sum(nil), stored.Sum(nil)) {
		err = fmt.Errorf("%s was read back with other bytes", location)
	}
	return size, err
}

// Get copies an object.
func (b Bucket) Get(ctx context.Context, location string, to io.Writer) error {
	return b.do("read", location, func(c *minio.Client, name, key string) error {
		object, err := c.GetObject(ctx, name, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer object.Close()
		_, err = io.Copy(to, object)
		return err
	})
}

// Has reports whether a location is an object's.
func (b Bucket) Has(ctx context.Context, location string) (exists bool, _ error) {
	err := b.do("look for", location, func(c *minio.Client, name, key string) error {
		if key == "" || strings.HasSuffix(key, "/") {
			return nil
		}
		info, err := c.StatObject(ctx, name, key, minio.StatObjectOptions{})
		exists = err == nil && info.Size > 0 // some stores show a folder as an empty object
		if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
			return nil
		}
		return err
	})
	return exists, err
}

// Remove succeeds for an object that is not there.
func (b Bucket) Remove(ctx context.Context, location string) error {
	return b.do("delete", location, func(c *minio.Client, name, key string) error {
		err := c.RemoveObject(ctx, name, key, minio.RemoveObjectOptions{})
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey { // as Google answers
			return nil
		}
		return err
	})
}

// List names the objects in a folder, whose location ends in a slash.
func (b Bucket) List(ctx context.Context, folder string) (objects []string, _ error) {
	err := b.do("list", folder, func(c *minio.Client, name, key string) error {
		for object := range c.ListObjectsIter(ctx, name, minio.ListObjectsOptions{Prefix: key}) {
			if object.Err != nil {
				return object.Err
			}
			objects = append(objects, strings.TrimPrefix(object.Key, key))
		}
		return ctx.Err() // which ends a listing silently
	})
	return objects, err
}
