package audit

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// A second encode takes no slot, and runs at the lowest OS priority. On a machine that is never idle it would
// not end. So after yieldFor, plus yieldFactor times its price, it runs as one more thread beside playback.
const (
	yieldFor    = 15 * time.Second
	yieldFactor = 4
)

var (
	errBusy  = errors.New("another sample is being checked")
	errErred = errors.New("this node makes wrong bytes itself")
)

// JudgeConfig is what a member needs to check the samples of other nodes.
type JudgeConfig struct {
	// Life ends when the member stops. A check outlives its maker, which may vanish at any time.
	Life    context.Context
	Encoder encode.Encoder
	// Plan gives the plan of a segment, or fails if there is no such segment.
	Plan func(media.Key) (*media.Plan, error)
	// Suspect records that a node may have made wrong bytes for some tracks.
	Suspect func(ctx context.Context, node member.ID, tracks []media.TitleID) error
	// Deposits is the folder for the tracks of workers that have none.
	Deposits string
	Metrics  prometheus.Registerer
}

type judge struct {
	*Auditor
	JudgeConfig
	checking sync.Mutex
	checks   *prometheus.CounterVec
}

// Judge has this node, which must be a member, answer the calls of the others.
func (a *Auditor) Judge(c JudgeConfig) {
	j := &judge{Auditor: a, JudgeConfig: c}
	j.checks = promauto.With(c.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "wick_checks_total", Help: "Segments of other nodes that this one encoded again, by the result.",
	}, []string{"verdict"})
	for _, v := range []verdict{agreed, makerErred, checkerErred, undecided} {
		j.checks.WithLabelValues(string(v))
	}
	net := a.Members.Net
	net.OpenToWorkers("POST "+checkPath, "POST "+suspectPath, "POST "+depositPath, "POST "+recallPath)
	peer.HandleCall(net, checkPath, j.check)
	peer.HandleCall(net, repeatPath, func(ctx context.Context, _ member.ID, key media.Key) (media.Digest, error) {
		return j.repeat(ctx, key, true)
	})
	peer.HandleCall(net, suspectPath, func(ctx context.Context, from member.ID, tracks []media.TitleID) (struct{}, error) {
		return struct{}{}, c.Suspect(ctx, from, tracks)
	})
	kept := &deposits{dir: c.Deposits}
	peer.HandleCall(net, depositPath, func(_ context.Context, _ member.ID, d deposit) (struct{}, error) {
		return struct{}{}, kept.add(d.Host, d.Tracks)
	})
	peer.HandleCall(net, recallPath, func(ctx context.Context, from member.ID, host string) (struct{}, error) {
		return struct{}{}, kept.handIn(ctx, host, func(ctx context.Context, tracks []media.TitleID) error { return c.Suspect(ctx, from, tracks) })
	})
}

func (j *judge) check(_ context.Context, maker member.ID, s sample) (verdict, error) {
	if !j.checking.TryLock() {
		return "", errBusy
	}
	defer j.checking.Unlock()
	ctx, cancel := context.WithTimeout(j.Life, checkWithin)
	defer cancel()
	second, err := j.repeat(ctx, s.Key, false)
	if err != nil {
		return "", err
	}
	v := agreed
	if second != s.Digest {
		v = j.decide(ctx, maker, s, second)
		j.Log.Error("two encodes of a segment differ", "segment", s.Key, "maker", maker, "verdict", v)
	}
	j.checks.WithLabelValues(string(v)).Inc()
	switch v {
	case agreed:
	case checkerErred:
		j.convict(s.Key)
	case makerErred, undecided:
		// The maker may be gone before it can hand in its tracks.
		if err := j.Suspect(ctx, maker, []media.TitleID{s.Key.Title}); err != nil {
			j.Log.Warn("could not record a title that may have wrong bytes", "segment", s.Key, "error", err)
		}
	}
	return v, nil
}

// decide asks another member for a third encode of a segment whose first two differ.
func (j *judge) decide(ctx context.Context, maker member.ID, s sample, second media.Digest) verdict {
	for _, id := range j.membersUp(maker) {
		var third media.Digest
		if id == j.Members.Net.Self() || j.call(ctx, id, repeatPath, s.Key, &third) != nil {
			continue
		}
		switch third {
		case second:
			return makerErred
		case s.Digest:
			return checkerErred
		default:
			return undecided
		}
	}
	return undecided
}

// repeat encodes a segment on one thread. Unless it is urgent, it first tries to do so in idle time.
func (j *judge) repeat(ctx context.Context, key media.Key, urgent bool) (media.Digest, error) {
	if j.Erred() != "" {
		return media.Digest{}, errErred
	}
	plan, err := j.Plan(key)
	if err != nil {
		return media.Digest{}, err
	}
	if !urgent {
		price := plan.Price(key.Rendition, plan.Segment(key.Index))
		idle, cancel := context.WithTimeout(ctx, yieldFor+yieldFactor*price)
		defer cancel()
		body, err := encode.Segment(idle, j.Encoder, plan, key, encode.Pace{Width: 1, Priority: media.Prewarm})
		if err == nil || idle.Err() == nil {
			return media.Sum(body), err
		}
	}
	body, err := encode.Segment(ctx, j.Encoder, plan, key, encode.Pace{Width: 1, Priority: media.Lookahead})
	return media.Sum(body), err
}
