//go:build linux

package chaos

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/rig"
)

// doneAlready is what a command says if an earlier attempt has done its work, and could not report that. For a
// token, this answer too waits until the revocation holds everywhere.
var doneAlready = regexp.MustCompile(`wick: (there is no token named|n\d+ is not a member)`)

// session runs a task's commands. It repeats each until it succeeds, at one node after another.
type session struct {
	*trial
	servers []*rig.Node
}

// begin starts a task after a delay.
func (o *operator) begin(work task, delay time.Duration, servers []*rig.Node) (finish func()) {
	var working sync.WaitGroup
	working.Go(func() {
		time.Sleep(delay)
		work.do(session{o.trial, servers})
	})
	o.t.Cleanup(working.Wait)
	return func() {
		working.Wait()
		if o.t.Failed() {
			o.t.FailNow()
		}
		if work.then != nil {
			work.then()
		}
	}
}

func (s session) repeat(what string, try func(*rig.Node) bool) (succeeded bool) {
	for turn, giveUp := 0, time.Now().Add(2*rig.Patience); time.Now().Before(giveUp); turn++ {
		if try(s.servers[turn%len(s.servers)]) {
			return true
		}
		if !sleep.For(s.t.Context(), 500*time.Millisecond) {
			return false
		}
	}
	s.t.Errorf("%s never succeeded", what)
	return false
}

// call runs a command with the admin token.
func (s session) call(args ...string) bool {
	return s.repeat(strings.Join(args, " "), func(n *rig.Node) bool {
		return s.attempt(n.ID, args, "--server", n.URL, "--token", s.Token)
	})
}

// run runs a command with the cluster file.
func (s session) run(args ...string) {
	s.repeat(strings.Join(args, " "), func(*rig.Node) bool { return s.attempt("any node", args, "--cluster", s.ClusterFile()) })
}

func (s session) attempt(at string, args []string, address ...string) bool {
	s.Note("wick %s, at %s", strings.Join(args, " "), at)
	out, err := rig.Command(rig.Binary(s.t), slices.Concat(args, address)...).CombinedOutput()
	s.Note("%s", out)
	return err == nil || doneAlready.Match(out)
}
