//go:build linux

// Package recovery draws decisions and disasters at random for a whole cluster on simulated time. After each, an oracle
// checks that nothing confirmed is destroyed, and that nothing that was taken down plays.
package recovery

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path"
	"testing"

	"github.com/wick-cluster/wick/internal/ledger/merge/mergetest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

var (
	firstSeed = flag.Uint64("recovery.seed", 100, "the first seed of TestFurtherSeeds")
	seeds     = flag.Int("recovery.seeds", 1, "how many seeds TestFurtherSeeds runs")
	rounds    = flag.Int("recovery.rounds", 4, "disasters for each seed")
	inShares  = flag.Bool("recovery.shares", false, "whether TestFurtherSeeds divides the cluster into shares")
)

func TestSeed1(t *testing.T) { simulate(t, 1, false) }
func TestSeed2(t *testing.T) { simulate(t, 2, false) }

func TestFurtherSeeds(t *testing.T) {
	for i := range uint64(*seeds) {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) { simulate(t, *firstSeed+i, *inShares) })
	}
}

var titles = []string{"a", "b", "c"}

// story is a cluster, and what the oracle says that it knows.
type story struct {
	*rig.Cluster
	t      *testing.T
	random *rand.Rand
	// These are apart, so that a seed's other draws don't depend on them.
	zoneRandom    *rand.Rand
	settingRandom *rand.Rand
	subjectRandom *rand.Rand
	pruneRandom   *rand.Rand
	subjectURLs   []string

	knows     mergetest.Knowledge
	films     []film // a film's number is its length in seconds, and its place here plus one
	tokens    map[string]string
	backups   []keepsake
	snapshots []keepsake

	divided bool // into shares
	workers []*rig.Worker
	fleets  int

	lostEverything bool // every folder was once lost, or every ledger
}

// film is one import's media, and the first segment that a viewer got of it.
type film struct {
	title  string
	path   string
	digest string

	preparedDigest string
}

// preparedPath is that of the same segment in a prepared ladder.
func (f *film) preparedPath() string { return path.Dir(f.path) + "-h264/" + path.Base(f.path) }

// keepsake is a backup's file, or a folder with a copy of each node's.
type keepsake struct {
	path   string
	knows  mergetest.Knowledge
	hashes map[media.Key]string // of the segments that a backup has as pruned
}

func simulate(t *testing.T, seed uint64, divided bool) {
	rig.Simulated(func(t *testing.T) { play(t, seed, divided) })(t)
}

func play(t *testing.T, seed uint64, divided bool) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{BytesScale: 0.01, Catalog: "id,duration\nother,4\n"})
	s := &story{Cluster: c, t: t, random: rand.New(rand.NewPCG(seed, 0)), tokens: map[string]string{}, divided: divided}
	s.zoneRandom = rand.New(rand.NewPCG(seed, 1))
	s.settingRandom = rand.New(rand.NewPCG(seed, 2))
	s.pruneRandom = rand.New(rand.NewPCG(seed, 8))
	c.Unbundle(nil)
	c.ShortenLease()
	s.knows = s.knows.Decide(mergetest.Open, "other", 0) // the backups and snapshots have this in their past
	s.subjectRandom = rand.New(rand.NewPCG(seed, 7))
	s.signForSubjects()
	s.divide()
	s.backUp()
	s.snapshot()
	for range *rounds {
		for range 5 {
			s.decide(s.Nodes[s.random.IntN(len(s.Nodes))])
			s.maybeSetZones()
			s.maybeConfigure()
			s.maybeRevokeSubject()
			s.check()
			s.sometimes(4, s.backUp)
			s.sometimes(8, s.restoreLate)
		}
		s.sometimes(2, s.snapshot)
		s.sometimes(4, s.decideBehindPartition)
		s.decide(s.Nodes[0])
		s.check()
		s.maybePrune()
		s.disaster()
		s.check()
		s.endWorkers()
		s.divide()
		s.check()
		s.sometimes(2, s.restoreLate)
	}
}

func (s *story) sometimes(oneIn int, step func()) {
	if s.random.IntN(oneIn) == 0 {
		step()
		s.check()
	}
}

func pick[T any](s *story, from []T) T { return from[s.random.IntN(len(from))] }
