//go:build linux

// Package archive_test plays far more than a cluster's disks can hold, with a real bucket behind them.
package archive_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/storage/disk"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.MainWithoutVideo(m) }

const (
	diskMiB  = 192
	allDisks = 3 * diskMiB << 20
	latency  = 50 * time.Millisecond // of each request to the bucket
	// The crowd asks for a new segment this often. That fills an empty disk in a quarter of a minute.
	crowdEvery = 140 * time.Millisecond
	outage     = 8 * time.Second
	// A disk that has less room evicts, so a set-up can wait for this much.
	roomForARound = 64 << 20
	// A read of the bucket that takes hedgeAfter gets an encode beside it. The next get less time, for waryFor.
	hedgeAfter = 250 * time.Millisecond
	waryFor    = 2 * time.Second
)

// evening is three nodes on small disks, and a crowd that watches what nobody has watched before.
type evening struct {
	*rig.Cluster
	t      *testing.T
	bucket *buckettest.Front
	disks  map[*rig.Node]*rig.Disk
	titles []media.Key
	asked  uint32
	dark   atomic.Int32 // odd while the power is out

	mu        sync.Mutex
	saved     rig.Saved
	played    int
	leastFree int64 // of any disk
}

func begin(t *testing.T) *evening {
	e := &evening{t: t, bucket: newBucket(t, latency), saved: rig.Saved{}, leastFree: allDisks}
	e.Cluster = rig.Up(t, rig.Options{Flags: []string{"--archive", "s3://" + buckettest.Bucket + "/wick"}, Env: e.bucket.Env()})
	e.disks = e.MountDisksOf(fmt.Sprint(diskMiB, "M"))
	e.titles = e.NewTitles(12)
	// SeaweedFS stalls writes for a while after its start.
	rig.Await(t, "every node has written to the bucket", func() bool {
		return len(e.bucket.List("wick/")) == 3 && e.Metric("wick_archive_writable") == 3
	})
	return e
}

func (e *evening) cluster() api.Cluster {
	cluster, err := e.Nodes[0].API.Cluster(e.t.Context())
	require.NoError(e.t, err)
	return cluster
}

// play has the crowd watch until so many bytes of distinct segments were served in all. Only a power
// cut may fail a request. last is called while the final requests are under way.
func (e *evening) play(bytes int, last func()) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for ; e.progress() < bytes; e.asked++ {
		require.False(e.t, e.t.Failed())
		key, n, power := e.titles[int(e.asked)%len(e.titles)].At(e.asked/uint32(len(e.titles))), e.Nodes[e.asked%3], e.dark.Load()
		requests.Go(func() {
			reply := n.Segment(key)
			if reply.Err == nil && reply.Status == http.StatusOK {
				e.mu.Lock()
				defer e.mu.Unlock()
				e.saved[key], e.played = reply.Digest.String(), e.played+reply.Size
			}
			if e.dark.Load() == power {
				assert.True(e.t, reply.Err == nil && reply.Status == http.StatusOK && reply.Took < rig.ColdLimit,
					"%s: %d after %v: %v %.100q", reply.URL, reply.Status, reply.Took, reply.Err, reply.Body)
			}
		})
		e.leastFree = min(e.leastFree, e.disks[n].Free())
		time.Sleep(crowdEvery)
	}
	e.Note("played %d MiB, and no disk has had less than %d MiB free", e.progress()>>20, e.leastFree>>20)
	last()
}

