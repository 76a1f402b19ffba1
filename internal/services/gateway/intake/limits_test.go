package intake

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func TestAKeysDailyLimitHoldsWhateverAccountItActsFor(t *testing.T) {
	owner := ownersKey
	owner.Scopes, owner.DailyAmount = []Scope{Owner, Pay}, new(100*protocol.Unit)
	f := replicaAt(t, filepath.Join(t.TempDir(), "gateway.db"), owner)
	f.partner("acme", payments.Limits{})
	f.partner("zed", payments.Limits{})
	as := func(account, method, path string) *httptest.ResponseRecorder {
		request, answer := httptest.NewRequest(method, path, strings.NewReader(textOf(toBob(40)))), httptest.NewRecorder()
		request.Header = http.Header{"Authorization": {"Bearer owner"}, keyHeader: {"key"}, payments.AccountHeader: {account}}
		f.handler.ServeHTTP(answer, request)
		return answer
	}
	var got []int
	for _, account := range []string{"acme", "main", "zed"} {
		got = append(got, as(account, http.MethodPost, "/v1/payments").Code)
	}
	if shown := as("acme", http.MethodGet, "/v1/account").Body.String(); fmt.Sprint(got) != "[200 200 403]" ||
		!strings.Contains(shown, `"spent_today":"80"`) || !strings.Contains(shown, `"spent_today":"40"`) {
		t.Errorf("three payments of 40 got %v, and the key is told %s", got, shown)
	}
}

func TestAReplacedKeyKeepsItsLimits(t *testing.T) {
	f := replicaAt(t, filepath.Join(t.TempDir(), "gateway.db"), ownersKey)
	owner, request := f.direct("owner"), payments.KeyRequest{Name: "books", Scopes: []string{"pay"}}
	f.partner("acme", payments.Limits{})
	request.Limits = payments.Limits{MaxAmount: new(5 * protocol.Unit), DailyAmount: new(50 * protocol.Unit)}
	must.Get(owner.RevokeKey(t.Context(), "acme", must.Get(owner.IssueKey(t.Context(), "acme", request)).ID))
	request.Limits = payments.Limits{MaxAmount: new(100 * protocol.Unit)}
	must.Get(owner.IssueKey(t.Context(), "acme", request))

	replaced := f.issue("acme", "books").Secret
	must.Get(f.direct(replaced).Create(t.Context(), "within", toBob(30)))
	f.wantRefusal("over the day's limit", f.send(replaced, create, "over", textOf(toBob(30))), payments.LimitExceeded, "")
	must.Get(f.direct(f.issue("acme", "another").Secret).Create(t.Context(), "free", toBob(200)))
}

func TestAFillersFeeOnTopCountsTowardsTheLargestPayment(t *testing.T) {
	f, row := newFixture(t), toBob(10)
	row.Row, row.LedgerReference, row.Speed = true, "row 1", payments.Fast
	f.wantRefusal("a fast row", f.send("limited", create, "fast", textOf(row)), payments.LimitExceeded, "amount")
	row.Speed = payments.Standard
	must.Get(f.as("limited").Create(t.Context(), "standard", row))
}
