package cpix

import (
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

// What a server sends goes into playlists that caches keep for a year, and a missing line shows only on some
// devices. So all of it is checked here, and each error completes the words "the key server's reply".

// fill gives a key its value and its signals from a reply.
func (d *Document) fill(key *drm.Key, scheme cenc.Scheme, systems []drm.System) error {
	id := key.Content.ID.String()
	at := slices.IndexFunc(d.Keys, func(k ContentKey) bool { return strings.EqualFold(k.KeyID, id) })
	if at < 0 {
		return errors.New("lacks the key id that was asked for")
	}
	if err := d.Keys[at].read(&key.Content, scheme); err != nil {
		return err
	}
	for _, system := range systems {
		at := slices.IndexFunc(d.Systems, func(s System) bool {
			return strings.EqualFold(s.KeyID, id) && strings.EqualFold(s.SystemID, system.ID())
		})
		var given System
		if at >= 0 {
			given = d.Systems[at]
		}
		signal, err := given.read(system)
		if err != nil {
			return fmt.Errorf("%w for %s: ask only for the systems that the server has", err, system)
		}
		key.Signals = append(key.Signals, signal)
	}
	return nil
}

func (k ContentKey) read(into *cenc.Key, scheme cenc.Scheme) error {
	if k.Scheme != "" && !strings.EqualFold(k.Scheme, string(scheme)) {
		return fmt.Errorf("has another scheme than %s", scheme)
	}
	var value []byte
	if k.Data != nil {
		value = decode(&k.Data.Secret.PlainValue)
	}
	if len(value) != len(into.Secret) {
		return errors.New("has no PlainValue of 16 bytes")
	}
	into.Secret = cenc.Secret(value)
	if k.IV == "" || scheme != cenc.CBCS {
		return nil
	}
	iv := decode(&k.IV)
	if len(iv) != len(into.IV) {
		return errors.New("has an explicitIV that is not 16 bytes")
	}
	into.IV = [16]byte(iv)
	return nil
}

// keyLine matches one line of printable ASCII.
var keyLine = regexp.MustCompile(`\A\s*#EXT-X-KEY:([ -~]*METHOD=SAMPLE-AES[ -~]*?)\s*\z`)

func (s System) read(system drm.System) (drm.Signal, error) {
	signal := drm.Signal{System: system}
	for _, line := range s.HLS {
		// The master's line must have the same attributes, so wick writes it from this one.
		if match := keyLine.FindSubmatch(decode(&line.Text)); match != nil {
			signal.HLS = string(match[1])
		}
	}
	if signal.HLS == "" {
		return signal, errors.New("has no single EXT-X-KEY line")
	}
	if !system.InDASH() {
		return signal, nil
	}
	signal.PSSH, signal.DASH = decode(s.PSSH), strings.TrimSpace(string(decode(s.DASH)))
	if !cenc.IsPSSH(signal.PSSH) {
		return signal, errors.New("has no whole pssh box")
	}
	if signal.DASH == "" || !staysInsideElement(signal.DASH) {
		return signal, errors.New("has no well-formed ContentProtectionData")
	}
	return signal, nil
}

func staysInsideElement(text string) bool {
	var element struct {
		Content string `xml:",innerxml"`
	}
	err := xml.Unmarshal([]byte("<a>"+text+"</a>"), &element)
	return err == nil && element.Content == text && !strings.Contains(text, "<?") && !strings.Contains(text, "<!DOCTYPE")
}

// decode reads base64 that may be wrapped and indented. It gives nothing for text that is absent or damaged.
func decode(text *string) []byte {
	if text == nil {
		return nil
	}
	data, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(*text), ""))
	if err != nil {
		return nil
	}
	return data
}
