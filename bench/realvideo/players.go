//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
)

// resumeAt is a second late in the segment seekTo, so that a viewer who resumes there needs the next one at once.
const resumeAt = 31.5

func init() {
	for _, player := range []string{"hls.js", "shaka", "dash.js"} {
		cases[player] = benchmark{1, coldAndWarm(viewing{Player: player}, "")}
		cases[player+"-resume"] = benchmark{1, coldAndWarm(viewing{Player: player, From: resumeAt}, "")}
		cases[player+"-hinted"] = benchmark{1, coldAndWarm(viewing{Player: player, From: resumeAt}, fmt.Sprint("t=", resumeAt))}
	}
}

// viewing and seen are the argument and the result of viewing.js. Times are in seconds.
type viewing struct {
	Player string  `json:"player"`
	URL    string  `json:"url"`
	From   float64 `json:"from"`
	For    float64 `json:"for"`
}

type seen struct {
	Picture float64 `json:"picture"`
	Stalled float64 `json:"stalled"`
	Settled float64 `json:"settled"`
	Height  float64 `json:"height"`
}

// coldAndWarm has a player open a title that nobody has played, and then open it again with an empty cache.
func coldAndWarm(v viewing, query string) func(context.Context, system) ([]figure, error) {
	return func(ctx context.Context, s system) ([]figure, error) {
		master, err := s.fresh(ctx)
		if err != nil {
			return nil, err
		}
		opening, err := url.Parse(master)
		if err != nil {
			return nil, err
		}
		if v.Player == "dash.js" {
			opening = opening.JoinPath("..", "manifest.mpd")
		}
		opening.RawQuery = query
		cold, err := chromium.view(v, opening)
		if err := errors.Join(err, s.settle(ctx)); err != nil {
			return nil, err
		}
		warm, err := chromium.view(v, opening)
		figures := []figure{{"cold", cold.Picture}, {"warm", warm.Picture}}
		if *watchFor > 0 {
			figures = append(figures, figure{"stalled", cold.Stalled}, figure{"stalled warm", warm.Stalled},
				figure{"last height", cold.Height}, figure{"from", cold.Settled})
		}
		return figures, err
	}
}

// browser is browser.js, which is started when it is first needed.
type browser struct {
	cmd     *exec.Cmd
	input   io.WriteCloser
	results *json.Decoder
}

var chromium browser

func (b *browser) start() error {
	cmd := exec.Command("node", "bench/realvideo/browser.js")
	cmd.Stderr = os.Stderr
	input, inputErr := cmd.StdinPipe()
	output, outputErr := cmd.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, cmd.Start()); err != nil {
		return err
	}
	*b = browser{cmd, input, json.NewDecoder(output)}
	return nil
}

func (b *browser) view(v viewing, opening *url.URL) (result seen, _ error) {
	if b.cmd == nil {
		if err := b.start(); err != nil {
			return result, err
		}
	}
	site := newLine(opening)
	defer site.Close()
	v.URL, v.For = site.URL+opening.RequestURI(), watchFor.Seconds()
	if err := errors.Join(json.NewEncoder(b.input).Encode(v), b.results.Decode(&result)); err != nil {
		return result, fmt.Errorf("play in Chromium, which needs `npm ci` and the repository's root as the working folder: %w", err)
	}
	if *trace {
		fmt.Printf("%s from %.1f s: %+v\n", v.Player, v.From, result)
	}
	return result, nil
}

func (b *browser) close() error {
	if b.cmd == nil {
		return nil
	}
	return errors.Join(b.input.Close(), b.cmd.Wait())
}
