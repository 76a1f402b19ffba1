package api

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestATransferIsFoundEveryWay(t *testing.T) {
	r := startReplica(t)
	ref := client.Order{Reference: "invoice 7"}.Ref()
	order := bindings.IVaultDeposit{Recipient: bob, Amount: big.NewInt(1 << 24), Ref: ref}
	r.Must(r.Ashgrove.Mine(evmtest.Tx{From: alice, To: audittest.Deployment.Ashgrove.Bridge, Data: bridge.Endpoint.PackDeposit(order)}))
	tx := r.Ashgrove.Tip().Hash
	r.Ashgrove.Pass(1)
	r.Relay()
	r.index()
	for _, path := range []string{
		"/v1/transactions/" + tx.Hex(), "/v1/transactions/" + r.Brindle.Tip().Hash.Hex(),
		"/v1/transfers", "/v1/transfers?address=" + bob.Hex(), "/v1/transfers?sender=" + alice.Hex(),
		"/v1/transfers?recipient=" + bob.Hex(), "/v1/transfers?ref=invoice+7", "/v1/transfers?ref=" + ref.Hex() + "&sender=" + alice.Hex(),
	} {
		if page := fetch[TransferPage](r, path); len(page.Transfers) != 1 || page.Transfers[0].Source.Hash != tx || page.AsOf.Behind {
			t.Errorf("%s: %+v", path, page)
		}
	}
	if got := fetch[OneTransfer](r, "/v1/transfers/deposits/0/1").Transfer; got.Stage != transfer.Minted || got.Amount.String() != "16.777216" {
		t.Errorf("by its ID: %+v", got)
	}
	if page := fetch[TransferPage](r, "/v1/transfers?ref=invoice+7&sender="+bob.Hex()); len(page.Transfers) != 0 {
		t.Errorf("another sender's: %+v", page)
	}
	r.deposit(alice, bob, 5)
	r.index()
	first := fetch[TransferPage](r, "/v1/transfers?limit=1")
	if second := fetch[TransferPage](r, "/v1/transfers?limit=1&cursor="+first.Next); second.Transfers[0].Source.Hash != tx || second.Next != "" {
		t.Errorf("the second page: %+v", second)
	}
}

func TestAReorgedTransactionThatReturnsAndRevertsHasFailed(t *testing.T) {
	r := startReplica(t)
	fork := r.Ashgrove.Tip().Number
	tx := r.deposit(alice, bob, 5)
	r.index()
	r.Ashgrove.Rewind(fork)
	r.Ashgrove.Pass(2)
	r.index()
	expect := func(stage transfer.Stage) {
		t.Helper()
		if got := fetch[TransferPage](r, "/v1/transactions/"+tx).Transfers[0]; got.Stage != stage {
			t.Errorf("it should be %s: %+v", stage, got)
		}
	}
	outcomes := &r.nodes[protocol.Ashgrove].outcomes
	expect(transfer.Reorged)
	outcomes.Store(common.HexToHash(tx), nil) // back in the pool
	r.Ashgrove.Pass(1)
	r.index()
	expect(transfer.Reorged)
	r.Ashgrove.Pass(1)
	outcomes.Store(common.HexToHash(tx), receiptAt(r.Ashgrove.Tip(), false))
	expect(transfer.Reorged) // as of the block before
	r.index()
	expect(transfer.Failed)
}

func TestReservesCapsAndQuote(t *testing.T) {
	r := startReplica(t)
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, 3*protocol.Unit)
	r.Relay()
	r.deposit(alice, bob, 2000)
	r.Must(r.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: bob, Amount: 7 * protocol.Unit, Detail: 1 << 39}))
	r.index()

	if now := fetch[Reserves](r, "/v1/reserves").Now; fmt.Sprint(now.Backing, now.Supply, now.InFlight, now.Owed, now.Unmatched) != "200001997 200000004 2000 3 7" {
		t.Errorf("the reserves are %+v", now)
	}
	if use := fetch[Caps](r, "/v1/caps").Deposits; use.DailyCap-use.DailyLeft != 7*protocol.Unit || use.Lanes[1].Waiting != 1 || use.Lanes[0].Waiting != 0 {
		t.Errorf("the caps are %+v", use)
	}
	if q := fetch[Quote](r, "/v1/quote?direction=deposits&amount=1000.01&recipient="+carol.Hex()); q.Lane != 1 || q.Confirmations != 3 ||
		q.Ahead != 2000*protocol.Unit || !q.Fits || *q.RecipientRefused || q.WaitSeconds != nil { // No signer is up.
		t.Errorf("the quote is %+v", q)
	}
	if q := fetch[Quote](r, "/v1/quote?direction=payouts&amount=5&recipient="+carol.Hex()); !*q.RecipientRefused || q.Fits {
		t.Errorf("the quote is %+v", q)
	}
}

