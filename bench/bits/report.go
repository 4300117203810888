package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/wick-cluster/wick/internal/media"
)

// report prints each case, then each rung, and then all of them. Ratios are averaged geometrically.
func report(cases []*testCase, forms []media.Form) error {
	means, all := []string{meanSSIM}, []string{meanSSIM, worstSSIM}
	if *vmaf != "" {
		means, all = append(means, meanVMAF), append(all, meanVMAF, worstVMAF)
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, form := range forms[1:] {
		fmt.Fprintf(w, "\n%s against quick\tbytes\tsummed\tCPU\tCPU over price", form)
		for _, metric := range all {
			fmt.Fprintf(w, "\t%s", metric)
		}
		fmt.Fprintln(w)
		for _, c := range cases {
			printChange(w, fmt.Sprint(c.name(), " ", c.rung), []*testCase{c}, form, all)
		}
		for _, rung := range *rungs {
			printChange(w, "all at "+rung, slices.DeleteFunc(slices.Clone(cases), func(c *testCase) bool { return c.rung.String() != rung }), form, all)
		}
		printChange(w, "all", cases, form, all)
	}
	for _, anchor := range anchors {
		fmt.Fprintf(w, "\nbits at equal quality, over x264 %s", anchor.name)
		for _, metric := range means {
			fmt.Fprintf(w, "\tby %s", metric)
		}
		for _, form := range forms {
			fmt.Fprintf(w, "\n%s", form)
			for _, metric := range means {
				fmt.Fprintf(w, "\t%.2f", meanRatio(cases, func(c *testCase) float64 {
					return c.made[form].bytes / bytesFor(c.anchors[anchor.name], metric, c.made[form].scores[metric])
				}))
			}
		}
		fmt.Fprintln(w)
	}
	return w.Flush()
}

// printChange gives a form's bytes and CPU time as ratios to the quick form's, and its scores as differences.
func printChange(w *tabwriter.Writer, name string, cases []*testCase, form media.Form, metrics []string) {
	if len(cases) == 0 {
		return
	}
	var own, quick float64
	for _, c := range cases {
		own, quick = own+c.made[form].bytes, quick+c.made[media.Quick].bytes
	}
	fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.1f\t%.1f", name,
		meanRatio(cases, func(c *testCase) float64 { return c.made[form].bytes / c.made[media.Quick].bytes }), own/quick,
		meanRatio(cases, func(c *testCase) float64 { return c.made[form].cpu.Seconds() / c.made[media.Quick].cpu.Seconds() }),
		meanRatio(cases, func(c *testCase) float64 { return c.made[form].cpu.Seconds() / c.made[form].price.Seconds() }))
	for _, metric := range metrics {
		var changes []float64
		for _, c := range cases {
			changes = append(changes, c.made[form].scores[metric]-c.made[media.Quick].scores[metric])
		}
		fmt.Fprintf(w, "\t%+.2f", mean(changes))
		if len(cases) > 1 {
			fmt.Fprintf(w, " (least %+.2f)", slices.Min(changes))
		}
	}
	fmt.Fprintln(w)
}

// bytesFor reads the size for a score off a curve, whose points are joined and extended by straight lines.
func bytesFor(curve []result, metric string, score float64) float64 {
	for len(curve) > 2 && score > curve[1].scores[metric] {
		curve = curve[1:]
	}
	low, high := curve[0], curve[1]
	along := (score - low.scores[metric]) / (high.scores[metric] - low.scores[metric])
	return low.bytes * math.Pow(high.bytes/low.bytes, along)
}

func meanRatio(cases []*testCase, ratio func(*testCase) float64) float64 {
	var logs []float64
	for _, c := range cases {
		logs = append(logs, math.Log(ratio(c)))
	}
	return math.Exp(mean(logs))
}

func mean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}
