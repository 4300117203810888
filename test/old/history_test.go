//go:build linux

package old

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

const (
	titleSegments = 1350 // 90 minutes
	// The past fills the start of each rendition, and viewers in the present seek beyond it.
	presentFrom = 1250
	// The past arrives as it would have: interleaved from this many viewers, in entries of this size.
	pastViewers, pastBatch = 5800, 500

	liveNodes = 5
	// The old segments' files would fill 40 TB. Their records name two nodes that stay switched off.
	archiveNodes = 2
)

// history is the segments that a cluster saved in the past.
type history struct {
	titles  int
	records int
	tracks  []int // renditions of titles, in the order in which they were watched
	depth   int   // segments saved in each
}

func newHistory(t testing.TB, titles, records int) *history {
	h := &history{titles: titles, tracks: rand.New(rand.NewPCG(1, 2)).Perm(titles * len(media.Ladder))}
	h.depth = max(125, (records+len(h.tracks)-1)/len(h.tracks))
	require.LessOrEqual(t, h.depth, presentFrom, "too many records for the catalogue")
	h.tracks = h.tracks[:(records+h.depth-1)/h.depth]
	h.records = len(h.tracks) * h.depth
	return h
}

func trackKey(track, index int) media.Key {
	rungs := len(media.Ladder)
	return media.Key{Title: media.TitleID(fmt.Sprintf("t%05d", track/rungs+1)), Rendition: media.Rendition(track % rungs), Index: uint32(index)}
}

func (h *history) saved(random *rand.Rand) media.Key {
	return trackKey(h.tracks[random.IntN(len(h.tracks))], random.IntN(h.depth))
}

func (h *history) unsaved(random *rand.Rand) media.Key {
	return trackKey(random.IntN(h.titles*len(media.Ladder)), presentFrom+random.IntN(titleSegments-presentFrom))
}

func pastDigest(key media.Key) media.Digest { return media.Sum([]byte(key.String())) }

// write applies the history to a ledger, through the same rules as a node's.
func (h *history) write(t testing.TB, l *ledger.Ledger) {
	apply := func(c ledger.Command) {
		_, err := l.Apply(l.Applied()+1, 1, c.Encode())
		require.NoError(t, err)
	}
	var first ledger.Command
	for i := range h.titles {
		id := trackKey(i*len(media.Ladder), 0).Title
		plan := media.StandInPlan(titleSegments*media.SegmentLength, media.StandIn{Burn: 0.002, BytesScale: 0.005})
		first.Titles = append(first.Titles, media.Title{ID: id, Name: "The tale of " + string(id), Popularity: 1e6 / float64(i+1), Plan: plan})
	}
	var receipts []ledger.Receipt
	for id := member.ID(liveNodes + 1); id <= liveNodes+archiveNodes; id++ {
		first.Boots = append(first.Boots, ledger.BootNote{Node: id, Boot: 1})
		receipts = append(receipts, ledger.Receipt{Node: id, Boot: 1, Until: math.MaxUint32})
	}
	apply(first)

	var claims []ledger.Claim
	for tracks := h.tracks; len(tracks) > 0; tracks = tracks[min(pastViewers, len(tracks)):] {
		for index := range h.depth {
			for _, track := range tracks[:min(pastViewers, len(tracks))] {
				key := trackKey(track, index)
				claims = append(claims, ledger.Claim{Key: key, Epoch: 1, Digest: pastDigest(key), Size: 1 << 20, Receipts: receipts})
				if len(claims) == pastBatch {
					apply(ledger.Command{Claims: claims})
					claims = claims[:0]
				}
			}
		}
	}
	apply(ledger.Command{Claims: claims})
	require.EqualValues(t, h.records, l.Records())
	_, err := l.Flush()
	require.NoError(t, err)
	awaitQuiet() // it was written a hundred times faster than a fleet would, so compaction is behind
}

func awaitQuiet() {
	used := func() time.Duration {
		var usage unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for {
		before := used()
		time.Sleep(time.Second)
		if used()-before < 20*time.Millisecond {
			return
		}
	}
}

// build gives the folder of a ledger that holds the history. With -keep it is written only once.
func (h *history) build(t testing.TB) (dir string, l *ledger.Ledger) {
	dir = *keep
	if dir == "" {
		dir = t.TempDir()
	}
	dir = filepath.Join(dir, fmt.Sprintf("%d-%d", h.titles, h.records))
	l, err := ledger.Open(dir, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	if l.Applied() == 0 {
		began := time.Now()
		h.write(t, l)
		t.Logf("wrote the past in %v", time.Since(began).Round(time.Second))
	}
	require.EqualValues(t, h.records, l.Records(), "%s is incomplete: delete it", dir)
	return dir, l
}

// share copies a closed ledger. Its tables never change, so they are linked, which saves most of the disk.
func share(t testing.TB, from, to string) {
	files, err := os.ReadDir(from)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(to, 0o700))
	for _, file := range files {
		source, target := filepath.Join(from, file.Name()), filepath.Join(to, file.Name())
		if filepath.Ext(source) != ".sst" || os.Link(source, target) != nil {
			rig.Run(t, "cp", source, target)
		}
	}
}

// startOn starts a cluster whose live nodes each have a copy of a closed ledger.
func startOn(t testing.TB, dir string, applied member.LogIndex) (*rig.Cluster, []*rig.Node) {
	c := rig.Up(t, rig.Options{Nodes: liveNodes + archiveNodes, Slots: 32, BytesScale: rig.PackScale})
	c.Stop()
	file, err := clusterfile.Load(filepath.Join(c.Dir, "wick.cluster"))
	require.NoError(t, err)
	live := c.Nodes[:liveNodes]
	for i, n := range live {
		n.Wipe()
		share(t, dir, filepath.Join(n.Data, "ledger"))
		require.NoError(t, raft.AcceptLoss(n.Data, file.Members[i].ID, file.Members, applied, member.NewHistory(true)))
		names, _ := filepath.Glob(filepath.Join(n.Data, "history-*"))
		require.NoError(t, os.Remove(names[0])) // the first release gave a history no name
		n.Argv = append(n.Argv, "--repair-grace", "1000h")
	}
	for _, n := range live {
		n.Start()
	}
	c.Coordinator(live...)
	return c, live
}