func TestAQuoteFitsOnlyIfThePaymentIsTaken(t *testing.T) {
	for name, change := range map[string]func(*replica){
		"open":    func(*replica) {},
		"paused":  func(r *replica) { r.OnBoth(bridge.Endpoint.PackPause()) },
		"closed":  func(r *replica) { r.WindDown(); r.Ashgrove.Pass(4); r.Brindle.Pass(4); r.ShareLoss(); r.Resume() },
		"retired": func(r *replica) { r.Must(r.Govern(protocol.Payouts, bridge.Endpoint.PackCloseDeposits())) },
		"with a minimum": func(r *replica) {
			terms := r.Status(protocol.Ashgrove).Terms
			terms.Minimum = big.NewInt(int64(2 * protocol.Unit))
			r.Must(r.Execute(protocol.Payouts, bridge.Endpoint.PackSetTerms(terms)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			change(r)
			for _, amount := range []protocol.Amount{protocol.Unit / 2, 2*protocol.Unit - 1, 2 * protocol.Unit, 250_000 * protocol.Unit, 250_000*protocol.Unit + 1} {
				r.index()
				var quote Quote
				reply := r.request("/v1/quote?direction=deposits&amount=" + amount.String())
				if reply.Code != http.StatusUnprocessableEntity {
					quote = fetch[Quote](r, "/v1/quote?direction=deposits&amount="+amount.String())
				}
				order := bindings.IVaultDeposit{Recipient: bob, Amount: new(big.Int).SetUint64(uint64(amount))}
				err := r.Ashgrove.Mine(evmtest.Tx{From: alice, To: audittest.Deployment.Ashgrove.Bridge, Data: bridge.Endpoint.PackDeposit(order)})
				if quote.Fits != (err == nil) {
					t.Errorf("a deposit of %s gives %v, and its quote %s", amount, err, reply.Body)
				}
			}
		})
	}
}

func TestForecast(t *testing.T) {
	start := time.Unix(1200, 0)
	f := forecast{destination: pace{start, 12 * time.Second}, now: start}
	f.Destination.Allowance.DailyRoom, f.queue = [3]uint64{150, 50, 50}, transfer.Queue{BurstCap: 100, Refill: 40 * time.Second}
	for _, c := range []struct {
		finalIn int
		lane    int
		backlog protocol.Amount
		want    time.Time
	}{
		{2, 0, 0, start.Add(12 * time.Second)},
		{11, 0, 0, start.Add(24 * time.Second)}, // final too late for the next block
		{0, 0, 100, start.Add(48 * time.Second)},
		{0, 1, 100, time.Time{}}, // the day's last tenth is not for this lane
	} {
		if got := f.after(start.Add(time.Duration(c.finalIn)*time.Second), c.lane, c.backlog, c.backlog > 0); !got.Equal(c.want) {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

func TestEachClientHasItsOwnRate(t *testing.T) {
	r := startReplica(t, func(c *Config) { c.Limits.Rate, c.Limits.ClientHeader = 1, "X-Forwarded-For" })
	status := func(forwarded string) int {
		request, recorder := httptest.NewRequest(http.MethodGet, "/v1/status", nil), httptest.NewRecorder()
		request.Header.Set("X-Forwarded-For", forwarded)
		r.handler.ServeHTTP(recorder, request)
		return recorder.Code
	}
	// Neither a forged first hop nor another address of the same /64 is a new client.
	for i := 0; status(fmt.Sprintf("192.0.2.%d, 2001:db8::%d", i, i)) != http.StatusTooManyRequests; i++ {
		if i == 200 {
			t.Fatal("it was never limited")
		}
	}
	if code := status("2001:db8:1::1"); code != http.StatusOK {
		t.Errorf("another client got %d", code)
	}
}

func TestHostileRequestsAreRefused(t *testing.T) {
	r := startReplica(t)
	r.index()
	for status, paths := range map[int][]string{
		http.StatusBadRequest: {"/v1/transfers?ref=", "/v1/transfers?ref=%zz", "/v1/transfers?ref=a;b=c", "/v1/transfers?limit=1&limit=2"},
		http.StatusNotFound:   {"/v1/nothing", "/v1/transfers/deposits/0/9223372036854775807"},
		http.StatusGone:       {"/v1/events?after=" + index.Cursor{{Block: 1 << 30}}.String()},
		http.StatusUnprocessableEntity: {
			"/v1/transactions/0x12", "/v1/transactions/'%20OR%201=1--", "/v1/transfers/deposits/3/1", "/v1/transfers/deposits/0/0", "/v1/transfers/up/0/1",
			"/v1/transfers/deposits/0/9223372036854775808", "/v1/transfers?limit=101", "/v1/transfers?limit=-1", "/v1/transfers?account=" + bob.Hex(),
			"/v1/transfers?sender=" + bob.Hex() + "&recipient=" + bob.Hex(), "/v1/transfers?ref=" + common.Hash{}.Hex(),
			"/v1/transfers?ref=" + strings.Repeat("a", 257), "/v1/transfers?cursor=ffffffffffffffff-1", "/v1/transfers?cursor=1--1",
			"/v1/quote", "/v1/quote?direction=deposits&amount=0", "/v1/quote?direction=deposits&amount=250000.000001",
			"/v1/quote?direction=deposits&amount=1e3", "/v1/events?after=1",
		},
	} {
		for _, path := range paths {
			r.refuses(path, status, "")
		}
	}
}

// Whatever is asked of a replica that is current, it answers or blames the client.
func FuzzRequests(f *testing.F) {

	r := newReplica(f, newWorld(f))
	tx := r.deposit(alice, bob, 5)
	r.Ashgrove.Pass(1)
	r.Relay()
	r.index()
	tips, _ := r.store.Tips()
	for _, seed := range [][2]string{
		{"transactions/" + tx, "limit=1&cursor=1-1"}, {"transfers/deposits/0/1", ""}, {"transfers", "ref=a&sender=" + bob.Hex()},
		{"transfers", "cursor=7fffffffffffffff-7fffffffffffffff"}, {"quote", "direction=payouts&amount=5&recipient=" + bob.Hex()},
		{"events", "after=" + index.Beginning(audittest.Deployment).String()}, {"events", "after=" + tips.Now().String()},
		{"transactions/" + tx + "/events", ""}, {"reserves", ""}, {"latency", ""}, {"signers", ""}, {"deployment", ""},
		{"transfers", "stage=minted,held&late=true&direction=deposits&from=2020-01-01&to=2099-01-01T00:00:00.5-03:00"},
		{"statement", "from=1970-01-01&to=9999-12-31T23:59:59Z&address=" + bob.Hex()},
	} {
		f.Add(seed[0], seed[1])
	}
	f.Fuzz(func(t *testing.T, path, query string) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		request, reply := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), httptest.NewRecorder()
		request.URL = &url.URL{Path: "/v1/" + path, RawQuery: query}
		r.handler.ServeHTTP(&impatient{ResponseRecorder: reply, hangUp: cancel}, request)
		isAhead := strings.Contains(reply.Body.String(), "which its nodes do not have") || // as another replica's cursor may be
			strings.Contains(reply.Body.String(), "the request needs")
		if isProblem := reply.Code >= 400; (reply.Code >= 500 && !isAhead) || (isProblem && !json.Valid(reply.Body.Bytes())) {
			t.Fatalf("%d %s", reply.Code, reply.Body)
		}
	})
}

// impatient hangs up on a stream once it has had time to read the index.
type impatient struct {
	*httptest.ResponseRecorder
	hangUp func()
}

func (i *impatient) Flush() { time.AfterFunc(50*time.Millisecond, i.hangUp) }
