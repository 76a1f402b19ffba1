package intake

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const readAccount = "GET /v1/account"

// replicaAt opens a database with connections of its own, and serves no port.
func replicaAt(t *testing.T, path string, keys ...APIKey) *fixture {
	db := must.Get(store.Open(t.Context(), path, deployment, common.Address{0x77}))
	t.Cleanup(db.Close)
	route := routeOn(db, protocol.OnlyRoute(deployment), common.Address{0x77})
	must.NoError(t, route.Refresh(t.Context()))
	options := Options{
		DB: db.DB, Network: protocol.Network{route.Route}, Routes: []*Route{route}, MaxQueue: time.Hour, SendRate: 2_000, Log: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry(),
		APIKeys: append(keys, APIKey{Name: "app", SHA256: HashSecret("app"), Scopes: Scopes}),
	}
	f := &fixture{Server: New(options), Route: route, t: t}
	f.handler = f.Handler()
	return f
}

var ownersKey = APIKey{Name: "Olga", SHA256: HashSecret("owner"), Scopes: []Scope{Owner}}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	f.handler.ServeHTTP(answer, request)
	return answer.Result(), nil
}

func (f *fixture) direct(secret string) *payments.Client {
	return must.Get(payments.Open(payments.Config{URLs: []string{"http://gateway"}, APIKey: secret, HTTP: &http.Client{Transport: f}}))
}

func (f *fixture) partner(name string, limits payments.Limits) payments.Key {
	must.Get(f.direct("owner").CreateAccount(f.t.Context(), payments.AccountRequest{Name: name, Limits: limits}))
	return f.issue(name, "app")
}

func (f *fixture) issue(account, name string) payments.Key {
	return must.Get(f.direct("owner").IssueKey(f.t.Context(), account, payments.KeyRequest{Name: name, Scopes: []string{"pay", "read"}}))
}

func (f *fixture) wantServed(name, secret string) {
	f.t.Helper()
	if answer := f.send(secret, readAccount, "", ""); answer.Code != http.StatusOK {
		f.t.Errorf("%s: got %d %s", name, answer.Code, answer.Body)
	}
}

func TestEveryReplicaObeysTheOwnerWithinTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, ctx := filepath.Join(t.TempDir(), "gateway.db"), t.Context()
		first, second := replicaAt(t, path, ownersKey), replicaAt(t, path, ownersKey)
		owner := first.direct("owner")
		second.wantServed("the file's key", "app")
		key := first.partner("acme", payments.Limits{})
		second.wantServed("a new key, at once", key.Secret)

		must.Get(owner.UpdateAccount(ctx, "acme", payments.AccountUpdate{Suspended: new(true)}))
		first.wantRefusal("suspended, at once", first.send(key.Secret, readAccount, "", ""), payments.Forbidden, "")
		time.Sleep(2 * time.Second)
		second.wantRefusal("suspended", second.send(key.Secret, create, "key", textOf(toBob(1))), payments.Forbidden, "")
		must.Get(owner.UpdateAccount(ctx, "acme", payments.AccountUpdate{Suspended: new(false)}))
		must.Get(second.direct(key.Secret).Create(ctx, "key", toBob(1)))

		body, sender := io.Pipe()
		slow, late := httptest.NewRequest(http.MethodPost, "/v1/payments", body), httptest.NewRecorder()
		slow.Header = http.Header{"Authorization": {"Bearer " + key.Secret}, keyHeader: {"slow"}}
		var serving sync.WaitGroup
		serving.Go(func() { second.handler.ServeHTTP(late, slow) })
		synctest.Wait()
		must.Get(owner.RevokeKey(ctx, "acme", key.ID))
		must.Get(owner.RevokeKey(ctx, "main", must.Get(owner.GetAccount(ctx, "main")).Keys[1].ID))
		time.Sleep(2 * time.Second)
		must.Get(io.WriteString(sender, textOf(toBob(1))))
		sender.Close()
		serving.Wait()
		second.wantRefusal("revoked while its body came", late, payments.Unauthorized, "")
		second.wantRefusal("the file's key, revoked", second.send("app", readAccount, "", ""), payments.Unauthorized, "")

		var log []string
		for _, change := range must.Get(second.direct("owner").AccountChanges(ctx, "acme", 0)) {
			log = append(log, change.By+" "+change.Action)
		}
		if want := "Olga account_created, Olga key_issued, Olga account_updated, Olga account_updated, Olga key_revoked"; strings.Join(log, ", ") != want {
			t.Errorf("the log has %q", log)
		}
		for _, file := range must.Get(filepath.Glob(path + "*")) {
			if strings.Contains(string(must.Get(os.ReadFile(file))), key.Secret) {
				t.Errorf("%s has the secret", file)
			}
		}
	})
}

