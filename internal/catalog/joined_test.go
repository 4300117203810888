package catalog_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
)

// Two catalogues were joined with cat. A mere bad row would not do, since an import with --skip-bad takes the others.
func TestTheRowsBelowASecondHeaderAreNotReadUnderTheFirst(t *testing.T) {
	for _, joined := range []string{
		"id,duration,name\na,10,A\nid,duration,available_from\nb,10,2999-01-01\n",
		"id,source,name\na,a.mp4,A\nSource,ID,Available From\nb.mp4,b,2999-01-01\n",
	} {
		_, err := catalog.Read(strings.NewReader(joined))
		require.ErrorContains(t, err, "line 3: this may be another header")
	}
	for _, harmless := range []string{
		"id,duration,name\na,10,A\nid,duration,name\nb,10,B\n",
		"id,duration,language,kind\na,10,id,source\nid,10,en,film\n",
	} {
		rows, err := catalog.Parse(strings.NewReader(harmless), "language", "kind")
		require.NoError(t, err)
		require.Len(t, rows, 2)
	}
}

func TestASecondHeaderIsFoundThoughItsLineIsSpoiled(t *testing.T) {
	for _, joined := range []string{
		"id,source,name\na,a.mp4,A" + "id,source,available_from\nb,b.mp4,2999-01-01\n",
		"id,source,name\na,a.mp4," + "Source,ID,available_from\nb.mp4,b,2999-01-01\n",
		"id,source,name\na,a.mp4,\"A\"" + "id,source,available_from\nb,b.mp4,2999-01-01\n",
		"id,source,name\na,a.mp4,\"A\"" + "\"id\",\"source\",\"available_from\"\nb,b.mp4,2999-01-01\n",
		"id,source,name\na,a.mp4,A\n# the end" + "id,source,available_from\nb,b.mp4,2999-01-01\n",
		"id,source,name\na,a.mp4,A\n" + "\ufeff\"id\",\"source\",\"available_from\"\r\nb,b.mp4,2999-01-01\n",
	} {
		_, err := catalog.Read(strings.NewReader(joined))
		assert.ErrorContains(t, err, "this may be another header", joined)
	}
}

func TestARepeatOfTheHeaderSpoilsNoMoreThanItsOwnLine(t *testing.T) {
	for between, bad := range map[string]int{
		"id,source,name,":                    0,
		"\ufeff\"id\",\"source\",\"name\"":   1,
		"c,c.mp4,C" + "ID,Source,Name":       1,
		"c,c.mp4,Madrid, an open source":     1,
		"c,c.mp4,The \"Source\" of the Nile": 1,
	} {
		read, err := catalog.Read(strings.NewReader("id,source,name\na,a.mp4,A\n" + between + "\nb,b.mp4,B\n"))
		require.NoError(t, err, between)
		assert.Len(t, read.Rows, 2, between)
		assert.Len(t, read.Bad, bad, between)
	}
}

func TestASecondHeaderThatNamesFewOfWicksColumnsIsFound(t *testing.T) {
	headings := []string{"id", "key", "length", "file", "File/URL", "asset.url", "available_from", "Sperrfrist", "iso639", "公開日"}
	firsts := [][2]string{
		{"id,duration,name\na,60,A", "b,60,2999-01-01"},
		{"id,source,name\na,a.mp4,A", "b,b.mp4,2999-01-01"},
		{"source,name,id\n/a.mp4,\"A, B\",a", "b.mp4,2999-01-01,b"},
		{"name,id,source\nA,a,/a.mp4", "2999-01-01,b,b.mp4"},
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		first, between := firsts[random.IntN(len(firsts))], []string{"\n", "", "\n\ufeff", "\n\n# more\n"}[random.IntN(4)]
		quote, second := []string{"", `"`}[random.IntN(2)], make([]string, 3+random.IntN(2))
		for i := range second {
			second[i] = quote + headings[random.IntN(len(headings))] + quote
		}
		joined := first[0] + between + strings.Join(second, ",") + "\n" + first[1] + "\n"
		_, err := catalog.Read(strings.NewReader(joined))
		require.ErrorContains(t, err, "this may be another header", joined)
	}
}

func TestAnOrdinaryBadRowIsNoSecondHeader(t *testing.T) {
	for _, row := range []string{"c,C,,", "c,Me, You,c.mp4,5", "Dramas", "c,C,missing,5", "c/d,C,./c,", `c,"C,c.mp4,`} {
		read, err := catalog.Read(strings.NewReader("id,name,source,popularity\n" + row + "\nb,B,b.mp4,1\n"))
		require.NoError(t, err, row)
		assert.EqualValues(t, "b", read.Rows[len(read.Rows)-1].ID)
	}
}
