package e2e

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
)

func TestTheOwnerManagesAPartnerThroughARestore(t *testing.T) {
	s := networktest.Quick()
	s.Gateway = scenario.GatewaySettings{Accounts: 1, Float: 1_000}
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})
	urls, keyFile, snapshot := w.net.GatewayURLs(), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "disk")
	w.must(os.WriteFile(keyFile, []byte(w.net.OwnerKey()+"\r\n"), 0o600))
	asOwner := func(code int, pattern string, args ...string) string {
		t.Helper()
		output := w.trestle(append(append([]string{"gateway"}, args...), "--gateway", urls[0], "--api-key-file", keyFile)...).Expect(code)
		found := regexp.MustCompile(pattern).FindStringSubmatch(output)
		if found == nil {
			t.Fatalf("%q printed no %s:\n%s", args, pattern, output)
		}
		return found[len(found)-1]
	}
	var heard atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { heard.Store(true) }))
	defer receiver.Close()

	asOwner(0, "acme: up to 5 dollars a day", "accounts", "create", "acme", "--daily-amount", "5")
	asOwner(0, "up to 4 dollars at once, 5 dollars a day", "accounts", "limit", "acme", "--max-amount", "4")
	secret := asOwner(0, `trestle_\w+`, "keys", "issue", "acme", "app", "--scopes", "pay,read")
	asOwner(64, "not a public address", "webhooks", "set", "acme", "books", receiver.URL)
	asOwner(0, "whsec_", "webhooks", "set", "acme", "books", receiver.URL, "--allow-private")
	partner := must.Get(payments.Open(payments.Config{URLs: urls[1:], APIKey: secret}))
	defer partner.Close()
	request := payments.Request{Recipient: common.Address{0x5e}, Amount: 3 * dollar, Speed: payments.Instant}
	must.Get(partner.Create(w.ctx, "first", request))
	if _, err := partner.Create(w.ctx, "second", request); !errors.Is(err, payments.LimitExceeded) {
		t.Errorf("over the limit, it gets %v", err)
	}
	awaitStatus := func(want int) {
		for got := 0; got != want || !heard.Load(); time.Sleep(100 * time.Millisecond) {
			asking := must.Get(http.NewRequestWithContext(w.ctx, http.MethodGet, urls[1]+"/v1/account", http.NoBody))
			asking.Header.Set("Authorization", "Bearer "+secret)
			answer, err := http.DefaultClient.Do(asking)
			w.must(err)
			got = answer.StatusCode
			answer.Body.Close()
		}
	}
	awaitStatus(http.StatusOK)

	database, id := w.net.Process("gateway-db"), asOwner(0, `(key_\w+) "app"`, "accounts", "list", "acme")
	w.must(database.Snapshot(snapshot))
	asOwner(0, "revoked", "keys", "revoke", "acme", id)
	awaitStatus(http.StatusUnauthorized)
	w.must(must.Get(database.Rewind(snapshot))())
	asOwner(0, "lost data", "accounts", "list")
	w.trestle("gateway", "recover", "--pay-queued", "--config", w.net.ConfigFile(w.net.WithRole(network.Gateway)[0])).Expect(0, "no API key works")
	awaitStatus(http.StatusServiceUnavailable)
	asOwner(0, "revoked", "keys", "revoke", "acme", id)
	asOwner(0, "confirmed", "accounts", "confirm", asOwner(0, `confirm (\d+)`, "accounts", "list"))
	asOwner(0, `"owner" .* key_revoked`, "accounts", "log", "acme")
	awaitStatus(http.StatusUnauthorized)
	own := must.Get(payments.Open(payments.Config{URLs: urls[1:], APIKey: w.net.APIKey}))
	defer own.Close()
	must.Get(own.Create(w.ctx, "first", request))
}
