//go:build linux

package trouble_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// films imports titles of one short source, and gives the last segment of each, after which nothing is made ahead.
func films(t *testing.T, c *rig.Cluster, count int) (keys []media.Key) {
	clip, csv := rig.TinyClip(t, 16), "id,source\n"
	for i := range count {
		key := media.Key{Title: media.TitleID(fmt.Sprint("film", i)), Rendition: media.R480, Index: 3}
		keys, csv = append(keys, key), csv+fmt.Sprintf("%s,%s\n", key.Title, clip)
	}
	c.Wick("catalog", "import", c.WriteFile("films.csv", csv))
	c.AwaitIdleEncoders()
	return keys
}

// A seek far into a long group of 4K pictures costs much more than its title's price says.
func TestSlowEncodeThatMakesProgressIsNotHedged(t *testing.T) {
	rig.Parallel(t)
	encoder := videotest.Tamper(t, rig.Encoder(t))
	c := rig.Up(t, rig.Options{Slots: 8, Flags: []string{"--encoder", encoder.Path}})
	audience := c.Watch(quarterLoad...)
	keys := films(t, c, 2)
	imported := encoder.Encodes()
	digest := c.Nodes[0].Segment(keys[0]).Whole(t)
	usual := encoder.Encodes() - imported
	require.Positive(t, usual)

	encoder.Misbehave(videotest.Toil)
	assert.Equal(t, digest, c.Nodes[1].Segment(keys[1]).Within(t, rig.ColdLimit).Whole(t))
	assert.LessOrEqual(t, encoder.Encodes()-imported-usual, usual, "encodes for the slow segment, against those for a quick one")
	judge(t, audience)
}

// The holders may come back, so the viewer is told to try again.
func TestReencodeThatDiffersWhileHoldersAreAwayIsARefusal(t *testing.T) {
	rig.Parallel(t)
	encoder := videotest.Tamper(t, rig.Encoder(t))
	c := rig.Up(t, rig.Options{Nodes: 5, Slots: 8, Flags: []string{"--encoder", encoder.Path}})
	audience := c.Watch(quarterLoad...)
	key := films(t, c, 1)[0]
	saved := rig.Saved{key: c.Nodes[0].Segment(key).Whole(t)}
	holders := c.Nodes[0].Holders(key)
	stranger := c.Except(append(holders, c.Nodes[0])...)[0] // it has never had the bytes

	encoder.Misbehave(videotest.OtherBytes)
	before := encoder.Encodes()
	for _, n := range holders {
		n.Pause()
	}
	stranger.Segment(key).Refused(t)
	require.Greater(t, encoder.Encodes(), before)
	for _, n := range holders {
		n.Resume()
	}
	c.Coordinator()
	saved.ServedBy(c.Nodes...)
	audience.Judge()
}

func TestStatusSaysWhenNoNodeHasATitlesEncoder(t *testing.T) {
	rig.Parallel(t)
	encoder := videotest.Tamper(t, rig.Encoder(t))
	c := rig.Up(t, rig.Options{Slots: 8, Flags: []string{"--encoder", encoder.Path}})
	films(t, c, 2)
	require.Zero(t, c.Metric("wick_titles_without_encoder"))

	c.Stop()
	encoder.Upgrade()
	c.Start()
	rig.Await(t, "the metric counts the titles", func() bool { return c.Metric("wick_titles_without_encoder") == 2 })
	assert.Contains(t, attention(t, c), "which 2 of the titles need")
}

// Each node has slots for the parts of all four starts, and memory for one part.
func TestEncodesKeepWithinANodesMemory(t *testing.T) {
	rig.Parallel(t)
	encoder := videotest.Tamper(t, rig.Encoder(t))
	c := rig.Up(t, rig.Options{Slots: 8, Flags: []string{"--encoder", encoder.Path, "--encode-memory", "1"}})
	audience := c.Watch(quarterLoad...)
	keys := films(t, c, 4)
	encoder.ForgetEncodes() // the import's process may live on, idle

	encoder.Misbehave(videotest.Toil)
	replies := rig.BeginAll(keys, c.Nodes...)
	rig.Await(t, "an encode begins", func() bool { return encoder.Encodes() > 0 })
	time.Sleep(time.Second) // half of what each takes
	// A node ends an encode to make room for an earlier start, so more than that may have begun.
	assert.LessOrEqual(t, encoder.Lasting(500*time.Millisecond), len(c.Nodes))
	encoder.Misbehave(videotest.Behave)
	for _, reply := range replies {
		(<-reply).Whole(t)
	}
	judge(t, audience)
}
