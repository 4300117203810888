package queue

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// bucketLength is how many segments share an entry of the index of runs. So a run is seldom filed anew,
// and one lookup finds those near a segment.
const bucketLength = 32

type run struct {
	next   media.Key     // the segment that its decoder will stand at
	worker *worker       // nil once it has ended
	plan   *media.Plan   // that the worker has been sent
	price  time.Duration // of each segment; 0 for audio, which is cheap, and in the background
	ends   time.Time
	// ahead says that no request had come for its last segment by the time that was encoded.
	ahead bool
	// extended is how many of its last segments were leased by extensions.
	extended uint32
	terms    extensionTerms // of the last of those
	viewer   wire.ViewerID  // that one's only viewer, or 0
	awaited  bool           // a request waits for the last of those
}

type runs struct {
	buckets map[media.Key][]*run // by bucketOf their next segments
	checks  []check              // one for each run, oldest first
}

// check is when a run should next be asked whether it has been idle for too long.
type check struct {
	run *run
	at  time.Time
}

func bucketOf(key media.Key) media.Key { return key.At(key.Index / bucketLength) }

// find gives the first run that has reached one of some segments, and meets a condition if there is one.
func (rs *runs) find(first media.Key, count uint32, wanted func(*run) bool) *run {
	last := first.Index + count - 1
	for bucket := bucketOf(first); bucket.Index <= last/bucketLength; bucket.Index++ {
		for _, r := range rs.buckets[bucket] {
			if r.next.Index < first.Index || r.next.Index > last {
				continue
			}
			if wanted == nil || wanted(r) {
				return r
			}
		}
	}
	return nil
}

// reaching gives the run that has reached a segment, or nil.
func (rs *runs) reaching(key media.Key) *run { return rs.find(key, 1, nil) }

func (rs *runs) begin(now time.Time, r *run) {
	rs.file(r)
	rs.checks = append(rs.checks, check{r, now.Add(checkRunEvery)})
}

func (rs *runs) file(r *run) {
	bucket := bucketOf(r.next)
	rs.buckets[bucket] = append(rs.buckets[bucket], r)
}

func (rs *runs) unfile(r *run) {
	bucket := bucketOf(r.next)
	rs.buckets[bucket] = slices.DeleteFunc(rs.buckets[bucket], func(other *run) bool { return other == r })
	if len(rs.buckets[bucket]) == 0 {
		delete(rs.buckets, bucket)
	}
}

// advance moves a run on by one segment.
func (rs *runs) advance(r *run) {
	if (r.next.Index+1)%bucketLength == 0 {
		rs.unfile(r)
		defer rs.file(r)
	}
	r.next.Index++
}

// at gives the run that has reached a segment, or one with no worker.
func (rs *runs) at(key media.Key) run {
	r := rs.reaching(key)
	if r == nil {
		return run{}
	}
	return *r
}

func (rs *runs) end(r *run) {
	if r != nil && r.worker != nil {
		r.worker.booked -= r.price
		r.worker = nil
		rs.unfile(r)
	}
}

func (rs *runs) expire(now time.Time) {
	for len(rs.checks) > 0 && now.After(rs.checks[0].at) {
		r := rs.checks[0].run
		rs.checks = rs.checks[1:]
		if now.After(r.ends) {
			rs.end(r)
		} else {
			rs.checks = append(rs.checks, check{r, now.Add(checkRunEvery)})
		}
	}
}
