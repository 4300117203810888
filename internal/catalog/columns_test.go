package catalog_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/media"
)

func TestNoRealTitleBecomesAStandIn(t *testing.T) {
	for text, want := range map[string]string{
		"id,duration,url\na,10,https://example.com/masters/1\n":             "stand-in titles",
		"id,duration,Datei\na,10,\nb,10,b.MKV\n":                            "stand-in titles",
		"id,duration,source,File Path\na,10,,D:\\masters\\a\n":              "stand-in titles",
		"id,duration,where\na,10,https://example.com/a.mp4?signature=abc\n": "stand-in titles",
		"id,duration,source\na,10,\nb,10,b.mp4\n":                           `line 2: title a: its "source" is empty`,
	} {
		_, err := catalog.Parse(strings.NewReader(text))
		assert.ErrorContains(t, err, want)
	}
	for _, text := range []string{
		"id,duration,source\na,10,\n",
		"id,name,duration,poster,genre\na,a.mp4,10,https://example.com/a.jpg,Sci-fi/Drama\n",
		"id,source,,\na,a.mp4\n",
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
	c, err := catalog.Read(strings.NewReader("id,duration\na,10\nb,1h\n" + strings.Repeat("\n", 600_000) + "c,5\n"))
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

func TestSemicolonsPartCuesUnlessTheyMakeATimecode(t *testing.T) {
	read := func(cell string) error {
		_, err := catalog.Parse(strings.NewReader("id,source,cues\na,a.mp4," + cell + "\n"))
		return err
	}
	for _, cell := range []string{"0;00;40;15", "1;00;40;15", "10;00;40;15", "10;12;40;15", "00;01;10;15", "01;10;20;25", "5 0;00;40;15", "0;00;40;15;0;01;00;02", "00;00;40:15"} {
		assert.ErrorContains(t, read(cell), "timecode", cell)
	}
	for _, cell := range []string{"05;10;20;30", "10;20;30;40", "05;10;20;30;40", "03;06;09;12;15", "40;10;20;30", "05;30;60;90"} {
		assert.NoError(t, read(cell), cell)
	}
}
