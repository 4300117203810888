package bench

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// title is what a script needs to know of a catalogue entry.
type title struct {
	id       media.TitleID
	segments int
	length   time.Duration
}

// price is the list price of one of the title's segments, in seconds.
func (t *title) price(r media.Rendition, index int) float64 {
	length := min(media.SegmentLength, t.length-time.Duration(index)*media.SegmentLength)
	return listPrice(r, max(0, length))
}

func listPrice(r media.Rendition, length time.Duration) float64 {
	if r.Kind() != media.Video {
		return 0 // the price list has no audio
	}
	return r.Price().Seconds() * length.Seconds() / media.SegmentLength.Seconds()
}

// A leg is a part of a session that stays in one rendition and has no seek. Times count from the run's
// beginning.
type leg struct {
	from, to  time.Duration
	rendition media.Rendition
	// switched legs keep the buffer and go on from the next unfetched segment.
	switched bool
	// An ideal cluster, which answers at once, would be asked for segments from first on,
	// and would have the first play at plays.
	first int
	plays time.Duration
	habit record.Habit // its session's
}

// askedBy is the index after the last segment that the leg asks an ideal cluster for before the moment t.
func (l *leg) askedBy(t, buffer time.Duration, segments int) int {
	t = min(t, l.to)
	ahead := Kinds[l.habit].videoIn(t-l.plays) + buffer
	if t <= l.from || ahead <= 0 {
		return l.first
	}
	return min(segments, l.first+int((ahead+media.SegmentLength-1)/media.SegmentLength))
}

// A session is one viewer's visit.
type session struct {
	number   int
	habit    record.Habit
	title    *title
	legs     []leg
	audience record.Audience
	node     uint32 // modulo the number of nodes
}

func (s *session) kind() *Kind { return &Kinds[s.habit] }

// A script draws every session of a run. Each has its own random stream, so changing
// the head or the number of viewers leaves all else about a session as it was.
type script struct {
	*Config
	titles   []title   // most popular first
	ranks    []float64 // cumulative Zipf weights
	premiere *title
	viewers  float64
	head     int
	// These are the mean lengths of sessions, in seconds.
	stay, televisionStay float64
}

func newScript(c *Config, titles []title, premiere *title) *script {
	s := &script{Config: c, titles: titles, premiere: premiere, viewers: c.Viewers, head: max(c.Head, c.Fold)}
	s.misrank()
	sum := 0.0
	for rank := range titles {
		sum += math.Pow(float64(rank+1), -c.Zipf)
		s.ranks = append(s.ranks, sum)
	}
	s.measureStays()
	return s
}

// misrank shuffles a share of the titles among their places, so that the catalogue's order is wrong about them.
func (s *script) misrank() {
	random := s.random(rankStream)
	places := random.Perm(len(s.titles))[:int(s.Misranked*float64(len(s.titles)))]
	random.Shuffle(len(places), func(i, j int) { s.titles[places[i]], s.titles[places[j]] = s.titles[places[j]], s.titles[places[i]] })
}

// Streams of random numbers. The nth session that is no television's has stream n.
const (
	arrivalStream           = 1 << 40
	crowdStream             = 2 << 40
	sampleStream            = 3 << 40
	rankStream              = 4 << 40
	floodStream             = 5 << 40
	landingStream           = 6 << 40
	televisionStream        = 7 << 40
	televisionArrivalStream = 8 << 40
)

func (s *script) random(stream int64) *rand.Rand {
	// PCG wants seeds that differ in many bits.
	spread := rand.NewPCG(uint64(stream)*0x9e3779b97f4a7c15, s.Seed).Uint64()
	return rand.New(rand.NewPCG(s.Seed^spread, spread))
}

