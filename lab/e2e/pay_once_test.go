package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// These tests mix every way of sending, and judge by the sender's balance alone, so they hold whatever mechanism
// keeps a reference from being paid twice. The web app sends with the SDK's "single".

type way struct{ program, path string }

var ways = []way{
	{"go", "single"}, {"go", "gasless"}, {"go", "batch"},
	{"ts", "single"}, {"ts", "gasless"}, {"ts", "batch"},
	{"cli", "single"},
}

func (w way) isBatch() bool { return w.path == "batch" }

// Whichever way pays first, every way then finds that payment, both at once and when it is old.
func TestAReferencePaysOnceInAnyMix(t *testing.T) {
	w, payers := newPayers(t, ways)
	for _, direction := range protocol.Directions {
		each(payers, func(p *payer) {
			p.choose(direction)
			p.pay()
			p.retry(ways...)
			p.expectPaidOnce()
		})
	}

	paidBy := w.height(protocol.Brindle)
	networktest.Eventually(t, func() error {
		if age := w.height(protocol.Brindle) - paidBy; age < 40 {
			return fmt.Errorf("the payments are only %d blocks old", age)
		}
		return nil
	})
	each(payers, func(p *payer) {
		p.retry(way{"go", "single"}, way{"ts", "single"})
		p.expectPaidOnce()
	})
}

// The first attempt dies with its transaction in the mempool, and so does a second in any way, before any block.
func TestAReferencePaysOnceAcrossACrash(t *testing.T) {
	// With all of them at once, a busy machine leaves their one node no time, and a client gives up on it after 4 s.
	const payersAtOnce = 7
	var firsts, seconds []way
	for _, first := range ways {
		for _, second := range ways {
			firsts, seconds = append(firsts, first), append(seconds, second)
		}
	}
	w, payers := newPayers(t, firsts)
	secondOf := func(p *payer) way { return seconds[slices.Index(payers, p)] }
	for _, direction := range protocol.Directions {
		source := direction.Source()
		inTurns(payersAtOnce, payers, func(p *payer) { p.choose(direction); p.approve() })
		w.halt(source, true)
		pooled := 0
		for _, wayOf := range []func(*payer) way{func(p *payer) way { return p.first }, secondOf} {
			for some := range slices.Chunk(payers, payersAtOnce) {
				ctx, crash := context.WithCancel(t.Context())
				var running sync.WaitGroup
				for _, p := range some {
					running.Go(func() {
						if _, err := p.attempt(ctx, wayOf(p), networktest.Patience); ctx.Err() == nil {
							t.Errorf("%v ended before the crash, with %v", wayOf(p), err)
						}
					})
				}
				pooled += len(some)
				networktest.AwaitPooled(t, w.net, source, pooled)
				crash()
				running.Wait()
			}
		}
		w.halt(source, false)
		w.awaitEmptyPool(source)

		inTurns(payersAtOnce, payers, func(p *payer) {
			first := p.first
			if (first.path == "gasless") != (secondOf(p).path == "gasless") {
				p.findWinner(first, secondOf(p)) // Only the transactions of one account are included in the order sent.
			}
			p.pay()
			p.retry(first, secondOf(p))
			p.expectPaidOnce()
			p.first = first
		})
	}
}

// All the ways run at once, as separate clients and processes that fight over the same nonces too.
func TestRacingProcessesPayAReferenceOnce(t *testing.T) {
	_, payers := newPayers(t, ways[:3])
	for _, direction := range protocol.Directions {
		each(payers, func(p *payer) {
			p.choose(direction)
			p.approve()
			var racing sync.WaitGroup
			txs, errs := make([]common.Hash, len(ways)), make([]error, len(ways))
			for i, w := range ways {
				racing.Go(func() { txs[i], errs[i] = p.attempt(t.Context(), w, networktest.Patience) })
			}
			racing.Wait()
			p.findWinner(ways...)
			for i, w := range ways {
				p.expectNamed(w, txs[i], errs[i])
			}
			p.expectPaidOnce()
		})
	}
}

// Five processes send from one account before any block. None may revert or be sent again.
func TestPaymentsOfOneAccountDoNotHinderOneAnother(t *testing.T) {
	w, payers := newPayers(t, ways[:1])
	payers[0].choose(protocol.Deposits)
	payers[0].approve()
	w.halt(protocol.Ashgrove, true)
	nonce := func() uint64 { return must.Get(w.node(protocol.Ashgrove).NonceAt(w.ctx, payers[0].key.Address(), nil)) }
	before := nonce()
	var running sync.WaitGroup
	for i, way := range []way{{"go", "batch"}, {"ts", "batch"}, {"go", "single"}, {"ts", "single"}, {"go", "batch"}} {
		p := *payers[0]
		p.first, p.orders = way, []client.Order{client.Deposit(p.key.Address(), dollar<<i, fmt.Sprint(i))}
		running.Go(p.pay)
		networktest.AwaitPooled(t, w.net, protocol.Ashgrove, i+1)
	}
	w.halt(protocol.Ashgrove, false)
	running.Wait()
	if spent := payers[0].before - payers[0].balance(); spent != 31*dollar || nonce() != before+5 {
		t.Errorf("five payments of 31 in all cost %s, in %d transactions", spent, nonce()-before)
	}
}

