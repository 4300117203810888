package cue

import (
	"bytes"
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/html"
)

// Unended is how long a track's last cue shows if nothing says.
const Unended = 10 * time.Second

var (
	samiLanguage = regexp.MustCompile(`(?i)\.([\w-]+)\s*\{[^{}]*?\blang\s*:\s*["']?([\w-]+)`)
	// samiTag makes a language of the usual names of classes, such as ENCC and KRCC.
	samiTag    = strings.NewReplacer("cc", "", "kr", "ko")
	whiteSpace = strings.NewReplacer("\n", " ")
)

// parseSAMI gives a track for each class of paragraph, which is how SAMI keeps languages apart. A cue
// shows until the next of its class.
func parseSAMI(text string, checksTimes bool) (tracks []Track) {
	const mostClasses = 256
	type moment struct {
		class int
		at    time.Duration
	}
	var moments []moment
	writers, languages := map[moment]*writer{}, map[string]string{}
	at, class, inStyle := time.Duration(-1), "", false
	current := func() *writer {
		m := moment{slices.IndexFunc(tracks, func(t Track) bool { return t.Part == class }), at}
		tooManyClasses := m.class < 0 && len(tracks) == mostClasses
		if at < 0 || tooManyClasses {
			return &writer{}
		}
		if m.class < 0 {
			m.class, tracks = len(tracks), append(tracks, Track{Part: class, Language: samiTag.Replace(cmp.Or(languages[class], class))})
		}
		if writers[m] == nil {
			writers[m], moments = &writer{}, append(moments, m)
		}
		return writers[m]
	}
	var unread []int
	line := 1
	for tokens := html.NewTokenizer(strings.NewReader(text)); tokens.Next() != html.ErrorToken; {
		line += bytes.Count(tokens.Raw(), []byte("\n"))
		t := tokens.Token()
		value := func(key string) string {
			for _, a := range t.Attr {
				if a.Key == key {
					return strings.ToLower(strings.TrimSpace(a.Val))
				}
			}
			return ""
		}
		switch opens := t.Type != html.EndTagToken; {
		case t.Type == html.TextToken && inStyle:
			for _, m := range samiLanguage.FindAllStringSubmatch(t.Data, mostClasses) {
				languages[strings.ToLower(m[1])] = m[2]
			}
		case t.Type == html.TextToken && strings.TrimSpace(t.Data) != "":
			current().text(whiteSpace.Replace(t.Data))
		case t.Type == html.TextToken && strings.Contains(t.Data, "\u00a0"): // which clears the screen
			current().text(" ")
		case t.Type == html.TextToken:
			if w := writers[moment{slices.IndexFunc(tracks, func(t Track) bool { return t.Part == class }), at}]; w != nil {
				w.text(" ")
			}
		case t.Type == html.CommentToken || t.Type == html.DoctypeToken:
		case t.Data == "style":
			inStyle = opens
		case t.Data == "sync" && opens && checksTimes:
			at = samiTime(value("start"))
			if at < 0 {
				unread = append(unread, line)
			}
		case t.Data == "sync" && opens:
			ms, _ := strconv.ParseInt(strings.TrimSuffix(value("start"), "ms"), 10, 32)
			at = time.Duration(max(0, ms)) * time.Millisecond
		case t.Data == "p" && opens:
			class = cmp.Or(value("class"), class)
			class = class[:min(len(class), 32)]
			current().text("\n")
		case t.Data != "sync" && t.Data != "p":
			current().tag(t.Data, opens)
		}
	}
	slices.SortFunc(moments, func(a, b moment) int { return cmp.Or(a.class-b.class, cmp.Compare(a.at, b.at)) })
	for i, m := range moments {
		c := writers[m].cue()
		c.Start, c.End = m.at, m.at+Unended
		if i+1 < len(moments) && moments[i+1].class == m.class {
			c.End = moments[i+1].at
		}
		tracks[m.class].Cues = append(tracks[m.class].Cues, c)
	}
	if len(unread) == 0 {
		return tracks
	}
	for i := range tracks {
		tracks[i].Unread, tracks[i].TimesLike = unread, "Start=62500"
	}
	return tracks
}

// samiTime reads milliseconds. It is negative for what is no number.
func samiTime(start string) time.Duration {
	at, err := time.ParseDuration(strings.TrimSuffix(start, "ms") + "ms")
	if err != nil {
		return -1
	}
	return min(max(0, at), math.MaxInt32*time.Millisecond)
}
