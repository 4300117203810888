//go:build linux

package chaos

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/rig"
)

// askEvery is how often each node is asked for all that was taken down.
const askEvery = 250 * time.Millisecond

const contentKey = "11111111111111111111111111111111:22222222222222222222222222222222"

// operator takes down titles, tokens, keys, accounts and sites, and asks every node for them from the moment that the command has returned.
type operator struct {
	*trial
	backup     string // from before every takedown
	up, down   []*grant
	imported   int
	hasRemoved bool // it does so once, since the audit needs a majority of the nodes that the viewers began with
}

// grant is a title, a token or a signed URL.
type grant struct {
	name              string
	takeDown, restore []string   // commands; restore is nil if the takedown is for good
	deletes           *media.Key // a saved segment that the takedown erases, if any
	endsWith          *grant     // whose takedown is this one's too, if any
	works             func(context.Context, *rig.Node) bool

	asking     sync.WaitGroup
	whileDown  context.Context
	stopAsking context.CancelFunc
}

// task is a piece of the operator's work. Its do runs during a fault, on a goroutine of its own, and then afterwards.
type task struct {
	do   func(session)
	then func()
}

func newOperator(x *trial) *operator {
	o := &operator{trial: x, backup: filepath.Join(x.t.TempDir(), "backup")}
	for i, key := range x.NewTitles(*rounds + 1) {
		key.Rendition = media.R360
		title := o.title(x.Named(key), string(key.Title), x.Nodes[0].Segment(key).Whole(x.t))
		switch i % 5 {
		case 1:
			title.takeDown, title.restore, title.deletes = []string{"catalog", "delete", title.name, "--yes"}, nil, &key
		case 2: // which ends its URLs in clear
			title.takeDown, title.restore = []string{"catalog", "protect", title.name, "--key", contentKey}, nil
		case 3:
			title.takeDown, title.restore = o.importEnd(title.name, "2020-01-01"), o.importEnd(title.name, "2999-01-01")
		}
		o.up = append(o.up, title)
	}
	for i := range 2 {
		name := fmt.Sprint("token", i)
		token := strings.TrimSpace(x.Wick("token", "create", name))
		o.up = append(o.up, &grant{name: name, takeDown: []string{"token", "revoke", name}, works: func(ctx context.Context, n *rig.Node) bool {
			_, err := api.New(n.URL, token).StaleTitle(ctx, "t00001")
			return err == nil
		}})
	}
	shared := o.signedURL("a signed URL", "", "keys", "rotate", "--grace", "0")
	own := o.signedURL("an account's URL", "ann", "subject", "revoke", "ann")
	own.endsWith = shared
	o.up = append(o.up, shared, own, o.allowedSite())
	x.Wick("ledger", "backup", o.backup)
	return o
}

func (o *operator) signedURL(name, subject string, takeDown ...string) *grant {
	signed, err := o.Nodes[0].API.Sign(o.t.Context(), api.SignRequest{ID: "t00001", Subject: subject})
	require.NoError(o.t, err)
	playlist := strings.Replace(signed.Path, "master", "360p/index", 1)
	return &grant{name: name, takeDown: takeDown, works: func(ctx context.Context, n *rig.Node) bool {
		return rig.Get(ctx, n.URL+playlist).Status == http.StatusOK
	}}
}

// allowedSite is a setting that gives access.
func (o *operator) allowedSite() *grant {
	const site = "https://player.example"
	allow := []string{"config", "set", "allow-origin", site}
	o.Wick(allow...)
	return &grant{name: site, takeDown: []string{"config", "unset", "allow-origin"}, restore: allow, works: func(ctx context.Context, n *rig.Node) bool {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/titles/t00001/360p/index.m3u8", nil) // the URL is sound
		request.Header.Set("Origin", site)
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		return reply.StatusCode == http.StatusOK
	}}
}

// importEnd gives a command that sets the end of a title's licence.
func (o *operator) importEnd(id, date string) []string {
	return []string{"catalog", "import", o.WriteFile(id+"-"+date+".csv", "id,duration,available_until\n"+id+",600,"+date+"\n")}
}

func (o *operator) title(key media.Key, id, digest string) *grant {
	return &grant{
		name: id, takeDown: []string{"catalog", "withdraw", id}, restore: []string{"catalog", "release", id},
		works: func(ctx context.Context, n *rig.Node) bool {
			reply := rig.Get(ctx, n.URL+rig.Path(key))
			served := reply.Err == nil && reply.Status == http.StatusOK
			return served && assert.Equal(o.t, digest, reply.Digest.String(), reply.URL)
		},
	}
}