// One URL often stands for many nodes. Here the state is fresh, and the logs come from a node that lacks the payment.
func TestLaggingLogsNeverMakeAPaidReferenceLookUnpaid(t *testing.T) {
	w, payers := newPayers(t, []way{{"go", "single"}, {"go", "batch"}})
	node, err := url.Parse(payers[0].file.Ashgrove.URLs[0])
	w.must(err)
	lagging := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call struct {
			ID     json.RawMessage
			Method string
		}
		switch {
		case json.Unmarshal(body, &call) != nil || call.Method != "eth_getLogs":
			r.Body, r.Host = io.NopCloser(bytes.NewReader(body)), node.Host
			httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
		case bytes.Contains(body, []byte("blockHash")):
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32000,"message":"unknown block"}}`, call.ID)
		default:
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":[]}`, call.ID)
		}
	}))
	defer lagging.Close()

	each(payers, func(p *payer) {
		p.choose(protocol.Deposits)
		p.pay()
		p.file.Ashgrove.URLs = []string{lagging.URL}
		for _, w := range ways {
			if tx, err := p.attempt(t.Context(), w, 20*time.Second); err == nil || !strings.Contains(err.Error(), "lacks the log") {
				t.Errorf("%v gave %s, %v, for what %v had paid", w, tx, err, p.first)
			}
		}
		p.expectPaidOnce()
	})
}

// payer is one wallet that pays one reference in each direction, in its first way.
type payer struct {
	*world
	wallet, sponsor string
	key             client.Key
	contract        common.Address // set if the payer is a smart account, which the wallet owns
	file            client.File    // what attempts connect with
	bridge          *client.Client // what the test looks with
	first           way

	orders []client.Order // the payment, and the one that goes with it in a batch
	before protocol.Amount
	tx     common.Hash
}

func newPayers(t *testing.T, firsts []way) (w *world, payers []*payer) {
	w = start(t, network.Options{Wallets: 2*len(firsts) + 1})
	file := w.clientFile()
	file.Ashgrove.URLs, file.Brindle.URLs = []string{w.url(protocol.Ashgrove)}, []string{w.url(protocol.Brindle)}
	onlooker := w.connect(file.Config)
	for i, first := range firsts {
		wallet, sponsor := network.WalletKey(2*i+2), network.WalletKey(2*i+3)
		file.Key.Keystore = w.net.Keystore(wallet)
		payers = append(payers, &payer{world: w, wallet: wallet, sponsor: sponsor, key: w.key(wallet), file: file, bridge: onlooker, first: first})
	}
	return w, payers
}

func each(payers []*payer, do func(*payer)) { inTurns(len(payers), payers, do) }

func inTurns(atOnce int, payers []*payer, do func(*payer)) {
	var running sync.WaitGroup
	turns := make(chan struct{}, atOnce)
	for _, p := range payers {
		turns <- struct{}{}
		running.Go(func() {
			defer func() { <-turns }()
			do(p)
		})
	}
	running.Wait()
	if t := payers[0].t; t.Failed() {
		t.FailNow()
	}
}

func (p *payer) check(err error) {
	if err != nil {
		p.t.Errorf("%s, which pays by %v: %v", p.wallet, p.first, err)
	}
}

// choose sets the orders. A deposit goes to the payer itself, and leaves it enough to burn twice by mistake.
func (p *payer) choose(direction protocol.Direction) {
	order := client.Deposit(p.key.Address(), 100*protocol.Unit, "invoice")
	if direction == protocol.Payouts {
		_, err := p.bridge.Wait(p.t.Context(), p.tx, client.WaitOptions{Final: true})
		p.check(err)
		order = client.Burn(p.key.Address(), 10*protocol.Unit, "invoice")
	}
	p.orders = []client.Order{order, {Direction: direction, To: order.To, Amount: protocol.Unit, Reference: "expenses"}}
	p.before = p.balance()
}

// approve gives an allowance that is enough to pay twice by mistake, so that no attempt has to wait for an approval's block.
func (p *payer) approve() {
	if end := deployed.Ashgrove; p.orders[0].Direction == protocol.Deposits {
		p.check(p.net.Transact(p.t.Context(), p.wallet, protocol.Ashgrove, end.Token, token.PackApprove(end.Bridge, big.NewInt(int64(1_000*dollar)))))
	}
}

// findWinner expects the payment to have been made in one of some ways, and takes that for the payer's first way.
func (p *payer) findWinner(among ...way) {
	fresh := p.connect(p.file.Config)
	defer fresh.Close()
	sent, err := fresh.Send(p.t.Context(), p.key, p.orders[0])
	p.check(err)
	transfers, err := fresh.Status(p.t.Context(), sent.Tx)
	p.check(err)
	winner := slices.IndexFunc(among, func(w way) bool { return w.isBatch() == (len(transfers) > 1) })
	if !sent.Repeat || winner < 0 {
		p.t.Errorf("none of %v has paid: %+v", among, sent)
		return
	}
	p.first, p.tx = among[winner], sent.Tx
}

