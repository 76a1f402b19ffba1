package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestThePageMayReachOnlyAGatewaysPublicOrders(t *testing.T) {
	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	Register(mux, func() Site { return Site{} }, Gateways{"https://pay.example/", "http://127.0.0.1:8090/pay"})
	mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil))
	const want = "; connect-src 'self' https://pay.example/v1/public-orders http://127.0.0.1:8090/pay/v1/public-orders"
	if got := answer.Header().Get("Content-Security-Policy"); !strings.HasSuffix(got, want) {
		t.Errorf("the policy is %q", got)
	}
}

func TestAGatewaysURLMustBeFitToPublish(t *testing.T) {
	for url, isValid := range map[string]bool{
		"https://pay.example": true, "http://127.0.0.1:8090/pay/": true,
		"pay.example": false, "https://user:secret@pay.example": false, "https://pay.example?key=secret": false, "https://pay.example; script-src *": false,
	} {
		if err := (Gateways{url}).Validate(); (err == nil) != isValid {
			t.Errorf("%s: got %v", url, err)
		}
	}
}
