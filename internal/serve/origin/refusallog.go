package origin

import (
	"log/slog"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// logRefusalEvery is the least time between two lines with the same reason.
const logRefusalEvery = 10 * time.Second

// refusalLog writes a line for the first refusal of each reason, and then only now and again.
type refusalLog struct {
	log *slog.Logger

	mu      sync.Mutex
	reasons map[string]logged
}

type logged struct {
	at    time.Time
	since int // refusals that got no line
}

func (l *refusalLog) note(reason string, id media.TitleID, cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.reasons[reason]
	if time.Since(last.at) < logRefusalEvery {
		l.reasons[reason] = logged{last.at, last.since + 1}
		return
	}
	l.reasons[reason] = logged{at: time.Now()}
	l.log.Warn("refused a viewer", "reason", reason, "title", id, "cause", cause, "others_not_logged", last.since)
}
