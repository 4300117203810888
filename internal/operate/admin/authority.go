package admin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/recovery/merger"
)

// "wick secret rotate" moves a running cluster to a new authority. Only cluster files say whom a node trusts, so
// a node with an empty or an old ledger trusts as the others do. The ledger can only take trust away.
//
//  1. The command writes files that trust both authorities (cluster/peer/rotation.go). beginRotation only stores
//     what nodes have derived from the old secret so far.
//  2. The operator copies the files, and restarts the nodes.
//  3. finishRotation revokes the old authority. It then replaces the admin token and the signing keys, which a holder
//     of the old secret could read until then. The command writes files that trust only the new one.
//  4. The operator copies those, or else a node that starts on an empty folder would trust the old secret until it
//     has caught up.

// RevokedAuthorities lists those that the ledger has ended.
func RevokedAuthorities(l *ledger.Ledger) []peer.Authority {
	var names []string
	for _, setting := range l.Settings(ledger.RevokedAuthorityPrefix) {
		names = append(names, setting.Name)
	}
	return AuthoritiesRevokedBy(names)
}

// AuthoritiesRevokedBy picks them from the names of any settings.
func AuthoritiesRevokedBy(settings []string) (revoked []peer.Authority) {
	for _, name := range settings {
		text, found := strings.CutPrefix(name, ledger.RevokedAuthorityPrefix)
		if authority, err := peer.ParseAuthority(text); found && err == nil {
			revoked = append(revoked, authority)
		}
	}
	return revoked
}

func revokeAuthority(authority peer.Authority) ledger.Setting {
	return ledger.Switch(ledger.RevokedAuthorityPrefix+authority.String(), true)
}

func hasSuccessor(l *ledger.Ledger, authority peer.Authority) bool {
	return slices.ContainsFunc(merger.Successions(l), func(s peer.Succession) bool { return s.From == authority })
}

// secretHandler takes the cluster through a rotation of its secret.
type secretHandler struct {
	*decider
	signer    *signingHandler
	takedowns *takedowns
	tokens    *tokenHandler
	files     *machineFiles
}

func (h *secretHandler) mayRotate(r *http.Request) error {
	callerOf(r.Context()).keyed = nil // a repeat has other commands, and is harmless
	return cmp.Or(requireOperator(r), h.refuseInRecoveryMode("rotates no secret"))
}

func (h *secretHandler) beginRotation(r *http.Request, req api.AuthorityRequest) (api.None, error) {
	if err := h.mayRotate(r); err != nil {
		return api.None{}, err
	}
	if err := h.signer.inheritKeys(r.Context()); err != nil {
		return api.None{}, err
	}
	_, err := h.submit(r.Context(), func(cmd *ledger.Command) error { // which rests on the token's setting already
		tokens, err := h.adminTokens() // the first one derives from the secret, until the ledger has it
		cmd.Settings = append(cmd.Settings, tokens.setting())
		return err
	})
	if err != nil {
		return api.None{}, err
	}
	for _, from := range append(h.Net.Outgoing(), h.Net.Authority()) {
		if next := (peer.Succession{From: from, To: req.Authority, Signature: req.Endorsement}); next.IsGenuine() {
			return api.None{}, h.merger.AddSuccessions(r.Context(), []peer.Succession{next})
		}
	}
	return api.None{}, nil
}

func (h *secretHandler) finishRotation(r *http.Request, req api.AuthorityRequest) (result api.RotationResult, err error) {
	grace, badGrace := signedLife("grace", req.Grace)
	if err := cmp.Or(h.mayRotate(r), badGrace); err != nil {
		return result, err
	}
	if hasSuccessor(h.Ledger, req.Authority) {
		return result, refusal(http.StatusConflict, `this cluster file has the secret that a rotation is to end, so nothing was changed: `+
			`give the file that "wick secret rotate" wrote, or run that again`)
	}
	ctx, cancel := context.WithTimeout(r.Context(), fileTrustTimeout)
	defer cancel()
	members := h.Consensus.Members()
	answers := h.files.ask(ctx, members)
	if err := checkAllRunUnder(req.Authority, answers); err != nil {
		return result, err
	}
	for _, node := range members {
		if _, answered := answers[node]; answered {
			continue
		}
		if h.Coordinator.View().Up.Has(node.ID) || 2*len(answers) <= len(members) {
			return result, refusal(http.StatusServiceUnavailable, "%s has not said which file it runs on, so nothing was changed: repeat this", node.ID)
		}
		result.LeftOut = append(result.LeftOut, node.ID.String())
	}
	if err := h.revokeOutgoing(r.Context(), answers); err != nil {
		return result, err
	}
	_, err = h.submit(r.Context(), func(cmd *ledger.Command) error {
		_, token, err := h.tokens.nextToken(grace)
		cmd.Settings = append(cmd.Settings, token, ledger.Setting{Name: credentialsOwed})
		return cmp.Or(err, h.signer.addKeyRotation(cmd, grace))
	})
	return result, err
}

// credentialsOwed is a setting that exists from the revocation of an authority until the admin token and the signing keys
// are replaced. The wait between those can be cut short, and the rotation is then unfinished.
const credentialsOwed = "rotation/credentials-owed"

// fileTrustTimeout outlasts the time after which a member that has frozen is said to be down.
const fileTrustTimeout = 5 * time.Second

// checkAllRunUnder refuses to shut out a member that runs, now or at its next start.
func checkAllRunUnder(authority peer.Authority, answers map[member.Member]nodeFiles) error {
	const unchanged = "the old secret still works, since these machines "
	if hosts := hostsWhose(answers, func(files nodeFiles) bool { return files.OnDisk.Own != authority }); hosts != nil {
		return refusal(http.StatusConflict, unchanged+`lack their new cluster files: %s. Copy those, run "wick restart", and repeat this`, strings.Join(hosts, ", "))
	}
	if hosts := hostsWhose(answers, func(files nodeFiles) bool { return files.Running.Own != authority }); hosts != nil {
		return refusal(http.StatusConflict, unchanged+`still run on their old cluster files: %s. Run "wick restart", and repeat this`, strings.Join(hosts, ", "))
	}
	return nil
}

// revokeOutgoing returns once no node that serves trusts an outgoing authority.
func (h *secretHandler) revokeOutgoing(ctx context.Context, answers map[member.Member]nodeFiles) error {
	outgoing := map[peer.Authority]ledger.Setting{}
	for _, files := range answers {
		for _, authority := range slices.Concat(files.Running.Outgoing, files.OnDisk.Outgoing) {
			outgoing[authority] = revokeAuthority(authority)
		}
	}
	delete(outgoing, h.Net.Authority()) // whatever a holder of the old secret has answered in a member's name
	owed := ledger.Setting{Name: credentialsOwed, Value: []byte("yes")}
	if err := h.set(ctx, append(slices.Collect(maps.Values(outgoing)), owed)...); err != nil {
		return err
	}
	return h.takedowns.awaitTakedown(ctx)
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
