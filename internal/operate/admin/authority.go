package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// "wick secret rotate" moves a running cluster to a new authority. The new secret never reaches the cluster:
//
//  1. trustAuthority lists the old and the new authority in the ledger, and every node accepts both.
//  2. The nodes restart in turn, each with a file of the new authority.
//  3. keepAuthority ends the old one, and then replaces the admin token and the signing keys, which a
//     holder of the old secret could read until then.
//
// Without the setting, a node trusts only the authority of its own file. So no file ever leads back to an old secret.
// A node that starts on an empty folder with its new file therefore refuses those that have not restarted yet, and
// can't get the setting from them. It can't tell them from holders of a retired secret, so the operator must: lendTrust.

// AuthoritiesSetting lists the authorities that are trusted during a rotation.
const AuthoritiesSetting = "authorities/v1"

// Authorities reads that setting.
func Authorities(l *ledger.Ledger) (trusted []peer.Authority) {
	_ = readSetting(l, AuthoritiesSetting, &trusted) // only this file writes it
	return trusted
}

// Successions lists the rotations that the outgoing secret has signed.
func Successions(l *ledger.Ledger) []peer.Succession {
	value, _ := l.Setting(ledger.Successions)
	return parseSuccessions(value)
}

func parseSuccessions(value []byte) (all []peer.Succession) {
	_ = json.Unmarshal(value, &all) // none if there is no value
	return all
}

// addSuccessions adds those of a backup or a disk to the ledger's, since a worker may have missed any of them.
func (d *decider) addSuccessions(ctx context.Context, others []peer.Succession) error {
	return d.note(ctx, func() (cmd ledger.Command, isNews bool) {
		d.restOn(&cmd, ledger.Successions)
		all := Successions(d.Ledger)
		for _, s := range others {
			if !slices.ContainsFunc(all, func(p peer.Succession) bool { return p.From == s.From && p.To == s.To }) {
				all, isNews = append(all, s), true
			}
		}
		cmd.Settings = []ledger.Setting{jsonSetting(ledger.Successions, all)}
		return cmd, isNews
	})
}

// secretHandler takes the cluster through a rotation of its secret.
type secretHandler struct {
	*decider
	signer    *signingHandler
	takedowns *takedowns
	tokens    *tokenHandler
}

func (h *secretHandler) beginRotation(r *http.Request) error {
	callerOf(r.Context()).keyed = nil // a repeat has other commands, and is harmless
	return cmp.Or(requireOperator(r), h.refuseInRecoveryMode("rotates no secret"))
}

func (h *secretHandler) trustAuthority(r *http.Request, req api.AuthorityRequest) (api.None, error) {
	err := h.beginRotation(r)
	if err != nil {
		return api.None{}, err
	}
	if err := h.signer.inheritKeys(r.Context()); err != nil {
		return api.None{}, err
	}
	_, err = h.submit(r.Context(), func(cmd *ledger.Command) error {
		h.restOn(cmd, AuthoritiesSetting)
		trusted := Authorities(h.Ledger)
		for _, authority := range []peer.Authority{h.Net.Authority(), req.Authority} {
			if !slices.Contains(trusted, authority) {
				trusted = append(trusted, authority)
			}
		}
		for _, from := range trusted { // there are several if a rotation was left unfinished
			if next := (peer.Succession{From: from, To: req.Authority, Signature: req.Endorsement}); next.IsGenuine() {
				h.restOn(cmd, ledger.Successions)
				cmd.Settings = append(cmd.Settings, jsonSetting(ledger.Successions, append(Successions(h.Ledger), next)))
			}
		}
		tokens, err := h.adminTokens()
		cmd.Settings = append(cmd.Settings, jsonSetting(AuthoritiesSetting, trusted), tokens.setting())
		return err
	})
	return api.None{}, err
}

func (h *secretHandler) keepAuthority(r *http.Request, req api.AuthorityRequest) (api.None, error) {
	err := h.beginRotation(r)
	grace, badGrace := signedLife("grace", req.Grace)
	if err := cmp.Or(err, badGrace); err != nil {
		return api.None{}, err
	}
	if req.Authority != h.Net.Authority() {
		return api.None{}, refusal(http.StatusConflict, "%s does not run under that authority", h.Self)
	}
	if err := h.set(r.Context(), jsonSetting(AuthoritiesSetting, []peer.Authority{req.Authority})); err != nil {
		return api.None{}, err
	}
	if _, err := h.takedowns.awaitTakedown(r.Context()); err != nil {
		return api.None{}, err
	}
	_, err = h.submit(r.Context(), func(cmd *ledger.Command) error {
		_, token, err := h.tokens.nextToken(grace)
		cmd.Settings = append(cmd.Settings, token, ledger.Setting{Name: AuthoritiesSetting})
		return cmp.Or(err, h.signer.addKeyRotation(cmd, grace))
	})
	return api.None{}, err
}

// loanLimit ends the trust that a node was lent, if it does not notice that its caller has gone.
const loanLimit = 5 * time.Minute

func (h *secretHandler) lendTrust(r *http.Request, req api.TrustLoan) (api.None, error) {
	ctx, cancel := context.WithTimeout(r.Context(), loanLimit)
	defer cancel()
	end := h.LendTrust(req.Authorities)
	defer end()
	if err := h.Consensus.Barrier(ctx); err != nil {
		return api.None{}, refusal(http.StatusServiceUnavailable, "%s has not caught up: %v", h.Self, err)
	}
	return api.None{}, nil
}

// secretsPrefix starts the settings by which nodes say whether their cluster file has the secret.
const secretsPrefix = "secrets/"

// SecretNote names the authority whose secret a node has. A shared file needs none, since every node has that.
func SecretNote(node member.ID, file *clusterfile.File) []ledger.Setting {
	if file.Shared || file.Machine != nil {
		return nil
	}
	return []ledger.Setting{{Name: secretsPrefix + node.String(), Value: []byte(file.Secret.Authority().String())}}
}
