//go:build linux

package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

const sweepHeader = "load,cold_p50_ms,cold_p99_ms,warm_p99_ms,cold_starts,turned_away,cold_stall_ratio,cold_viewers_a_slot"

// sweep ends with one row a load. Its start times are of admitted viewers, so that they can be drawn.
func sweep(ctx context.Context, o setup) (broken error) {
	rows := []string{sweepHeader}
	for _, load := range o.loads {
		point := o
		point.Load, point.keep = load, o.keepIn(fmt.Sprint(load))
		r, err := play(ctx, point, nil)
		if r == nil {
			return err
		}
		broken = errors.Join(broken, err)
		rows = append(rows, fmt.Sprintf("%.3f,%.0f,%.0f,%.1f,%d,%d,%.5f,%.2f", r.OfferedLoad, float64(r.ColdAdmitted.P50), float64(r.ColdAdmitted.P99),
			float64(r.WarmAdmitted.P99), r.Cold.Count, r.TurnedAway.Count, r.ColdStallRatio, r.ColdViewersASlot))
	}
	o.printf("%s", strings.Join(rows, "\n"))
	return broken
}

func plotCommand() *cobra.Command {
	var title string
	cmd := &cobra.Command{
		Use: "plot < ROWS > SVG", Short: "Draw the rows of a sweep", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			points, err := readPoints(cmd.InOrStdin())
			if err == nil {
				_, err = io.WriteString(cmd.OutOrStdout(), plot(title, points))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&title, "title", "Start time against offered load", "the plot's heading")
	return cmd
}

// A point is the first columns of a row.
type point struct {
	load       float64
	millis     [3]float64
	turnedAway bool
}

// readPoints reads the rows that follow the header, in order of load.
func readPoints(in io.Reader) ([]point, error) {
	text, err := io.ReadAll(in)
	if err != nil {
		return nil, err
	}
	_, table, _ := strings.Cut(string(text), sweepHeader)
	rows := csv.NewReader(strings.NewReader(table))
	rows.FieldsPerRecord = strings.Count(sweepHeader, ",") + 1
	cells, err := rows.ReadAll()
	if err != nil || len(cells) == 0 {
		return nil, errors.Join(errors.New("the input is not the output of a sweep"), err)
	}
	var points []point
	for _, row := range cells {
		var numbers [6]float64
		for i := range numbers {
			numbers[i], err = strconv.ParseFloat(row[i], 64)
			if err != nil || numbers[i] < 0 || math.IsNaN(numbers[i]) {
				return nil, fmt.Errorf("%q is not a figure", row[i])
			}
		}
		if numbers[0] > 10 {
			return nil, fmt.Errorf("%q is not a load", row[0])
		}
		points = append(points, point{numbers[0], [3]float64(numbers[1:4]), numbers[5] > 0})
	}
	slices.SortFunc(points, func(a, b point) int { return int(1e6 * (a.load - b.load)) })
	return points, nil
}
