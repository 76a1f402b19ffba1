package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAClientIsKnownInEachFormOfForwardingHeader(t *testing.T) {
	const v4, v6, proxy = "198.51.100.7", "2001:db8::7", "192.0.2.1"
	limits := newLimiter(Limits{Rate: 1, ClientHeader: "Forwarded"})
	quotaOf := func(values ...string) *quota {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.RemoteAddr, request.Header["Forwarded"] = proxy+":1234", values
		return limits.quota(request)
	}
	for header, client := range map[string]string{
		"203.0.113.9, 198.51.100.7:4711":                 v4,
		"[2001:db8::7]:4711":                             v6,
		"[2001:db8::7]":                                  v6,
		"for=203.0.113.9, for=198.51.100.7":              v4,
		`proto=https; For="[2001:db8::7]:4711";by=_edge`: v6,
		`for=198.51.100.7;by=203.0.113.9`:                v4,
		`for="203.0.113.9, for=198.51.100.7`:             v4,
		`for=198.51.100.7;host="a,for=203.0.113.9;b="`:   v4,
		`for=198.51.100.7;host="\";for=203.0.113.9;\""`:  v4,
		"for=203.0.113.9, for=unknown":                   proxy,
		"":                                               proxy,
	} {
		if quotaOf("203.0.113.9", header) != quotaOf(client) {
			t.Errorf("%s is not taken for %s", header, client)
		}
	}
}

// By default, nginx holds a reply back until its buffer is full.
func TestAStreamTellsAProxyNotToBuffer(t *testing.T) {
	r := startReplica(t)
	r.index()
	recorder := httptest.NewRecorder()
	r.handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodHead, "/v1/events", nil))
	if recorder.Code != http.StatusOK || recorder.Header().Get("X-Accel-Buffering") != "no" {
		t.Errorf("%d, with %v", recorder.Code, recorder.Header())
	}
}
