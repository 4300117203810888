package catalog_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

func TestNoRealTitleBecomesAStandIn(t *testing.T) {
	for text, want := range map[string]string{
		"id,duration,url\na,10,https://example.com/masters/1\n":             `line 1: the column "url" holds paths`,
		"id,duration,Datei\na,10,\nb,10,b.MKV\n":                            `the column "datei" holds paths`,
		"id,duration,source,File Path\na,10,,D:\\masters\\a\n":              `the column "file path" holds paths`,
		"id,duration,where\na,10,https://example.com/a.mp4?signature=abc\n": `the column "where" holds paths`,
		"id,duration,source\na,10,\nb,10,b.mp4\n":                           `line 2: title a: its "source" is empty`,
	} {
		_, err := catalog.Parse(strings.NewReader(text))
		assert.ErrorContains(t, err, want)
	}
	for _, text := range []string{
		"id,duration,source\na,10,\n",
		"id,name,duration,poster_url,genre\na,a.mp4,10,https://example.com/a.jpg,Sci-fi/Drama\n",
		"id,source,trailer\na,a.mp4,a-trailer.mp4\n",
	} {
		_, err := catalog.Parse(strings.NewReader(text))
		assert.NoError(t, err, text)
	}
}

func TestDates(t *testing.T) {
	dates := func(from, until string) (catalog.Row, error) {
		rows, err := catalog.Parse(strings.NewReader("id;duration;Available From;available-until\na;10;" + from + ";" + until + "\n"))
		if err != nil {
			return catalog.Row{}, err
		}
		return rows[0], nil
	}
	evening := media.DateOf(time.Date(2031, 3, 1, 19, 0, 0, 0, time.UTC))
	for _, cell := range []string{
		"2031-03-01T19:00:00Z", "2031-03-01t19:00:00.000z", "2031-03-01T20:00+01:00", "2031-03-01 20:00:00+01", "2031-03-01 14:00:00 -0500",
		"2031-03-01 19:00", "2031/3/1 19:00:00 UTC", "1 March 2031 19:00", "Mar 1, 2031 7:00 pm",
	} {
		row, err := dates(cell, "")
		require.NoError(t, err, cell)
		assert.Equal(t, &evening, row.From, cell)
		assert.Nil(t, row.Until)
	}
	row, err := dates("2031-03-01", "01-Mar-2031")
	require.NoError(t, err)
	assert.Equal(t, []string{"2031-03-01 00:00:00", "2031-03-02 00:00:00"}, []string{row.From.Time().Format(time.DateTime), row.Until.Time().Format(time.DateTime)})
	row, err = dates("None", "1970-01-01T00:00:00Z")
	require.NoError(t, err)
	assert.False(t, media.Availability{From: *row.From, Until: *row.Until}.Plays(time.Now()))

	for cell, want := range map[string]string{
		"01/03/2031": "the day or the month first", "2031-02-30": "is not a date", "47908": "is not a date",
		"2031-03-01 19:00 CET": "is not a date", "2032-01-01": "is not after",
	} {
		_, err := dates(cell, "2031-12-31")
		assert.ErrorContains(t, err, want, cell)
	}
	_, err = catalog.Parse(strings.NewReader("id,duration,available_to\na,10,2031-03-01\n"))
	assert.ErrorContains(t, err, `"available_until"`)
}

func TestAFileOfSeparatorsCostsLittle(t *testing.T) {
	const size = 31 << 20
	for _, text := range []string{
		strings.Repeat(",", size),
		"id,duration\n" + strings.Repeat(",", size),
		"id,duration\n" + strings.Repeat(",\n", size/2),
		"id,duration\n" + strings.Repeat("\""+"\n\""+strings.Repeat(",", 60), size/63),
		"id,duration\n" + strings.Repeat(strings.Repeat(",", 100_000)+"\n", size/100_001),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := catalog.Parse(strings.NewReader(text))
		runtime.ReadMemStats(&after)
		assert.Error(t, err)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(10*size), "%.30q", text)
	}
}

func TestReadSetsBadRowsApart(t *testing.T) {
	c, err := catalog.Read(strings.NewReader("id,duration\na,10\nb,soon\n" + strings.Repeat("\n", 600_000) + "c,5\n"))
	require.NoError(t, err)
	require.Len(t, c.Rows, 2)
	require.Len(t, c.Bad, 1)
	assert.Equal(t, media.TitleID("b"), c.Bad[0].ID)
}

