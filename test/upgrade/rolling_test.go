//go:build linux

package upgrade

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func (l *library) restartOn(n *rig.Node, program string) {
	l.Note("%s runs %s", n, program)
	rig.Install(l.t, program, l.program)
	l.Wick("restart", n.ID)
}

func TestARollingUpgradeChangesNothingThatWasServed(t *testing.T) {
	const from = member.Previous
	rig.Parallel(t)
	l, old := newLibrary(t, from, rig.Options{Nodes: 4}), rig.Release(t, from)
	l.addFilm(from)

	// One node goes there and back, and then the coordinator goes early, so that each program leads the other.
	coordinator, _ := l.Coordinator()
	rest := l.Except(coordinator)
	steps := []struct {
		node    *rig.Node
		program string
	}{{rest[0], rig.Binary(t)}, {rest[1], rig.Binary(t)}, {rest[0], old}, {coordinator, rig.Binary(t)}, {rest[2], rig.Binary(t)}, {rest[0], rig.Binary(t)}}

	// Each step has a stand-in and a real title that nobody has played. The viewers know none of them.
	audience := l.Watch()
	standIns, clips := "id,duration\n", "id,source\n"
	for i := range steps {
		standIns += fmt.Sprintf("plain%d,5\n", i)
		clips += fmt.Sprintf("clip%d,%s\n", i, l.clip)
	}
	l.Import(standIns)
	l.Import(clips)

	rig.Install(t, rig.Encoder(t), l.program+"-encoder")
	for i, step := range steps {
		require.Equal(t, from, version(t, step.node), "a node that went back must hold the version down")
		l.restartOn(step.node, step.program)
		for _, id := range []string{"plain", "clip"} {
			l.served.crawl(t, step.node, master(fmt.Sprint(id, i)), func(at string) bool { return strings.Contains(at, "/360p/") })
		}
		l.isWholeOn(l.Nodes...)
		l.signed.unchangedOn(t, l.Nodes...)
	}
	awaitNewest(t, rest[1])
	audience.Judge()
	assert.Contains(t, l.Wick("token", "list"), "cms")
	for i := range steps { // the same file under another id has the same bytes, whoever made them
		assert.Subset(t, l.served.trackFiles("clip"), l.served.trackFiles(fmt.Sprint("clip", i)))
		assert.Contains(t, l.served.trackFiles(fmt.Sprint("clip", i)), "360p/0.m4s")
	}
	assert.Contains(t, l.Import("id,source\nclip,"+l.clip+"\n"), "0 added, 0 updated, 1 unchanged\n", "the older program's record of the file still holds")
	assert.Contains(t, l.Import("id,source\nnew,"+l.clip+"\n"), "1 added")
	served{}.crawl(t, rest[0], master("new"), everything)

	l.Note("a title of the older program gains a prepared ladder")
	l.Wick("warm", "clip0", "--prepared", "--wait")
	rig.Await(t, "it is offered", func() bool { return strings.Contains(string(rest[0].Get(master("clip0")).Body), "/360p-h264/") })
	served{}.crawl(t, rest[0], master("clip0"), everything)
	delete(l.served, master("clip0")) // which no cache keeps
	l.served.unchangedOn(t, rest[0])

	l.Note("the older program starts on a folder of a later version")
	late := l.Nodes[3]
	late.Kill()
	out, err := rig.Command(old, late.Argv[1:]...).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(out), "written by a newer version of wick: upgrade this node")
}

