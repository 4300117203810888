package admission

// A lower rung saves slots and costs bits. The limit says what a bit is worth, as a share of its usual price, and
// a viewer gives up each rung whose further bits cost more than that. It falls in two stages as the bookings grow:
//
//  1. Once requests have queued for a while, the steps that save much are taken. Such a step leads to a rung that is
//     saved, or to one that takes a fraction of the time.
//  2. With real video, a lower rung must still decode the source, and saves little. Whatever it freed would only fill
//     buffers. So those steps wait until buffers have given way, and the bookings near their bound.
//
// journal/buffers-before-quality.md has the values that lost.

import "math"

const (
	// The first stage lowers the limit to queueLimit, between these shares of the slots.
	queueFrom, queueTo = 0.78, 0.92
	queueLimit         = 0.4
	// It applies as far as the slots were saturated for more than this share of the time.
	queueSaturation = 0.6

	// The second stage goes by shares of the bound. It reaches lateLimit at steerAt or shortenAt, and 0 lateOver after that.
	// A short ladder can't be taken back and acts only as viewers come and go, so it must begin sooner than steering.
	steerAt, shortenAt = 0.85, 0.74
	lateLimit          = 0.3
	lateLead, lateOver = 0.05, 0.12
	// The few viewers of a small cluster come and go by chance, so ladders shorten later by noise over the root of its slots.
	noise = 0.2
	// riseWeight is how much of a recent rise in the bookings is taken to go on, up to mostRise.
	riseWeight, mostRise = 0.4, 0.12
)

// limitAt is the limit when some share of the slots is booked, for a second stage that begins at lateAt.
func (c *Controller) limitAt(need, lateAt float64) float64 {
	queueing := ramp(need, queueFrom, queueTo) * ramp(c.budget.lastingSaturation, queueSaturation, 1)
	first := 1 - queueing*(1-queueLimit)

	past := need/c.budget.most - lateAt
	second := 1 - (1-lateLimit)*ramp(past, -lateLead, 0) - lateLimit*ramp(past, 0, lateOver)
	return min(first, max(0, second))
}

// ladderLimit is the limit for new viewers, if none of some bookings could be steered down.
func (c *Controller) ladderLimit(need float64) float64 {
	rise := min(mostRise, riseWeight*max(0, c.budget.need-c.budget.usualNeed)) * c.budget.saturation
	return c.limitAt(need+rise, shortenAt+noise/math.Sqrt(max(1, c.Load.Slots)))
}

// ramp rises evenly from 0 to 1 between two values of x.
func ramp(x, from, to float64) float64 { return min(1, max(0, (x-from)/(to-from))) }
