//go:build linux

// Package encoders_test runs faults against titles of real video, and breaks the encoder itself.
package encoders_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

const titles = 40

// coresForRealViewers suffice to make real encodes for the viewers too, which takes about five.
// With fewer, they watch stand-in titles, and only the test's own requests are real.
const coresForRealViewers = 12

// studio is a cluster of titles with a source. Each node has an encoder of its own to tamper with.
type studio struct {
	*rig.Cluster
	t        *testing.T
	encoders map[*rig.Node]videotest.Tampered
	used     int
}

// The tests run one at a time, because these encodes are real.
func newStudio(t *testing.T, nodes int) *studio {
	clip, catalog := rig.TinyClip(t, 16), "id,source\n"
	for i := range titles {
		catalog += fmt.Sprintf("film%d,%s\n", i, clip)
	}
	// With more memory, each node would keep filling 640 MiB for starts in 1080p, which took a busy host up to 3 s of CPU.
	options := rig.Options{Nodes: nodes, Slots: 4, Catalog: catalog, Flags: []string{"--encode-memory", "2400"}}
	s := &studio{Cluster: rig.Up(t, options), t: t, encoders: map[*rig.Node]videotest.Tampered{}}
	if !need.HasCores(t, coresForRealViewers) {
		s.Wick("catalog", "import", s.WriteFile("stand-ins.csv", rig.Titles(5000, 600)))
	}
	s.Unbundle(func() {
		for _, n := range s.Nodes {
			s.encoders[n] = videotest.Tamper(t, rig.Encoder(t))
			n.Argv = append(n.Argv, "--encoder", s.encoders[n].Path)
		}
	})
	s.AwaitIdleEncoders()
	return s
}

// upgrade replaces a node's x264, and ends the processes that had loaded the old one.
func (s *studio) upgrade(n *rig.Node) {
	s.encoders[n].Upgrade()
	for _, pid := range n.Children() {
		if program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); program == rig.Encoder(s.t) {
			_ = syscall.Kill(pid, syscall.SIGKILL) // it may have just ended
		}
	}
}

// cold gives segments that no one has asked for, if the viewers keep to 360p.
func (s *studio) cold(count int) (keys []media.Key) {
	for range count {
		keys = append(keys, media.Key{Title: media.TitleID(fmt.Sprint("film", s.used)), Rendition: media.R480, Index: 3})
		s.used++
	}
	return keys
}

func (s *studio) watch() *rig.Audience {
	return s.Watch("--viewers", "4", "--session", "4s", "--mix", "1,0,0,0", "--switches", "0", "--buffer", "4s", "--zipf", "0.3")
}

// deadOrKilled reports whether a process will run none of its code again. One that was killed stays
// runnable until the kernel next gives it a core, and that can take long at a low priority.
func deadOrKilled(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	alive := regexp.MustCompile(`(?s)State:\s+[RST].*ShdPnd:\s+(\w+)`).FindSubmatch(status)
	if alive == nil {
		return true
	}
	pending, _ := strconv.ParseUint(string(alive[1]), 16, 64)
	return pending&(1<<(syscall.SIGKILL-1)) != 0
}

func TestFaultsWithRealEncodes(t *testing.T) {
	s := newStudio(t, 5)
	audience := s.watch()
	saved := rig.Saved{}

	coordinator, _ := s.Coordinator()
	key, origin := s.cold(1)[0], s.Except(coordinator)[0]
	reply := origin.Begin(rig.Path(key))
	origin.AwaitWorker(key)
	children := coordinator.Children()
	coordinator.Kill()
	saved[key] = (<-reply).Within(t, rig.ColdLimit).Whole(t)
	for _, pid := range children {
		assert.True(t, deadOrKilled(pid), "an encoder outlived its node")
	}
	coordinator.Start()
	s.Coordinator()

	// Another node makes the very same bytes when both holders are gone.
	holders := origin.Holders(key)
	s.CutOff(holders...)
	stranger := s.Except(append(holders, origin)...)[0]
	require.Equal(t, saved[key], stranger.Segment(key).Within(t, rig.ColdLimit).Whole(t))
	s.Heal()
	s.Coordinator()
	saved.ServedBy(s.Nodes...)
	audience.Judge()
}

// A film's sound and subtitles are under the same promises as its picture.
func TestFaultsWithEveryTrackOfAFilm(t *testing.T) {
	need.Cores(t, 8)
	s := newStudio(t, 5)
	s.Wick("catalog", "import", s.WriteFile("film.csv", "id,source\nfilm,"+rig.TinyFilm(t)+"\n"))
	audience, saved := s.watch(), rig.Saved{}
	tracks := []media.Rendition{media.R360, media.Audio.Track(0), media.Audio.Track(1), media.Subtitles.Track(0), media.Subtitles.Track(1)}
	// during makes one segment of every track, and meanwhile lets a fault befall the coordinator.
	during := func(index uint32, fault func(*rig.Node)) *rig.Node {
		coordinator, _ := s.Coordinator()
		var keys []media.Key
		for _, r := range tracks {
			keys = append(keys, media.Key{Title: "film", Rendition: r, Index: index})
		}
		replies := rig.BeginAll(keys, s.Except(coordinator)...)
		fault(coordinator)
		for i, reply := range replies {
			saved[keys[i]] = (<-reply).Within(t, rig.ColdLimit).Whole(t)
		}
		return coordinator
	}
	during(1, (*rig.Node).Kill).Start()
	during(4, (*rig.Node).Pause).Resume()
	during(7, func(n *rig.Node) { s.CutOff(n) })
	s.Heal()
	s.Coordinator()
	saved.ServedBy(s.Nodes...)
	audience.Judge()

	s.Note("every copy is lost")
	s.restartWithoutCopies()
	saved.RemadeBy(s.Nodes...)
}

