package catalog

import (
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/wick-cluster/wick/internal/media"
)

const clean = "id,name,duration,popularity\nt1,The Long Harbour,5412.5,9120\nt2,Москва 東京,1:00:00,0.5\n"

func parse(text string) ([]Row, error) { return Parse(strings.NewReader(text)) }

func withoutLines(rows []Row) []Row {
	for i := range rows {
		rows[i].Line = 0
	}
	return rows
}

func savedForms() map[string]string {
	swap := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(clean) }
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(swap(",", "\t", "\n", "\r\n"))
	return map[string]string{
		"clean":                clean,
		"byte-order mark":      "\ufeff" + clean,
		"CRLF":                 swap("\n", "\r\n"),
		"CR":                   swap("\n", "\r"),
		"no last line end":     strings.TrimSpace(clean),
		"semicolons":           swap(",", ";"),
		"decimal commas":       swap(",", ";", ".", ",", "9120", "9.120"),
		"grouped thousands":    swap("5412.5", `"5,412.5"`, "9120", "9\u00a0120"),
		"exponent":             swap("9120", "9.12E+03"),
		"Excel's Unicode text": utf16,
		"header case":          swap("id,name,duration", " ID , Title,DURATION"),
		"spaces and quotes":    swap(",The Long Harbour,", `, "The Long Harbour", `),
		"a break in a name":    swap("The Long Harbour", "\"The Long\nHarbour\""),
		"blank rows":           swap("\n", "\n\n,,,\n  \n"),
		"title rows":           "sep=,\nOur \"best\" films, 2027\n\n" + clean,
		"comments":             swap("t2", "# new\nt2"),
		"two files joined":     swap("t2", "\ufeffid,name,duration,popularity\nt2"),
		"trailing separators":  swap("\n", ",\n"),
		"other columns":        swap("id,", "year,id,", "t1,", "1999,t1,", "t2,", ",t2,"),
	}
}

func TestSavedFormsReadLikeACleanFile(t *testing.T) {
	want := []Row{
		{ID: "t1", Name: "The Long Harbour", Duration: 5412500 * time.Millisecond, Popularity: 9120, HasName: true, HasPopularity: true},
		{ID: "t2", Name: "Москва 東京", Duration: time.Hour, Popularity: 0.5, HasName: true, HasPopularity: true},
	}
	for form, text := range savedForms() {
		rows, err := parse(text)
		require.NoError(t, err, form)
		assert.Equal(t, want, withoutLines(rows), form)
	}
}

func TestOptionalCells(t *testing.T) {
	rows, err := parse("source,id,duration,name,popularity\n/media/a b.mp4,a,,,\n\nb.mp4,b,12.012,#1,0\n")
	require.NoError(t, err)
	assert.Equal(t, []Row{
		{Line: 2, ID: "a", Source: "/media/a b.mp4"},
		{Line: 4, ID: "b", Source: "b.mp4", Duration: 12012 * time.Millisecond, Name: "#1", HasName: true, HasPopularity: true},
	}, rows)
}

