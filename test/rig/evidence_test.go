//go:build linux

package rig

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/contain"
)

// complaints keeps the errors of a test, in place of failing it.
type complaints struct {
	testing.TB
	said []string
}

func (c *complaints) Errorf(format string, args ...any) {
	c.said = append(c.said, fmt.Sprintf(format, args...))
}

func TestAPanicInALogFailsTheTestEvenIfItWasContained(t *testing.T) {
	contained := contain.Run(func() error { panic("no such rung") })
	for _, line := range []string{
		"panic: no such rung",
		`{"level":"WARN","msg":"http: panic serving 127.0.0.1:1: no such rung"}`,
		fmt.Sprintf(`{"level":"ERROR","msg":"repair failed","error":%q}`, contained),
	} {
		for _, before := range []string{"", "an earlier line\n"} {
			heard := &complaints{TB: t}
			checkForAlarms(heard, "n1.log", before+line+"\n")
			assert.Equal(t, []string{"n1.log: " + line + "\n"}, heard.said)
		}
	}
	checkForAlarms(t, "n1.log", `{"msg":"imported","title":"panic: the film"}`)
}

func TestARequestThatHangsLeavesTheNodesJobsAndGoroutines(t *testing.T) {
	if Simulates(t, TestARequestThatHangsLeavesTheNodesJobsAndGoroutines) {
		return
	}
	c := Up(t, Options{BytesScale: 0.02})
	c.Fill(1)
	time.Sleep(2 * hangsAfter)
	require.Empty(t, c.witness.kept())

	front := Serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(2 * hangsAfter) }))
	Get(t.Context(), front.URL+"/titles/t00001/360p/0.m4s")
	dumps := c.witness.kept()
	require.Len(t, dumps, 1)
	for _, n := range c.Nodes {
		assert.Contains(t, dumps[0], n.URL+"/api/v1/titles/t00001/jobs:\n{\"jobs\":[")
	}
	assert.Contains(t, dumps[0], "internal/serve/demand.(*Client).Run")

	coordinator, epoch := c.Coordinator()
	assert.Contains(t, epochs([]string{coordinator.Log()}), fmt.Sprintf("epoch %d: %s became the coordinator", epoch, coordinator))
}

func TestALookAtANodeThatIsCutOffWaitsForAWholeAnswer(t *testing.T) {
	if Simulates(t, TestALookAtANodeThatIsCutOffWaitsForAWholeAnswer) {
		return
	}
	c := Up(t, Options{BytesScale: 0.02})
	coordinator, _ := c.Coordinator()
	apart := c.Except(coordinator)[0]
	cutOffForAWhile := func() {
		c.CutOff(apart)
		Await(t, "it misses its coordinator", func() bool { return apart.Unready() && apart.Peek().Coordinator == "" })
		time.AfterFunc(10*time.Second, c.Heal)
	}
	cutOffForAWhile()
	assert.True(t, apart.Sees(coordinator).Up)
	cutOffForAWhile()
	assert.NotEmpty(t, apart.Status().Coordinator)

	apart.Kill()
	assert.False(t, apart.Ready())
	assert.False(t, apart.Unready(), "silence is no answer")
}
