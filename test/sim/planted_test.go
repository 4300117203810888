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
)

// plantedBugs are edits to the source. They reach the compiler through an overlay, so no file changes.
var plantedBugs = []struct{ name, file, from, to string }{
	{"the ledger ignores the epoch", "ledger/apply.go", "if c.Epoch != t.term {", "if false {"},
	{"a record after one copy", "ledger/apply.go", "const minCopies = 2", "const minCopies = 1"},
	{"one node counts as two", "ledger/apply.go", " && !slices.Contains(holders, r.Node)", ""},
	{"the last hash wins", "ledger/apply.go", "if saved.has(place) {", "if false {"},
	{"coverage forgets a record", "ledger/apply.go", "t.ledger.coverage.add(saved, place)", ""},
	{"a receipt outlives its boot", "ledger/apply.go", "noted && r.Boot == current.boot && !expired", "noted && !expired"},
	{"a sweep does not wait for its void", "storage/copies/custody.go", " && voided >= k.voiding", ""},
	{"a new receipt does not pardon its copy", "storage/copies/custody.go", "delete(k.condemned, c)", ""},
	{"a voided receipt counts", "ledger/apply.go", " || current.voided >= r.Until", ""},
	{"a move miscounts holders", "ledger/apply.go", "*t.count(n)--", "_ = n"},

	{"a worker obeys any epoch", "dispatch/gate/gate.go", "if orders.Epoch < g.epoch {", "if false {"},
	{"a worker claims under the newest epoch", "dispatch/gate/lease.go", "= now, l.epoch", "= now, g.epoch"},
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

var firstCatch = regexp.MustCompile(`seed \d+: .*`)

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range plantedBugs {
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
				"-run", "^TestSeeds$", "-cpu", "1", "-seeds", "3000", "-failures", "1").CombinedOutput()
			catch := firstCatch.FindString(string(output))
			require.NotEmpty(t, catch, "no seed caught it:\n%s", output)
			t.Logf("%s: %s", bug.name, catch)
			require.NotContains(t, catch, noCrash, "the bug must be caught for what it does, not for a panic")
		})
	}
}