// fill is play with no deadline. Each title has a viewer who plays on once its segment is saved, and so is never refused.
func (e *evening) fill(bytes int) {
	for ; e.played < bytes; e.asked += uint32(len(e.titles)) {
		var keys []media.Key
		for _, title := range e.titles {
			keys = append(keys, title.At(e.asked/uint32(len(e.titles))))
		}
		rig.Await(e.t, "the disks have room for a round", func() bool {
			return !slices.ContainsFunc(e.Nodes, func(n *rig.Node) bool { return e.disks[n].Free() < roomForARound })
		})
		atOnce := len(keys)
		if e.asked == 0 { // a start takes 8 of the 48 slots
			atOnce = 3
		}
		for some := range slices.Chunk(keys, atOnce) {
			for i, pending := range rig.BeginAll(some, e.Nodes...) {
				reply := <-pending
				e.saved[some[i]], e.played = reply.Whole(e.t), e.played+reply.Size
				rig.Await(e.t, some[i].String()+" is saved", func() bool {
					return !slices.ContainsFunc(e.Nodes, func(n *rig.Node) bool { return !n.Record(some[i]).Saved })
				})
			}
		}
	}
}

func (e *evening) progress() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.played
}

func (e *evening) cutPower(audience *rig.Audience) {
	e.Note("cutting the power")
	e.dark.Add(1)
	end := audience.NoMajority()
	rig.CutPower(e.disks)
	for _, n := range e.Nodes {
		n.Start()
	}
	e.Coordinator()
	end()
	e.dark.Add(1)
}

// evicted gives so many of the crowd's segments that no node holds, or has in memory.
func (e *evening) evicted(count int) (keys []media.Key) {
	for key := range e.saved {
		if record := e.Nodes[0].Record(key); len(keys) < count && key.Index < e.asked/uint32(len(e.titles))-12 && len(record.Holders) == 0 {
			require.True(e.t, record.Archived)
			keys = append(keys, key)
		}
	}
	require.Len(e.t, keys, count)
	return keys
}

// start requires a warm start of each segment, and gives their times in order.
func (e *evening) start(keys []media.Key) (times []time.Duration) {
	for i, key := range keys {
		reply := e.Nodes[i%3].Segment(key).Within(e.t, rig.WarmLimit)
		require.Equal(e.t, e.saved[key], reply.Whole(e.t))
		require.Equal(e.t, "warm", reply.Header.Get("X-Wick-Start"))
		times = append(times, reply.Took)
	}
	slices.Sort(times)
	return times
}

// startOnEachNode is start for one segment a node. It returns once the nodes give reads their usual time again.
func (e *evening) startOnEachNode(keys []media.Key) []time.Duration {
	times := e.start(keys)
	if slices.Max(times) >= hedgeAfter {
		time.Sleep(waryFor)
	}
	return times
}

// atLeast counts the times that reach a limit.
func atLeast(limit time.Duration, times []time.Duration) (count float64) {
	for _, took := range times {
		if took >= limit {
			count++
		}
	}
	return count
}

// loseBucket leaves the viewers on through an outage. The crowd rests, since these disks would hold
// only seconds of what it watches.
func (e *evening) loseBucket(how string, fault buckettest.Fault) {
	keys := e.evicted(3)
	e.Note("the bucket %s", how)
	e.bucket.Fail(fault)
	over := time.After(outage)
	e.Note("evicted segments started in %v", e.start(keys))
	<-over
	e.bucket.Fail(buckettest.Healthy)
	rig.Await(e.t, "the archive works again", func() bool { return e.Metric("wick_archive_writable") == 3 })
	time.Sleep(rig.ColdLimit)
}

// objects reads the whole bucket, and requires that each object has the hash in its name, or is the placeholder of an
// upload that is under way or was cut off. A segment is true in the result if some folder has it whole.
func (e *evening) objects() map[disk.Copy]bool {
	found := map[disk.Copy]bool{}
	for key := range e.bucket.List("wick/") {
		if strings.Contains(key, "/.probes/") {
			continue
		}
		c, err := disk.ParseCopy(path.Base(key))
		require.NoError(e.t, err)
		object, err := e.bucket.Client.GetObject(e.t.Context(), buckettest.Bucket, key, minio.GetObjectOptions{})
		require.NoError(e.t, err)
		body, err := io.ReadAll(object)
		require.NoError(e.t, err)
		isWhole := media.Sum(body) == c.Digest
		require.True(e.t, isWhole || len(body) == buckettest.PlaceholderSize, "the %d bytes of %s have another hash", len(body), key)
		found[c] = found[c] || isWhole
	}
	return found
}