// sessions yields every session in order of arrival, and then the flood's and the premiere's.
func (s *script) sessions() iter.Seq[*session] {
	return func(yield func(*session) bool) {
		number := 0
		for v := range s.audience {
			if !yield(v) {
				return
			}
			number++
		}
		for i := range s.Flood {
			random, t := s.random(floodStream+int64(i)), &s.titles[len(s.titles)-1-i%len(s.titles)]
			at, habit := s.Ramp+time.Duration(random.Float64()*float64(s.FloodOver)), s.habitInCrowd(number)
			legs := s.legs(random, habit, t, at, s.length(random, habit), 0, 0)
			if !yield(&session{number: number, habit: habit, title: t, legs: legs, audience: record.Crowd, node: uint32(i)}) {
				return
			}
			number++
		}
		for i := range s.Premiere.Viewers {
			random := s.random(crowdStream + int64(i))
			at := s.Ramp + s.Premiere.At + time.Duration(random.Float64()*float64(s.Premiere.Over))
			first, seeks := 0, 0.0
			if s.Premiere.Roams {
				first, seeks = s.firstSegment(random, s.premiere), s.Seeks
			}
			habit := s.habitInCrowd(number + i)
			legs := s.legs(random, habit, s.premiere, at, s.length(random, habit), first, seeks)
			if !yield(&session{number: number + i, habit: habit, title: s.premiere, legs: legs, audience: record.Crowd, node: uint32(i)}) {
				return
			}
		}
	}
}

// audience yields the sessions that are of no crowd, in order of arrival. Televisions stay far longer than the
// others, so they have arrivals of their own, which keep their share of the audience the same from the ramp's end on.
func (s *script) audience(yield func(*session) bool) {
	onTelevision := s.viewers * s.Televisions
	if s.Flood > 0 {
		onTelevision = math.Floor(onTelevision)
	}
	const noMore = time.Duration(math.MaxInt64)
	televisions := append(slices.Collect(s.arrivals(onTelevision, s.televisionStay, televisionArrivalStream)), noMore)
	others := append(slices.Collect(s.arrivals(s.viewers-onTelevision, s.stay, arrivalStream)), noMore)
	for t, o := 0, 0; min(televisions[t], others[o]) < noMore; {
		var v *session
		if televisions[t] < others[o] {
			v = s.draw(t+o, record.Television, s.random(televisionStream+int64(t)), televisions[t])
			t++
		} else {
			v = s.draw(t+o, s.habitOf(o), s.random(int64(o)), others[o])
			o++
		}
		if !yield(v) {
			return
		}
	}
}

// arrivals yields the moments of a Poisson process that keeps so many viewers watching, who stay for so many seconds.
//
// A newcomer fills its buffer at once, so an audience that came evenly through the ramp would ask for far more
// than it does later. The ramp's extra arrivals therefore die away at the pace at which buffers fill, which keeps
// the rate of requests near its steady value, and they add up to a full audience at the ramp's end.
// They begin gently, since no real cluster goes from no connection at all to its peak in an instant.
//
// With a rise, arrivals instead make up for those who leave, and add the same number of viewers each second.
func (s *script) arrivals(viewers, stay float64, stream int64) iter.Seq[time.Duration] {
	if s.Flood > 0 {
		return s.beforeAFlood(viewers)
	}
	ramp := s.Ramp.Seconds()
	fade := 1.25 * (s.Buffer + media.SegmentLength/2).Seconds()
	extra := func(t float64) float64 { return min(1, 15*t/ramp) * math.Exp(-t/fade) }
	const step = 0.01 // seconds
	survivors := 0.0  // extra arrivals who are still there after the ramp
	for t := step / 2; t < ramp; t += step {
		survivors += step * extra(t) * math.Exp(-(ramp-t)/stay)
	}
	return func(yield func(time.Duration) bool) {
		random := s.random(stream)
		gap := random.ExpFloat64()
		for tick := 0; viewers > 0 && float64(tick)*step < s.end().Seconds(); tick++ {
			t, rate := float64(tick)*step, viewers/stay
			if rise := s.Rise.Seconds(); t < rise {
				rate = viewers / rise * (1 + t/stay)
			} else if rise == 0 && t+step/2 < ramp {
				rate += viewers * math.Exp(-ramp/stay) * extra(t+step/2) / survivors
			}
			for ; gap < rate*step; gap += random.ExpFloat64() {
				if !yield(seconds(t + gap/rate)) {
					return
				}
			}
			gap -= rate * step
		}
	}
}

// beforeAFlood yields an exact number of arrivals, since chance would decide the load on a small cluster.
func (s *script) beforeAFlood(viewers float64) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for i := range int(viewers) {
			if !yield(seconds(s.Ramp.Seconds() / 3 * float64(i) / viewers)) {
				return
			}
		}
	}
}