func (p *payer) balance() protocol.Amount {
	// A client that has only just connected has seen the newest block.
	fresh, err := client.Open(p.bridge.Config())
	p.check(err)
	defer fresh.Close()
	balance, err := fresh.Balance(p.t.Context(), p.key.Address())
	p.check(err)
	if p.orders[0].Direction == protocol.Deposits {
		return balance.Ashgrove.Tokens
	}
	return balance.Brindle.Tokens
}

func (p *payer) pay() {
	var err error
	p.tx, err = p.attempt(p.t.Context(), p.first, networktest.Patience)
	p.check(err)
}

func (p *payer) retry(ways ...way) {
	for _, w := range ways {
		tx, err := p.attempt(p.t.Context(), w, networktest.Patience)
		p.expectNamed(w, tx, err)
	}
}

// expectNamed expects an attempt to name the first payment. A batch that holds an unpaid order too does so in its refusal.
func (p *payer) expectNamed(w way, tx common.Hash, err error) {
	named := err == nil && tx == p.tx
	if w.isBatch() && !p.first.isBatch() {
		named = err != nil && strings.Contains(err.Error(), "already paid") && strings.Contains(err.Error(), p.tx.Hex())
	}
	if !named {
		p.t.Errorf("%s: %v paid in %s, and then %v gave %s, %v", p.orders[0].Direction, p.first, p.tx, w, tx, err)
	}
}

func (p *payer) expectPaidOnce() {
	want := p.orders[0].Amount
	if p.first.isBatch() {
		want += p.orders[1].Amount
	}
	if spent := p.before - p.balance(); spent != want {
		p.t.Errorf("%s: %s, which paid first by %v, has spent %s and not %s", p.orders[0].Direction, p.wallet, p.first, spent, want)
	}
}

// attempt sends the payment in one way, remembering nothing of earlier attempts. Ending ctx is a crash.
func (p *payer) attempt(ctx context.Context, w way, timeout time.Duration) (common.Hash, error) {
	switch w.program {
	case "ts":
		return p.attemptInTypeScript(ctx, w, timeout)
	case "cli":
		return p.attemptByCommand(ctx, timeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	bridge, err := client.Open(p.file.Config)
	if err != nil {
		return common.Hash{}, err
	}
	defer bridge.Close()
	var sent client.Sent
	switch w.path {
	case "single":
		sent, err = bridge.Send(ctx, p.key, p.orders[0])
	case "gasless":
		var signed client.Authorization
		if signed, err = bridge.Authorize(ctx, p.key, p.orders[0], time.Hour); err == nil {
			sent, err = bridge.Submit(ctx, p.world.key(p.sponsor), signed)
		}
	case "batch":
		sent, err = bridge.SendBatch(ctx, p.key, p.orders)
	}
	return sent.Tx, err
}

func (p *payer) attemptInTypeScript(ctx context.Context, w way, timeout time.Duration) (common.Hash, error) {
	attempt, err := json.Marshal(map[string]any{
		"way": w.path, "deployment": p.file.Deployment, "ashgrove": p.file.Ashgrove.URLs[0], "brindle": p.file.Brindle.URLs[0],
		"key": p.hexKey(p.wallet), "contract": p.contract, "sponsor": p.hexKey(p.sponsor),
		"orders": p.orders, "timeoutMs": timeout.Milliseconds(),
	})
	p.check(err)
	command := networktest.TypeScript(p.t, "sdk/test/send-once.ts")
	command.Env = append(command.Env, "ATTEMPT="+string(attempt))
	out, err := outputUnlessKilled(ctx, networktest.Begin(p.t, command))
	return common.HexToHash(strings.TrimSpace(string(out))), err
}

func (p *payer) attemptByCommand(ctx context.Context, timeout time.Duration) (common.Hash, error) {
	text, err := toml.Marshal(p.file)
	p.check(err)
	path, order := filepath.Join(p.t.TempDir(), "client.toml"), p.orders[0]
	p.check(os.WriteFile(path, text, 0o600))
	verb := map[protocol.Direction]string{protocol.Deposits: "deposit", protocol.Payouts: "burn"}[order.Direction]
	out, err := outputUnlessKilled(ctx, p.trestle(
		verb, order.Amount.String(), "--ref", order.Reference, "--config", path, "--timeout", timeout.String(), "--json"))
	var transfer transfer.Transfer
	if err == nil {
		err = json.Unmarshal(out, &transfer)
	}
	return transfer.Source.Hash, err
}

// outputUnlessKilled returns a program's output, and kills the program if ctx ends.
func outputUnlessKilled(ctx context.Context, program *networktest.Running) ([]byte, error) {
	defer context.AfterFunc(ctx, func() { _ = program.Process.Kill() })()
	err := program.Finish()
	return program.Out.Bytes(), err
}
