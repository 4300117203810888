package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAReaderWhoStallsCostsOnlyLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const total = 10_000
		reader, writer := io.Pipe()
		var q *Queue
		q = New(writer, func(lines int) { fmt.Fprintln(q, "dropped", lines) })
		line := func(i int) string { return fmt.Sprint(i, " ", strings.Repeat("x", 1000)) }
		for i := range total {
			fmt.Fprintln(q, line(i))
			synctest.Wait()
		}
		q.Flush()

		go func() {
			q.Flush()
			writer.Close()
		}()
		var got []string
		for lines := bufio.NewScanner(reader); lines.Scan(); {
			got = append(got, lines.Text())
		}
		kept := len(got) - 1
		require.InDelta(t, limit/1000, kept, 100)
		for i := range kept {
			require.Equal(t, line(i), got[i])
		}
		require.Equal(t, fmt.Sprint("dropped ", total-kept), got[kept])
	})
}
