package sim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
)

// A bug is an edit to the source. It reaches the compiler through an overlay, so no file changes.
type bug struct{ name, file, from, to string }

var plantedBugs = []bug{
	{"the ledger ignores the epoch", "ledger/apply.go", "if c.Epoch != t.term {", "if false {"},
	{"a record after one copy", "ledger/apply.go", "const minCopies = 2", "const minCopies = 1"},
	{"one node counts as two", "ledger/apply.go", " && !slices.Contains(holders, r.Node)", ""},
	{"the last hash wins", "ledger/apply.go", "if saved.has(place) {", "if false {"},
	{"coverage forgets a record", "ledger/apply.go", "t.ledger.coverage.add(saved, place)", ""},
	{"a receipt outlives its boot", "ledger/apply.go", "noted && r.Boot == current.boot && !expired", "noted && !expired"},
	{"a sweep does not wait for its void", "storage/copies/custody.go", " && voided >= k.voiding", ""},
	{"a new receipt does not pardon its copy", "storage/copies/custody.go", "delete(k.condemned, c)", ""},
	{"a voided receipt counts", "ledger/apply.go", " || current.voided >= r.Until", ""},
	{"a move miscounts holders", "ledger/apply.go", "t.countHolders(key.Rendition, r.Holders, -1)", ""},

	{"a worker obeys any epoch", "dispatch/gate/gate.go", "!g.fence.Admit(by) || ", ""},
	{"a worker claims under the newest epoch", "dispatch/gate/lease.go", "= now, l.by.Epoch", "= now, g.fence.Epoch()"},
	{"a claim is sent only once", "dispatch/gate/gate.go", "l.result != nil && now.Sub(l.claimed) >= reclaimAfter", "false"},
	{"a lost half is awaited for ever", "dispatch/gate/gate.go", "l.makeAll()", ""},
	{"a released lease keeps running", "dispatch/gate/gate.go", "g.cancel(&l.parts[i])", "_ = i"},
	{"slots are taken before they are freed", "dispatch/gate/schedule.go", "append(g.effects.Paces, d.grown...)", "append(d.grown, g.effects.Paces...)"},
	{"prewarm is not preempted", "dispatch/gate/schedule.go", "wire.Tier(b.priority())", "wire.Tier(a.priority())"},
	{"a promoted job stays in the background", "dispatch/gate/schedule.go", ", width > 0 && l.priority() != p.priority", ""},

	{"viewers are answered before the record", "dispatch/queue/results.go", "j.claimed = true", "j.claimed = true; for _, o := range j.waiters { q.answer(o, wire.Answer{Key: j.key, Record: ledger.Record{Digest: c.Digest}}) }"},
	{"a commit of unknown fate is awaited for ever", "dispatch/queue/results.go", "p.job.claimed = false", "p.job.claimed = result == nil"},
	{"an expired lease's job is dropped", "dispatch/queue/hedge.go", "q.enqueue(l.job)", ""},
	{"a lost grant is not repeated", "dispatch/queue/workers.go", "!l.acked && r.At.Sub(l.sent) >= ackWithin+q.lingered(l)", "false"},
	{"a released lease still counts as load", "dispatch/queue/lease.go", "q.occupy(l, 0)", ""},
	{"leases expire after 30 s", "dispatch/queue/policy.go", "1500 * time.Millisecond", "30 * time.Second"},
}

// bugsOfShares show only in a cluster that has several.
var bugsOfShares = []bug{
	{"the ledger takes an ended lease's claims", "ledger/shares.go", " || !l.Shares().Grants(*a)", ""},
	{"the ledger takes a deposed coordinator's table", "ledger/shares.go", "next.Epoch == term && ", ""},
	{"a coordinator's first lease never ends", "ledger/apply.go", "case !t.mayClaim(e):", "case false:"},
	{"a worker's fence ignores the table", "dispatch/gate/share.go", "g.fence.Follow(table)", ""},
	{"a fence ignores leases", "cluster/share/fence.go", " || a.Before(f.least[a.Share])", ""},
	{"a fence keeps an epoch for each share", "cluster/share/fence.go", " || a.Epoch < f.epoch", ""},
	{"a worker obeys any share", "dispatch/gate/gate.go", " || by.Share != g.share", ""},
	{"a replaced deputy takes the new epoch", "dispatch/queue/share.go", " && table.Shares[q.authority.Share].Lease == q.authority.Lease", ""},
	{"a queue passes on another's claims", "dispatch/queue/results.go", "r.GrantedBy() != q.authority.Lease", "false"},
	{"a refused batch is never proposed again", "dispatch/queue/results.go", "b.state = refused", ""},
	{"a lease passes to a deputy's next boot", "dispatch/sharing/seat.go", " && row.Boot == s.Boot", ""},
	{"a lease is given twice", "dispatch/sharing/director.go", "p.Newest = p.Newest.Next()", ""},
	{"a silent deputy keeps its share", "dispatch/sharing/director.go", " || !p.now.Before(p.deputies[n].due)", ""},
	{"a wait stays with its old share", "serve/demand/shares.go", "t.handOver(key, ts.Of(key.Title))", "_ = key"},
	{"a worker never arrives in its new share", "dispatch/gate/share.go", "g.gone = true", ""},
}

var firstCatch = regexp.MustCompile(`seed \d+: .*`)

func TestPlantedBugsAreCaught(t *testing.T) { plant(t, plantedBugs, "^TestSeeds$") }

func TestPlantedBugsOfSharesAreCaught(t *testing.T) { plant(t, bugsOfShares, "^TestSharedSeeds$") }

func plant(t *testing.T, bugs []bug, seeds string) {
	need.FullRun(t, "it compiles the simulation once for each bug")
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			original, err := filepath.Abs(filepath.Join("..", "..", "internal", bug.file))
			require.NoError(t, err)
			source, err := os.ReadFile(original)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), bug.from), "%s has changed: plant this bug anew", bug.file)

			dir := t.TempDir()
			mutant, overlay := filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json")
			require.NoError(t, os.WriteFile(mutant, []byte(strings.Replace(string(source), bug.from, bug.to, 1)), 0o600))
			replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{original: mutant}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlay, replacements, 0o600))

			// On one core the seeds run in order, so the catch that is reported is the first.
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off",
				"-run", seeds, "-cpu", "1", "-seeds", "3000", "-failures", "1").CombinedOutput()
			catch := firstCatch.FindString(string(output))
			require.NotEmpty(t, catch, "no seed caught it:\n%s", output)
			t.Logf("%s: %s", bug.name, catch)
			require.NotContains(t, catch, noCrash, "the bug must be caught for what it does, not for a panic")
		})
	}
}
