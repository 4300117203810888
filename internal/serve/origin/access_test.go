package origin

import (
	"context"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnsignedMediaOnLoopback(t *testing.T) {
	const own, allowed = "127.0.0.1:8400", "http://dev.example:3000"
	w := newWorld(t, func(c *Config) { c.Access = Access{Local: true, Origins: []string{allowed}}.always() })
	for name, c := range map[string]struct {
		host     string
		header   []string
		served   bool
		readable string
	}{
		"a program":                     {own, nil, true, ""},
		"by name":                       {"LocalHost:8400", nil, true, ""},
		"by IPv6":                       {"[::1]:8400", nil, true, ""},
		"the address bar":               {own, []string{"Sec-Fetch-Site", "none"}, true, ""},
		"the node's page":               {own, []string{"Sec-Fetch-Site", "same-origin", "Origin", "http://" + own}, true, ""},
		"an allowed page":               {own, []string{"Sec-Fetch-Site", "cross-site", "Origin", allowed}, true, allowed},
		"an allowed page's video":       {own, []string{"Sec-Fetch-Site", "cross-site", "Referer", allowed + "/a"}, true, allowed},
		"an allowed page's proxy":       {"dev.example", nil, false, ""},
		"a proxy that names its viewer": {own, []string{"X-Forwarded-For", "192.0.2.1"}, false, ""},
		"a proxy that names its scheme": {own, []string{"X-Forwarded-Proto", "https"}, false, ""},
		"a proxy that names itself":     {own, []string{"Via", "1.1 edge", "Origin", allowed}, false, ""},
		"a standard proxy":              {own, []string{"Forwarded", "for=192.0.2.1"}, false, ""},
		"another page":                  {own, []string{"Origin", "https://other.example"}, false, ""},
		"a page on another port":        {own, []string{"Origin", "http://127.0.0.1:3000"}, false, ""},
		"a sandboxed page":              {own, []string{"Origin", "null", "Referer", allowed}, false, ""},
		"another page's video":          {own, []string{"Sec-Fetch-Site", "cross-site"}, false, ""},
		"a neighbour's video":           {own, []string{"Sec-Fetch-Site", "same-site"}, false, ""},
		"a name that was rebound":       {"other.example:8400", []string{"Sec-Fetch-Site", "same-origin"}, false, ""},
		"a name that begins alike":      {"localhost.other.example", nil, false, ""},
		"the unspecified address":       {"0.0.0.0:8400", nil, false, ""},
	} {
		for path, status := range map[string]int{master: http.StatusOK, "/titles/none/master.m3u8": http.StatusNotFound} {
			r := request(http.MethodGet, path, c.header...)
			r.Host = c.host
			reply := w.do(r)
			if !c.served {
				status = http.StatusForbidden // whether or not the title exists
			}
			require.Equal(t, status, reply.Code, name)
			require.Equal(t, c.readable, reply.Header().Get("Access-Control-Allow-Origin"), name)
			if c.served && c.readable == "" {
				require.Equal(t, "same-origin", reply.Header().Get("Cross-Origin-Resource-Policy"), name)
			}
		}
	}
	requireWhole(t, w.get(w.ring.Sign("film", time.Now().Add(time.Hour)), "Origin", "https://other.example"))
}

func TestAProxyThatAddsNoHeaderIsNotLocal(t *testing.T) {
	for name, c := range map[string]struct {
		trusted []netip.Prefix
		minor   int
	}{
		"it speaks HTTP/1.0":      {nil, 0},
		"the node was told of it": {[]netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, 1},
	} {
		w := newWorld(t, func(cfg *Config) {
			cfg.Access, cfg.Limits.TrustedProxies = Access{Local: true}.always(), func() []netip.Prefix { return c.trusted }
		})
		for path, status := range map[string]int{master: http.StatusForbidden, w.ring.Sign("film", time.Now().Add(time.Hour)): http.StatusOK} {
			r := request(http.MethodGet, path)
			r.Host, r.RemoteAddr, r.ProtoMinor = "127.0.0.1:8400", "127.0.0.1:50000", c.minor
			require.Equal(t, status, w.do(r).Code, name)
		}
	}
}

func TestParseOrigin(t *testing.T) {
	for text, want := range map[string]string{
		"http://localhost:3000": "http://localhost:3000", "HTTPS://Dev.Example:443/": "https://dev.example", "http://[::1]:8080": "http://[::1]:8080",
		"": "", "*": "", "null": "", "localhost:3000": "", "https://*.example": "", "https://a.example/player": "", "https://u@a.example": "", "ftp://a": "",
	} {
		got, ok := ParseOrigin(text)
		require.Equal(t, want != "", ok, text)
		if ok {
			require.Equal(t, want, got)
		}
	}
}

func TestANamedSiteMaySendCredentials(t *testing.T) {
	const site = "https://watch.example"
	for _, access := range []Access{{Local: true}, {Public: true}, {}} {
		access.Origins = []string{site}
		w := newWorld(t, func(c *Config) { c.Access = access.always() })
		for _, path := range []string{master, w.ring.Sign("film", time.Now().Add(time.Hour))} {
			ask := func(method, origin string) http.Header {
				r := request(method, path, "Origin", origin)
				r.Host = "localhost"
				return w.do(r).Header()
			}
			for _, method := range []string{http.MethodOptions, http.MethodGet} {
				named, other := ask(method, site), ask(method, "https://other.example")
				require.Equal(t, []string{site, "true"}, []string{named.Get("Access-Control-Allow-Origin"), named.Get("Access-Control-Allow-Credentials")})
				require.Empty(t, other.Get("Access-Control-Allow-Credentials"))
				require.Contains(t, named.Get("Vary"), "Origin")
				require.Contains(t, other.Get("Vary"), "Origin")
			}
			require.Regexp(t, "Authorization.*Content-Type", ask(http.MethodOptions, site).Get("Access-Control-Allow-Headers"))
		}
	}
}

func (a Access) always() func() *Access { return func() *Access { return &a } }

func TestARequestIsJudgedByTheAccessThatHoldsAfterItsWait(t *testing.T) {
	open, closed := &Access{Public: true}, &Access{}
	for want, rules := range map[int][2]*Access{http.StatusForbidden: {open, closed}, http.StatusOK: {closed, open}} {
		rule := rules[0]
		w := newWorld(t, func(c *Config) {
			c.Access = func() *Access { return rule }
			c.AwaitReadLease = func(context.Context, time.Time) error {
				rule = rules[1]
				return nil
			}
		})
		require.Equal(t, want, w.do(request(http.MethodGet, master)).Code)
	}
}
