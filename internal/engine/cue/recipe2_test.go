package cue_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/engine/cue"
)

// scraps are put together at random, so they must stay as they are, and in this order.
var scraps = []string{
	"\n", "\n", "\n\n", "\n \n", "\r\n", " ", "\t", "\u00a0", "7", "word", "Zoë", "終", "&#39;", "&amp;", "R&D", "<", ">", "{", "}", `\N`, `\h`, `\n`, ",",
	"<i>", "</i>", "<B>", "</b>", "<u>", "<em>", "<br/>", `<font color="red">`, "<v Ann>", "<c.red>", "<ruby>", "<rt>", "</rt>", "</ruby>", "<rp>", "<00:02.000>",
	`{\an8}`, `{\a6\b700}`, `{\i1}`, `{\r}`, `{\p1}`, `{\p0}`, `{\pos(10,20)}`, `{\1c&H00&}`, `{\k20}`, "{note}", "NOTE x", "\x01", "\uFEFF",
	"\n00:00:01,500 --> 00:00:05,000\n", "\n\n2\n0:0:3,5->0:0:9\n", "\n00:02.000 --> 00:04.000 line:0 align:end x:y\n", "\n00: 00: 01,000 --> 00:00:02,000 a\n",
	"\nDialogue: 0,0:00:01.00,0:00:06.00,Thought,,0,0,0,,", "\nDialogue: 0,0:00:02.00,0:00:03.00,*Default,,0,0,0,,", "\nComment: 0,0:00:01.00,0:00:06.00,Default,,0,0,0,,",
}

// The digest is of what commit 5efda83 gave. If this fails, undo the change.
func TestRecipe2IsFrozen(t *testing.T) {
	const header = "[Script Info]\n[V4+ Styles]\nFormat: Name, Italic, Underline, Alignment\nStyle: Default,0,0,2\nStyle: Thought,-1,1,7\n[Events]"
	random, hash := rand.New(rand.NewPCG(1, 2)), sha256.New()
	for i := range 3000 {
		var text strings.Builder
		for range random.IntN(60) {
			text.WriteString(scraps[random.IntN(len(scraps))])
		}
		body := text.String()
		cues, _ := cue.Parse2([]byte([]string{"", "WEBVTT\n", header}[i%3] + body))
		fmt.Fprintf(hash, "%v %q", cues, cue.Segment(cues, cue.Window{From: 4 * time.Second, To: 8 * time.Second}))
		assert.Equal(t, cue.Segment(cues, cue.Window{From: 4 * time.Second, To: 8 * time.Second}), cue.Pack(cues).Segment(cue.Window{From: 4 * time.Second, To: 8 * time.Second}))
		fmt.Fprintln(hash, cue.SubRip2(body), cue.WebVTT2(body, body), cue.StylesIn(header).Packet2("0,0,Thought,,0,0,0,,"+body))
		fmt.Fprintln(hash, cue.TimedText(fmt.Appendf([]byte{0, byte(len(body))}, "%s\x00\x00\x00\x16styl\x00\x01\x00\x02\x00\x09\x00\x01%c\x10\xff\xff\xff\xff", body[:len(body)%256], i%8)))
	}
	assert.Equal(t, "a7268986b80bccfe199a6a54b072fe48", fmt.Sprintf("%.16x", hash.Sum(nil)))
}
