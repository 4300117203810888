package webhook

import (
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// After a cold start every disk may have gone back, with the notes of rollback.go. The receiver may then know of
// titles that the cluster can't even name. So it gets one event that tells it to list the titles again.

// addResync gives the courier's own facts that event, under the subject with no title. It lists the subject if it is news.
func (c *courier) addResync() (news []subject) {
	start := c.Ledger.ColdStart()
	if start == 0 || start == c.hook.AddedAfter {
		return nil
	}
	if next := newFact(resync, api.EventData{}, member.LogIndex(start)); next.version != c.resync.version {
		c.resync, news = next, []subject{{}}
	}
	c.facts.ReplaceOrInsert(new(c.resync))
	return news
}
