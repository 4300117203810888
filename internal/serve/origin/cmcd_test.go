package origin

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/serve/demand"
)

func TestHints(t *testing.T) {
	for pairs, want := range map[string]demand.Hint{
		`bl=2100,br=3200,dl=1800,sid="6e2f",su`: {Startup: true, Buffer: 2100 * time.Millisecond, Deadline: 1800 * time.Millisecond, HasDeadline: true},
		`bs,su`:                                 {Startup: true, Starved: true},
		`dl=0`:                                  {HasDeadline: true},
		`dl=-5, bl=9223372036854775807`:         {HasDeadline: true, Buffer: maxHint},
		`dl=soon,bl=,su=?0,sid=bare`:            {},
		`bl=(7700),v=2,su`:                      {Startup: true, Buffer: 7700 * time.Millisecond},
		`bl=(7700;v 100;c 6000;a),br=(3000;v 128;a)`: {Buffer: 6 * time.Second},
		`bl=(0;v 6000;a)`:       {},
		`bl=()`:                 {},
		`cid="a\",su,b",bl=100`: {Buffer: 100 * time.Millisecond},
	} {
		require.Equal(t, want, readHint(request(http.MethodGet, "/", "CMCD-Request", pairs)), pairs)
		require.Equal(t, want, readHint(request(http.MethodGet, "/?a=b&CMCD="+url.QueryEscape(pairs))), pairs)
	}
}

func TestPlayersOnFFmpegsLibrariesAreKnownToSkip(t *testing.T) {
	require.True(t, fromFFmpeg(request(http.MethodGet, "/", "User-Agent", "Lavf/59.27.100")))
	require.True(t, fromFFmpeg(request(http.MethodGet, "/", "Icy-MetaData", "1")))
	require.False(t, fromFFmpeg(request(http.MethodGet, "/", "User-Agent", "Mozilla/5.0")))
}

func FuzzHintsAreClamped(f *testing.F) {
	f.Add(`bl=2100,dl=99999999,sid="6e\"2f",su`)
	f.Add(`sid="\`)
	f.Add(`bl=(-1;v 99999999;a`)
	f.Fuzz(func(t *testing.T, pairs string) {
		var hint demand.Hint
		readPairs(&hint, pairs)
		for _, claim := range []time.Duration{hint.Deadline, hint.Buffer} {
			require.True(t, claim >= 0 && claim <= maxHint)
		}
	})
}
