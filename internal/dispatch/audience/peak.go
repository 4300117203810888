package audience

import (
	"math"
	"time"
)

// peakHalfLife lets one busy evening a week keep the peak up.
const peakHalfLife = 14 * 24 * time.Hour

// peak is the most that Recent has lately reached. Its times are Unix seconds.
type peak struct {
	_         struct{} `cbor:",toarray"`
	Count     float64
	At, Since int64
}

func (k peak) at(now time.Time) float64 {
	return k.Count * math.Exp2(min(0, float64(k.At-now.Unix()))/peakHalfLife.Seconds())
}

func (k *peak) note(now time.Time, recent float64) {
	if k.Since == 0 {
		k.Since = now.Unix()
	}
	if recent > k.at(now) {
		k.Count, k.At = recent, now.Unix()
	}
}

// Peak is the highest rate of arrivals that has lately been seen, in viewers a second, and for how long
// arrivals have been counted.
func (p *Popularity) Peak(now time.Time) (rate float64, knownFor time.Duration) {
	if p.peak.Since == 0 {
		return 0, 0
	}
	return p.peak.at(now) * math.Ln2 / recentHalfLife.Seconds(), now.Sub(time.Unix(p.peak.Since, 0))
}

// Expected is how many viewers a title can expect in the next few days, if they are like the last few.
// Only a figure too large for chance is taken from the catalogue's word alone.
func (p *Popularity) Expected(in *Interest) float64 {
	const surely = 10
	if byShare := in.Share * p.arrivals; byShare >= surely {
		return byShare
	}
	return in.arrivals
}