func TestAReplicaThatCannotReadTheAccountsHonoursNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := replicaAt(t, filepath.Join(t.TempDir(), "gateway.db"), ownersKey)
		given := credentials{secret: f.partner("acme", payments.Limits{}).Secret}
		f.Store.Close()
		time.Sleep(2 * time.Second)
		if _, refused := f.identify(t.Context(), given); refused == nil || refused.Code != payments.Unavailable {
			t.Errorf("got %v", refused)
		}
	})
}

// recoverFromLoss takes a database through a loss and its recovery.
func (f *fixture) recoverFromLoss() {
	must.NoError(f.t, f.Store.MarkStale(f.t.Context(), "it is old"))
	must.NoError(f.t, f.Store.EndRecovery(f.t.Context(), [2]store.Recovery{}))
	must.NoError(f.t, f.Refresh(f.t.Context()))
	time.Sleep(2 * time.Second)
}

func TestARevokedKeyDoesNotReturnWithABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, ctx := t.TempDir(), t.Context()
		lost := replicaAt(t, filepath.Join(folder, "gateway.db"), ownersKey)
		leaked, kept := lost.partner("acme", payments.Limits{}), lost.issue("acme", "next")
		must.NoError(t, lost.Store.BackUp(ctx, filepath.Join(folder, "backup.db")))
		must.Get(lost.direct("owner").RevokeKey(ctx, "acme", leaked.ID))

		f := replicaAt(t, filepath.Join(folder, "backup.db"), ownersKey)
		f.recoverFromLoss()
		for _, secret := range []string{leaked.Secret, kept.Secret, "app", "owner"} {
			f.wantRefusal("unconfirmed", f.send(secret, readAccount, "", ""), payments.NeedsRecovery, "")
		}
		owner := f.direct("owner")
		seen := must.Get(owner.ListAccounts(ctx, ""))
		must.Get(owner.RevokeKey(ctx, "acme", leaked.ID))
		if _, err := owner.ConfirmAccounts(ctx, seen.Version); !seen.Unconfirmed || !errors.Is(err, payments.ListChanged) {
			t.Errorf("confirming the older list %+v gives %v", seen, err)
		}
		must.Get(owner.ConfirmAccounts(ctx, must.Get(owner.ListAccounts(ctx, "")).Version))
		f.wantServed("confirmed", kept.Secret)
		f.wantRefusal("revoked again", f.send(leaked.Secret, readAccount, "", ""), payments.Unauthorized, "")
		f.recoverFromLoss()
		f.wantRefusal("a second loss", f.send(kept.Secret, readAccount, "", ""), payments.NeedsRecovery, "")
	})
}

func TestAGatewayWithoutAnOwnerNeedsNoConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "gateway.db")
		f := replicaAt(t, path)
		f.recoverFromLoss()
		f.wantServed("after the recovery", "app")
		must.Get(f.DB.ConfirmUnmanaged(t.Context()))
		replicaAt(t, path, ownersKey).wantServed("once it has an owner", "app")
	})
}

