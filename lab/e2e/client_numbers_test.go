package e2e

import (
	"encoding/json"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestTheCommandsPayNumbersOnceAndCancelThem(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	w.trestle("deposit", "5", "--number", "1").Expect(0, "sent in transaction")
	w.trestle("deposit", "5", "--series=default", "--number", "01").Expect(0, "paid already")
	w.trestle("deposit", "6", "--number", "1").Expect(2, "number 1 of series default has already paid 5")
	w.trestle("deposit", "6", "--number", "1", "--ref", "1").Expect(64)
	w.trestle("deposit", "6", "--series", "payroll").Expect(64, "with --number")
	w.trestle("cancel", "deposit", "--number", "2", "--ref", "rent").Expect(0, `the reference "rent" is cancelled`+"\n") // The ledger is young, so no fill is in doubt.
	w.trestle("cancel", "deposit", "--number", "1-2").Expect(3, "has already paid 5")
	w.trestle("deposit", "5", "--ref", "rent").Expect(2, "is cancelled")

	run, found := w.trestle("references", "deposit", "--ref", "1", "--number", "1-3", "--json"), client.Uses{}
	run.Expect(0)
	w.must(json.Unmarshal(run.Out.Bytes(), &found))
	want := []client.State{client.Unused, client.Paid, client.Cancelled, client.Unused}
	if !slices.EqualFunc(found.Uses, want, func(u client.Use, s client.State) bool { return u.State == s }) || found.AsOf.Ashgrove == 0 {
		t.Errorf("it printed %s", run.Out.String())
	}
	w.holds(w.alice, opening-5*dollar, 0)
}

func TestAWaitForAnIDIgnoresTheRestOfItsBatch(t *testing.T) {
	w := start(t, network.Options{})
	must.Get(w.SendBatch(w.ctx, w.alice, []client.Order{client.Deposit(w.bob.Address(), dollar, "small"), client.Deposit(w.bob.Address(), 30_000*dollar, "large")}))
	run := w.trestle("status", "deposits/0/1", "--wait")
	if run.Expect(0, "minted"); strings.Contains(run.Err.String(), "deposits/2/1") {
		t.Errorf("it followed the other transfer too:\n%s", run.Err.String())
	}
}

// The count is of a new process. It includes the checks of both chains' IDs, and the request that sends.
func TestAPaymentMakesAtMostSeventeenRequestsUntilItIsSent(t *testing.T) {
	w := start(t, network.Options{})
	must.Get(w.Pay(w.ctx, w.alice, client.Deposit(w.alice.Address(), 2*dollar, "funds"), client.WaitOptions{Final: true}))
	for _, command := range [][]string{{"deposit", "--ref"}, {"burn", "--ref"}, {"deposit", "--number"}, {"burn", "--number"}} {
		var asked, sentAt atomic.Int32
		file, path := w.clientFile(), filepath.Join(t.TempDir(), "client.toml")
		for side, node := range []*client.NodeConfig{&file.Ashgrove, &file.Brindle} {
			node.URLs = []string{evmtest.Balance(t, func(r evmtest.Request) string {
				if count := asked.Add(1); r.Method == "eth_sendRawTransaction" {
					sentAt.CompareAndSwap(0, count)
				}
				return w.url(protocol.Side(side))
			})}
		}
		w.must(os.WriteFile(path, must.Get(toml.Marshal(file)), 0o600))
		w.trestle(command[0], "1", command[1], "1", "--config", path).Expect(0, "sent in transaction")
		if count := sentAt.Load(); count == 0 || count > 17 {
			t.Errorf("%v was sent by request %d", command, count)
		}
	}
}

func TestASponsorSubmitsDepositsAndBurnsOfUsersWithoutCoin(t *testing.T) {
	w := start(t, network.Options{})
	for _, side := range protocol.Sides {
		w.timelocked(side, vault.PackSetTerms(bindings.Terms{Minimum: big.NewInt(1), FeesGwei: [3]uint64{10, 700, 9_000}, FeeRecipient: w.carol.Address()}))
	}
	amounts := []protocol.Amount{dollar, 2_000 * dollar, 30_000 * dollar}
	for _, amount := range amounts {
		w.issuerCalls(token.PackMint(evmtest.Key(amount).Address(), big.NewInt(int64(amount))))
	}
	for _, direction := range protocol.Directions {
		var signed []client.Authorization
		for _, amount := range amounts {
			order := client.NumberedDeposit(evmtest.Key(amount).Address(), amount, transfer.WindowSeries, 1)
			order.Direction = direction
			signed = append(signed, throughJSON(w, must.Get(w.Authorize(w.ctx, evmtest.Key(amount), order, time.Hour))))
		}
		results := w.SubmitBatch(w.ctx, w.bob, signed)
		if slices.ContainsFunc(results, func(r client.Result) bool { return r.Err != nil || r.Tx != results[0].Tx }) {
			t.Fatalf("%s gave %+v", direction, results)
		}
		must.Get(w.Wait(w.ctx, results[0].Tx, client.WaitOptions{Final: true}))
		if fees := must.Get(w.node(direction.Source()).BalanceAt(w.ctx, deployed.End(direction.Source()).Bridge, nil)); fees.Int64() != 9_710e9 {
			t.Errorf("%s paid %s wei in fees", direction, fees)
		}
	}
	for _, amount := range amounts {
		w.holds(evmtest.Key(amount), amount, 0)
	}
}
