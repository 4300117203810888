package record

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/media"
)

// A file is this line, then a Record as gzipped CBOR.
const (
	magic   = "wick record "
	version = "5\n"
	// oldVersion lacks only Encrypted and the last two kinds of fault.
	oldVersion = "4\n"
)

// maxSize bounds a record once it is unpacked. An hour of 125,000 viewers is about 1 GiB.
const maxSize = 2 << 30

// Write writes r in the file format.
func (r *Record) Write(w io.Writer) error {
	if _, err := io.WriteString(w, magic+version); err != nil {
		return err
	}
	packed := gzip.NewWriter(w)
	if err := cbor.NewEncoder(packed).Encode(r); err != nil {
		return err
	}
	return packed.Close()
}

// Save writes r to a file.
func (r *Record) Save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(r.Write(f), f.Close())
}

// Read reads what Write wrote.
func Read(in io.Reader) (*Record, error) {
	buffered := bufio.NewReader(in)
	line, _ := buffered.ReadSlice('\n')
	got, ok := strings.CutPrefix(string(line), magic)
	if !ok {
		return nil, errors.New("not a record of wick bench")
	}
	if got != version && got != oldVersion {
		return nil, fmt.Errorf("the record has format %.20q, and this wick reads format %s", strings.TrimSpace(got), strings.TrimSpace(version))
	}
	packed, err := gzip.NewReader(buffered)
	if err != nil {
		return nil, fmt.Errorf("damaged record: %w", err)
	}
	data, err := io.ReadAll(io.LimitReader(packed, maxSize+1))
	if err != nil {
		return nil, fmt.Errorf("damaged record: %w", err)
	}
	if len(data) > maxSize {
		return nil, fmt.Errorf("the record is over %d GiB unpacked", maxSize>>30)
	}
	return decode(data)
}

func decode(data []byte) (*Record, error) {
	mode, err := cbor.DecOptions{MaxArrayElements: 1 << 26, MaxMapPairs: 1 << 24, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err != nil {
		return nil, err
	}
	r := new(Record)
	if err := mode.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("damaged record: %w", err)
	}
	if !r.inRange() {
		return nil, errors.New("damaged record: it names a node, rendition or kind that does not exist")
	}
	return r, nil
}

// inRange reports whether every number that readers use as an index is safe to use so.
func (r *Record) inRange() bool {
	ok := r.Cluster == nil || len(r.Cluster.Growth) <= len(r.Run.Nodes)
	places := len(r.Run.Nodes) + min(1, len(r.Run.Front))
	see := func(node uint32, rendition media.Rendition, kindOK bool) {
		ok = ok && int(node) < places && rendition.Valid() && kindOK
	}
	for _, s := range r.Starts {
		see(s.Node, s.Key.Rendition, s.Key.Rendition.Kind() == media.Video && int(s.Rungs) <= media.Tiers && s.Audience < Audiences && s.Outcome <= Failed)
		for _, try := range s.Tries {
			see(try.Node, 0, true)
		}
	}
	for _, s := range r.Segments {
		see(s.Node, s.Key.Rendition, true)
	}
	for _, s := range r.Unsaved {
		see(s.Node, s.Key.Rendition, true)
	}
	for _, d := range r.Documents {
		see(d.Node, d.Rendition, d.Kind <= Init)
	}
	for _, f := range r.Faults {
		see(f.Node, 0, f.Kind <= BadSteering)
	}
	for _, p := range r.Probes {
		see(p.Node, p.Key.Rendition, true)
	}
	for _, l := range r.Lookups {
		see(l.Node, l.Key.Rendition, true)
	}
	for _, s := range r.Statuses {
		see(s.Node, 0, true)
	}
	for _, h := range r.Health {
		see(h.Node, 0, true)
	}
	for habit := range r.Groups {
		ok = ok && habit < Habits
	}
	for _, l := range cmp.Or(r.Cluster, &Cluster{}).Leading {
		see(l.Node, 0, true)
	}
	return ok
}

// Load reads the files of one run's shards and merges them.
func Load(paths ...string) (*Record, error) {
	var parts []*Record
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		part, err := Read(f)
		_ = f.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		parts = append(parts, part)
	}
	return Merge(parts...)
}
