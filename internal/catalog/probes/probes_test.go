package probes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// node is a pool whose prober counts its calls, and gives a file's text as its recipe.
type node struct {
	*Pool
	probes        atomic.Int64
	encoder       atomic.Value
	hangs, isDown atomic.Bool
	refused       atomic.Bool // a sidecar
	unmounted     atomic.Bool
}

type prober struct{ *node }

func (p prober) Builds(context.Context) ([]string, error) {
	return []string{p.encoder.Load().(string)}, nil
}

func (prober) CheckSidecars(_ context.Context, title *media.Title, _ *media.Plan) error {
	_, err := os.Stat(title.Plan.Source.Location + ".srt")
	return err
}

func (p prober) ProbeWith(ctx context.Context, location string, _ recipe.Options) (media.Plan, []string, error) {
	if p.hangs.Load() {
		p.isDown.Store(true)
		<-ctx.Done()
		return media.Plan{}, nil, ctx.Err()
	}
	if p.unmounted.Load() {
		return media.Plan{}, nil, p.cfg.Library.Glance(ctx, location, nil)
	}
	p.probes.Add(1)
	text, err := os.ReadFile(location)
	if string(text) == "bad" {
		err = errors.New("truncated")
	}
	notes := []string{"a note"}
	if p.refused.Load() {
		notes = append(notes, "A file is left out: "+source.Unread)
	}
	return media.Plan{Build: p.encoder.Load().(string), Source: &media.Source{Location: location, Recipe: text}}, notes, err
}

type cluster []*node

func newCluster(t *testing.T) cluster {
	net, c := peertest.New(t, 3), cluster{{}, {}, {}}
	for i, n := range c {
		library := source.NewLibrary(source.Config{OpenFile: func(name string) (source.File, error) {
			if n.unmounted.Load() {
				name = filepath.Join("/nowhere", name)
			}
			return os.Open(name)
		}})
		t.Cleanup(func() { library.Close() })
		n.encoder.Store("one")
		n.Pool = New(Config{
			Nodes:  &rendezvous.Nodes{Net: net.Net(member.ID(i + 1)), Up: func(id member.ID) bool { return !c[id-1].isDown.Load() }},
			Prober: prober{n}, Library: library, Width: 16,
		})
	}
	return c
}

func (c cluster) probes() (sum int64) {
	for _, n := range c {
		sum += n.probes.Load()
	}
	return sum
}

