// Package webhook tells other systems when a title is ready, broken, warm, withdrawn or gone.
//
// There is no queue of events, since one would grow for as long as a receiver is down. The coordinator
// compares how each title stands (titles.go) with what the receiver was last told (told.go), and sends the
// difference (courier.go). What was told is in the ledger, so the next coordinator goes on from there. Hence:
//
//   - A receiver hears each title's latest state at least once. It may miss a state that has since passed.
//   - A webhook takes room in proportion to the catalogue, however long its receiver is silent.
package webhook

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

const (
	// MaxHooks bounds the coordinator's work, since each webhook follows the whole catalogue.
	MaxHooks = 8

	formatVersion = 1
	keyBytes      = 32
	// statePrefix and a hook's id start the settings that the coordinator keeps for that hook.
	statePrefix = ledger.WebhookStatePrefix + "v1/"
)

// Hook is one receiver. It is stored under ledger.WebhookPrefix and its name.
type Hook struct {
	Name    string `json:"-"`
	Version int    `json:"version"`
	URL     string `json:"url"`
	Key     []byte `json:"key"`
	// AddedAfter is the ledger's ColdStart when the hook was added. Only a later one concerns its receiver.
	AddedAfter member.Boot `json:"added_after,omitempty"`
}

// New draws the key of a new hook.
func New(name, address string) (Hook, error) {
	parsed, err := url.Parse(address)
	isWeb := err == nil && slices.Contains([]string{"http", "https"}, parsed.Scheme)
	if !isWeb || parsed.Hostname() == "" || len(address) > 2048 {
		return Hook{}, errors.New("a webhook's URL must be like https://cms.example.com/wick, and have at most 2,048 bytes")
	}
	if _, err := strconv.ParseUint(cmp.Or(parsed.Port(), "0"), 10, 16); err != nil {
		return Hook{}, errors.New("the port of a webhook's URL must be at most 65535")
	}
	hook := Hook{Name: name, Version: formatVersion, URL: address, Key: make([]byte, keyBytes)}
	_, _ = rand.Read(hook.Key) // never fails
	return hook, nil
}

// All lists a ledger's hooks, in order of name.
func All(l *ledger.Ledger) (hooks []Hook) {
	for _, setting := range l.Settings(ledger.WebhookPrefix) {
		hook := Hook{Name: strings.TrimPrefix(setting.Name, ledger.WebhookPrefix)}
		if json.Unmarshal(setting.Value, &hook) == nil && hook.Version == formatVersion {
			hooks = append(hooks, hook)
		}
	}
	return hooks
}

// Setting is the hook as the ledger stores it.
func (h Hook) Setting() ledger.Setting {
	value, _ := json.Marshal(h) // strings and bytes can't fail
	return ledger.Setting{Name: ledger.WebhookPrefix + h.Name, Value: value}
}

// Removal gives the settings that delete the hook and all that was kept for it.
func (h Hook) Removal(l *ledger.Ledger) []ledger.Setting {
	settings := []ledger.Setting{{Name: ledger.WebhookPrefix + h.Name}}
	for _, kept := range l.Settings(h.stateName("")) {
		settings = append(settings, ledger.Setting{Name: kept.Name})
	}
	return settings
}

// Trouble says why an event has not been delivered, or is empty if none has failed.
func (h Hook) Trouble(l *ledger.Ledger) string {
	reason, _ := l.Setting(h.stateName("trouble"))
	return string(reason)
}

// id tells the hook from an earlier one of the same name.
func (h Hook) id() string { return fmt.Sprintf("%.6x", sha256.Sum256(h.Key)) }

func (h Hook) stateName(part string) string { return statePrefix + h.id() + "/" + part }

// Secret is the key as the libraries of Standard Webhooks take it.
func (h Hook) Secret() string { return "whsec_" + base64.StdEncoding.EncodeToString(h.Key) }
