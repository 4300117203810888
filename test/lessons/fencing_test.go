//go:build linux

package lessons_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

const (
	outstanding = 2000
	absence     = 30 * time.Second
)

// busyCluster has 2,000 leases out: prewarm has just begun, on 5,000 slots, and viewers are watching.
func busyCluster(t *testing.T, mount bool) (*rig.Cluster, *rig.Audience, map[*rig.Node]*rig.Disk) {
	c := rig.Up(t, rig.Options{Nodes: 5, Slots: 1000, Burn: 0.0001, BytesScale: 0.001})
	var disks map[*rig.Node]*rig.Disk
	if mount {
		disks = c.MountDisks()
	} else {
		c.Unbundle(nil)
	}
	audience := c.Watch()
	warm := []string{"warm"}
	for _, key := range c.NewTitles(warmTitles) {
		warm = append(warm, string(key.Title))
	}
	c.Wick(warm...)
	return c, audience, disks
}

// warmTitles makes 6,000 segments, so the coordinator has as many again in its queue.
const warmTitles = 10

func awaitLeases(t *testing.T, coordinator *rig.Node) {
	var leases int
	rig.Await(t, "2,000 leases are out", func() bool {
		leases = coordinator.Status().Leases
		return leases >= outstanding
	})
	t.Logf("%d leases are out", leases)
}

// rejected adds up, from the nodes' logs, the grants of an epoch that they turned down.
func rejected(nodes []*rig.Node, epoch uint64) (grants int) {
	for _, n := range nodes {
		for line := range strings.Lines(n.Log()) {
			var entry struct {
				Msg    string `json:"msg"`
				Epoch  uint64 `json:"epoch"`
				Grants int    `json:"grants"`
			}
			if json.Unmarshal([]byte(line), &entry) == nil && strings.HasPrefix(entry.Msg, "rejected orders") && entry.Epoch == epoch {
				grants += entry.Grants
			}
		}
	}
	return grants
}

// The coordinator pauses for 30 s with 2,000 leases out, wakes, and goes on assigning. On waking it
// reads the reports and the demand that were sent just after it paused. All that came later reaches
// it a second late, so nothing tells it that it was deposed.
func TestCoordinatorPausedWith2000Leases(t *testing.T) {
	rig.Parallel(t)
	c, audience, _ := busyCluster(t, false)
	old, epoch := c.Coordinator()
	rest, cold := c.Except(old), c.NewTitles(8)
	awaitLeases(t, old)

	c.Note("pausing %s", old)
	old.Pause()
	replies := rig.BeginAll(cold, rest...)
	time.Sleep(250 * time.Millisecond)
	c.Mute(rest, []*rig.Node{old})
	wake := time.Now().Add(absence)
	saved := rig.Saved{}
	for i, reply := range replies {
		saved[cold[i]] = (<-reply).Within(t, rig.ColdLimit).Whole(t)
	}
	time.Sleep(time.Until(wake))

	c.Note("waking %s", old)
	old.Resume()
	time.Sleep(time.Second)
	c.Heal()
	coordinator, newEpoch := c.Coordinator()
	require.Greater(t, newEpoch, epoch)
	c.Note("workers rejected %d grants of epoch %d", rejected(c.Nodes, epoch), epoch)
	assert.Positive(t, rejected(rest, epoch), "stale grants that reached other nodes")
	assert.Positive(t, c.Metric("wick_stale_epoch_rejections_total", rest...))
	assert.Equal(t, ledger.StaleEpoch, claim(t, c, coordinator, cold[0], epoch))
	saved.ServedBy(c.Nodes...)
	audience.Judge()
	requireOneHashEach(t, c)
}

