package videotest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// Wide is the pace of a part that a viewer waits for.
var Wide = encode.Pace{Width: 4}

// HasLibraries reports whether wick-encoder can be built on this machine.
func HasLibraries() bool {
	return exec.Command("pkg-config", "libavfilter", "x264", "SvtAv1Enc").Run() == nil
}

// BuildEncoder builds wick-encoder into a folder, with any further flags of "go build".
// If TEST_ENCODER names one, such as a release's, that is tested instead.
func BuildEncoder(folder string, flags ...string) (path string, _ error) {
	if given := os.Getenv("TEST_ENCODER"); given != "" {
		return given, nil
	}
	path = filepath.Join(folder, "wick-encoder")
	cmd := exec.Command("go", slices.Concat([]string{"build", "-buildvcs=false", "-tags=libav", "-o", path}, flags,
		[]string{"github.com/wick-cluster/wick/cmd/wick-encoder"})...)
	cmd.Env = append(os.Environ(), "CGO_ENABLED=1")
	if said, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build wick-encoder: %w\n%s", err, said)
	}
	return path, nil
}

// Script writes a program of shell code. A child does the writing: were the file open in this
// process, a parallel test's fork could keep it busy.
func Script(t testing.TB, path, code string) string {
	t.Helper()
	require.NoError(t, exec.Command("sh", "-c", `printf %s "$1" >"$0.new" && chmod +x "$0.new" && mv "$0.new" "$0"`, path, "#!/bin/bash\n"+code+"\n").Run())
	return path
}

// Result is how a task ended.
type Result struct {
	Output []byte
	Err    error
}

// Prepare returns a suspended task, and where its result will come.
func Prepare(e encode.Encoder, plan *media.Plan, key media.Key, number int) (encode.Task, <-chan Result) {
	done := make(chan Result, 2)
	return e.Prepare(encode.Part{Plan: plan, Key: key, Number: number}, func(output []byte, err error) { done <- Result{output, err} }), done
}

// Part makes one part.
func Part(e encode.Encoder, plan *media.Plan, key media.Key, number int) ([]byte, error) {
	task, done := Prepare(e, plan, key, number)
	task.SetPace(Wide)
	r := <-done
	return r.Output, r.Err
}

// Segment makes a segment's parts last to first, and joins them.
func Segment(t testing.TB, e encode.Encoder, plan *media.Plan, key media.Key) []byte {
	t.Helper()
	parts := make([][]byte, plan.Parts(key))
	for i := range slices.Backward(parts) {
		var err error
		parts[i], err = Part(e, plan, key, i)
		require.NoError(t, err, "part %d of %s", i, key)
	}
	body, err := e.Join(plan, key, parts)
	require.NoError(t, err)
	return body
}

// Together makes all the parts of some segments at once, as a worker does, and joins them.
func Together(t testing.TB, e encode.Encoder, plan *media.Plan, pace encode.Pace, keys ...media.Key) (bodies [][]byte) {
	t.Helper()
	var tasks []encode.Task
	results := make([][]<-chan Result, len(keys))
	for i, key := range keys {
		for number := range plan.Parts(key) {
			task, done := Prepare(e, plan, key, number)
			tasks, results[i] = append(tasks, task), append(results[i], done)
		}
	}
	for _, task := range tasks {
		task.SetPace(pace)
	}
	for i, key := range keys {
		var parts [][]byte
		for _, done := range results[i] {
			r := <-done
			require.NoError(t, r.Err, "%s", key)
			parts = append(parts, r.Output)
		}
		body, err := e.Join(plan, key, parts)
		require.NoError(t, err)
		bodies = append(bodies, body)
	}
	return bodies
}
