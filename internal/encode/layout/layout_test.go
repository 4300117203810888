package layout_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/layout"
)

func TestParse(t *testing.T) {
	const fiveOne = "FL FR FC LFE SL SR"
	for text, want := range map[string]string{
		"":                       "",
		"5.1 stereo":             fiveOne + "; FL FR",
		" 5.1+2.0 ":              fiveOne + "; FL FR",
		"5.1+1.0":                fiveOne + "; FC",
		"L,R,C,LFE,Ls,Rs,Lt,Rt":  fiveOne + "; FL FR",
		"l c r ls rs lfe":        "FL FC FR SL SR LFE",
		"L R C - Ls Rs":          "FL FR FC - SL SR",
		"- - stereo":             "- -; FL FR",
		"Dual Mono":              "FC; FC",
		"1+1":                    "FC; FC",
		"mono:deu mono:pt-BR":    "FC de; FC pt-BR",
		"L R:French L R:Deutsch": "FL FR fr; FL FR de",
	} {
		l, err := layout.Parse(text)
		require.NoError(t, err, text)
		var got []string
		for _, m := range l.Mixes {
			got = append(got, strings.TrimSpace(strings.Join(m.Channels, " ")+" "+m.Language))
		}
		assert.Equal(t, want, strings.Join(got, "; "), text)
	}
	assert.True(t, layout.Same("5.1 stereo", "L R C LFE Ls Rs Lt Rt"))
	assert.False(t, layout.Same("", "none"))
}

func TestParseSaysWhatIsWrong(t *testing.T) {
	for text, cause := range map[string]string{
		"5,1":                        `unknown word "5"`,
		"stereo none":                `unknown word "none"`,
		"stereo:zz":                  `unknown language "zz"`,
		"- -":                        "uses no channel",
		",":                          "uses no channel",
		strings.Repeat("mono ", 200): "the limit is 512",
	} {
		_, err := layout.Parse(text)
		assert.ErrorContains(t, err, cause, text)
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"5.1:en stereo", "L,R,-,C", "none", "1+1", ":"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		l, err := layout.Parse(text)
		if err != nil {
			return
		}
		for _, m := range l.Mixes {
			used := slices.DeleteFunc(slices.Sorted(slices.Values(m.Channels)), func(c string) bool { return c == layout.Unused })
			require.Len(t, slices.Compact(slices.Clone(used)), len(used), "a mix has a channel twice")
		}
	})
}
