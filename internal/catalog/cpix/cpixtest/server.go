// Package cpixtest is a small key server for tests. It answers SPEKE 2, and gives players ClearKey licences.
package cpixtest

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"net/http"
	"sync"

	"github.com/wick-cluster/wick/internal/catalog/cpix"
	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

// LicencePath is where players ask for licences. Any other path takes SPEKE.
const LicencePath = "/licence"

// Server draws a key for each new id that it is asked for. The zero value is ready.
type Server struct {
	// APIKey, if set, is what a request for keys must have in its X-Api-Key header.
	APIKey string
	// Spoil, if set, changes each reply before it is sent.
	Spoil func(*cpix.Document)

	mu   sync.Mutex
	keys []cenc.Key
}

// Keys lists all that were drawn.
func (s *Server) Keys() []cenc.Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keys
}

func (s *Server) draw(id string) (key cenc.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key.ID, _ = drm.ParseHex(id)
	for _, known := range s.keys {
		if known.ID == key.ID {
			return known
		}
	}
	_, _ = rand.Read(key.Secret[:])
	_, _ = rand.Read(key.IV[:])
	s.keys = append(s.keys, key)
	return key
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var document cpix.Document
	switch {
	case r.URL.Path == LicencePath:
		s.license(w, r)
	case r.Header.Get("X-Api-Key") != s.APIKey:
		http.Error(w, "wrong API key", http.StatusForbidden)
	case r.Header.Get("X-Speke-Version") != "2.0" || xml.NewDecoder(r.Body).Decode(&document) != nil:
		http.Error(w, "not SPEKE 2", http.StatusUnprocessableEntity)
	default:
		s.fill(&document, "http://"+r.Host+LicencePath)
		_ = xml.NewEncoder(w).Encode(document)
	}
}

func (s *Server) fill(document *cpix.Document, licenceURL string) {
	encode := base64.StdEncoding.EncodeToString
	for i := range document.Keys {
		asked := &document.Keys[i]
		key := s.draw(asked.KeyID)
		asked.IV, asked.Data = encode(key.IV[:]), new(cpix.KeyData)
		asked.Data.Secret.PlainValue = encode(key.Secret[:])
		for j := range document.Systems {
			if document.Systems[j].KeyID == asked.KeyID {
				fillSystem(&document.Systems[j], cenc.Scheme(asked.Scheme), key, licenceURL)
			}
		}
	}
	if s.Spoil != nil {
		s.Spoil(document)
	}
}

func fillSystem(asked *cpix.System, scheme cenc.Scheme, key cenc.Key, licenceURL string) {
	var signal drm.Signal
	for _, system := range []drm.System{drm.Widevine, drm.PlayReady, drm.FairPlay, drm.ClearKey} {
		if system.ID() == asked.SystemID {
			signal = system.Signal(scheme, key)
		}
	}
	if signal.System == drm.ClearKey {
		signal.PSSH = (&drm.Key{Content: key}).PSSH()
		signal.DASH = fmt.Sprintf(`<dashif:Laurl xmlns:dashif="https://dashif.org/CPS">%s</dashif:Laurl>`, licenceURL)
	}
	encode := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	asked.PSSH, asked.DASH = new(encode(string(signal.PSSH))), new(encode(signal.DASH))
	asked.HLS = []cpix.HLSLine{
		{Playlist: "media", Text: encode("#EXT-X-KEY:" + signal.HLS)},
		{Playlist: "master", Text: encode("#EXT-X-SESSION-KEY:" + signal.HLS)},
	}
}

// license answers a browser's request for ClearKey with a set of JSON web keys.
func (s *Server) license(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Allow-Headers", "*")
	var request struct{ Kids []string }
	_ = json.NewDecoder(r.Body).Decode(&request) // a preflight has no body
	encode := base64.RawURLEncoding.EncodeToString
	var granted []map[string]string
	for _, id := range request.Kids {
		for _, key := range s.Keys() {
			if encode(key.ID[:]) == id {
				granted = append(granted, map[string]string{"kty": "oct", "kid": id, "k": encode(key.Secret[:])})
			}
		}
	}
	_ = json.NewEncoder(w).Encode(map[string]any{"keys": granted, "type": "temporary"})
}
