package intake

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/protocol"
)

var carol = common.HexToAddress("0xfB6916095ca1df60bB79Ce92cE3Ea74c37c5d359")

func withAccounts(o *Options) {
	r := o.Routes[0]
	r.Books = &statement.Books{Store: r.Store, Accounts: []common.Address{r.Treasury}}
	o.APIKeys = append(o.APIKeys, APIKey{Name: "owner", SHA256: HashSecret("owner"), Scopes: append([]Scope{Owner}, Scopes...)},
		APIKey{Name: "app", SHA256: HashSecret("rival"), Account: "rival", Scopes: []Scope{Pay, Sponsor, Read, Cancel}})
}

// holdings makes an account's payments, and returns every text by which another account could try to reach them.
func holdings(f *fixture, account, secret string) (probes []string, bodies []any) {
	ctx, own := f.t.Context(), f.as(secret)
	paid := payments.Request{Recipient: carol, Amount: 7 * protocol.Unit, Reference: "invoice", LedgerReference: account + "/7", Metadata: map[string]string{"client": "Carol"}}
	order := signedBurn(uint64(account[0]) % 32)
	for key, request := range map[string]payments.Request{"paid": paid, "order": order, "cancelled": {Recipient: carol, Amount: protocol.Unit}} {
		id := must.Get(own.Create(ctx, key, request)).ID
		if probes = append(probes, key, id); key == "cancelled" {
			must.Get(own.Cancel(ctx, id))
		}
	}
	if _, err := own.Create(ctx, "refused", payments.Request{Recipient: deployment.Brindle.Bridge, Amount: 1}); err == nil {
		f.t.Fatal("the bridge was taken as a recipient")
	}
	probes = append(probes, account, "refused", "invoice", paid.LedgerReference, "Carol", "client:Carol", "client=Carol", carol.Hex(), customer.Address().Hex())
	probes = append(probes, must.Get(own.List(ctx, payments.Filter{Limit: 1})).Next, must.Get(f.as("owner").GetAccount(ctx, account)).Keys[0].ID)

	forged := payments.Request{Order: new(*order.Order), ContractAccount: true}
	forged.Order.Order = client.NumberedBurn(carol, protocol.Unit, order.Order.Numbered.Series, order.Order.Numbered.Number)
	many := payments.Many{Payments: []payments.Keyed{{IdempotencyKey: "paid", Request: paid}, {IdempotencyKey: "forged", Request: forged}}}
	return probes, []any{toBob(1), paid, forged, many, payments.AccountRequest{Name: account}}
}

// attempts varies one parameter of an operation at a time, so it also covers those that it has never heard of.
func attempts(method, path string, params []*huma.Param, probes []string, bodies []any) (all []func() *http.Request) {
	today := time.Now().UTC()
	usual := map[string]string{"from": today.Format(time.DateOnly), "to": today.AddDate(0, 0, 1).Format(time.DateOnly), "account": "acme"}
	add := func(varied *huma.Param, probe string, body any) {
		usual[keyHeader] = fmt.Sprint("own-", len(all))
		target, query, header := path, url.Values{}, http.Header{"Authorization": {"Bearer rival"}}
		for _, p := range params {
			value, isUsual := usual[p.Name]
			switch {
			case p == varied:
				value = probe
			case !p.Required && p.Name != keyHeader:
				continue
			case !isUsual:
				value = probes[1]
			}
			switch p.In {
			case "path":
				target = strings.Replace(target, "{"+p.Name+"}", url.PathEscape(value), 1)
			case "query":
				query.Set(p.Name, value)
			default:
				header.Set(p.Name, value)
			}
		}
		all = append(all, func() *http.Request {
			request := httptest.NewRequest(method, target+"?"+query.Encode(), strings.NewReader(textOf(body)))
			request.Header = header
			return request
		})
	}
	for i, body := range bodies {
		add(nil, "", body)
		for _, p := range params {
			for _, probe := range probes {
				if i == 0 || p.In == "path" {
					add(p, probe, body)
				}
			}
		}
	}
	return all
}

