package queue

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// View is what every node should know.
func (q *Queue) View(now time.Time) wire.View {
	v := wire.View{Coordinator: q.self, Epoch: q.authority.Epoch, Leases: q.leases, Room: q.disks, Unreadable: q.unreadableTitles(now)}
	v.Up, v.UnderReplicated = q.census.Up, q.census.UnderReplicated
	v.Fleet, v.Large = q.fleet(now), q.large()
	q.admission.Describe(&v)
	return v
}

// Informed reports whether every live node has had time to report, so that View can be believed.
func (q *Queue) Informed(now time.Time) bool { return q.census.Complete && q.workersHeard(now) }

func (q *Queue) workersHeard(now time.Time) bool {
	allHeard := len(q.members) >= q.ownMembers && q.guestsBack(now)
	return allHeard || now.Sub(q.born) >= suspectAfter
}

// Overview describes the members that have reported in this epoch, the queue, and what has failed.
func (q *Queue) Overview(now time.Time) wire.Overview {
	o := wire.Overview{View: q.View(now), Need: q.admission.Need(), Given: q.admission.Given(now), TooCostly: q.admission.TooCostly(now)}
	o.Workers = q.summarizeGuests(now)
	for _, w := range q.members {
		node := w.state(now)
		if node.Up && q.disks.Degraded.Has(w.id) {
			node.Notice = cmp.Or(node.Notice, "it keeps answering late, so viewers and copies go elsewhere: check its network, CPU and disk")
		}
		o.Nodes = append(o.Nodes, node)
	}
	slices.SortFunc(o.Nodes, func(a, b wire.NodeState) int { return cmp.Compare(a.ID, b.ID) })
	for priority, count := range q.queued {
		o.Queued[wire.ClassOf(media.Priority(priority))] += count
	}
	o.Failures, o.Builds = q.failures(now), q.LiveBuilds(now)
	return o
}

// LiveBuilds lists the encoders that some node that is up has.
func (q *Queue) LiveBuilds(now time.Time) []string {
	var builds, previous []string
	for _, w := range q.workers {
		if w.up(now) && !slices.Equal(w.report.Builds, previous) { // thousands of workers may be alike
			previous = w.report.Builds
			builds = append(builds, previous...)
		}
	}
	slices.Sort(builds)
	return slices.Compact(builds)
}

func (w *worker) state(now time.Time) wire.NodeState {
	node := wire.NodeState{ID: w.id, Host: w.report.Host, Up: w.up(now), Slots: w.report.Slots, Cost: w.factor}
	if node.Up {
		node.Running, node.Leases = w.report.Running, len(w.leases)
		node.Fault, node.Notice, node.Tight = cmp.Or(w.fault(now), w.report.Disk.Fault), cmp.Or(w.report.Erred, w.report.Notice), w.report.Tight
		node.Stored = w.report.Disk.Stored
	}
	return node
}

// failures lists the segments that were given up on, and one for each other title that is in trouble.
func (q *Queue) failures(now time.Time) (all []wire.FailedSegment) {
	listed := map[troubleKey]bool{}
	list := func(id troubleKey, key media.Key, reason string, retryIn time.Duration, mayPass bool) {
		listed[id] = true
		all = append(all, wire.FailedSegment{Key: key, Reason: reason, RetryIn: max(0, retryIn), MayPass: mayPass})
	}
	for _, w := range q.members { // a guest's wait may be for want of a route of its own
		for _, l := range w.leases {
			if !l.waiting.IsZero() && now.Sub(l.waiting) >= sourcePatience && !listed[l.job.troubleKey()] {
				list(l.job.troubleKey(), l.job.key, "its source does not answer", 0, true)
			}
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(q.troubles), troubleKey.compare) {
		t := q.troubles[id]
		for _, key := range slices.SortedFunc(maps.Keys(t.failed), media.Key.Compare) {
			if f := t.failed[key]; now.Before(f.until) {
				list(id, key, f.answer.Failure, f.until.Sub(now), f.mayPass)
			}
		}
		if !listed[id] && now.Sub(t.last.until) < soon {
			list(id, t.last.answer.Key, t.last.answer.Failure, t.last.until.Sub(now), t.last.mayPass)
		}
	}
	return all[:min(len(all), 1000)]
}

// Builds reports whether some node that is up has an encoder.
func (q *Queue) Builds(now time.Time, build string) bool {
	return slices.ContainsFunc(q.workers, func(w *worker) bool { return w.up(now) && slices.Contains(w.report.Builds, build) })
}

// Jobs lists the segments of all revisions of a title that are queued or being encoded.
func (q *Queue) Jobs(id media.TitleID) []wire.JobState {
	var jobs []wire.JobState
	for key, j := range q.jobs {
		if key.Title.Base() == id.Base() {
			state := wire.JobState{Key: key, Class: wire.ClassOf(j.want.priority), Worker: member.None}
			if len(j.leases) > 0 {
				state.Worker = j.leases[0].worker.id
			}
			jobs = append(jobs, state)
		}
	}
	slices.SortFunc(jobs, func(a, b wire.JobState) int { return a.Key.Compare(b.Key) })
	return jobs
}
