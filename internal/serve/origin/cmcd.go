package origin

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/serve/demand"
)

// maxHint bounds the deadline and the buffer that a player may state.
const maxHint = 10 * time.Minute

// readHint reads the Common Media Client Data (CTA-5004, version 1 or 2) that a player may send in headers or in
// the query. It is advice, so whatever is malformed is ignored.
func readHint(r *http.Request) (hint demand.Hint) {
	for _, header := range [...]string{"Cmcd-Request", "Cmcd-Status"} {
		for _, pairs := range r.Header[header] {
			readPairs(&hint, pairs)
		}
	}
	if strings.Contains(r.URL.RawQuery, "CMCD=") {
		readPairs(&hint, r.URL.Query().Get("CMCD"))
	}
	return hint
}

func readPairs(hint *demand.Hint, pairs string) {
	for pairs != "" {
		var pair string
		pair, pairs = cutPair(pairs)
		switch key, value, _ := strings.Cut(strings.TrimSpace(pair), "="); key {
		case "su":
			hint.Startup = value == "" || value == "?1"
		case "bs":
			hint.Starved = value == "" || value == "?1"
		case "dl":
			hint.Deadline, hint.HasDeadline = readMillis(value)
		case "bl":
			hint.Buffer = readBuffer(value)
		}
	}
}

// cutPair cuts at the first comma that is not inside a quoted string.
func cutPair(pairs string) (first, rest string) {
	quoted := false
	for i := 0; i < len(pairs); i++ {
		switch c := pairs[i]; {
		case c == '\\' && quoted:
			i++
		case c == '"':
			quoted = !quoted
		case c == ',' && !quoted:
			return pairs[:i], pairs[i+1:]
		}
	}
	return pairs, ""
}

// readBuffer takes version 1's number, or version 2's list, as in (7700;v 8000;a). Playback stalls when the
// shortest buffer of video or audio runs out.
func readBuffer(value string) time.Duration {
	list, _, _ := strings.Cut(strings.TrimPrefix(value, "("), ")")
	var buffers []time.Duration
	for item := range strings.FieldsSeq(list) {
		number, object, _ := strings.Cut(item, ";")
		if length, ok := readMillis(number); ok && slices.Contains([]string{"", "v", "a", "av"}, object) {
			buffers = append(buffers, length)
		}
	}
	if len(buffers) == 0 {
		return 0
	}
	return slices.Min(buffers)
}

func readMillis(value string) (time.Duration, bool) {
	millis, err := strconv.ParseInt(value, 10, 64)
	if err != nil {
		return 0, false
	}
	return time.Duration(min(max(millis, 0), maxHint.Milliseconds())) * time.Millisecond, true
}