// hasWhole reports whether the bucket lists more than a placeholder under a hash.
func (e *evening) hasWhole(digest string) bool {
	for object, size := range e.bucket.List("wick/") {
		if strings.HasSuffix(object, digest) && size > buckettest.PlaceholderSize {
			return true
		}
	}
	return false
}

func (e *evening) requireNothingLost() {
	archived := map[media.Key]string{}
	for c, isWhole := range e.objects() {
		key := c.Key
		key.Title = key.Title.Base() // an object is named by its track, and e.saved by the title's id
		if isWhole {
			archived[key] = c.Digest.String()
		}
	}
	for key, digest := range e.saved {
		record := e.Nodes[0].Record(key)
		require.Equal(e.t, digest, record.SHA256)
		if archived[key] != digest && e.Nodes[0].GoodCopies(key) != 2 { // it may have left since the bucket was read
			require.True(e.t, e.hasWhole(digest), "%s is neither on two disks nor in the bucket", key)
		}
	}
}

func TestACatalogueFiveTimesTheDisks(t *testing.T) {
	need.Cores(t, 4)
	rig.Parallel(t)
	e := begin(t)
	audience := e.Watch("--viewers", "8", "--mix", "1,0,0,0", "--duration", "15m")
	e.play(1*allDisks, func() { e.cutPower(audience) })
	e.play(2*allDisks, func() {})
	time.Sleep(rig.ColdLimit)
	e.loseBucket("hangs", buckettest.Hanging)
	e.play(3*allDisks, func() { e.cutPower(audience) })
	e.play(4*allDisks, func() {})
	time.Sleep(rig.ColdLimit)
	e.loseBucket("refuses", buckettest.Refusing)
	e.play(5*allDisks, func() {})

	rebuilt, keys := e.Metric("wick_segments_rebuilt_total"), e.evicted(30)
	earlierReads := len(e.bucket.Reads())
	var times []time.Duration
	for some := range slices.Chunk(keys, 6) {
		for three := range slices.Chunk(some, len(e.Nodes)) {
			times = append(times, e.startOnEachNode(three)...)
		}
		for _, key := range some {
			rig.Await(t, key.String()+" is back on two nodes", func() bool { return e.Nodes[0].GoodCopies(key) == 2 })
		}
	}
	slices.Sort(times)
	e.Note("played %d MiB in %d segments; evicted ones start in %v at the median and %v at most", e.played>>20, len(e.saved), times[len(times)/2], slices.Max(times))
	rebuilt = e.Metric("wick_segments_rebuilt_total") - rebuilt
	slowReads := atLeast(hedgeAfter, e.bucket.Reads()[earlierReads:]) // the audience's too
	require.LessOrEqual(t, rebuilt, slowReads, "only a slow read gets an encode; the starts took %v", times)
	require.Contains(t, e.Wick("status"), "has the only copy of")
	for _, s := range audience.Judge("--has-archive").Segments { // the checker does not read the bucket
		if _, known := e.saved[s.Key]; !known {
			digest := e.Nodes[0].Record(s.Key).SHA256
			require.True(t, strings.HasPrefix(digest, s.Body.String()), "%s was served as %s, and is recorded as %q", s.Key, s.Body, digest)
			e.saved[s.Key] = digest
		}
	}
	e.requireNothingLost()
}

