package clusterfile

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// Token is the admin token that goes with a salt. A new cluster's salt is empty, and each
// rotation draws another. Salts are public, so neither the ledger nor its backups hold a secret.
func (f *File) Token(salt string) string { return Token(f.Secret, salt) }

// Token is the admin token that goes with a secret and a salt.
func Token(secret peer.Secret, salt string) string {
	return hex.EncodeToString(secret.Derive("admin token " + salt))
}

// RecoveryKey is the credential for recovering from the loss of most nodes' folders.
func (f *File) RecoveryKey() string { return f.RecoveryKeys()[0] }

// RecoveryKeys are those that a node honours: its secret's, and the next one's.
func (f *File) RecoveryKeys() (keys []string) {
	for _, each := range f.Every()[len(f.Old):] {
		keys = append(keys, hex.EncodeToString(each.Secret.Derive("recovery key")))
	}
	return keys
}

// CurrentToken asks a node for the present salt, which comes with every 401, and gives its token.
func (f *File) CurrentToken(ctx context.Context, server string) (string, error) {
	_, err := api.New(server, "").Status(ctx)
	refusal, ok := errors.AsType[*api.Error](err)
	switch {
	case ok && refusal.Status == http.StatusUnauthorized:
		return f.Token(refusal.TokenSalt), nil
	case err == nil:
		return "", fmt.Errorf("%s is not a wick node", server)
	}
	return "", err
}

// FindNode gives the URL of a member that is ready. If none is before ctx ends, it gives that of
// one that answers, or "". One that runs with another secret is its last choice.
func (f *File) FindNode(ctx context.Context) (server string, ready bool) {
	server, ready = findAmong(ctx, f.Members)
	for left, found, serves := slices.Clone(f.Members), server, ready; found != ""; found, serves = findAmong(ctx, left) {
		conn, err := (&destination{file: f, server: found}).dial(ctx)
		if err == nil {
			_ = conn.Close()
		}
		if !errors.Is(err, ErrOtherSecret) {
			return found, serves
		}
		left = slices.DeleteFunc(left, func(m member.Member) bool { return m.URL == found })
	}
	return server, ready
}

// BeforeRotation is the file as a node has it that missed the last rotation, or nil if there was none.
func (f *File) BeforeRotation() *File {
	if len(f.Old) == 0 {
		return nil
	}
	earlier := *f
	earlier.Secrets = Secrets{Secret: f.Old[len(f.Old)-1].Secret}
	return &earlier
}

func findAmong(ctx context.Context, members []member.Member) (server string, ready bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		probes sync.WaitGroup
		mu     sync.Mutex
	)
	for _, m := range members {
		probes.Go(func() {
			err := api.New(m.URL, "").Ready(ctx)
			mu.Lock()
			defer mu.Unlock()
			if !ready && (err == nil || api.HasStatus(err, http.StatusServiceUnavailable)) {
				server, ready = m.URL, err == nil
			}
			if ready {
				cancel()
			}
		})
	}
	probes.Wait()
	return server, ready
}