// etcd 15247: a leader whose disk had stalled was replaced, and still revoked its successor's leases.
func TestCoordinatorsDiskStallsWith2000Leases(t *testing.T) {
	rig.Parallel(t)
	c, audience, disks := busyCluster(t, true)
	old, epoch := c.Coordinator()
	rest, key := c.Except(old), c.NewTitle()
	awaitLeases(t, old)

	c.Note("freezing the disk of %s", old)
	disks[old].Freeze()
	thaw := time.Now().Add(absence)
	rest[0].Segment(key).Within(t, rig.ColdLimit).Whole(t)
	_, newEpoch := c.Coordinator(rest...)
	require.Greater(t, newEpoch, epoch)
	require.True(t, time.Now().Before(thaw))
	time.Sleep(time.Until(thaw))

	// Work of the new epoch is running when the old coordinator gets its disk back.
	running := c.NewTitles(8)
	replies := rig.BeginAll(running, rest...)
	rest[0].AwaitWorker(running[0])
	disks[old].Thaw()
	for i, reply := range replies {
		(<-reply).Within(t, rig.ColdLimit).Whole(t)
		assert.Equal(t, newEpoch, rest[0].Record(running[i]).Epoch)
	}
	c.Coordinator()
	audience.Judge()
	requireOneHashEach(t, c)
}

// requireOneHashEach waits for the warmed titles, and holds each of their segments' record on
// one node against every copy on every disk, whichever epoch made it.
func requireOneHashEach(t *testing.T, c *rig.Cluster) {
	rig.Await(t, "the titles are warm", func() bool {
		cluster, err := c.Nodes[0].API.Cluster(t.Context())
		return err == nil && len(cluster.Warming) == 0
	})
	digests, copies := map[media.Key]media.Digest{}, 0
	for _, n := range c.Nodes {
		for _, stored := range n.Copies() {
			copies++
			if first, seen := digests[stored.Key]; seen {
				require.Equal(t, first, stored.Digest, stored.Key)
			}
			digests[stored.Key] = stored.Digest
		}
	}
	require.GreaterOrEqual(t, len(digests), warmTitles*150*len(media.Ladder))
	c.Note("%d copies of %d segments agree", copies, len(digests))
}

// KAFKA-6082: a deposed controller's write landed after its successor's.
func TestOldEpochsRecordWithOtherBytes(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	audience := c.Watch()
	keys := c.NewTitles(3)
	for i, key := range keys {
		keys[i] = c.Named(key)
	}
	before, after, unsaved := keys[0], keys[1], keys[2]
	old, epoch := c.Coordinator()
	saved := rig.Saved{before: old.Segment(before).Whole(t)}
	old.Kill()
	coordinator, newEpoch := c.Coordinator(c.Except(old)...)
	saved[after] = coordinator.Segment(after).Whole(t)
	old.Start()

	for _, key := range keys {
		assert.Equal(t, ledger.StaleEpoch, claim(t, c, coordinator, key, epoch), key)
	}
	assert.Equal(t, ledger.Conflict, claim(t, c, coordinator, after, newEpoch), "even the right epoch can't change a hash")
	assert.False(t, coordinator.Record(unsaved).Saved)
	c.Coordinator()
	saved.ServedBy(c.Nodes...)
	audience.Judge()
}

// claim puts a record of other bytes into the log, as a node of the test's cluster could, and gives the verdict.
func claim(t *testing.T, c *rig.Cluster, coordinator *rig.Node, key media.Key, epoch uint64) ledger.Verdict {
	file, err := clusterfile.Load(filepath.Join(c.Dir, local.ClusterFileName))
	require.NoError(t, err)
	leader, err := member.ParseID(coordinator.ID)
	require.NoError(t, err)
	self := file.Members[int(leader)%len(file.Members)].ID // some other member
	network, err := peer.Listen(peer.Config{Credential: file.Secret.Issue(self), Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer network.Close()
	network.SetMembers(file.Members)

	body := []byte("other bytes")
	command := ledger.Command{Claims: []ledger.Claim{{Key: key, Epoch: member.Epoch(epoch), Digest: media.Sum(body), Size: uint32(len(body))}}}
	ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
	defer cancel()
	var result ledger.Result
	require.NoError(t, network.Call(ctx, leader, "/v1/commit", command.Encode(), &result))
	return result.Claims[0]
}
