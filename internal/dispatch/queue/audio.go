package queue

// Audio lies between the video's samples in a source, so a worker that makes only the audio still reads all of
// the file. A run of audio therefore follows its video's run to the worker that has those bytes already.

import (
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// rejoinEvery is how many segments of audio pass between two searches for its video, which may have moved.
const rejoinEvery = 4

// audioDepth is how many segments of audio are made ahead for each of video. Origins pass on no request until
// fewer than wire.AudioAhead are left, so a large cluster makes more, and hears of one request in six.
func (q *Queue) audioDepth(a *inbox.Ask) int {
	if q.large() && a.Need == wire.Nothing {
		return wire.MaxLookahead
	}
	return wire.AudioAhead
}

// runnerOf is the worker that should go on with a job's run, or nil.
func (q *Queue) runnerOf(j *job, r run) *worker {
	if j.key.Rendition.Kind() != media.Audio || j.cost.Memory == 0 || j.want.priority.Background() {
		return r.worker
	}
	stays := j.key.Index%rejoinEvery != 0 || r.extended > 0 // each block of extensions is a run of its own
	if r.worker != nil && stays {
		return r.worker
	}
	video := media.Key{Title: j.key.Title, Rendition: media.Video.Track(0)}
	behind := min(j.key.Index, wire.AudioAhead)
	for key := range j.plan.InEachRung(video.At(j.key.Index - behind)) {
		beside := q.runs.find(key, behind+2, nil)
		if beside != nil {
			return beside.worker
		}
	}
	return r.worker
}