// draw gives a change of the catalogue or of the tokens.
func (o *operator) draw() task {
	reversible := slices.IndexFunc(o.down, func(g *grant) bool { return g.restore != nil })
	switch draw := o.random.IntN(7); {
	case draw == 0:
		return task{do: func(s session) { s.run("ledger", "restore", o.backup) }} // which must undo nothing
	case draw == 1:
		return o.importAndSave()
	case draw <= 3 && reversible >= 0:
		g := o.down[reversible]
		o.down, o.up = slices.Delete(o.down, reversible, reversible+1), append(o.up, g)
		return task{do: func(s session) {
			g.stopAsking()
			g.asking.Wait()
			s.call(g.restore...)
		}}
	}
	return o.takeDown()
}

func (o *operator) importAndSave() task {
	o.imported++
	key := media.Key{Title: media.TitleID(fmt.Sprint("new", o.imported)), Rendition: media.R360}
	catalog := o.WriteFile("new.csv", fmt.Sprintf("id,duration\n%s,8\n", key.Title))
	var reply rig.Reply
	return task{
		do: func(s session) {
			s.call("catalog", "import", catalog)
			s.repeat("a start of "+string(key.Title), func(n *rig.Node) bool {
				reply = n.Segment(key)
				assert.NotEqual(o.t, http.StatusNotFound, reply.Status, reply.URL)
				return reply.Err == nil && reply.Status == http.StatusOK && reply.Header.Get("X-Wick-Saved") != "no"
			})
		},
		then: func() { o.saved[key] = reply.Whole(o.t) },
	}
}

func (o *operator) takeDown() task {
	at := o.random.IntN(len(o.up))
	g := o.up[at]
	o.up, o.down = slices.Delete(o.up, at, at+1), append(o.down, g)
	g.whileDown, g.stopAsking = context.WithCancel(o.t.Context())
	o.t.Cleanup(g.asking.Wait)
	nodes := o.Nodes
	return task{do: func(s session) {
		if s.call(g.takeDown...) {
			o.keepAsking(g, nodes...)
		}
	}}
}

func (o *operator) keepAsking(g *grant, nodes ...*rig.Node) {
	for _, n := range nodes {
		g.asking.Go(func() {
			for more := true; more; more = sleep.For(g.whileDown, askEvery) {
				if g.works(g.whileDown, n) {
					o.t.Errorf("%s %s still takes %s", time.Now().Format(time.StampMilli), n, g.name)
					return
				}
			}
		})
	}
}

// drawUpkeep gives a change of the members or of the secret, or a restart.
func (o *operator) drawUpkeep() task {
	n := pick(o.trial, o.Nodes...)
	switch draw := o.random.IntN(5); {
	case draw == 0:
		return task{do: func(s session) { s.call("restart") }}
	case draw == 2:
		return task{do: func(s session) {
			s.run("secret", "rotate")
			s.repeat("the rotation", func(*rig.Node) bool { // it can't finish while a node that was down has missed its restart
				return s.attempt("any node", []string{"restart"}, "--cluster", s.ClusterFile()) &&
					s.attempt("any node", []string{"secret", "rotate", "--finish"}, "--cluster", s.ClusterFile())
			})
		}}
	case draw == 1 || len(o.Nodes) == 3 || o.hasRemoved:
		args, start := o.Join()
		if o.zoned {
			args = append(args, "--zone", pick(o.trial, "z1", "z2", "z3"))
		}
		return task{
			do: func(s session) { s.run(args...) },
			then: func() {
				newcomer := start()
				for _, g := range o.down {
					o.keepAsking(g, newcomer)
				}
			},
		}
	}
	o.hasRemoved = true
	return task{
		do:   func(s session) { s.call("remove", n.ID) },
		then: func() { o.Forget(n) }, // it is still asked for what was taken down before
	}
}

// checkCalm requires that all which was not taken down works, and that no copy is left of what was deleted.
func (o *operator) checkCalm() {
	for _, g := range o.down {
		for _, n := range o.Nodes {
			for giveUp := time.Now().Add(rig.Patience); g.deletes != nil && holds(n, *g.deletes); time.Sleep(time.Second) {
				require.True(o.t, time.Now().Before(giveUp), "%s keeps a copy of %s", n, g.name)
			}
		}
	}
	for _, g := range o.up {
		if slices.Contains(o.down, g.endsWith) {
			continue
		}
		for _, n := range o.Nodes {
			require.True(o.t, g.works(o.t.Context(), n), "%s refuses %s", n, g.name)
		}
	}
}

func holds(n *rig.Node, key media.Key) bool {
	return slices.ContainsFunc(n.Copies(), func(c rig.Copy) bool { return c.Is(key) })
}
