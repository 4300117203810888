package cpix_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/cpix"
	"github.com/wick-cluster/wick/internal/catalog/cpix/cpixtest"
	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

var systems = []drm.System{drm.Widevine, drm.PlayReady, drm.FairPlay}

func encode(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func serve(t *testing.T, handler http.Handler) cpix.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return cpix.Server{URL: server.URL + "/speke?password=hunter2", Headers: map[string]string{"X-Api-Key": "hunter2"}}
}

func TestEachClassGetsTheServersKeyAndIV(t *testing.T) {
	server := &cpixtest.Server{APIKey: "hunter2"}
	set, err := serve(t, server).Fetch(t.Context(), "film", cenc.CBCS, systems)
	require.NoError(t, err)
	for i, class := range drm.Classes {
		drawn := server.Keys()[i]
		assert.Equal(t, drawn, set.Keys[class].Content)
		for j, system := range systems {
			assert.Equal(t, system.Signal(cenc.CBCS, drawn), set.Keys[class].Signals[j])
		}
	}
}

// This server shares no code with the client. It writes prefixes, capitals and wrapped base64, and keeps the caller's IV.
func TestAReplyAsOtherServersSpellIt(t *testing.T) {
	const line = `METHOD=SAMPLE-AES,URI="skd://asset",KEYFORMAT="com.apple.streamingkeydelivery"`
	var request []byte
	server := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ = io.ReadAll(r.Body)
		var keys, lines string
		for _, asked := range regexp.MustCompile(`<ContentKey kid="(.*?)"`).FindAllStringSubmatch(string(request), -1) {
			id := strings.ToUpper(asked[1])
			keys += `<cpix:ContentKey kid="` + id + `"><cpix:Data><pskc:Secret><pskc:PlainValue>
				dGhlIHNlY3Jl
				dCB2YWx1ZQ==</pskc:PlainValue></pskc:Secret></cpix:Data></cpix:ContentKey>`
			lines += fmt.Sprintf(`<cpix:DRMSystem kid=%q systemId="94CE86FB-07FF-4F43-ADB8-93D2FA968CA2">
				<cpix:HLSSignalingData playlist="media">%s</cpix:HLSSignalingData></cpix:DRMSystem>`, id, encode("#EXT-X-KEY:"+line+"\r\n"))
		}
		fmt.Fprintf(w, "\ufeff"+`<?xml version="1.0" encoding="utf-8"?>
			<cpix:CPIX version="2.3" xmlns:cpix="urn:dashif:org:cpix" xmlns:pskc="urn:ietf:params:xml:ns:keyprov:pskc">
			<cpix:ContentKeyList>%s</cpix:ContentKeyList><cpix:DRMSystemList>%s</cpix:DRMSystemList></cpix:CPIX>`, keys, lines)
	}))
	set, err := server.Fetch(t.Context(), "film", cenc.CBCS, []drm.System{drm.FairPlay})
	require.NoError(t, err)
	key := set.Keys[drm.HD]
	assert.Equal(t, "the secret value", string(key.Content.Secret[:]))
	assert.Equal(t, "#EXT-X-KEY:"+line+"\n", key.HLS("EXT-X-KEY"))
	for _, part := range []string{
		`<CPIX xmlns="urn:dashif:org:cpix" contentId="film" version="2.3">`, `intendedTrackType="HD"><VideoFilter minPixels="589825" maxPixels="2073600">`,
		`intendedTrackType="UHD"><VideoFilter minPixels="2073601">`,
		`explicitIV="` + encode(string(key.Content.IV[:])) + `" commonEncryptionScheme="cbcs"`,
	} {
		assert.Contains(t, string(request), part)
	}
}

func TestABadReplyIsRefused(t *testing.T) {
	for _, c := range []struct {
		cause string
		spoil func(*cpix.Document)
	}{
		{"lacks the key id", func(d *cpix.Document) { d.Keys = d.Keys[:2] }},
		{"no PlainValue", func(d *cpix.Document) { d.Keys[0].Data = nil }},
		{"no PlainValue", func(d *cpix.Document) { d.Keys[0].Data.Secret.PlainValue = encode("short") }},
		{"explicitIV", func(d *cpix.Document) { d.Keys[1].IV = "!" }},
		{"another scheme", func(d *cpix.Document) { d.Keys[1].Scheme = "cens" }},
		{"EXT-X-KEY line for fairplay", func(d *cpix.Document) { d.Systems = d.Systems[:8] }},
		{"EXT-X-KEY line for widevine", func(d *cpix.Document) { d.Systems[0].HLS[0].Text = encode("#EXT-X-KEY:METHOD=SAMPLE-AES\nother.m4s") }},
		{"pssh box for playready", func(d *cpix.Document) { d.Systems[1].PSSH = new(encode("only the data")) }},
		{"ContentProtectionData", func(d *cpix.Document) { d.Systems[0].DASH = new("") }},
		{"ContentProtectionData", func(d *cpix.Document) { d.Systems[0].DASH = new(encode("<cenc:pssh>")) }},
		{"ContentProtectionData", func(d *cpix.Document) { d.Systems[0].DASH = new(encode("</a><a>")) }},
	} {
		_, err := serve(t, &cpixtest.Server{APIKey: "hunter2", Spoil: c.spoil}).Fetch(t.Context(), "film", cenc.CBCS, systems)
		assert.ErrorContains(t, err, c.cause)
	}
}

func TestAFailingServerIsNamedWithoutItsPassword(t *testing.T) {
	for cause, handler := range map[string]http.HandlerFunc{
		"403 Forbidden":    (&cpixtest.Server{APIKey: "another"}).ServeHTTP,
		"307":              http.RedirectHandler("/elsewhere", http.StatusTemporaryRedirect).ServeHTTP,
		"no CPIX document": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<hunter2>") },
		"can't be reached": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		_, err := serve(t, handler).Fetch(t.Context(), "film", cenc.CBCS, systems)
		require.ErrorContains(t, err, cause)
		assert.NotContains(t, err.Error(), "hunter2")
	}
}

func TestASilentServerIsGivenUp(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	silent := serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	_, err := silent.Fetch(ctx, "film", cenc.CBCS, systems)
	assert.ErrorContains(t, err, "did not answer")
}
