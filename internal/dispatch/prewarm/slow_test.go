package prewarm_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/media"
)

func TestTitlesThatStartSlowlyAreSavedWholeWithAQuarterOfTheWork(t *testing.T) {
	const titles, segments, slowPrice = 200, 100, 4
	l := newLibrary(t, titles, segments, sourced, func(row *media.Title) {
		row.Plan.Listed = slices.Clone(row.Plan.Tracks())
		for i := range row.Plan.Listed {
			row.Plan.Listed[i].Price = time.Second
			if row.ID == id(150) || row.ID == id(190) {
				row.Plan.Listed[i].Price *= slowPrice
			}
		}
	})
	l.warm(titles*openingKeys, false)
	var slow, others float64
	for !l.saved[media.Key{Title: id(150), Rendition: media.R1080, Index: segments - 1}] {
		for _, key := range l.warm(4, false) {
			assert.NotEqual(t, id(190), key.Title, "the less popular one waits")
			if key.Title == id(150) {
				slow += slowPrice
			} else {
				others++
			}
		}
	}
	assert.InDelta(t, 0.25, slow/(slow+others), 0.02)
}
