package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A date that passed for none would put an embargoed title on air.
func FuzzOnlyNoneIsNoDate(f *testing.F) {
	for _, seed := range []string{"None", "2031-03-01", "30/01/2026 8:15 PM", "1 Mar 2031 20:00 GMT", "2031-03-01T20:00:00+01:00", "1970-01-01", "0000/1/1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, cell string) {
		from, err := ParseFrom(cell)
		until, untilErr := ParseUntil(cell)
		require.Equal(t, err == nil, untilErr == nil)
		if err != nil {
			return
		}
		isNone := strings.EqualFold(cell, noDate)
		require.Equal(t, []bool{isNone, isNone}, []bool{from == 0, until == 0})
		require.LessOrEqual(t, from, until)
		require.LessOrEqual(t, int64(until-from), (24 * time.Hour).Milliseconds())
	})
}

func FuzzAPreparationIsInRange(f *testing.F) {
	for _, seed := range []string{"none", "0:00:40.5 1:00", "05;10;20;30", "00:00:40;15", "90, 120|1h", "−23 LUFS", "NaN"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, cell string) {
		if cues, err := parseCues(cell); err == nil && cues != nil {
			for _, at := range cues.List() {
				require.True(t, at >= 0 && at <= MaxDuration, at)
			}
		}
		lufs, err := parseLoudness(cell)
		if err == nil && lufs != nil && *lufs != 0 && (Preparation{Loudness: lufs}).check(true) == nil {
			require.True(t, *lufs >= quietest && *lufs <= loudest, *lufs)
		}
	})
}
