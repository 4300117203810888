//go:build linux

package catalog_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestALargeChangeIsFinishedThoughItsNodeDiesHalfway(t *testing.T) {
	const count = 35_000
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: "id,duration\nkept,10\n"})
	c.ShortenLease()
	ids := make([]string, count)
	for i := range ids {
		ids[i] = fmt.Sprintf("t%05d", i)
	}

	// interrupt kills the coordinator, through which the change goes, once another node has applied its first part.
	interrupt := func(change func(*api.Client) error) (listed int) {
		victim, _ := c.Coordinator()
		survivor := c.Except(victim)[0]
		titles := func() int {
			var cluster api.Cluster
			_ = survivor.API.Call(t.Context(), http.MethodGet, "/api/v1/cluster", nil, &cluster) // zero while it can't say
			return cluster.Titles
		}
		before, ended := titles(), make(chan error, 1)
		require.NotZero(t, before)
		go func() { ended <- change(victim.API) }()
		rig.Await(t, "the change is sealed", func() bool {
			now := titles()
			return now != 0 && now != before
		})
		victim.Kill()
		t.Log("its client got:", <-ended)

		rig.Await(t, "the titles are listed", func() bool {
			page, err := survivor.API.Titles(t.Context(), "", count+1)
			listed = len(page.Titles)
			return err == nil
		})
		victim.Start()
		rig.Await(t, "the node is back", victim.Ready)
		return listed
	}

	require.Equal(t, count+1, interrupt(func(client *api.Client) error {
		_, err := client.Import(t.Context(), api.Catalog{CSV: []byte("id,duration\n" + strings.Join(ids, ",10\n") + ",10\n")}, nil)
		return err
	}))
	require.Equal(t, 1, interrupt(func(client *api.Client) error { return client.Delete(t.Context(), ids) }))
}
