package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyALastingShortageOfCPUMakesANodePatient(t *testing.T) {
	var l lateness
	lateFor := func(span, late time.Duration) time.Duration {
		for range span / latenessEvery {
			l.add(late)
		}
		return l.slack()
	}
	assert.Zero(t, lateFor(time.Minute, time.Millisecond))
	l.add(time.Minute)
	assert.Zero(t, l.slack(), "after one pause")
	assert.Greater(t, lateFor(time.Second, 50*time.Millisecond), time.Second)
	assert.Equal(t, maxSlack, lateFor(time.Second, time.Second))
	assert.Zero(t, lateFor(5*time.Second, time.Millisecond))
}
