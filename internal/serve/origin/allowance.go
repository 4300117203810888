package origin

import (
	"context"
	"net/netip"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// abandonedFor is how long an order still counts after its viewer hangs up. The encode may go on,
// so hanging up must not be a way to order more.
const abandonedFor = time.Second

// allowance bounds the encodes that one address has on order. It counts segments, not requests:
// a premiere's crowd behind one address orders one encode.
type allowance struct {
	titles    *quota[viewerOfTitle, media.Key]
	addresses *quota[netip.Addr, media.Key]
}

type viewerOfTitle struct {
	addr  netip.Addr
	title media.TitleID
}

func newAllowance(l Limits) *allowance {
	return &allowance{
		titles:    newQuota[viewerOfTitle, media.Key](int64(l.ColdPerTitle)),
		addresses: newQuota[netip.Addr, media.Key](int64(l.ColdPerAddress)),
	}
}

// spend waits until the address may order the segment. The caller calls done when the order ends.
func (a *allowance) spend(ctx context.Context, addr netip.Addr, key media.Key) (done func(), err error) {
	leaveTitle, err := a.titles.take(ctx, viewerOfTitle{addr, key.Title.Base()}, key, 1)
	if err != nil {
		return nil, err
	}
	leaveAddress, err := a.addresses.take(ctx, addr, key, 1)
	if err != nil {
		leaveTitle()
		return nil, err
	}
	leave := func() { leaveAddress(); leaveTitle() }
	return func() {
		if ctx.Err() != nil {
			time.AfterFunc(abandonedFor, leave)
		} else {
			leave()
		}
	}, nil
}
