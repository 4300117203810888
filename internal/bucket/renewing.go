package bucket

import (
	"sync"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// renewalPause is the least time between two requests for keys while the old ones are valid.
const renewalPause = time.Second

// renewing gives a role's keys until they expire, and asks for new ones in the background during the last fifth of
// their life. The library's own provider gives none in that time unless the service answers.
type renewing struct {
	service credentials.Provider
	asking  sync.Mutex // held while the service is asked

	mu      sync.Mutex
	keys    credentials.Value
	renewAt time.Time
}

// IsExpired has the library call for the keys each time.
func (*renewing) IsExpired() bool { return true }

func (r *renewing) Retrieve() (credentials.Value, error) { return r.RetrieveWithCredContext(nil) }

func (r *renewing) RetrieveWithCredContext(caller *credentials.CredContext) (credentials.Value, error) {
	keys, renewAt := r.held()
	if !time.Now().Before(keys.Expiration) {
		return r.await(caller)
	}
	if time.Now().After(renewAt) && r.asking.TryLock() {
		go func() {
			defer r.asking.Unlock()
			_, _ = r.ask(nil) // the next use tries again
		}()
	}
	return keys, nil
}

func (r *renewing) held() (_ credentials.Value, renewAt time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keys, r.renewAt
}

func (r *renewing) await(caller *credentials.CredContext) (credentials.Value, error) {
	r.asking.Lock()
	defer r.asking.Unlock()
	if keys, _ := r.held(); time.Now().Before(keys.Expiration) {
		return keys, nil
	}
	return r.ask(caller)
}

func (r *renewing) ask(caller *credentials.CredContext) (credentials.Value, error) {
	keys, err := r.service.RetrieveWithCredContext(caller)
	r.mu.Lock()
	defer r.mu.Unlock()
	pause := renewalPause
	if err == nil {
		r.keys, pause = keys, max(pause, time.Until(keys.Expiration)/5*4)
	}
	r.renewAt = time.Now().Add(pause)
	return keys, err
}
