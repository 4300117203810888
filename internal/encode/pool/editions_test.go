package pool_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/need"
)

// edition is Matroska's XML for chapters such as 0-2, which an L after them links to another file, and a D disables.
func edition(flags, chapters string) string {
	xml := "<EditionEntry>"
	for flag := range strings.FieldsSeq(flags) {
		xml += fmt.Sprintf("<EditionFlag%s>1</EditionFlag%[1]s>", flag)
	}
	for chapter := range strings.FieldsSeq(chapters) {
		xml += fmt.Sprintf("<ChapterAtom><ChapterTimeStart>00:00:0%c</ChapterTimeStart><ChapterTimeEnd>00:00:0%c</ChapterTimeEnd>", chapter[0], chapter[2])
		xml += map[string]string{
			"L": `<ChapterSegmentUID format="hex">000102030405060708090a0b0c0d0e0f</ChapterSegmentUID>`,
			"D": "<ChapterFlagEnabled>0</ChapterFlagEnabled>",
		}[chapter[3:]] + "</ChapterAtom>"
	}
	return xml + "</EditionEntry>"
}

func TestOrderedChaptersAreNeverIgnoredInSilence(t *testing.T) {
	t.Parallel()
	need.Program(t, "mkvpropedit")
	e := newEncoder(t)
	film := videotest.Make(t, "a.mkv", h264, picture("96:54", "10", 60))
	for name, c := range map[string]struct{ editions, refusal, note string }{
		"ordinary chapters":          {editions: edition("", "0-2 4-6")},
		"the stored order":           {editions: edition("Ordered", "0-2 2-6")},
		"a scene that is skipped":    {editions: edition("Ordered", "0-2 4-6"), refusal: "another cut than is stored (0s to 2s, 4s to 6s)"},
		"a scene that is disabled":   {editions: edition("Ordered", "0-2 2-4D 4-6"), refusal: "another cut"},
		"another order":              {editions: edition("Ordered", "3-6 0-3"), refusal: "another cut"},
		"a scene that is repeated":   {editions: edition("Ordered", "0-6 0-2"), refusal: "another cut"},
		"an end that is cut off":     {editions: edition("Ordered", "0-4"), refusal: "another cut"},
		"an opening in another file": {editions: edition("Ordered", "0-2 0-3L 2-6"), note: "1 of them, of 3s in all, are left out"},
		"a second edition":           {editions: edition("Ordered", "0-2") + edition("Default Ordered", "0-6"), note: "1 more with ordered chapters"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chapters := written(t, "chapters.xml", []byte(`<?xml version="1.0"?><Chapters>`+c.editions+"</Chapters>"))
			// One tool puts them before the film, and the other after it.
			edited := written(t, "edited.mkv", contents(t, film))
			output, err := exec.CommandContext(t.Context(), "mkvpropedit", edited, "--chapters", chapters).CombinedOutput()
			require.NoError(t, err, "%s", output)
			for _, path := range []string{edited, merged(func(*testing.T) string { return film }, "--chapters", chapters)(t)} {
				_, notes, err := e.Probe(t.Context(), path)
				if c.refusal != "" {
					require.ErrorIs(t, err, encode.ErrSource)
					assert.ErrorContains(t, err, c.refusal)
					continue
				}
				require.NoError(t, err)
				assert.Contains(t, fmt.Sprint(notes), c.note)
				assert.Equal(t, c.note != "", strings.Contains(fmt.Sprint(notes), "ordered chapters"))
			}
		})
	}
}
