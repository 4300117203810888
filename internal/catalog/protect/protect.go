// Package protect turns an operator's request to encrypt titles into each title's keys.
//
// A mistyped request may have a key in any field, so no error here quotes the request.
package protect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"golang.org/x/net/http/httpguts"

	"github.com/wick-cluster/wick/internal/catalog/cpix"
	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

var (
	schemes = map[string][]cenc.Scheme{"": {cenc.CBCS}, "cbcs": {cenc.CBCS}, "cenc": {cenc.CENC}, "both": {cenc.CBCS, cenc.CENC}}
	// A vendor's key server seldom has ClearKey. Both lists are in order of name, as a request's own are.
	vendorSystems = []drm.System{drm.FairPlay, drm.PlayReady, drm.Widevine}
	allSystems    = append([]drm.System{drm.ClearKey}, vendorSystems...)
)

// Request has been checked.
type Request struct {
	schemes []cenc.Scheme
	systems []drm.System
	given   map[drm.Class]givenKey
	server  *api.KeyServer
}

type givenKey struct {
	cenc.Key
	hasIV bool
}

// Read says what is wrong with a request, if anything is.
func Read(asked api.Protect) (r *Request, err error) {
	r = &Request{schemes: schemes[asked.Scheme], server: asked.CPIX}
	if r.schemes == nil {
		return nil, errors.New("the scheme must be cbcs, cenc or both")
	}
	if err := r.readSystems(asked.Systems); err != nil {
		return nil, err
	}
	hasKeys, hasServer := len(asked.Keys) > 0, asked.CPIX != nil
	if hasKeys == hasServer {
		return nil, errors.New("give either keys or a CPIX server")
	}
	if hasServer {
		return r, checkServer(asked.CPIX)
	}
	r.given, err = readKeys(asked.Keys)
	return r, err
}

func (r *Request) readSystems(names []string) error {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if drm.System(name).ID() == "" {
			return errors.New("a key system must be widevine, playready, fairplay or clearkey")
		}
		r.systems = append(r.systems, drm.System(name))
	}
	switch {
	case len(names) > 0:
	case r.server != nil:
		r.systems = vendorSystems
	default:
		r.systems = allSystems
	}
	for _, scheme := range r.schemes {
		if len(r.systemsFor(scheme)) == 0 {
			return fmt.Errorf("fairplay can't play %s: use the scheme cbcs, or add another key system", scheme)
		}
	}
	return nil
}

func (r *Request) systemsFor(scheme cenc.Scheme) []drm.System {
	return slices.DeleteFunc(slices.Clone(r.systems), func(s drm.System) bool { return !s.Takes(scheme) })
}

func checkServer(server *api.KeyServer) error {
	address, err := url.Parse(server.URL)
	if err != nil || address.Host == "" || !slices.Contains([]string{"http", "https"}, address.Scheme) {
		return errors.New("the CPIX server needs an http or https URL")
	}
	for name, value := range server.Headers {
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return errors.New("a header for the CPIX server has a character that HTTP does not allow")
		}
	}
	return nil
}

func readKeys(list []api.GivenKey) (map[drm.Class]givenKey, error) {
	const others drm.Class = ""
	keys, values := map[drm.Class]givenKey{}, map[cenc.KeyID]givenKey{}
	for _, asked := range list {
		class := drm.Class(asked.Tracks)
		if class != others && !slices.Contains(drm.Classes, class) {
			return nil, errors.New("a key's tracks must be audio, sd, hd or uhd")
		}
		if _, taken := keys[class]; taken {
			return nil, fmt.Errorf("there are two keys for %s tracks", cmp.Or(class, "all"))
		}
		key, err := readKey(asked)
		if err != nil {
			return nil, err
		}
		if earlier, seen := values[key.ID]; seen && earlier != key {
			return nil, errors.New("two different keys have one key id")
		}
		keys[class], values[key.ID] = key, key
	}
	general, hasGeneral := keys[others]
	delete(keys, others)
	for _, class := range drm.Classes {
		// UHD shares the key of HD, and not the general one, so that no rung is less guarded than a smaller one.
		if _, hasOwn := keys[class]; hasOwn || class == drm.UHD {
			continue
		}
		if !hasGeneral {
			return nil, fmt.Errorf("there is no key for %s tracks, which a title may gain later: give one, or a key for all tracks", class)
		}
		keys[class] = general
	}
	if keys[drm.UHD] == keys[drm.HD] { // the same keys must give the same URLs
		delete(keys, drm.UHD)
	}
	return keys, nil
}

func readKey(asked api.GivenKey) (givenKey, error) {
	id, goodID := drm.ParseHex(asked.KID)
	secret, goodSecret := drm.ParseHex(asked.Key)
	iv, goodIV := drm.ParseHex(asked.IV)
	switch {
	case !goodID:
		return givenKey{}, errors.New("a key id must have 32 hexadecimal digits")
	case !goodSecret:
		return givenKey{}, errors.New("a key must have 32 hexadecimal digits")
	case !goodIV && asked.IV != "":
		return givenKey{}, errors.New("an IV must have 32 hexadecimal digits")
	case id == secret:
		return givenKey{}, errors.New("a key must differ from its id, which every playlist shows")
	}
	return givenKey{cenc.Key{ID: id, Secret: secret, IV: iv}, goodIV}, nil
}

// IsMetBy reports whether a title's present keys are what the request asks for. It then keeps them and its URLs,
// so a repeat stops no viewer.
func (r *Request) IsMetBy(title media.TitleID, present *drm.Protection) bool {
	if r.server != nil {
		return !r.server.NewKeys && r.hasFingerprint(present.Request)
	}
	return slices.EqualFunc(present.Sets, r.schemes, func(set *drm.Set, scheme cenc.Scheme) bool {
		given := r.givenSet(title, scheme)
		return set.Tag == given.Tag || set.Tag == given.ClassedBySize().Tag
	})
}

// HasUHD reports whether new keys would include one for UHD.
func (r *Request) HasUHD() bool {
	_, isGiven := r.given[drm.UHD]
	return isGiven || r.server != nil
}

// KeysFor gives a title's keys. Only a key server can make it fail.
func (r *Request) KeysFor(ctx context.Context, title media.TitleID) (*drm.Protection, error) {
	p := &drm.Protection{Request: r.fingerprint(), Login: r.login()}
	for _, scheme := range r.schemes {
		if r.server == nil {
			p.Sets = append(p.Sets, r.givenSet(title, scheme))
			continue
		}
		set, err := r.keyServer().Fetch(ctx, title, scheme, r.systemsFor(scheme))
		if err != nil {
			return nil, err
		}
		p.Sets = append(p.Sets, set)
	}
	return p, nil
}

func (r *Request) keyServer() cpix.Server {
	return cpix.Server{URL: r.server.URL, Headers: r.server.Headers}
}

func (r *Request) givenSet(title media.TitleID, scheme cenc.Scheme) *drm.Set {
	keys := map[drm.Class]*drm.Key{}
	for class, given := range r.given {
		key := &drm.Key{Content: given.Key}
		if !given.hasIV {
			key.Content.IV = drm.DefaultIV(key.Content.Secret, title)
		}
		for _, system := range r.systemsFor(scheme) {
			key.Signals = append(key.Signals, system.Signal(scheme, key.Content))
		}
		keys[class] = key
	}
	return drm.NewSet(scheme, keys)
}