func TestAStrayQuotationMarkSpoilsOnlyItsOwnRow(t *testing.T) {
	for text, want := range map[string]string{
		"id,name,duration\na,A,1\n\nb,\"Weird Al,2\nc,C,3\nd,D,4":                      "a:2 c:5 d:6 bad:4",
		"id,name,duration\na,\"Weird Al,1\nb,B,2\nc,\"C, quoted\",3\nd,\"D,4\ne,E,5\n": "b:3 c:4 e:6 bad:2 bad:5",
		"id,name,duration\na,\"Weird Al,60\nb,Plain,120\nc,The 12\",180\nd,D,4\n":      "b:3 d:5 bad:2 bad:4",
		"id,name,source\na,\"Weird Al,a.mp4\nc,The 12\",c.mp4\n":                       "bad:2 bad:3",
		"id,name,duration\na,\"One, and\nthen Paris, Texas\",1\nb,\"Two\nlines\",2\n":  "a:2 b:4",
	} {
		c, err := catalog.Read(strings.NewReader(text))
		require.NoError(t, err)
		var got []string
		for _, row := range c.Rows {
			got = append(got, fmt.Sprintf("%s:%d", row.ID, row.Line))
		}
		for _, p := range c.Bad {
			got = append(got, fmt.Sprintf("bad:%d", p.Line))
		}
		assert.Equal(t, want, strings.Join(got, " "), text)
	}
}

func TestUnknownColumnsAreNamed(t *testing.T) {
	c, err := catalog.Read(strings.NewReader("id,title,duration,release_date,,Genre\na,A,10,2001-01-01,,\n"))
	require.NoError(t, err)
	require.Len(t, c.Notes, 1)
	assert.Contains(t, c.Notes[0], `ignored: "release_date", "genre".`)
}

func TestADateWithItsYearLastIsReadOnlyWhereItsOrderIsProved(t *testing.T) {
	for cells, want := range map[string]string{
		"30/01/2026":                       "2026-01-30 00:00",
		"1/30/2026 7:00 pm":                "2026-01-30 19:00",
		"05.05.2026":                       "2026-05-05 00:00",
		"01.02.2026|30.01.2026":            "2026-02-01 00:00|2026-01-30 00:00",
		"01/02/2026|01/30/2026":            "2026-01-02 00:00|2026-01-30 00:00",
		"01/02/2026|30/01/2026|01/30/2026": "2026-01-30 00:00|2026-01-30 00:00",
		"01/02/2026|2026-01-30":            "2026-01-30 00:00",
		"30/01/26|30/02/2026|13/13/2026":   "",
	} {
		text := "id,duration,available_from\n"
		for i, cell := range strings.Split(cells, "|") {
			text += fmt.Sprintf("t%d,10,%s\n", i, cell)
		}
		c, err := catalog.Read(strings.NewReader(text))
		require.NoError(t, err)
		var got []string
		for _, row := range c.Rows {
			got = append(got, row.From.Time().Format("2006-01-02 15:04"))
		}
		assert.Equal(t, want, strings.Join(got, "|"), cells)
	}
}

func TestAColumnThatLooksLikeARestrictionRefusesTheCatalogue(t *testing.T) {
	read := func(column string) error {
		heading, cell, _ := strings.Cut(column, "=")
		_, err := catalog.Read(strings.NewReader("id,source,available_until," + heading + "\na,a.mp4,,\nb,b.mp4,," + cell + "\n"))
		return err
	}
	for _, column := range []string{
		"Available From (UTC)=2999-01-01", "availableFromDate=soon", "available_to=2001-01-01", "embargo_date=?", "Expires=2001-01-01", "withdrawn=yes", "DRM=widevine", "is_hidden=1",
		"licence_end=1/3/99", "valid_to=2001-01-01", "endDate=36892", "publish_at=4076006400", "Rights End=Mar 2001",
		"status=Draft", "published=FALSE", "visibility=private",
		"release_date=2999-03-01", "Sperrfrist=01.03.2999", "公開日=2999/3/1 20:00 JST",
	} {
		assert.ErrorContains(t, read(column), "looks like a restriction", column)
	}
	for _, column := range []string{
		"release_date=2001-03-01", "updated_at=" + time.Now().Format(time.DateTime), "year=2999", "status=published", "license=CC BY 4.0",
		"available_languages=en fr", "subtitled=no", "notes=see 2999 files", "sku=2999-17", "vendor=1234",
	} {
		assert.NoError(t, read(column), column)
	}
}

func TestATimecodeIsNotReadAsTwoCues(t *testing.T) {
	parse := func(cell string) ([]catalog.Row, error) {
		return catalog.Parse(strings.NewReader("id,source,cues\na,a.mp4," + cell + "\n"))
	}
	for _, cell := range []string{"00:00:40;15", "10 0:00:40;15 0:01:00", "00;00;40;15", "00:00:40;15;00:01:00;02"} {
		_, err := parse(cell)
		assert.ErrorContains(t, err, "timecode", cell)
	}
	for _, cell := range []string{"15;40", "0:00:15;0:00:40", "0:00:15; 40"} {
		rows, err := parse(cell)
		require.NoError(t, err, cell)
		assert.Equal(t, []time.Duration{15 * time.Second, 40 * time.Second}, rows[0].Cues.List(), cell)
	}
}