func TestBrokenEncoderTakesOnlyItsNodeOutOfService(t *testing.T) {
	need.Cores(t, 8)
	for name, spoil := range map[string]func(*studio, *rig.Node){
		"it crashes":              func(s *studio, n *rig.Node) { s.encoders[n].Misbehave(videotest.Crash) },
		"it fails":                func(s *studio, n *rig.Node) { s.encoders[n].Misbehave(videotest.Fail) },
		"it hangs":                func(s *studio, n *rig.Node) { s.encoders[n].Misbehave(videotest.Hang) },
		"another build is put in": (*studio).upgrade,
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t, 3)
			audience := s.watch()
			coordinator, _ := s.Coordinator()
			victim := s.Except(coordinator)[0]
			honest := coordinator.Segment(s.cold(1)[0]).Whole(t)

			s.Note("spoiling %s", victim)
			spoil(s, victim)
			for shown := false; !shown; shown = coordinator.Sees(victim).Fault != "" {
				require.Less(t, s.used, titles-3, "the fault never showed")
				for _, reply := range rig.BeginAll(s.cold(3), s.Nodes...) {
					// The titles share a source, so like segments have like bytes.
					require.Equal(t, honest, (<-reply).Within(t, rig.ColdLimit).Whole(t))
				}
				time.Sleep(time.Second)
			}
			s.Note("%s: %s", victim, coordinator.Sees(victim).Fault)
			assert.Empty(t, coordinator.Sees(coordinator).Fault)
			audience.Judge()
		})
	}
}

// loseAllCopies saves some segments, and restarts the cluster without their copies and with some
// nodes' encoders making other bytes.
func (s *studio) loseAllCopies(count int, liars ...*rig.Node) rig.Saved {
	saved := rig.Saved{}
	for _, key := range s.cold(count) {
		saved[key] = s.Nodes[0].Segment(key).Whole(s.t)
	}
	s.restartWithoutCopies(liars...)
	return saved
}

func (s *studio) restartWithoutCopies(liars ...*rig.Node) {
	rig.Kill(s.Nodes...)
	for _, n := range liars {
		s.encoders[n].Misbehave(videotest.OtherBytes)
	}
	for _, n := range s.Nodes {
		require.NoError(s.t, os.RemoveAll(filepath.Join(n.Data, "segments")))
		n.Start()
	}
	s.Coordinator()
}

func TestNodeThatMakesOtherBytesIsFoundOut(t *testing.T) {
	need.Cores(t, 8)
	s := newStudio(t, 3)
	liar, honest := s.Nodes[0], s.Nodes[1]
	saved := s.loseAllCopies(9, liar)

	saved.RemadeBy(s.Nodes...)
	saved.AwaitRepair(honest)
	assert.Empty(t, honest.Sees(honest).Fault)

	// It takes two wrong results, and in that burst the others may have made nearly all. A lone rebuild goes to its origin.
	s.Restart(nil) // so that no node has them in memory
	for key, digest := range saved {
		for _, n := range s.Nodes {
			if lost, held := n.Copy(key, digest); held {
				lost.Delete()
			}
		}
		rig.Saved{key: digest}.RemadeBy(liar)
		if s.Metric("wick_hash_mismatches_total") >= 2 {
			require.Contains(t, honest.Sees(liar).Fault, "different bytes", "after its second wrong result")
		}
	}
	saved.AwaitRepair(honest)
	assert.Contains(t, honest.Sees(liar).Fault, "different bytes")
	assert.Empty(t, honest.Sees(honest).Fault)
}

// So it is with a damaged source that decodes differently from run to run.
func TestTitleThatGivesOtherBytesTakesNoNodeOutOfService(t *testing.T) {
	s := newStudio(t, 3)
	s.Wick("catalog", "import", s.WriteFile("odd.csv", "id,source\nodd,"+rig.ClipAtRate(t, "426x240", 32, 6)+"\n"))
	honest, saved := s.Nodes[0], rig.Saved{}
	for index := range uint32(8) {
		key := media.Key{Title: "odd", Index: index}
		saved[key] = honest.Segment(key).Whole(t)
	}
	for _, n := range s.Except(honest) {
		s.encoders[n].Misbehave("(($1 == 240)) || exit 0; " + videotest.OtherBytes)
	}
	s.restartWithoutCopies()
	saved.AwaitRepair(honest)
	saved.ServedBy(s.Nodes...)

	coordinator, _ := s.Coordinator()
	require.Contains(t, coordinator.Log(), "a re-encode gave", "the fault was met")
	for _, n := range s.Nodes {
		assert.Empty(t, honest.Sees(n).Fault, n.ID)
		assert.NotContains(t, n.Log(), "out of service")
	}
}

func TestOtherBytesAreNeverServed(t *testing.T) {
	s := newStudio(t, 3)
	for key, digest := range s.loseAllCopies(1, s.Nodes...) {
		for _, n := range s.Nodes {
			reply := n.Segment(key)
			require.NoError(t, reply.Err)
			require.GreaterOrEqual(t, reply.Status, http.StatusInternalServerError)
			assert.Equal(t, digest, n.Record(key).SHA256)
		}
		coordinator, _ := s.Coordinator()
		assert.Regexp(t, `"ERROR".*a re-encode gave \w+, but `+digest, coordinator.Log(), "the alarm")
	}
}
