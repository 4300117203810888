package source

import (
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// AwaitOwners gives a block's owner a minute to say that it has heard.
func (l *Library) AwaitOwners() { l.heardWithin = time.Minute }

// Transport carries the library's requests.
func (l *Library) Transport() *http.Transport { return l.client.Transport.(*http.Transport) }

var OpenResolving = Prefixes.openResolving

// StateOf gives the state that a record describes.
func (l *Library) StateOf(record *media.Source) (State, error) {
	k, err := l.recall(record)
	if err != nil {
		return Undigested, err
	}
	return k.state(), nil
}
