package story

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
	"github.com/wick-cluster/wick/internal/serve/accesslog"
	"github.com/wick-cluster/wick/internal/serve/hls"
)

const (
	// retryWithin is how soon a request must follow a refusal to count as its retry.
	retryWithin = 10 * time.Second
	// stallReach is how long before a player reports a stall the request that caused it can have ended.
	stallReach = 10 * time.Second
	// noticeable is the least time for which a request is blamed for a stall.
	noticeable = time.Second
	// slowOpening is the wait from which the opening of a title is worth telling.
	slowOpening = 250 * time.Millisecond
	// lookBack bounds the work for an address that thousands of viewers share.
	lookBack = 200
)

// Explain finds each time that a viewer waited or was refused. The requests are in order of arrival.
// A request that a player makes ahead of time may take long and trouble nobody, and is passed over.
func Explain(requests []accesslog.Entry) []api.Finding {
	findings := refusals(requests)
	playing := playbacks{}
	for i, r := range requests {
		overdue := playing.overdue(r)
		earlier := requests[max(0, i-lookBack):i]
		if r.Starved && !r.Begins {
			findings = append(findings, stall(r, earlier))
		}
		handedOn := r.Status == http.StatusTooEarly // the front asks another node
		switch {
		case r.Reason != "" || handedOn:
		case r.Begins && isVideo(r), r.Begins && r.Late:
			findings = append(findings, start(r, earlier))
		case isOpening(r) && r.Wait.Duration() >= slowOpening:
			findings = append(findings, opening(r))
		case r.Late:
			findings = append(findings, slow(r))
		case r.Buffer == 0 && overdue >= noticeable:
			findings = append(findings, probablyLate(r, overdue))
		}
	}
	slices.SortStableFunc(findings, func(a, b api.Finding) int { return a.Time.Compare(b.Time) })
	return findings
}

// start counts from the first attempt, if the segment was refused before. A player may retry on another rung.
func start(r accesslog.Entry, earlier []accesslog.Entry) api.Finding {
	began, attempts := r.Time, 1
	for _, before := range slices.Backward(earlier) {
		if began.Sub(endOf(before)) > retryWithin {
			break
		}
		if before.Message != "" && nameIn(before) == nameIn(r) && samePosition(before, r) {
			began = before.Time
			attempts++
		}
	}
	took := endOf(r).Sub(began)
	text := fmt.Sprintf("A %s start at %s took %s", r.Start, fileOf(r), span(took))
	if r.Left {
		text = fmt.Sprintf("The player gave up a %s start at %s after %s", r.Start, fileOf(r), span(took))
	}
	if attempts > 1 {
		text += fmt.Sprintf(", in %d attempts", attempts)
	}
	if r.Late {
		text += ", which is late"
	}
	cause, words := whereTheTimeWent(r, took)
	return api.Finding{Time: began, Kind: api.FoundStart, Seconds: took.Seconds(), Cause: cause, Text: text + ": " + words + "."}
}

func opening(r accesslog.Entry) api.Finding {
	text := fmt.Sprintf("The viewer waited %s to be admitted at %s.", span(r.Wait.Duration()), fileOf(r))
	return api.Finding{Time: r.Time, Kind: api.FoundSlow, Seconds: r.Wait.Duration().Seconds(), Cause: "admission", Text: text}
}

func slow(r accesslog.Entry) api.Finding {
	text := fmt.Sprintf("%s took %s", fileOf(r), span(r.Took()))
	if r.Buffer > 0 {
		text += ", and the player had " + span(r.Buffer.Duration()) + " left"
	}
	cause, words := whereTheTimeWent(r, r.Took())
	text += ": " + words + "."
	return api.Finding{Time: r.Time, Kind: api.FoundSlow, Seconds: r.Took().Seconds(), Cause: cause, Text: text}
}

func probablyLate(r accesslog.Entry, overdue time.Duration) api.Finding {
	found := slow(r)
	found.Text += " Unless the viewer had paused, it came about " + span(overdue) + " too late."
	return found
}

// stall blames the slowest of the requests that ended just before the player's report.
func stall(report accesslog.Entry, earlier []accesslog.Entry) api.Finding {
	var slowest accesslog.Entry
	for _, r := range slices.Backward(earlier) {
		if report.Time.Sub(r.Time) > time.Minute {
			break
		}
		isRecent := report.Time.Sub(endOf(r)) <= stallReach
		if isRecent && nameIn(r) == nameIn(report) && blame(r) > blame(slowest) {
			slowest = r
		}
	}
	found := api.Finding{Time: report.Time, Kind: api.FoundStall, Seconds: slowest.Took().Seconds()}
	switch {
	case slowest.Reason != "":
		found.Cause = slowest.Reason
		found.Text = fmt.Sprintf("The player stalled, after %s was refused.", fileOf(slowest))
	case blame(slowest) >= noticeable:
		cause, words := whereTheTimeWent(slowest, slowest.Took())
		found.Cause = cause
		found.Text = fmt.Sprintf("The player stalled, after %s took %s: %s.", fileOf(slowest), span(slowest.Took()), words)
	default:
		found.Cause = "elsewhere"
		found.Text = "The player stalled, though no logged request was slow. Look at the CDN, the network or the device."
	}
	return found
}

// blame ranks the requests that may have caused a stall. One that was refused or late counts even if it was quick.
func blame(r accesslog.Entry) time.Duration {
	if r.Reason != "" || r.Late {
		return max(r.Took(), noticeable)
	}
	return r.Took()
}

// refusals gives one finding for each run of refusals that have the same cause.
func refusals(requests []accesslog.Entry) []api.Finding {
	var runs [][]accesslog.Entry
	var last accesslog.Entry
	for _, r := range requests {
		if r.Reason == "" {
			continue
		}
		if r.Message != last.Message || r.Time.Sub(endOf(last)) > retryWithin {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], r)
		last = r
	}
	findings := []api.Finding{}
	for _, run := range runs {
		first := run[0]
		took := endOf(run[len(run)-1]).Sub(first.Time)
		text := fmt.Sprintf("%s refused %s", first.Node, fileOf(first))
		if len(run) > 1 {
			text += fmt.Sprintf(", and %s followed in %s", attention.Count(len(run)-1, "such refusal"), span(took))
		}
		text += ": " + first.Message + "."
		findings = append(findings, api.Finding{Time: first.Time, Kind: api.FoundRefusal, Seconds: took.Seconds(), Cause: first.Reason, Text: text})
	}
	return findings
}

func endOf(r accesslog.Entry) time.Time { return r.Time.Add(r.Took()) }

func keyOf(r accesslog.Entry) media.Key {
	file, _ := hls.ParsePath(r.Path)
	return file.Key
}

func isOpening(r accesslog.Entry) bool {
	file, known := hls.ParsePath(r.Path)
	return known && slices.Contains([]hls.Kind{hls.MasterPlaylist, hls.Manifest}, file.Kind)
}

func isVideo(r accesslog.Entry) bool { return keyOf(r).Rendition.Kind() == media.Video }

func samePosition(a, b accesslog.Entry) bool {
	first, second := keyOf(a), keyOf(b)
	return a.Start != "" && first.Index == second.Index && first.Rendition.Kind() == second.Rendition.Kind()
}

// fileOf is a request's path within its title's folder, such as 720p/12.m4s.
func fileOf(r accesslog.Entry) string {
	_, file, _ := strings.Cut(strings.TrimPrefix(r.Path, hls.Root), "/")
	return cmp.Or(file, "an unknown path")
}
