package ticket

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

var (
	key    = Key("a key that every node has")
	issued = time.Unix(1_800_000_000, 0)
	sample = Ticket{Viewer: 1<<viewerBits - 1, Tiers: 3, Issued: issued}
)

func TestATicketHoldsForEveryTrackOfItsTitle(t *testing.T) {
	got, ok := key.Check(key.Sign(sample, "harbour"), "harbour~k3v7q2m4x6b5n7rt", issued.Add(Lifetime))
	require.True(t, ok)
	assert.Equal(t, sample, got)
}

func TestATicketHoldsNowhereElse(t *testing.T) {
	holds := func(k Key, text string, title media.TitleID, now time.Time) bool {
		_, ok := k.Check(text, title, now)
		return ok
	}
	text := key.Sign(sample, "harbour")
	assert.False(t, holds(key, text, "lighthouse", issued), "for another title")
	assert.False(t, holds(Key("another"), text, "harbour", issued), "under another key")
	assert.False(t, holds(key, text, "harbour", issued.Add(Lifetime+time.Second)), "after its lifetime")
	assert.False(t, holds(nil, Key(nil).Sign(sample, "harbour"), "harbour", issued), "before there is a key")
}

func FuzzOnlyTheSignedTextHolds(f *testing.F) {
	signed := key.Sign(sample, "harbour")
	f.Add(signed)
	for i := range signed {
		f.Add(signed[:i] + "A" + signed[i+1:])
		f.Add(signed[:i] + "\n" + signed[i+1:])
		f.Add(signed[:i] + "\n" + signed[i:])
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, ok := key.Check(text, "harbour", issued)
		assert.Equal(t, text == signed, ok)
	})
}