func write(t *testing.T, path, text string) string {
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func files(t *testing.T, count int) (paths []string) {
	folder := t.TempDir()
	for i := range count {
		path := filepath.Join(folder, fmt.Sprintf("%d.mp4", i))
		paths = append(paths, write(t, path, path))
	}
	return paths
}

// importAll requires the plan of each file as it is now, for this node's build.
func (n *node) importAll(t *testing.T, paths []string) {
	var all sync.WaitGroup
	for _, path := range paths {
		all.Go(func() {
			text, _ := os.ReadFile(path)
			if plan, notes, err := n.ProbeWith(t.Context(), path, recipe.Options{}); assert.NoError(t, err) {
				assert.Equal(t, []any{n.encoder.Load(), text, []string{"a note"}}, []any{plan.Build, plan.Source.Recipe, notes})
			}
		})
	}
	all.Wait()
}

func TestAllNodesProbeAndARepeatThroughAnyProbesOnlyWhatChanged(t *testing.T) {
	c, paths := newCluster(t), files(t, 60)
	c[0].importAll(t, paths)
	for _, n := range c {
		assert.Positive(t, n.probes.Load())
	}
	c[1].importAll(t, paths)
	require.EqualValues(t, 60, c.probes())

	write(t, paths[0], "a corrected master")
	subtitles := write(t, filepath.Join(filepath.Dir(paths[1]), "1.en.srt"), "Hello")
	c[2].importAll(t, paths)
	require.EqualValues(t, 62, c.probes())
	write(t, subtitles, "Hullo")
	c[2].importAll(t, paths)
	require.EqualValues(t, 63, c.probes())
}

func TestANodeThatFailsCostsOnlyItsShare(t *testing.T) {
	c, paths := newCluster(t), files(t, 60)
	c[2].hangs.Store(true)
	c[0].importAll(t, paths)
	require.True(t, c[2].isDown.Load())
	require.EqualValues(t, 60, c.probes())

	// The importing node dies, and what the other has found is not lost with it.
	c[0].isDown.Store(true)
	found := c[1].probes.Load()
	require.Positive(t, found)
	c[1].importAll(t, paths)
	require.EqualValues(t, 60, c[1].probes.Load(), "it had found %d", found)
}

func TestANodeWithAnotherEncoderPlansNothing(t *testing.T) {
	c, paths := newCluster(t), files(t, 30)
	c[1].encoder.Store("two")
	c[0].importAll(t, paths)
	require.Zero(t, c[1].probes.Load())
}

func TestABadFileKeepsItsCauseAndIsNotRemembered(t *testing.T) {
	c, paths := newCluster(t), files(t, 1)
	write(t, paths[0], "bad")
	for _, n := range c {
		_, _, err := n.ProbeWith(t.Context(), paths[0], recipe.Options{})
		require.EqualError(t, err, "truncated")
	}
	write(t, paths[0], "good")
	c[0].importAll(t, paths)
}

func TestAPlanThatLacksARefusedSidecarIsNotRemembered(t *testing.T) {
	c, paths := newCluster(t), files(t, 1)
	for _, n := range c {
		n.refused.Store(true)
	}
	_, notes, err := c[0].ProbeWith(t.Context(), paths[0], recipe.Options{})
	require.NoError(t, err)
	require.Len(t, notes, 2)
	for _, n := range c {
		n.refused.Store(false)
	}
	c[0].importAll(t, paths)
}

func TestSidecarsAreCheckedThroughAnyNode(t *testing.T) {
	c, paths := newCluster(t), files(t, 2)
	write(t, paths[0]+".srt", "Hello")
	for _, n := range c {
		assert.NoError(t, n.CheckSidecars(t.Context(), &media.Title{Plan: media.Plan{Source: &media.Source{Location: paths[0]}}}, nil))
		assert.ErrorIs(t, n.CheckSidecars(t.Context(), &media.Title{Plan: media.Plan{Source: &media.Source{Location: paths[1]}}}, nil), os.ErrNotExist)
	}
}

func TestAHiddenEditEndsTheMemoryOfItsPlan(t *testing.T) {
	c, path := newCluster(t), files(t, 1)[0]
	c[0].importAll(t, []string{path})
	_, err := c[0].Recognize(t.Context(), &media.Source{Location: path, Fingerprint: "1 bytes, undated, sample 0"}, path, true)
	require.ErrorIs(t, err, source.ErrChanged)
	c[0].importAll(t, []string{path})
	require.EqualValues(t, 2, c.probes())
}

func TestAnyNodeHearsWhatViewersOfAllHaveMissed(t *testing.T) {
	c := newCluster(t)
	for range 2 * maxMissed {
		c[1].Missed("first")
	}
	c[2].Missed("second~2")
	_, missed := c[0].Activity(t.Context())
	require.ElementsMatch(t, []media.TitleID{"first", "second"}, missed)
}

func TestAnImportAtAMemberWithoutTheShareBlamesNoFile(t *testing.T) {
	c, paths := newCluster(t), files(t, 30)
	c[0].unmounted.Store(true)
	c[0].importAll(t, paths)
	_, _, err := c[0].ProbeWith(t.Context(), paths[0]+".missing", recipe.Options{})
	require.ErrorIs(t, err, encode.ErrSource)

	_, _, err = c[0].ProbeWith(t.Context(), write(t, paths[0], "bad"), recipe.Options{})
	require.ErrorContains(t, err, "n1 can't read it")
	require.NotErrorIs(t, err, encode.ErrSource)
}
