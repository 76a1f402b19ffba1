package intake

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// replicaOn is a replica of the database at a location, whose file has the first route and some others.
func replicaOn(t *testing.T, location string, others ...string) *fixture {
	return newFixture(t, func(o *Options) {
		first := o.Routes[0]
		first.Store = must.Get(store.Open(t.Context(), location, deployment, first.Treasury))
		t.Cleanup(first.Store.Close)
		o.DB, o.APIKeys = first.Store.DB, append(o.APIKeys, APIKey{Name: "owner", SHA256: HashSecret("owner"), Scopes: []Scope{Owner, Pay}})
		for _, name := range others {
			route, treasury := laterRoute(name), common.Address{0x78}
			o.Network, o.Routes = append(o.Network, route), append(o.Routes, routeOn(must.Get(o.DB.Route(t.Context(), route, treasury)), route, treasury))
			o.APIKeys = append(o.APIKeys, APIKey{Name: name, SHA256: HashSecret(name), Account: name, Scopes: []Scope{Pay}})
		}
	})
}

func TestAReplicaWithAnOlderFileRefusesForGoodOnlyWhatNoOtherPays(t *testing.T) {
	burn := signedBurn(1)
	signature := protocol.NewSignature(must.Get(customer.Sign(burn.Order.Digest(laterRoute("cedar").Deployment))))
	burn.Order.Signature = signature[:]
	onward := toBob(1)
	onward.Onward = "cedar"
	for name, request := range map[string]payments.Request{"route": on("Cedar", toBob(1)), "onward": onward, "burn": burn, "account": toBob(1)} {
		post := func(f *fixture, key string) (answer *httptest.ResponseRecorder, isFinal bool) {
			call, answer := httptest.NewRequest(http.MethodPost, "/v1/payments", strings.NewReader(textOf(request))), httptest.NewRecorder()
			call.Header = http.Header{"Authorization": {"Bearer all"}, keyHeader: {key}}
			if name == "account" {
				call.Header = http.Header{"Authorization": {"Bearer owner"}, keyHeader: {key}, payments.AccountHeader: {"cedar"}}
			}
			f.handler.ServeHTTP(answer, call)
			return answer, answer.Code/100 == 4 && !strings.Contains(answer.Body.String(), `"forbidden"`)
		}
		location := filepath.Join(t.TempDir(), "gateway.db")
		older := replicaOn(t, location)
		_, isRefusedForGood := post(older, "early")
		newer := replicaOn(t, location, "cedar")
		if answer, _ := post(newer, "early"); isRefusedForGood == (answer.Code == http.StatusOK) {
			t.Errorf("%s: after a refusal that is final (%v), the same request gets %s", name, isRefusedForGood, answer.Body)
		}
		if answer, _ := post(newer, "late"); answer.Code != http.StatusOK {
			t.Fatalf("%s: %s", name, answer.Body)
		}
		if answer, isFinal := post(older, "late"); isFinal {
			t.Errorf("%s: the retry of a stored payment gets %s", name, answer.Body)
		}
	}
}

func TestAnOlderReleaseCallsNoRequestMalformed(t *testing.T) {
	location := filepath.Join(t.TempDir(), "gateway.db")
	f := replicaOn(t, location)
	body := `{"a_later_field": true}`
	f.wantRefusal("before", f.send("all", create, "key", body), payments.InvalidRequest, "a_later_field")

	later := must.Get(database.Open(location, database.Options{ChecksPages: true}))
	defer later.Close()
	must.Get(later.Writer.ExecContext(t.Context(), `UPDATE gateway_state SET body = CAST(json_set(CAST(body AS TEXT), '$.Schema', 1000) AS BLOB)`))
	f.wantRefusal("one", f.send("all", create, "key", body), payments.Unavailable, "")
	f.wantRefusal("many", f.send("all", create+"/batch", "", `{"payments": [`+body+`]}`), payments.Unavailable, "")
}
