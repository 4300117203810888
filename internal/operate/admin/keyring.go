package admin

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/internal/sleep"
)

func (h *signingHandler) keyring() (signing.Keyring, error) {
	return signing.NewKeyring(h.Ledger.Settings(signing.SettingPrefix), h.Cluster.SharedDerive())
}

// keyringFor checks the token after it has read the keys, so that a revoked one never gets those that followed.
func (h *signingHandler) keyringFor(r *http.Request) (signing.Keyring, error) {
	if err := h.ensureKey(r.Context(), signing.Keyring.CanSign); err != nil {
		return nil, err
	}
	ring, err := h.keyring()
	if err == nil && !ring.CanSign() {
		err = refusal(http.StatusServiceUnavailable, "%s does not have the signing key yet", h.Self)
	}
	return ring, cmp.Or(h.checkToken(r), err)
}

// drawnSetting changes with each key that ensureKey draws, so that nodes which do so at once draw only one.
const drawnSetting = "signing-drawn"

// ensureKey draws a key unless the cluster has one that will do. That shortens no URL's life.
func (h *signingHandler) ensureKey(ctx context.Context, willDo func(signing.Keyring) bool) error {
	if ring, err := h.keyring(); err != nil || willDo(ring) {
		return err
	}
	_, err := h.submit(withCaller(ctx, nil), func(cmd *ledger.Command) error {
		h.Ledger.RestOn(cmd, drawnSetting)
		ring, err := h.keyring()
		if err != nil || willDo(ring) {
			return err
		}
		drawn := ring.Rotate(time.Now(), 2*maxSignedLife, OldSecrets(h.Cluster)...)
		cmd.Settings = append(cmd.Settings, drawn[0], ledger.Setting{Name: drawnSetting, Value: []byte(drawn[0].Name)})
		return h.refuseInRecoveryMode("has no signing key")
	})
	return err
}

// inheritKeys puts every key that works into the ledger, since nodes with new files can derive nothing from old secrets.
func (h *signingHandler) inheritKeys(ctx context.Context) error {
	return h.ensureKey(ctx, func(ring signing.Keyring) bool { return !ring.NeedsSharedSecret(time.Now(), OldSecrets(h.Cluster)...) })
}

// keyCheckEvery is how soon a new cluster gets its signing key.
const keyCheckEvery = 100 * time.Millisecond

// drawFirstKey returns once the cluster has a signing key, which the coordinator draws. A request that needs
// one would draw it too, but then an earlier backup would lack it, and the page could not play in an outage.
func (h *signingHandler) drawFirstKey(ctx context.Context) {
	for sleep.For(ctx, keyCheckEvery) {
		if ring, err := h.keyring(); err != nil || ring.CanSign() {
			return
		}
		leader, _ := h.Consensus.Leader()
		if leader == h.Self && !h.awaitsRestore() && h.MayAnswer(ctx, time.Now()) {
			_ = h.ensureKey(ctx, signing.Keyring.CanSign) // it is tried again
		}
	}
}

func (h *signingHandler) addKeyRotation(cmd *ledger.Command, grace time.Duration) error {
	ring, err := h.keyring()
	if err != nil {
		return err
	}
	cmd.Settings = append(cmd.Settings, ring.Rotate(time.Now(), grace)...)
	return nil
}

// KeyRotation gives the settings that bring in a new signing key, with the usual grace for the present ones.
func KeyRotation(l *ledger.Ledger, file *clusterfile.File) ([]ledger.Setting, error) {
	ring, err := signing.NewKeyring(l.Settings(signing.SettingPrefix), file.SharedDerive())
	if err != nil {
		return nil, err
	}
	return ring.Rotate(time.Now(), api.DefaultKeyGrace), nil
}

// OldSecrets are those of a shared file whose signing keys may still be in their grace.
func OldSecrets(file *clusterfile.File) (others []signing.Other) {
	for _, old := range file.Old {
		others = append(others, signing.Other{Derive: old.Secret.Derive, Until: old.Until})
	}
	return others
}
