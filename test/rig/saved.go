//go:build linux

package rig

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// Saved is segments that were served, with their SHA-256 in hex.
type Saved map[media.Key]string

// NewTitle imports a ten-minute title that the viewers don't know, and gives its first segment at 1080p.
func (c *Cluster) NewTitle() media.Key {
	c.t.Helper()
	return c.NewTitles(1)[0]
}

// NewTitles is NewTitle for several at once.
func (c *Cluster) NewTitles(count int) (keys []media.Key) {
	c.t.Helper()
	csv := "id,duration\n"
	for range count {
		c.imported++
		key := media.Key{Title: media.TitleID(fmt.Sprint("extra", c.imported)), Rendition: media.R1080}
		keys, csv = append(keys, key), csv+string(key.Title)+",600\n"
	}
	c.Wick("catalog", "import", c.WriteFile("extra.csv", csv))
	return keys
}

// Named gives a key as playlists spell it and the ledger stores it: with its track's name for the title's id.
func (c *Cluster) Named(key media.Key) media.Key {
	c.t.Helper()
	patient := *c.Nodes[0].API
	patient.Patience = Patience
	title, err := patient.Title(c.t.Context(), string(key.Title))
	require.NoError(c.t, err)
	at := slices.IndexFunc(title.Tracks, func(track api.Track) bool { return track.Rendition == key.Rendition.Quick().String() })
	require.GreaterOrEqual(c.t, at, 0, "the track of %s", key)
	key.Title = media.TitleID(title.Tracks[at].ID)
	return key
}

// Folder is where a stand-in title's playlists lead. Caches keep what is under it, and nothing under the id alone.
func (c *Cluster) Folder(id media.TitleID) string {
	c.t.Helper()
	return "/titles/" + string(c.Named(media.Key{Title: id, Rendition: media.R360}).Title) + "/"
}

// BeginAll asks the nodes for the segments, in turn and all at once.
func BeginAll(keys []media.Key, nodes ...*Node) (replies []<-chan Reply) {
	for i, key := range keys {
		replies = append(replies, nodes[i%len(nodes)].Begin(Path(key)))
	}
	return replies
}

// Encoding is a start that is under way.
type Encoding struct {
	Key    media.Key
	Worker *Node
	Reply  <-chan Reply
}

// CatchWorker asks the origin for new segments, until one is being encoded on a node that is
// neither the origin nor the coordinator. It asks for three at a time, so that they must spread.
func (c *Cluster) CatchWorker(origin, coordinator *Node) (caught Encoding) {
	c.t.Helper()
	Await(c.t, "a start runs on a third node", func() bool {
		keys := c.NewTitles(3)
		replies := BeginAll(keys, origin)
		for i, key := range keys {
			if worker := origin.AwaitWorker(key); worker != nil && worker != origin && worker != coordinator && len(replies[i]) == 0 {
				caught = Encoding{key, worker, replies[i]}
				return true
			}
		}
		for _, reply := range replies {
			(<-reply).Whole(c.t)
		}
		return false
	})
	return caught
}

// newKeys gives the first segments of so many new titles, at 360p.
func (c *Cluster) newKeys(count int) []media.Key {
	c.t.Helper()
	keys := c.NewTitles(count)
	for i := range keys {
		keys[i].Rendition = media.R360
	}
	return keys
}

// Save starts so many new titles at once, through the given nodes or all, and requires that none is refused. On real
// processes that is a deadline, so a set-up uses Fill.
func (c *Cluster) Save(count int, through ...*Node) Saved {
	c.t.Helper()
	if len(through) == 0 {
		through = c.Nodes
	}
	saved, keys := Saved{}, c.newKeys(count)
	for i, reply := range BeginAll(keys, through...) {
		first := <-reply
		saved[keys[i]] = first.Whole(c.t)
		if first.Header.Get("X-Wick-Saved") == "no" { // its commit was late
			require.Equal(c.t, "2", first.Header.Get("X-Wick-Copies"), "the copies of a start that is unsaved: %s", keys[i])
		}
	}
	return saved
}

// Fill is Save with no deadline, for a set-up. Use it only before the fault or the step under test.
func (c *Cluster) Fill(count int, through ...*Node) Saved {
	c.t.Helper()
	return c.FillWith(c.newKeys(count), through...)
}

// AsWatcher is the query of a player that has 20 s left to play. It makes no start, so wick lets it wait.
const AsWatcher = "?CMCD=bl%3D20000"

// FillWith is Fill for the given segments. It asks for them all at once, as watchers, and awaits their records.
func (c *Cluster) FillWith(keys []media.Key, through ...*Node) Saved {
	c.t.Helper()
	if len(through) == 0 {
		through = c.Nodes
	}
	var replies []<-chan Reply
	for i, key := range keys {
		replies = append(replies, through[i%len(through)].Begin(Path(key)+AsWatcher))
	}
	saved := Saved{}
	for i, key := range keys {
		saved[key] = (<-replies[i]).Whole(c.t)
		Await(c.t, key.String()+" has its record", func() bool { return through[i%len(through)].Record(key).SHA256 == saved[key] })
	}
	return saved
}

// Keys lists the segments.
func (s Saved) Keys() []media.Key { return slices.Collect(maps.Keys(s)) }

// ServedBy requires that each node serves each segment with the same bytes as before.
func (s Saved) ServedBy(nodes ...*Node) {
	keys := s.Keys()
	for _, n := range nodes {
		n.cluster.t.Helper()
		for i, reply := range BeginAll(keys, n) {
			require.Equal(n.cluster.t, s[keys[i]], (<-reply).Whole(n.cluster.t), "%s from %s", keys[i], n)
		}
	}
}

// RemadeBy is ServedBy for real video that has lost its copies. Whether that is encoded again within 3 s depends on the
// machine, so a start may be refused as late, if that is prompt and has a hint. Any other refusal fails.
func (s Saved) RemadeBy(nodes ...*Node) {
	keys := s.Keys()
	for _, n := range nodes {
		t := n.cluster.t
		t.Helper()
		for i, first := range BeginAll(keys, n) {
			reply := <-first
			Await(t, keys[i].String()+" is made again", func() bool {
				isLate := bytes.Contains(reply.Body, []byte("not ready in time"))
				if isLate {
					reply.Refused(t)
					reply = n.Segment(keys[i])
				}
				return !isLate
			})
			require.Equal(t, s[keys[i]], reply.Whole(t), "%s from %s", keys[i], n)
		}
	}
}

// AwaitRepair waits until each segment has two good copies on its recorded holders, as n sees them.
func (s Saved) AwaitRepair(n *Node) {
	n.cluster.t.Helper()
	for key := range s {
		Await(n.cluster.t, key.String()+" has two good copies", func() bool {
			repaired := n.GoodCopies(key) >= 2
			if !repaired {
				time.Sleep(250 * time.Millisecond) // since each look lists whole disks
			}
			return repaired
		})
	}
}

// Holders gives the nodes that hold a segment, as n sees it.
func (n *Node) Holders(key media.Key) (holders []*Node) {
	n.cluster.t.Helper()
	for _, id := range n.Record(key).Holders {
		holders = append(holders, n.cluster.Node(id))
	}
	return holders
}