// unsteady matches what differs between any two gateways: times, the numbers of events, and sealed cursors.
var unsteady = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z|"number":\d{16}|"next":"[\w-]{40,}"`)

// One gateway has other accounts' payments, and the other has none. No answer to the rival may tell the two apart.
func TestNoOperationLetsAnAccountLearnOrChangeAnothers(t *testing.T) {
	busy, empty := newFixture(t, withAccounts), newFixture(t, withAccounts)
	owner := busy.as("owner")
	must.Get(owner.CreateAccount(t.Context(), payments.AccountRequest{Name: "acme"}))
	acme := must.Get(owner.IssueKey(t.Context(), "acme", payments.KeyRequest{Name: "app", Scopes: []string{"pay", "sponsor", "read", "cancel"}})).Secret
	must.Get(owner.SetWebhook(t.Context(), "acme", "paid", payments.WebhookRequest{URL: "https://acme.example"}))
	probes, bodies := holdings(busy, "acme", acme)
	moreProbes, moreBodies := holdings(busy, payments.MainAccount, "all")
	probes = append(probes, moreProbes...)
	bodies = append(append(bodies, moreBodies[1:3]...), payments.Ruling{Action: payments.Deny}, payments.AccountUpdate{Suspended: new(true)}, struct{}{})
	views := func() (all string) {
		for _, secret := range []string{acme, "all"} {
			for _, path := range []string{"/v1/payments", "/v1/events"} {
				all += busy.send(secret, "GET "+path, "", "").Body.String()
			}
			account := must.Get(busy.as(secret).Account(t.Context()))
			all += textOf([]any{account.APIKey, account.SpentToday})
		}
		return all + textOf(must.Get(owner.ListAccounts(t.Context(), ""))) + textOf(must.Get(owner.AccountChanges(t.Context(), "", 0)))
	}
	before := views()

	paths, count := new(Server).register(http.NewServeMux()).OpenAPI().Paths, 0
	for _, path := range slices.Backward(slices.Sorted(maps.Keys(paths))) {
		item := paths[path]
		for _, op := range []*huma.Operation{item.Post, item.Put, item.Patch, item.Delete, item.Get, item.Head, item.Options, item.Trace} {
			if op == nil {
				continue
			}
			sent := bodies
			if op.RequestBody == nil {
				sent = []any{nil}
			}
			for _, request := range attempts(op.Method, path, slices.Concat(op.Parameters, item.Parameters), probes, sent) {
				var answers [2]string
				var asking sync.WaitGroup
				for i, f := range []*fixture{busy, empty} {
					asking.Go(func() {
						answer := httptest.NewRecorder()
						f.handler.ServeHTTP(answer, request())
						answers[i] = textOf([]any{answer.Code, answer.Header()}) + unsteady.ReplaceAllString(answer.Body.String(), "")
					})
				}
				asking.Wait()
				if count++; answers[0] != answers[1] {
					t.Fatalf("%s %s %v tells the rival something:\n%.900s\n%.900s", op.Method, request().URL, request().Header, answers[0], answers[1])
				}
			}
		}
	}
	if after := views(); after != before {
		t.Errorf("the rival has changed\n%s\ninto\n%s", before, after)
	}
	if own := must.Get(busy.as("rival").List(t.Context(), payments.Filter{})).Payments; len(own) == 0 || count < 1_000 {
		t.Errorf("%d attempts have made %d payments, so they prove little", count, len(own))
	}
}

func TestTheOwnerSeesAllAccountsOrOne(t *testing.T) {
	f := newFixture(t, withAccounts)
	f.send("all", create, "key", textOf(toBob(1)))
	var id string
	for _, key := range []string{"second", "key"} {
		id = must.Get(f.as("rival").Create(t.Context(), key, toBob(2))).ID
	}
	asRival := must.Get(payments.Open(payments.Config{URLs: []string{f.url}, APIKey: "owner", Account: "rival"}))
	defer asRival.Close()
	must.Get(f.as("owner").Cancel(t.Context(), id))
	for c, want := range map[*payments.Client][2]int{f.as("owner"): {3, 1}, asRival: {2, 1}, f.as("rival"): {2, 1}, f.as("all"): {1, 0}} {
		var listed int
		for filter := (payments.Filter{Limit: 1}); ; {
			page := must.Get(c.List(t.Context(), filter))
			if listed, filter.Cursor = listed+len(page.Payments), page.Next; page.Next == "" {
				break
			}
		}
		if got := [2]int{listed, len(must.Get(c.Events(t.Context(), 0)))}; got != want {
			t.Errorf("got %v payments and events, want %v", got, want)
		}
	}
	if found := must.Get(asRival.List(t.Context(), payments.Filter{IdempotencyKey: "key"})).Payments; len(found) != 1 || found[0].ID != id {
		t.Errorf("the rival's key finds %v", found)
	}
}

func TestAnUnsignedCopyOfAnOrderNeitherBlocksNorFindsAnotherAccounts(t *testing.T) {
	f := newFixture(t, withAccounts)
	copyOf := func(signed payments.Request) payments.Request {
		copied := payments.Request{Order: new(*signed.Order), ContractAccount: true}
		copied.Order.Signature = []byte{1}
		return copied
	}
	early, late := signedBurn(1), signedBurn(2)
	must.Get(f.as("all").Create(t.Context(), "early", early))
	if _, err := f.as("rival").Create(t.Context(), "probe", copyOf(early)); err != nil {
		t.Errorf("the rival has learned of the order: %v", err)
	}
	must.Get(f.as("rival").Create(t.Context(), "block", copyOf(late)))
	if _, err := f.as("all").Create(t.Context(), "late", late); err != nil {
		t.Errorf("the rival has kept the order out: %v", err)
	}
}

func TestTheCompanysKeyCannotUseAPartnersLedgerReferences(t *testing.T) {
	f := newFixture(t, withAccounts)
	under := func(text string) payments.Request {
		return payments.Request{Recipient: carol, Amount: protocol.Unit, LedgerReference: text}
	}
	for text, want := range map[string]error{"rival/7": payments.InvalidRequest, "invoices/7": nil, "main/7": nil, "rival": nil} {
		if _, err := f.as("all").Create(t.Context(), text, under(text)); !errors.Is(err, want) {
			t.Errorf("%s gets %v", text, err)
		}
	}
	if _, err := f.as("rival").Create(t.Context(), "own", under("rival/7")); err != nil {
		t.Errorf("the partner's own reference gets %v", err)
	}
}