func TestAnAccountsDailyLimitIsExactAcrossKeysAndReplicas(t *testing.T) {
	path := filepath.Join(t.TempDir(), "gateway.db")
	replicas := []*fixture{replicaAt(t, path, ownersKey), replicaAt(t, path, ownersKey)}
	keys := []payments.Key{replicas[0].partner("acme", payments.Limits{MaxAmount: new(3 * protocol.Unit), DailyAmount: new(50 * protocol.Unit)}), replicas[0].issue("acme", "other")}
	replicas[0].wantRefusal("too large", replicas[0].send(keys[0].Secret, create, "large", textOf(toBob(4))), payments.LimitExceeded, "amount")
	var accepted atomic.Int64
	var senders sync.WaitGroup
	for i := range 60 {
		senders.Go(func() {
			if _, err := replicas[i%2].direct(keys[i/2%2].Secret).Create(t.Context(), fmt.Sprint(i), toBob(2)); err == nil {
				accepted.Add(1)
			} else if !errors.Is(err, payments.LimitExceeded) {
				t.Error(err)
			}
		})
	}
	senders.Wait()
	one, other := must.Get(replicas[1].direct(keys[0].Secret).Account(t.Context())), must.Get(replicas[1].direct(keys[1].Secret).Account(t.Context()))
	if accepted.Load() != 25 || one.SpentToday != 50*protocol.Unit || one.APIKey.SpentToday+other.APIKey.SpentToday != one.SpentToday {
		t.Errorf("%d were accepted, and the keys are told %+v and %+v", accepted.Load(), one, other)
	}
	must.Get(replicas[0].direct("app").Create(t.Context(), "own", toBob(100)))
}

func TestARepeatedChangeIsMadeOnce(t *testing.T) {
	f := newFixture(t, withAccounts)
	for i, change := range [][2]string{
		{"POST /v1/accounts", `{"name": "acme"}`},
		{"POST /v1/accounts/acme/keys", `{"name": "app", "scopes": ["read"]}`},
		{"PUT /v1/accounts/acme/webhooks/books", `{"url": "https://acme.example", "new_secret": true}`},
		{"DELETE /v1/accounts/acme/webhooks/books", ""},
	} {
		first, again := f.send("owner", change[0], fmt.Sprint(i), change[1]), f.send("owner", change[0], fmt.Sprint(i), change[1])
		if first.Code != http.StatusOK || first.Body.String() != again.Body.String() {
			t.Errorf("%s gives %s and then %s", change[0], first.Body, again.Body)
		}
	}
	f.wantRefusal("another request", f.send("owner", "POST /v1/accounts", "0", `{"name": "other"}`), payments.IdempotencyConflict, "")
	if log := f.send("owner", "GET /v1/account-changes", "", "").Body.String(); strings.Count(log, `"action"`) != 4 || strings.Contains(log, "secret") {
		t.Errorf("the log is %s", log)
	}
}