func TestAClusterInMidUpgradeTakesOnlyWhatCannotWait(t *testing.T) {
	for name, coordinatorIsUpgraded := range map[string]bool{"the old release leads": false, "the new one leads": true} {
		t.Run(name, func(t *testing.T) {
			rig.Parallel(t)
			l := newLibrary(t, member.Previous, rig.Options{BytesScale: 0.05, Catalog: rig.Titles(4, 4)})
			left, upgraded := l.upgradeAllButOne(coordinatorIsUpgraded)
			l.refusesWhatCanWait(left, upgraded)
			assert.Equal(t, http.StatusNotFound, upgraded.Get("/titles/t00002/360p-h264/0.m4s").Status, "the old node could not record it")
			l.takesWithdrawals(left, upgraded)
			l.signsOnlyWhatEveryNodePlays(left, upgraded)
			l.takesRevocations(upgraded)

			// An old node still takes any change, and the new ones apply it as it does.
			file := l.WriteFile("old.csv", "id,duration,popularity\nlate,4,1\nplain,10,7\n")
			out, err := run(rig.Release(t, member.Previous), left, "catalog", "import", file)
			require.NoError(t, err, out)
			l.served.crawl(t, upgraded, master("late"), everything)

			backup := l.backUp()
			l.restartOn(left, rig.Binary(t))
			awaitNewest(t, upgraded)
			l.signsEveryTerm(left)
			l.Wick("ledger", "restore", backup)
			l.isWholeOn(l.Nodes...)
			for _, n := range l.Nodes {
				title, err := n.API.Title(t.Context(), "plain")
				require.NoError(t, err)
				assert.InDelta(t, 7, title.Popularity, 0, n.ID)
			}
			l.Operate("zone", "set", "h1@a", "h2@b", "h3@c")
			rig.Await(t, "the old copies are found to lie in two zones", func() bool { return strings.Contains(l.Wick("status"), "survives the loss") })
			l.Wick("catalog", "release", "t00001")
			served{}.crawl(t, left, master("t00001"), everything)
		})
	}
}

// upgradeAllButOne leaves one node on the last release, and has it lead or not.
func (l *library) upgradeAllButOne(coordinatorIsUpgraded bool) (left, upgraded *rig.Node) {
	left, _ = l.Coordinator()
	rig.Install(l.t, rig.Encoder(l.t), l.program+"-encoder")
	for _, upgraded = range l.Except(left) {
		l.restartOn(upgraded, rig.Binary(l.t))
	}
	for {
		coordinator, _ := l.Coordinator()
		switch {
		case (coordinator != left) == coordinatorIsUpgraded:
			rig.Install(l.t, rig.Binary(l.t), l.program)
			return left, upgraded
		case coordinator == left:
			l.restartOn(left, rig.Release(l.t, member.Previous))
		default:
			l.restartOn(coordinator, rig.Binary(l.t))
		}
	}
}

func (l *library) refusesWhatCanWait(left, upgraded *rig.Node) {
	status, err := today(l.t, upgraded, "status")
	require.NoError(l.t, err)
	assert.Regexp(l.t, "An upgrade is unfinished.*: "+left.ID+`\.`, status)
	for _, command := range [][]string{
		{"catalog", "import", l.WriteFile("new.csv", "id,source\nnew,"+l.clip+"\n")},
		{"catalog", "release", "withdrawn"},
		{"zone", "set", "h1@a", "--cluster", filepath.Join(l.Dir, local.ClusterFileName)},
	} {
		out, err := today(l.t, upgraded, command...)
		require.Error(l.t, err, out)
		assert.Contains(l.t, out, "start every node with the new program")
	}
}

// takesWithdrawals sends one from each program's command to each program's node.
func (l *library) takesWithdrawals(left, upgraded *rig.Node) {
	ids := []string{"t00001", "t00002", "t00003", "t00004"}
	l.takenDown = append(l.takenDown, ids...)
	for _, program := range []string{rig.Release(l.t, member.Previous), rig.Binary(l.t)} {
		for _, n := range []*rig.Node{left, upgraded} {
			out, err := run(program, n, "catalog", "withdraw", ids[0])
			require.NoError(l.t, err, out)
			for _, other := range l.Nodes {
				assert.NotEqual(l.t, http.StatusOK, other.Get(master(ids[0])).Status, "%s on %s", ids[0], other.ID)
			}
			ids = ids[1:]
		}
	}
}

func (l *library) takesRevocations(upgraded *rig.Node) {
	signed, err := upgraded.API.Sign(l.t.Context(), api.SignRequest{ID: "signed"})
	require.NoError(l.t, err)
	_, err = upgraded.API.RotateKeys(l.t.Context(), 0)
	require.NoError(l.t, err)
	out, err := today(l.t, upgraded, "token", "revoke", "cms")
	require.NoError(l.t, err, out)
	for _, n := range l.Nodes {
		assert.Equal(l.t, http.StatusForbidden, n.Get(signed.Path).Status, n.ID)
		tokens, err := today(l.t, n, "token", "list")
		require.NoError(l.t, err, tokens)
		assert.NotContains(l.t, tokens, "cms", n.ID)
		served{}.crawlSigned(l.t, n, "signed")
	}
}
