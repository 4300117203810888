package main

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
)

// takeCensus records the segments that are really in these node folders. A folder's name is its
// node's id. A deterministic encoder hides a lost copy from every client, so only this can show one.
func takeCensus(out *journal, name string, folders []string) error {
	var file bytes.Buffer
	for _, folder := range folders {
		if strings.HasPrefix(folder, "http://") {
			if err := searchBucket(out, name, folder); err != nil {
				return err
			}
			continue
		}
		if _, err := os.Stat(folder); err != nil {
			return err
		}
		e := &Event{Kind: Census, Node: filepath.Base(folder), Path: name, Sent: now()}
		err := filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				err = readInto(&file, path)
				for _, hash := range carve(file.Bytes()) {
					e.Found = append(e.Found, short(hash))
				}
			}
			if errors.Is(err, fs.ErrNotExist) { // a running node deleted it
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
		e.Took = now() - e.Sent
		out.add(e)
	}
	return nil
}

// bucket stands for a node in the census of an archive.
const bucket = "the bucket"

// searchBucket reads every object of an S3 bucket that anyone may list and read.
func searchBucket(out *journal, name, address string) error {
	e := &Event{Kind: Census, Node: bucket, Path: name, Sent: now()}
	for query, more := (url.Values{"list-type": {"2"}}), true; more; {
		var page struct {
			Keys                  []string `xml:"Contents>Key"`
			IsTruncated           bool
			NextContinuationToken string
		}
		listing, err := download(address + "?" + query.Encode())
		err = cmp.Or(err, xml.Unmarshal(listing, &page))
		if err != nil {
			return err
		}
		for _, key := range page.Keys {
			object, err := download(address + "/" + key)
			if err != nil {
				return err
			}
			e.Found = append(e.Found, short(hashOf(object)))
		}
		query.Set("continuation-token", page.NextContinuationToken)
		more = page.IsTruncated
	}
	e.Took = now() - e.Sent
	out.add(e)
	return nil
}

// download gives nothing for an object that has just been deleted.
func download(address string) ([]byte, error) {
	reply, err := http.Get(address)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	switch reply.StatusCode {
	case http.StatusOK:
		return io.ReadAll(reply.Body)
	case http.StatusNotFound:
		return nil, nil
	}
	return nil, fmt.Errorf("%s: %s", address, reply.Status)
}

func readInto(buffer *bytes.Buffer, path string) error {
	buffer.Reset()
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = buffer.ReadFrom(file)
	return err
}

// short keeps 64 bits of a hash, so that a census of many copies stays small.
func short(hash string) string { return hash[:min(len(hash), 16)] }
