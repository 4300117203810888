// Package cpix asks a key server for a title's keys, by SPEKE 2: one POST of a CPIX document, which comes back filled in.
//
// A reply holds keys, and the server's URL and headers may hold a password. So no error quotes any of them.
package cpix

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/outbound"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

const (
	timeout  = 10 * time.Second
	maxReply = 256 << 10
	// maxSDPixels is where SPEKE's presets end SD: 1024 by 576.
	maxSDPixels = 1024 * drm.MaxSDHeight
)

// Server is a key server.
type Server struct {
	URL     string
	Headers map[string]string
}

// Fetch gets a new key for each class of a title's tracks, with what each system says of it. It asks for
// UHD whatever the title's size, since the keys also cover any master that replaces this one.
func (s Server) Fetch(ctx context.Context, title media.TitleID, scheme cenc.Scheme, systems []drm.System) (*drm.Set, error) {
	return s.fetch(ctx, title, scheme, systems, drm.Classes, func(drm.Class) cenc.Key { return newKey() })
}

// Confirm asks for a set's key ids again, and fails unless the server gives the same keys for them.
func (s Server) Confirm(ctx context.Context, title media.TitleID, set *drm.Set, systems []drm.System) error {
	again, err := s.fetch(ctx, title, set.Scheme, systems, set.Classes(), func(class drm.Class) cenc.Key {
		return cenc.Key{ID: set.Keys[class].Content.ID, IV: set.Keys[class].Content.IV}
	})
	if err != nil {
		return err
	}
	for class, key := range again.Keys {
		if key.Content.Secret != set.Keys[class].Content.Secret {
			return errors.New("the key server now gives other keys for their ids")
		}
		if fairPlayLine(key) != fairPlayLine(set.Keys[class]) {
			return errors.New("the key server now gives another licence address for them")
		}
	}
	return nil
}

// fairPlayLine has a URI that may name the account. The other systems' data may differ in each reply.
func fairPlayLine(key *drm.Key) string {
	for _, signal := range key.Signals {
		if signal.System == drm.FairPlay {
			return signal.HLS
		}
	}
	return ""
}

// fetch has the server fill in the keys whose ids and IVs blank gives.
func (s Server) fetch(ctx context.Context, title media.TitleID, scheme cenc.Scheme, systems []drm.System, classes []drm.Class, blank func(drm.Class) cenc.Key) (*drm.Set, error) {
	request := Document{ContentID: string(title), Version: "2.3"}
	keys := map[drm.Class]*drm.Key{}
	for _, class := range classes {
		keys[class] = &drm.Key{Content: blank(class)}
		request.ask(usageRule(class, classes), keys[class].Content, scheme, systems)
	}
	reply, err := s.exchange(ctx, request)
	if err != nil {
		return nil, err
	}
	for _, class := range classes {
		if err := reply.fill(keys[class], scheme, systems); err != nil {
			return nil, fmt.Errorf("for the %s key of %s, the key server's reply %w", class, title, err)
		}
	}
	return drm.NewSet(scheme, keys), nil
}

// newKey has a random UUID and IV, and no value yet.
func newKey() (key cenc.Key) {
	_, _ = rand.Read(key.ID[:]) // never fails
	_, _ = rand.Read(key.IV[:])
	key.ID[6] = key.ID[6]&0x0f | 0x40
	key.ID[8] = key.ID[8]&0x3f | 0x80
	return key
}

// usageRule says which tracks a class has. The rules of a request's classes cover every size, and never overlap.
func usageRule(class drm.Class, all []drm.Class) UsageRule {
	switch class {
	case drm.Audio:
		return UsageRule{TrackType: "AUDIO", Audio: &struct{}{}}
	case drm.SD:
		return UsageRule{TrackType: "SD", Video: &VideoFilter{MaxPixels: maxSDPixels}}
	case drm.UHD:
		return UsageRule{TrackType: "UHD", Video: &VideoFilter{MinPixels: drm.MaxHDPixels + 1}}
	}
	hd := UsageRule{TrackType: "HD", Video: &VideoFilter{MinPixels: maxSDPixels + 1}}
	if slices.Contains(all, drm.UHD) {
		hd.Video.MaxPixels = drm.MaxHDPixels
	}
	return hd
}

func (d *Document) ask(rule UsageRule, key cenc.Key, scheme cenc.Scheme, systems []drm.System) {
	id := key.ID.String()
	d.Keys = append(d.Keys, ContentKey{KeyID: id, Scheme: string(scheme), IV: base64.StdEncoding.EncodeToString(key.IV[:])})
	for _, system := range systems {
		wanted := System{KeyID: id, SystemID: system.ID(), HLS: []HLSLine{{Playlist: "media"}, {Playlist: "master"}}}
		if system.InDASH() {
			wanted.PSSH, wanted.DASH = new(""), new("")
		}
		d.Systems = append(d.Systems, wanted)
	}
	rule.KeyID = id
	d.Rules = append(d.Rules, rule)
}

func (s Server) exchange(ctx context.Context, request Document) (reply Document, _ error) {
	body, err := xml.Marshal(request)
	if err != nil {
		return reply, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	text, err := s.post(ctx, append([]byte(xml.Header), body...))
	if errors.Is(err, context.DeadlineExceeded) {
		return reply, fmt.Errorf("the key server did not answer within %v", timeout)
	}
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return reply, fmt.Errorf("the key server can't be reached: %w", withURL.Err)
	}
	if err != nil {
		return reply, err
	}
	if xml.Unmarshal(text, &reply) != nil {
		return reply, fmt.Errorf("the key server's reply is no CPIX document of up to %d KiB", maxReply>>10)
	}
	return reply, nil
}

// post follows no redirect, which would take the headers to another server.
func (s Server) post(ctx context.Context, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.URL, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	for name, value := range s.Headers {
		request.Header.Set(name, value)
	}
	request.Header.Set("Content-Type", "application/xml")
	request.Header.Set("X-Speke-Version", "2.0")
	client := http.Client{Transport: outbound.Shared, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the key server answered %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return io.ReadAll(io.LimitReader(response.Body, maxReply))
}
