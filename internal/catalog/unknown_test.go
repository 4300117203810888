package catalog_test

import (
	"encoding/csv"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
)

var (
	descriptiveHeadings = []string{"genre", "Year", "director", "CAST", "description", "synopsis", "poster"}
	foreignHeadings     = []string{
		"", "", "notes", "Notes", "legal_ok", "rights", "available_frm", "Available From (UTC)", "genres", "公開日", "a=b", "a", "#3", "it's", "$HOME", "-x", "\x1b[31m",
	}
	foreignCells = []string{
		"", "", "", "no", "No", "lapsed", "b", "2999-01-01", "12 Monkeys 2031", `it's "on" hold; $(ask) *`, "two\nlines", "x=y", strings.Repeat("long prose ", 30),
	}
)

// sheet is a catalogue whose first two columns are wick's.
type sheet [][]string

func drawSheet(random *rand.Rand) sheet {
	pick := func(from []string) string { return from[random.IntN(len(from))] }
	s := sheet{{"id", "duration"}}
	for i := range 1 + random.IntN(4) {
		s = append(s, []string{fmt.Sprint("t", i), "60"})
	}
	for range random.IntN(5) {
		s[0] = append(s[0], pick(slices.Concat(foreignHeadings, descriptiveHeadings)))
		for i := 1; i < len(s); i++ {
			s[i] = append(s[i], pick(foreignCells))
		}
	}
	return s
}

func (s sheet) read(t *testing.T, ignored ...string) (catalog.Catalogue, error) {
	var text strings.Builder
	require.NoError(t, csv.NewWriter(&text).WriteAll(s))
	return catalog.Read(strings.NewReader(text.String()), ignored...)
}

func (s sheet) hasForeignCell() bool {
	for _, row := range s[1:] {
		for i := 2; i < len(row); i++ {
			if row[i] != "" && !slices.Contains(descriptiveHeadings, s[0][i]) {
				return true
			}
		}
	}
	return false
}

// printedFlags gives the values of the flags on a refusal's last line, as a shell would pass them.
func printedFlags(t *testing.T, refusal error) (values []string) {
	lines := strings.Split(refusal.Error(), "\n")
	out, err := exec.CommandContext(t.Context(), "sh", "-c", `printf '%s\n' `+lines[len(lines)-1]).Output()
	require.NoError(t, err, refusal.Error())
	for pair := range slices.Chunk(strings.Split(strings.TrimSuffix(string(out), "\n"), "\n"), 2) {
		require.Equal(t, "--ignore-column", pair[0])
		values = append(values, pair[1])
	}
	return values
}

func TestEveryFilledColumnIsReadOrNamedAsIgnored(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := drawSheet(random)
		want, err := s.read(t)
		require.Equal(t, s.hasForeignCell(), err != nil, "%q: %v", s, err)
		if err == nil {
			require.Len(t, want.Rows, len(s)-1)
			continue
		}
		require.NotContains(t, err.Error(), "\x1b")
		flags := printedFlags(t, err)
		want, err = s.read(t, flags...)
		require.NoError(t, err, "%q with %q", s, flags)
		require.Len(t, want.Rows, len(s)-1, "%q with %q", s, flags)
		for i := range flags {
			_, err := s.read(t, slices.Delete(slices.Clone(flags), i, i+1)...)
			require.Error(t, err, "%q needs %q", s, flags[i])
		}

		// A new value passes only under a bare name or a descriptive heading.
		row, column := 1+random.IntN(len(s)-1), 2+random.IntN(len(s[0])-2)
		s[row][column] = "embargoed"
		isNamed := slices.Contains(flags, strings.ToLower(s[0][column])) && !strings.ContainsAny(s[0][column], "=#")
		isIgnored := isNamed || slices.Contains(descriptiveHeadings, s[0][column]) || slices.Contains(flags, fmt.Sprint("#", column+1))
		got, err := s.read(t, flags...)
		passes := err == nil && slices.ContainsFunc(got.Rows, func(r catalog.Row) bool { return string(r.ID) == s[row][0] })
		require.Equal(t, isIgnored, passes, "%q with %q", s, flags)
		if isIgnored {
			require.Len(t, got.Rows, len(want.Rows))
		}
	}
}

func TestARefusalShowsEachUnknownColumnAndWhatToType(t *testing.T) {
	const text = "id,source,Status,notes,,genre,empty\na,a.mp4,published,one,,Drama,\nb,b.mp4,published,two,x y,,\nc,c.mp4,,three,,,\nd,d.mp4,,four,,,\n"
	_, err := catalog.Read(strings.NewReader(text))
	_, isTyped := errors.AsType[*catalog.UnknownColumnsError](err)
	assert.True(t, isTyped)
	assert.ErrorContains(t, err, "\n  status: \"published\"\n  notes: \"one\", \"two\", \"three\", …\n  #5: \"x y\"\n")
	assert.ErrorContains(t, err, "\n  --ignore-column status=published --ignore-column notes --ignore-column '#5=x y'")
	assert.NotContains(t, err.Error(), "stand-in")

	_, err = catalog.Read(strings.NewReader("id,duration,url\na,10,https://example.com/masters/1\n"))
	assert.ErrorContains(t, err, `stand-in titles, which show a test picture: if a column has the media files, name it "source"`)
}

func TestAColumnThatIsIgnoredForSomeValuesMakesTheOtherRowsBad(t *testing.T) {
	c, err := catalog.Read(strings.NewReader("id,duration,status\na,1,live\nb,1,draft\nc,1,\nd,1,ok\n"), "Status=live", "status=ok", "absent")
	require.NoError(t, err)
	assert.Len(t, c.Rows, 3)
	require.Len(t, c.Bad, 1)
	assert.Equal(t, `line 3: title b: its status is "draft", which no --ignore-column accepts: remove the row if it must not play, or add --ignore-column status=draft`, c.Bad[0].String())
}

func TestAColumnThatWickReadsCannotBeIgnored(t *testing.T) {
	for _, flag := range []string{"available_from", "Title=A"} {
		_, err := catalog.Read(strings.NewReader("id,duration,title,available_from\na,1,A,2999-01-01\n"), flag)
		assert.ErrorContains(t, err, "remove it from the file", flag)
	}
}

func FuzzUnknownColumn(f *testing.F) {
	f.Add("airDate", "Thu, 31 Dec 2099", "airdate")
	f.Add("", "3/1/31", "#3=3/1/31")
	f.Fuzz(func(t *testing.T, heading, cell, flag string) {
		_, err := sheet{{"id", "duration", heading}, {"a", "60", cell}}.read(t, flag)
		if err != nil {
			require.NotContains(t, err.Error(), "\x1b")
		}
	})
}
