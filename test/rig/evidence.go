//go:build linux

package rig

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wick-cluster/wick/internal/contain"
)

// alarms are what a process logs when it meets a bug. It lives on after the last two, and a retry may then hide them.
var alarms = []string{"\npanic: ", "\nfatal error: ", "WARNING: DATA RACE", "http: panic serving", contain.ErrPanic.Error()}

// checkForAlarms fails the test if a process has logged a bug.
func checkForAlarms(t testing.TB, name, log string) {
	t.Helper()
	log = "\n" + log
	for _, alarm := range alarms {
		if at := strings.Index(log, alarm); at >= 0 {
			t.Errorf("%s: %.4000s", name, log[strings.LastIndexByte(log[:at+1], '\n')+1:])
		}
	}
}

// epochs lists when each coordinator took office and left it, by the logs, since the nodes may be dead.
func epochs(logs []string) string {
	var changes []string
	for _, log := range logs {
		for line := range strings.Lines(log) {
			var entry struct {
				Time, Node, Msg string
				Epoch           uint64
			}
			if strings.Contains(line, ` the coordinator","`) && json.Unmarshal([]byte(line), &entry) == nil && entry.Epoch > 0 {
				changes = append(changes, fmt.Sprintf("%s epoch %d: %s %s", entry.Time, entry.Epoch, entry.Node, entry.Msg))
			}
		}
	}
	slices.Sort(changes)
	return strings.Join(changes, "\n")
}

// hangsAfter is when a request is taken to hang. No start may take a third of it, and wick holds a watcher for 30 s.
const hangsAfter = 10 * time.Second

// witness asks a cluster's nodes what they are doing while something hangs, since afterwards nothing tells. Some tests
// hang a request on purpose, so only a test that fails shows it. It is safe on any goroutine.
type witness struct {
	t testing.TB

	mu     sync.Mutex
	urls   []string
	token  string
	latest time.Time // when a dump last began
	dumps  []string  // the first and the latest
}

// witnesses has that of each cluster that is running, as keys.
var witnesses sync.Map

func (w *witness) watch(token string, nodes []*Node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.token, w.urls = token, nil
	for _, n := range nodes {
		w.urls = append(w.urls, n.URL)
	}
}

func (w *witness) watched() (token string, urls []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.token, w.urls
}

func runningWitnesses(matches func(*witness) bool) (found []*witness) {
	for key := range witnesses.Range {
		if w := key.(*witness); matches(w) {
			found = append(found, w)
		}
	}
	return found
}

var titleInURL = regexp.MustCompile(`/titles/([^/]+)/`)

// watchForHang has the URL's cluster dumped, unless stop is called in time. Behind a front, it may be any cluster.
func watchForHang(url string) (stop func() bool) {
	return time.AfterFunc(hangsAfter, func() {
		found := runningWitnesses(func(w *witness) bool {
			_, urls := w.watched()
			return slices.ContainsFunc(urls, func(node string) bool { return strings.HasPrefix(url, node+"/") })
		})
		if len(found) == 0 {
			found = runningWitnesses(func(*witness) bool { return true })
		}
		var title string
		if match := titleInURL.FindStringSubmatch(url); match != nil {
			title = match[1]
		}
		for _, w := range found {
			w.dump(fmt.Sprintf("%s has hung for %v", url, hangsAfter), title)
		}
	}).Stop
}

// dumpClustersOf dumps the clusters of a test and of its parents.
func dumpClustersOf(t testing.TB, why string) {
	for _, w := range runningWitnesses(func(w *witness) bool { return strings.HasPrefix(t.Name()+"/", w.t.Name()+"/") }) {
		w.dump(why, "")
	}
}

// dump keeps each node's status, its goroutines, and the jobs of a title if one is given. A crowd that hangs gets one dump.
func (w *witness) dump(why, title string) {
	w.mu.Lock()
	now := time.Now()
	isRepeat := now.Sub(w.latest) < hangsAfter
	if !isRepeat {
		w.latest = now
	}
	w.mu.Unlock()
	if isRepeat {
		return
	}
	const goroutines = "/api/debug/pprof/goroutine?debug=1"
	token, urls := w.watched()
	answers := make([]string, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		paths := []string{"/api/v1/status"}
		if title != "" {
			paths = append(paths, "/api/v1/titles/"+title+"/jobs")
		}
		if i == 0 {
			paths = append(paths, "/api/v1/cluster")
		}
		if i == 0 || !simulated() { // where all are one process
			paths = append(paths, goroutines)
		}
		asking.Go(func() {
			for _, path := range paths {
				text, err := askWithToken(url+path, token)
				if err != nil {
					answers[i] += err.Error() + "\n"
					return
				}
				if path == goroutines {
					text = ownStacks(text)
				}
				answers[i] += fmt.Sprintf("%s%s:\n%s\n", url, path, text)
			}
		})
	}
	asking.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dumps = append(w.dumps[:min(1, len(w.dumps))], fmt.Sprintf("%s %s\n%s", now.Format(time.StampMilli), why, strings.Join(answers, "")))
}

// ownStacks shortens a profile of goroutines to wick's own frames, with the count of goroutines at each stack.
func ownStacks(profile string) string {
	var short strings.Builder
	for stack := range strings.SplitSeq(profile, "\n\n") {
		var frames string
		for _, frame := range ownFrame.FindAllStringSubmatch(stack, -1) {
			frames += fmt.Sprintf("\t%s %s\n", frame[1], frame[2])
		}
		if frames != "" {
			short.WriteString(stackCount.FindString(stack) + "\n" + frames)
		}
	}
	return short.String()
}

var (
	ownFrame   = regexp.MustCompile(`(?m)^#\t\w+\tgithub\.com/wick-cluster/wick/(\S+)\+0x\w+\t.*/(\S+)$`)
	stackCount = regexp.MustCompile(`(?m)^\d+ @`)
)

func askWithToken(url, token string) (string, error) {
	ctx, cancel := glance()
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return strings.TrimSpace(string(text)), err
}

func (w *witness) kept() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.dumps)
}
