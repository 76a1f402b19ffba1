package e2e

import (
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The clients of one network run side by side, each with a wallet of its own.
func TestEveryClientSendsEveryKindOfTransferUnderEachFork(t *testing.T) {
	t.Parallel()
	for _, fork := range []string{scenario.Osaka, scenario.Amsterdam} {
		for _, blockGas := range []uint64{30_000_000, 60_000_000} {
			t.Run(fmt.Sprint(fork, " with blocks of ", blockGas), func(t *testing.T) {
				s := networktest.Quick()
				for _, ledger := range []*scenario.ChainSettings{&s.Ashgrove, &s.Brindle} {
					ledger.Fork, ledger.GasLimit, ledger.MaxTxGas = fork, blockGas, scenario.EthereumTxGas
				}
				s.Dollar, s.Destinations = scenario.USDC, []scenario.Destination{{Name: "cedar", ChainSettings: s.Brindle}}
				s.Gateway, s.Fillers = scenario.GatewaySettings{Float: 1_000, Database: scenario.SQLite}, scenario.Fillers{Count: 1, Inventory: 10_000}
				w := start(t, network.Options{Scenario: s, Shape: withPatientAPI(), Wallets: 6})
				var clients sync.WaitGroup
				for name, play := range map[string]func(*world){
					"the Go client": (*world).sendEveryKind, "the commands": (*world).runEveryCommand, "the gateway": (*world).requestEveryKind,
					"the SDK": func(w *world) { w.playScene(w.t, "sdk/test/forks.ts", "every kind") },
				} {
					clients.Go(func() {
						t.Run(name, func(t *testing.T) {
							own := *w
							own.t, own.Client = t, must.Get(w.On("brindle"))
							play(&own)
						})
					})
				}
				clients.Wait()
			})
		}
	}
}

func named(name ...any) common.Address {
	return common.BytesToAddress(crypto.Keccak256(fmt.Append(nil, name...)))
}

func times[T any](count int, one func(i int) T) (all []T) {
	for i := range count {
		all = append(all, one(i))
	}
	return all
}

// arrives waits until an account has at least so many dollars on one of a route's ledgers.
func (w *world) arrives(route string, side protocol.Side, holder common.Address, dollars int) {
	w.t.Helper()
	networktest.Eventually(w.t, func() error {
		held, err := must.Get(w.On(route)).Balance(w.ctx, holder)
		if got := [...]client.Holding{held.Ashgrove, held.Brindle}[side].Tokens; err == nil && got < protocol.Amount(dollars)*dollar {
			err = fmt.Errorf("%s has %s, and not %d", holder, got, dollars)
		}
		return err
	})
}

// signedKinds are the dearest orders that a customer can sign, and the compact ones. Each is for a dollar.
func signedKinds(name string, to common.Address, count int) (deposits, burns []client.Order) {
	deposits = times(count, func(i int) client.Order {
		order := client.NumberedDeposit(to, dollar, fmt.Sprint(name, i), 1_000)
		if order.Fast = i%2 > 0; i%3 > 0 {
			order.Reference, order.Numbered = fmt.Sprint(name, i), transfer.Numbered{}
		}
		return order
	})
	burns = times(count, func(i int) client.Order { return client.NumberedBurn(to, dollar, transfer.WindowSeries, uint64(i)) })
	return deposits, append(burns, client.Burn(to, dollar, name))
}

func (w *world) sendEveryKind() {
	to, key := named("Go"), w.bob
	stock := w.send(key, client.Deposit(key.Address(), 200*dollar, "stock"))
	fast, onward := client.Deposit(to, 10*dollar, "fast"), client.Burn(to, dollar, "onward")
	fast.Fast, onward.Onward = true, "cedar"
	w.send(key, fast)
	var sendInParts func([]client.Order)
	sendInParts = func(orders []client.Order) {
		if _, err := w.SendBatch(w.ctx, key, orders); errors.Is(err, client.ErrTooLarge) {
			sendInParts(orders[:len(orders)/2])
			sendInParts(orders[len(orders)/2:])
		} else {
			w.must(err)
		}
	}
	sendInParts(times(client.MaxBatch, func(i int) client.Order { return client.Deposit(to, dollar, fmt.Sprint("text ", i)) }))
	must.Get(w.SendBatch(w.ctx, key, times(client.MaxBatch, func(i int) client.Order { return client.NumberedDeposit(to, dollar, "s", uint64(i)) })))

	must.Get(w.Wait(w.ctx, stock, client.WaitOptions{}))
	w.send(key, onward)
	deposits, burns := signedKinds("signed", to, 31)
	var signed []client.Authorization
	for _, order := range append(deposits, burns...) {
		order.Fee, order.FeeTo = dollar/100, named("Go's collector")
		signed = append(signed, must.Get(w.Authorize(w.ctx, key, order, time.Hour)))
	}
	for _, result := range w.SubmitBatch(w.ctx, w.key(network.WalletKey(6)), signed) {
		w.must(result.Err)
	}
	must.Get(w.Cancel(w.ctx, key, protocol.Payouts, times(client.MaxCancel, func(i int) client.Reference { return client.Number("far", uint64(1_000*i)) })...))
	w.arrives("brindle", protocol.Brindle, to, 10+2*client.MaxBatch+len(deposits)-1) // A filler may have kept its fees.
	w.arrives("brindle", protocol.Ashgrove, to, len(burns))
	w.arrives("cedar", protocol.Brindle, to, 1)
}

func (w *world) runEveryCommand() {
	to, dir := named("commands").Hex(), w.t.TempDir()
	w.trestle("deposit", "100", "--wait").Expect(0, "minted")
	running := []*networktest.Running{w.trestle("burn", "2", "--to", to, "--wait")}
	for i, c := range []struct {
		rows  int
		flags []string
	}{{client.MaxRows, nil}, {20, []string{"--fast"}}} {
		text, path := []byte("recipient,amount,reference\n"), filepath.Join(dir, fmt.Sprint(i, ".csv"))
		for row := range c.rows {
			text = fmt.Appendf(text, "%s,1,wage %d %d\n", named("employee", i, row%50), i, row)
		}
		w.must(os.WriteFile(path, text, 0o600))
		w.trestle(append([]string{"pay", path, "--yes"}, c.flags...)...).Expect(0, fmt.Sprint(c.rows, " paid"))
	}
	running[0].Expect(0, "released")
}

func (w *world) requestEveryKind() {
	w.addToGateway("[fees]\ndeposits = { fixed = \"0.01\" }\npayouts = { fixed = \"0.01\" }\n")
	w.must(w.net.Transact(w.ctx, network.WalletKey(3), protocol.Ashgrove, deployed.Ashgrove.Token, token.PackTransfer(scenario.Treasury, big.NewInt(int64(opening/2)))))
	gateway := must.Get(payments.Open(payments.Config{URLs: w.net.GatewayURLs(), APIKey: w.net.APIKey}))
	defer gateway.Close()
	to := named("gateway")
	pay := func(round string, requests []payments.Request) {
		keyed := times(len(requests), func(i int) payments.Keyed {
			return payments.Keyed{IdempotencyKey: fmt.Sprint(round, i), Request: requests[i]}
		})
		for i, result := range must.Get(gateway.CreateMany(w.ctx, keyed)) {
			if result.Error != nil {
				w.t.Fatalf("%+v was refused: %v", requests[i], result.Error)
			}
			if ended, err := gateway.Wait(w.ctx, result.Payment.ID); err != nil || ended.Status != payments.Succeeded {
				ended, _ = gateway.Get(w.t.Context(), result.Payment.ID)
				w.t.Fatalf("%+v is %s, %+v: %v", requests[i], ended.Status, ended.Reason, err)
			}
		}
	}
	sign := func(orders []client.Order) []payments.Request {
		return times(len(orders), func(i int) payments.Request {
			order := must.Get(gateway.Quote(w.ctx, orders[i].Direction, dollar)).Price(orders[i])
			return payments.Request{Route: "brindle", Order: new(must.Get(w.Authorize(w.ctx, w.carol, order, time.Hour)))}
		})
	}
	deposits, burns := signedKinds("customer", to, 31)
	requests := append(sign(deposits), payments.Request{Recipient: w.carol.Address(), Amount: 100 * dollar},
		payments.Request{Recipient: scenario.Treasury, Amount: 500 * dollar}, payments.Request{Recipient: to, Amount: 10 * dollar, Speed: payments.Fast})
	for i := range 300 {
		requests = append(requests, payments.Request{Recipient: to, Amount: dollar}, payments.Request{Recipient: to, Amount: dollar, LedgerReference: fmt.Sprint("text ", i), Row: i >= 160})
	}
	pay("in", requests)
	pay("out", append(append(sign(burns), payments.Request{Direction: protocol.Payouts, Recipient: to, Amount: dollar}, payments.Request{Onward: "cedar", Recipient: to, Amount: dollar}),
		times(300, func(i int) payments.Request {
			return payments.Request{Recipient: named("new holder", i), Amount: dollar, Speed: payments.Instant, InstantOnly: true}
		})...))
}
