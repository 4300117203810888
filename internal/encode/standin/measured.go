package standin

import (
	"hash/fnv"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// With a measured price list, a part behaves like one of real video. Its price is only a guess at its cost, and it
// costs more on a node that has no decoder at its first frame. The difference holds slots but burns no CPU, so the
// bytes don't depend on it.

const (
	// decoderLife is how long an imitated decoder waits for its next part.
	decoderLife = 30 * time.Second
	// decoderMemory only tells the scheduler that there is a decoder worth returning to.
	decoderMemory = 1 << 20
)

// measuredCost is what the real encoder would tell the scheduler.
func measuredCost(p encode.Part, price time.Duration) encode.Cost {
	cost := encode.Cost{Price: price, Serial: 1, Memory: decoderMemory}
	if p.Key.Rendition.Kind() != media.Video || p.Plan.Track(p.Key.Rendition).Copied {
		return cost
	}
	cost.Serial = 0.1
	if p.Key.Index > 0 {
		cost.LeadIn = p.Plan.StandIn.Prices.LeadIn
	}
	return cost
}

// Decoders imitates the decoders of one node. The zero value has none.
type Decoders struct {
	mu    sync.Mutex
	idle  map[position]time.Time // since when
	swept time.Time
}

type position struct {
	title media.TitleID
	rung  media.Rendition
	frame uint32
}

// Make notes that the node makes a part, and returns how long that really takes on one slot.
func (d *Decoders) Make(now time.Time, p encode.Part, cost encode.Cost) time.Duration {
	prices := p.Plan.StandIn.Prices
	if prices.Standard() {
		return cost.Price
	}
	// Half of the variance lies between titles, and half within each. The mean factor is 1.
	ofSegment := seededBy(p.Key.String())
	deviation := (seededBy(string(p.Key.Title.Base())).NormFloat64() + ofSegment.NormFloat64()) / math.Sqrt2
	took := float64(cost.Price) * math.Exp(prices.Scatter*deviation-prices.Scatter*prices.Scatter/2)
	if !d.advance(now, p) {
		took += float64(cost.LeadIn) * ofSegment.Float64()
	}
	return time.Duration(took)
}

// advance leaves a decoder at the end of a part, and reports whether one was waiting at its beginning.
func (d *Decoders) advance(now time.Time, p encode.Part) (found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.idle == nil {
		d.idle = map[position]time.Time{}
	}
	if now.Sub(d.swept) >= time.Second {
		d.swept = now
		maps.DeleteFunc(d.idle, func(_ position, since time.Time) bool { return now.Sub(since) > decoderLife })
	}
	span := p.Plan.Part(p.Key, p.Number)
	at := position{p.Key.Title, p.Key.Rendition, span.First}
	_, found = d.idle[at]
	delete(d.idle, at)
	at.frame += span.Count
	d.idle[at] = now
	return found
}

func seededBy(name string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return rand.New(rand.NewPCG(hash.Sum64(), hash.Sum64()))
}