func (s *script) measureStays() {
	s.stay = s.meanStay(s.Session, s.habitOf)
	s.televisionStay = s.meanSession(record.Television).Seconds()
	if s.Televisions > 0 {
		s.televisionStay = s.meanStay(s.meanSession(record.Television), func(int) record.Habit { return record.Television })
	}
}

// meanStay is the mean length of a session in seconds. It is below the mean that is drawn where titles end first.
func (s *script) meanStay(mean time.Duration, habitOf func(session int) record.Habit) float64 {
	const samples = 4000
	var stayed, drawn float64
	for i := range int64(samples) {
		habit := habitOf(int(i))
		legs := s.draw(0, habit, s.random(sampleStream+i), 0).legs
		stayed += legs[len(legs)-1].to.Seconds()
		drawn += s.length(s.random(sampleStream+i), habit).Seconds() // that session's first draw
	}
	return mean.Seconds() * min(1, stayed/drawn)
}

func (s *script) draw(number int, habit record.Habit, random *rand.Rand, at time.Duration) *session {
	length := s.length(random, habit)
	rank := min(sort.SearchFloat64s(s.ranks, random.Float64()*s.ranks[len(s.ranks)-1]), len(s.ranks)-1)
	if rank < s.head {
		rank %= s.Fold
	}
	t, node := &s.titles[rank], random.Uint32()
	return &session{number: number, habit: habit, title: t, legs: s.legs(random, habit, t, at, length, s.firstSegment(random, t), s.Seeks), node: node}
}

func (s *script) firstSegment(random *rand.Rand, t *title) int {
	if random.Float64() >= s.Resume {
		return 0
	}
	return int(random.Float64() * float64(t.segments))
}

func (s *script) length(random *rand.Rand, habit record.Habit) time.Duration {
	return max(time.Millisecond, seconds(s.meanSession(habit).Seconds()*random.ExpFloat64()))
}

// legs draws a session's seeks and switches. It ends early if its title does.
func (s *script) legs(random *rand.Rand, habit record.Habit, t *title, at, length time.Duration, first int, seeks float64) []leg {
	var legs []leg
	kind, switches := &Kinds[habit], s.Switches
	next := leg{from: at, rendition: s.rendition(random), first: first, plays: at}
	if kind.TopRung {
		next.rendition, switches = topRung, 0
	}
	for events := seeks + switches; ; {
		l := next
		l.habit, l.to = habit, min(at+length, l.plays+kind.playTime(time.Duration(t.segments-l.first)*media.SegmentLength))
		gap := random.ExpFloat64() * s.meanSession(habit).Seconds() / events
		if gap >= (l.to - l.from).Seconds() {
			return append(legs, l)
		}
		l.to = l.from + seconds(gap)
		legs = append(legs, l)
		if random.Float64()*events < seeks {
			next = leg{from: l.to, rendition: l.rendition, first: int(random.Float64() * float64(t.segments)), plays: l.to}
			continue
		}
		unfetched := l.askedBy(l.to, s.Buffer, t.segments)
		next = leg{from: l.to, rendition: s.rendition(random), switched: true, first: unfetched,
			plays: l.plays + kind.playTime(time.Duration(unfetched-l.first)*media.SegmentLength)}
	}
}

func (s *script) rendition(random *rand.Rand) (picked media.Rendition) {
	total := 0.0
	for _, weight := range s.Mix {
		total += weight
	}
	left := random.Float64() * total
	for _, r := range media.Ladder {
		if left >= 0 && s.Mix[r] > 0 {
			picked = r
		}
		left -= s.Mix[r]
	}
	return picked
}

// cast draws all sessions, sorted by arrival, and marks the cold viewers among them.
func (s *script) cast() (sessions []*session, fingerprint record.Fingerprint) {
	hash, demand := sha256.New(), s.newDemand(nil)
	for v := range s.sessions() {
		if demand.add(v) && v.audience != record.Crowd {
			v.audience = record.ColdViewer
		}
		sessions = append(sessions, v)
	}
	sessions = append(sessions, s.bystanders(len(sessions))...)
	for _, v := range sessions {
		// Times stay out of the hash: their last bits may differ between processors.
		hash.Write(binary.BigEndian.AppendUint32([]byte(v.title.id), v.node+uint32(v.habit)))
	}
	slices.SortStableFunc(sessions, func(a, b *session) int { return int(a.legs[0].from - b.legs[0].from) })
	return sessions, record.FingerprintOf(media.Digest(hash.Sum(nil)))
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