func TestAnArchiveOutlivesTheLedgerAndEndsWithItsTitles(t *testing.T) {
	rig.Parallel(t)
	e := begin(t)
	e.fill(allDisks)
	keys := e.evicted(9)
	backup := filepath.Join(t.TempDir(), "ledger.backup")
	e.Wick("ledger", "backup", backup)

	rig.Kill(e.Nodes...)
	for _, n := range e.Nodes {
		rig.Run(t, "rm", "-r", filepath.Join(n.Data, "raft"), filepath.Join(n.Data, "ledger"))
		n.Start()
		rig.Await(t, n.ID+" answers", func() bool { return n.Get("/readyz").Err == nil })
	}
	rig.Run(t, rig.Binary(t), "recover", "--accept-loss", "--cluster", filepath.Join(e.Dir, local.ClusterFileName))
	e.Coordinator()
	e.Restore(backup)
	rig.Await(t, "every node has the records", func() bool {
		return !slices.ContainsFunc(e.Nodes, func(n *rig.Node) bool { return !n.Record(keys[0]).Saved })
	})
	require.Zero(t, e.Metric("wick_encodes_total"))
	var times []time.Duration
	for three := range slices.Chunk(keys, len(e.Nodes)) {
		times = append(times, e.startOnEachNode(three)...)
		// A second worker gets an encode that is slow itself.
		require.LessOrEqual(t, e.Metric("wick_encodes_total"), atLeast(hedgeAfter, times)+e.Metric("wick_hedges_total"), "after starts of %v", times)
	}
	require.Zero(t, e.Metric("wick_segments_saved_total"))
	require.Zero(t, e.Metric(`wick_repairs_total{action="reencode"}`))
	rig.Await(t, "every read has ended", func() bool { return e.Metric("wick_copy_fetches_total") >= float64(len(keys)) })
	require.Zero(t, e.Metric(`wick_copy_fetches_total{source="unreachable"}`))

	absent, kept := e.Nodes[2], e.titles[0].Title
	absent.Kill()
	e.Coordinator(e.Except(absent)...)
	e.bucket.Fail(buckettest.Refusing)
	command := []string{"catalog", "delete", "--yes"}
	for _, key := range e.titles[1:] {
		command = append(command, string(key.Title))
	}
	e.Wick(command...)
	rig.Await(t, "only the absent node may have copies", func() bool { return slices.Equal(e.cluster().Deleting.Nodes, []string{absent.ID}) })
	absent.Start()
	rig.Await(t, "only the archive may have copies", func() bool { return strings.Contains(e.Wick("status"), "copies may be left in the archive") })
	rig.Await(t, "status names the outage", func() bool { return strings.Contains(e.Wick("status"), "The archive fails on") })
	e.bucket.Fail(buckettest.Healthy)
	rig.Await(t, "the last copy is gone", func() bool { return e.cluster().Deleting == nil })

	objects := e.objects()
	require.Contains(t, slices.Collect(maps.Values(objects)), true, "the first title's")
	for c, isWhole := range objects {
		if !isWhole && e.Nodes[0].Record(c.Key).Saved {
			rig.Await(t, "the upload of "+c.Key.String()+" is repeated", func() bool { return e.hasWhole(c.Digest.String()) })
		}
	}
	left := slices.Collect(maps.Keys(objects))
	for _, n := range e.Nodes {
		for _, c := range n.Copies() {
			left = append(left, c.Copy)
		}
	}
	for _, c := range left {
		require.Equal(t, kept, c.Key.Title.Base())
	}
}

func TestAnArchiveThatCannotWorkIsRefusedAtTheStart(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_ACCESS_KEY", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1")
	for location, want := range map[string]string{"/mnt/archive": "s3://BUCKET/KEY", "s3://bucket/wick": "no keys for S3"} {
		up := rig.Command(rig.Binary(t), "up", "--data", t.TempDir(), "--port", fmt.Sprint(rig.Ports(t)), "--archive", location)
		ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
		stop := context.AfterFunc(ctx, func() { _ = up.Process.Kill() })
		out, err := up.CombinedOutput()
		stop()
		cancel()
		require.Error(t, err)
		require.Contains(t, string(out), want)
	}
}
