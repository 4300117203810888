package directory

import (
	"context"
	"reflect"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/storage/room"
)

const (
	pollPath = "/v5/workers/directory"
	// holdFor is how long a poll waits for a change.
	holdFor = 10 * time.Second
	// refreshEvery is how often a member looks for changes while a poll is open.
	refreshEvery = 100 * time.Millisecond
)

// An edition numbers the directories of one member's process. A poll names the last that it got, or 0.
type edition uint64

// update answers a poll.
type update struct {
	Edition   edition    `cbor:"1,keyasint"`
	Directory *Directory `cbor:"2,keyasint,omitempty"` // nil if it has not changed
}

// Publisher answers workers at one member.
type Publisher struct {
	net   *peer.Network
	read  func() Directory
	grant func(ctx context.Context, token string) (string, error)

	mu      sync.Mutex
	latest  update
	changed chan struct{} // closed when latest is replaced
	polls   int           // that are open
	timer   *time.Timer   // of the next refresh; nil while no poll is open
}

// Publish starts to answer workers. read gives the directory as it is now. grant judges a worker's token: it
// gives the name by which the certificate can be revoked, or ErrRefused, or another error if it can't tell now.
func Publish(net *peer.Network, read func() Directory, grant func(ctx context.Context, token string) (string, error)) *Publisher {
	p := &Publisher{net: net, read: read, grant: grant, changed: make(chan struct{})}
	p.latest.Edition = edition(time.Now().UnixNano()) // so that no number of an earlier process comes again
	net.Mux().HandleFunc("POST "+enrolPath, p.serveEnrol)
	net.OpenToAnyone("POST " + enrolPath)
	peer.HandleCall(net, pollPath, p.poll)
	net.OpenToWorkers("POST " + pollPath)
	return p
}

// Hurry has the directory read again at once, as after an election. It does not block.
func (p *Publisher) Hurry() {
	go func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.polls > 0 {
			p.refresh()
		}
	}()
}

func (p *Publisher) current() *Directory {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refresh()
	return p.latest.Directory
}

// refresh needs mu.
func (p *Publisher) refresh() {
	d := p.read()
	d.Room = room.Outlook{
		Stalled: d.Room.Stalled, NoCopies: d.Room.NoCopies, NoRepair: d.Room.NoRepair, NoPrewarm: d.Room.NoPrewarm, Short: d.Room.Short,
	}
	if reflect.DeepEqual(&d, p.latest.Directory) {
		return
	}
	p.latest = update{p.latest.Edition + 1, &d}
	close(p.changed)
	p.changed = make(chan struct{})
}

// keepFresh refreshes the directory now, and again for as long as polls are open. It needs mu.
func (p *Publisher) keepFresh() {
	p.refresh()
	p.timer = time.AfterFunc(refreshEvery, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.timer = nil
		if p.polls > 0 {
			p.keepFresh()
		}
	})
}

func (p *Publisher) poll(ctx context.Context, _ member.ID, known edition) (update, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.timer == nil {
		p.keepFresh()
	}
	if p.latest.Edition == known {
		p.awaitChange(ctx)
	}
	if p.latest.Edition == known {
		return update{Edition: known}, nil
	}
	return p.latest, nil
}

// awaitChange needs mu, and lets go of it while it waits.
func (p *Publisher) awaitChange(ctx context.Context) {
	changed := p.changed
	p.polls++
	p.mu.Unlock()
	select {
	case <-changed:
	case <-time.After(holdFor):
	case <-ctx.Done():
	}
	p.mu.Lock()
	p.polls--
}