func TestBadFilesNameTheLineAndCause(t *testing.T) {
	const header = "id,name,duration,popularity\n"
	for text, want := range map[string]string{
		"":                                  "the catalogue is empty",
		header:                              "line 1: the header has no titles",
		"t1,A,10,1\n":                       "line 1: expected a CSV header",
		"Films\nname;duration\nA;10\n":      `line 2: the header "name;duration" has no "id" column`,
		"id,name,minutes\nt1,A,90\n":        `line 1: the header "id,name,minutes" has neither a "duration" nor a "source"`,
		"id,duration,ID\na,1,b\n":           `line 1: the header has two "id" columns`,
		"id,duration,popularty\na,1,2\n":    `popularty: "2"`,
		header + "t1,Caf\xe9,10,1\n":        "line 2: this is not UTF-8",
		header + "t1,A,10\n":                "line 2: the row has 3 of the header's 4 cells",
		header + "t1,Me, You,10,1\n":        "line 2: the row has 5 cells and the header 4",
		header + "t1,\"A,10,1\nt2,B,10,1\n": "line 2: a quotation mark",
		header + "t1,A,1,1\nt1,B,1,1\n":     `line 3: id "t1" is already on line 2`,
		header + ",A,10,1\n":                "line 2: the id is empty",
		header + "a/b,A,10,1\n":             `line 2: id "a/b" holds '/'`,
		header + "фильм,A,10,1\n":           `line 2: id "фильм" holds 'ф'`,
		header + "..,A,10,1\n":              `line 2: id ".." may not start with '.'`,
		header + "Total,,10,1\n":            `line 2: "Total" with no name looks like a spreadsheet's sum`,
		header + "t1,\x1b[31m,10,1\n":       `line 2: title t1: its name holds the control character '\x1b'`,
		header + "t1,A,,1\n":                "line 2: title t1: it has neither a duration nor a source",
		header + "t1,A,0,1\n":               `duration "0" must be above zero`,
		header + "t1,A,-5,1\n":              `duration "-5" must be above zero`,
		header + "t1,A,NaN,1\n":             `duration "NaN" is neither seconds`,
		header + "t1,A,0x10,1\n":            `duration "0x10" is neither seconds`,
		header + "t1,A,1e999,1\n":           `duration "1e999" is over the limit of 24 hours`,
		header + "t1,A,1:30,1\n":            `duration "1:30" could be hours and minutes`,
		header + "t1,A,1:75:00,1\n":         `duration "1:75:00" is neither seconds`,
		header + "t1,A,\"1,200\",1\n":       `duration "1,200" could mean 1.2 or 1200`,
		"id;duration\nt1;1.200\n":           `duration "1.200" could mean 1.2 or 1200`,
		header + "t1,A,10,-1\n":             `popularity "-1" is negative`,
		header + "t1,A,10,1e16\n":           `popularity "1e16" is over the limit`,
		header + "t1,A,10,high\n":           `popularity "high" is not a number`,

		header + strings.Repeat("x", 65) + ",A,10,1\n":          "the limit is 64",
		header + "t1," + strings.Repeat("x", 1025) + ",10,1\n":  "the limit is 1024",
		"Films\r\n\r\n" + header + "a,\"A\nB\",1,1\n\nb,B,,1\n": "line 7: title b",
	} {
		rows, err := parse(text)
		assert.ErrorContains(t, err, want, text)
		assert.Nil(t, rows, text)
	}
}

func TestManyBadRowsAreCounted(t *testing.T) {
	_, err := parse("id,duration\nfine,1\n" + strings.Repeat("?,1\n", 25))
	var bad *Error
	require.ErrorAs(t, err, &bad)
	assert.Len(t, bad.Problems, listedProblems)
	assert.Equal(t, 3, bad.Problems[0].Line)
	assert.ErrorContains(t, err, "and 5 more bad rows")
}

type endless struct{}

func (endless) Read(p []byte) (int, error) { return copy(p, strings.Repeat("x", len(p))), nil }

func TestAnEndlessFileIsRefused(t *testing.T) {
	_, err := Parse(io.MultiReader(strings.NewReader(clean), endless{}))
	assert.ErrorContains(t, err, "over the limit of 32 MiB")
}

func TestDemo(t *testing.T) {
	rows, err := Parse(strings.NewReader(DemoCSV))
	require.NoError(t, err)
	assert.Len(t, rows, 24)
}

// FuzzParse checks that whatever is accepted is within the limits, and reads the same when written out cleanly.
func FuzzParse(f *testing.F) {
	for _, text := range savedForms() {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		rows, err := parse(text)
		if err != nil {
			require.NotContains(t, err.Error(), "\x1b")
			return
		}
		var out strings.Builder
		w := csv.NewWriter(&out)
		records := [][]string{{"source", "popularity", "duration", "id", "name"}}
		for i, r := range rows {
			require.NoError(t, CheckID(string(r.ID)))
			require.LessOrEqual(t, r.Duration, MaxDuration)
			require.True(t, r.Duration > 0 || r.Source != "", r.Duration)
			require.True(t, r.Popularity >= 0 && r.Popularity <= MaxPopularity, r.Popularity)
			record := []string{r.Source, "", "", "x" + strconv.Itoa(i), r.Name}
			rows[i].ID = media.TitleID(record[3])
			if r.HasPopularity {
				record[1] = strconv.FormatFloat(r.Popularity, 'f', -1, 64)
			}
			if r.Duration > 0 {
				record[2] = fmt.Sprintf("%.9f", r.Duration.Seconds())
			}
			records = append(records, record)
		}
		require.NoError(t, w.WriteAll(records))
		again, err := parse(out.String())
		require.NoError(t, err)
		require.Equal(t, withoutLines(rows), withoutLines(again))
	})
}

func BenchmarkParse(b *testing.B) {
	var text strings.Builder
	text.WriteString("id,name,duration,popularity\n")
	for i := range 40_000 {
		fmt.Fprintf(&text, "t%05d,The tale of number %d,%d.5,%d\n", i, i, 3000+i%4000, 1_000_000/(i+1))
	}
	for b.Loop() {
		if _, err := parse(text.String()); err != nil {
			b.Fatal(err)
		}
	}
}