func TestTheOwnersMistakesNameTheirField(t *testing.T) {
	f := newFixture(t, withAccounts)
	const accounts, rival = "POST /v1/accounts", "POST /v1/accounts/rival"
	const hook = "PUT /v1/accounts/rival/webhooks/books"
	for _, c := range []struct {
		line, body string
		code       payments.Code
		field      string
	}{
		{accounts, `{"name": "Acme Ltd"}`, payments.InvalidRequest, "name"},
		{accounts, `{}`, payments.InvalidRequest, "name"},
		{accounts, `{"name": "main"}`, payments.AlreadyExists, "name"},
		{accounts, `{"name": "rival"}`, payments.AlreadyExists, "name"},
		{accounts, `{"name": "a", "limits": {"daily_amount": "0"}}`, payments.InvalidRequest, "limits.daily_amount"},
		{accounts, `{"name": "a", "limits": {"daily_amount": 5}}`, payments.InvalidRequest, "limits.daily_amount"},
		{accounts, `{"name": "a", "limit": {}}`, payments.InvalidRequest, "limit"},
		{rival, `{}`, payments.InvalidRequest, ""},
		{rival, `{"suspended": "yes"}`, payments.InvalidRequest, "suspended"},
		{accounts + "/nobody", `{"suspended": true}`, payments.NotFound, "account"},
		{rival + "/keys", `{"name": "a", "scopes": ["owner"]}`, payments.InvalidRequest, "scopes"},
		{rival + "/keys", `{"name": "a", "scopes": ["screen"]}`, payments.InvalidRequest, "scopes"},
		{rival + "/keys", `{"name": "[account]", "scopes": ["pay"]}`, payments.InvalidRequest, "name"},
		{rival + "/keys/" + keyID(HashSecret("all")) + "/revoke", "", payments.NotFound, "id"},
		{accounts + "/main/keys/" + keyID(HashSecret("owner")) + "/revoke", "", payments.InvalidRequest, "id"},
		{hook, `{"url": "acme.example"}`, payments.InvalidRequest, "url"},
		{hook, `{"url": "http://127.0.0.1:1"}`, payments.InvalidRequest, "url"},
		{hook, `{"url": "http://LOCALHOST./"}`, payments.InvalidRequest, "url"},
		{hook, `{"url": "https://acme.example", "all_accounts": true}`, payments.InvalidRequest, "all_accounts"},
		{"DELETE /v1/accounts/rival/webhooks/books", "", payments.NotFound, "name"},
		{"GET /v1/accounts?limit=101", "", payments.InvalidRequest, "limit"},
	} {
		f.wantRefusal(c.line+" "+c.body, f.send("owner", c.line, "", c.body), c.code, c.field)
	}
	f.wantRefusal("the company's other keys", f.send("all", "GET /v1/accounts", "", ""), payments.Forbidden, "")
	if log := must.Get(f.as("owner").AccountChanges(t.Context(), "", 0)); len(log) > 0 {
		t.Errorf("they have changed %v", log)
	}
}

func TestAFullQueueRefusesOnlyTheAccountThatFillsIt(t *testing.T) {
	f := newFixture(t, withAccounts, func(o *Options) { o.MaxQueue, o.SendRate = time.Minute, 1 })
	submissions := make([]store.Submission, 100)
	for i := range submissions {
		submissions[i].Key, submissions[i].Account = fmt.Sprint(i), "rival"
		if i < 20 {
			submissions[i].Account = "" // That is over an even share.
		} else if i < 30 {
			submissions[i].Account = fmt.Sprint("small-", i)
		}
	}
	must.Get(f.Store.Accept(t.Context(), submissions))
	for _, key := range []string{"among the arrivals", "in the pages"} {
		must.NoError(t, f.Refresh(t.Context()))
		f.wantRefusal(key, f.send("rival", create, key, textOf(toBob(1))), payments.QueueFull, "")
		if answer := f.send("all", create, key, textOf(toBob(1))); answer.Code != http.StatusOK {
			t.Errorf("%s, another account got %s", key, answer.Body)
		}
		f.send("all", "GET /v1/payments", "", "")
	}
}

func TestOneAccountsCrowdOfReadsIsAheadOfNoOtherAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Server)
		var served []string
		read := inTurn(make(turns, 1), func(ctx context.Context, _ *struct{}) (struct{}, error) {
			served = append(served, callerOf(ctx).Account)
			time.Sleep(time.Millisecond)
			return struct{}{}, nil
		})
		var readers sync.WaitGroup
		for _, account := range append(slices.Repeat([]string{"crowd"}, 50), "other") {
			readers.Go(func() {
				must.Get(read(withCaller(t.Context(), &Caller{APIKey: APIKey{Account: account}, server: s}), nil))
			})
			synctest.Wait()
		}
		if readers.Wait(); served[1] != "other" {
			t.Errorf("the order was %v", served)
		}
	})
}
