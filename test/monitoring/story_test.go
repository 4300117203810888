package monitoring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/serve/ticket"
	"github.com/wick-cluster/wick/test/rig"
)

func TestAViewersStoryComesFromAllNodes(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,60\n"})
	var own string
	rig.Await(t, "the viewer is admitted", func() bool {
		own = c.Nodes[0].Get("/titles/film/master.m3u8").Header.Get(ticket.Header)
		return own != ""
	})
	rig.Await(t, "it starts", func() bool { return c.Nodes[1].Get("/titles/film/360p/0.m4s?v="+own).Status == 200 })
	c.Wick("catalog", "withdraw", "film")
	rig.Await(t, "it is refused", func() bool { return c.Nodes[2].Get("/titles/film/360p/1.m4s?v="+own).Status == 404 })

	told := c.Wick("story", own)
	require.Regexp(t, `Nodes +n1, n2, n3`, told)
	require.Contains(t, told, "start at 360p/0.m4s took")
	require.Contains(t, told, "n3 refused 360p/1.m4s: no such title")
	require.Contains(t, c.Wick("story"), ticket.NameIn(own))
}
