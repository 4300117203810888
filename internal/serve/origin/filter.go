package origin

import (
	"github.com/wick-cluster/wick/internal/serve/offer"
)

// readFilter reads the filter of a request for a multivariant playlist. It refuses one that would leave nothing to play,
// so that admission books nobody for it. A playlist that caches keep takes no filter, since they ignore queries.
func (x *exchange) readFilter() (err error) {
	isLasting := x.file.Rungs != 0 && !x.file.Ticketed
	if isLasting || x.r.URL.RawQuery == "" {
		return nil
	}
	x.filter, err = offer.ParseFilter(x.r.URL.Query())
	if err != nil {
		return newRefusal("bad_request", err.Error(), "")
	}
	if x.filter.IsSet() {
		_, err = x.offer(x.file.Rungs)
	}
	return err
}

func (x *exchange) applyFilter(tracks *offer.Offer) error {
	if err := x.filter.Apply(tracks); err != nil {
		return newRefusal("bad_request", err.Error(), "")
	}
	return nil
}
