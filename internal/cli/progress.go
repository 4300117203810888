package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"
)

const (
	barWidth = 30
	// lineEvery spaces out progress where it can't be redrawn in place.
	lineEvery = 2 * time.Second
)

// progress is a bar on a terminal, and a line now and then anywhere else.
type progress struct {
	out      io.Writer
	unit     string
	terminal bool
	open     bool // the bar's line has not been ended
	finished bool // the last state has been drawn
	lastLine time.Time
	lastText string
}

func newProgress(out io.Writer, unit string) *progress {
	return &progress{out: out, unit: unit, terminal: isTerminal(out)}
}

func isTerminal(out io.Writer) bool {
	if watched, ok := out.(*output); ok {
		out = watched.Writer
	}
	f, ok := out.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}

func (p *progress) show(done, total int) {
	p.draw(float64(done)/float64(max(1, total)), fmt.Sprintf("%d of %d %s", done, total, p.unit), done == total)
}

func (p *progress) draw(fraction float64, text string, last bool) {
	if last && p.finished {
		return
	}
	p.finished = last
	if !p.terminal {
		isDue := last || time.Since(p.lastLine) >= lineEvery
		if isDue && text != p.lastText {
			p.lastLine, p.lastText = time.Now(), text
			fmt.Fprintln(p.out, text)
		}
		return
	}
	filled := min(barWidth, max(0, int(barWidth*fraction)))
	fmt.Fprintf(p.out, "\r[%-*s] %s\x1b[K", barWidth, strings.Repeat("#", filled), text)
	p.open = true
	if last {
		p.end()
	}
}

func (p *progress) end() {
	if p.open {
		fmt.Fprintln(p.out)
		p.open = false
	}
}
