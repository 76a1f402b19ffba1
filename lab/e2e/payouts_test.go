package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

const payoutCount = 5

// TestPayoutServicePaysEachReferenceOnce gives the example service four lives in each direction:
//
//  1. It is killed with its transactions in the pool.
//  2. It finds nothing paid, sends them all again, and is killed too.
//  3. It follows those that won, until a reorg drops them for good. It must notice, and finish.
//  4. Its record of what it has settled is lost.
//
// The tokens' own events then have to show each order once at each end.
func TestPayoutServicePaysEachReferenceOnce(t *testing.T) {
	s := networktest.Quick()
	deep := []uint64{8, 8, 8} // so that the reorg comes before finality
	s.Ashgrove.Confirmations, s.Brindle.Confirmations = deep, deep
	w := start(t, network.Options{Scenario: s, Shape: withPatientAPI()})
	self, customer := w.alice.Address(), w.bob.Address()

	deposits := w.newPayoutService(protocol.Deposits, self, 100)
	deposits.crashAndRecover()
	burns := w.newPayoutService(protocol.Payouts, customer, 10)
	burns.crashAndRecover()

	deposits.expectOnce(protocol.Ashgrove, self, deployed.Ashgrove.Custodian)
	deposits.expectOnce(protocol.Brindle, common.Address{}, self)
	burns.expectOnce(protocol.Brindle, self, common.Address{})
	burns.expectOnce(protocol.Ashgrove, deployed.Ashgrove.Custodian, customer)
}

// Each ledger has references of its own, so a reference that is settled as a deposit says nothing about a burn.
func TestPayoutServiceSkipsOnlyTheOrdersThatItPaid(t *testing.T) {
	w := start(t, network.Options{Shape: withAPI()})
	deposits := w.newPayoutService(protocol.Deposits, w.alice.Address(), 100)
	deposits.finish(deposits.start())

	burns := w.newPayoutService(protocol.Payouts, w.bob.Address(), 10)
	burns.settled = deposits.settled // as it is by default
	w.must(burns.run())
	burns.expectOnce(protocol.Ashgrove, deployed.Ashgrove.Custodian, w.bob.Address())

	altered := w.newPayoutService(protocol.Deposits, w.bob.Address(), 100)
	altered.settled = deposits.settled
	if altered.run() == nil {
		t.Error("the service exits 0 for orders whose references have paid somebody else")
	}
}

// payoutService is the example, with a file of orders whose amounts all differ.
type payoutService struct {
	*world
	source           protocol.Side
	orders           []client.Order
	payouts, settled string
}

func (w *world) newPayoutService(direction protocol.Direction, to common.Address, least protocol.Amount) *payoutService {
	dir := w.t.TempDir()
	s := &payoutService{world: w, source: direction.Source(), payouts: filepath.Join(dir, "payouts.json"), settled: filepath.Join(dir, "settled")}
	for i := range protocol.Amount(payoutCount) {
		reference := fmt.Sprintf("invoice %d", uint64(i))
		s.orders = append(s.orders, client.Order{Direction: direction, To: to, Amount: (least + i) * protocol.Unit, Reference: reference})
	}
	text, err := json.Marshal(map[string]any{
		"deployment": deployed, "api": network.URLs(w.net.WithRole(network.API)), "orders": s.orders,
		"ashgrove": w.url(protocol.Ashgrove), "brindle": w.url(protocol.Brindle),
	})
	s.must(err)
	s.must(os.WriteFile(s.payouts, text, 0o600))
	return s
}

func (s *payoutService) crashAndRecover() {
	t := s.t
	before := s.halt(s.source, true)
	for life := 1; life <= 2; life++ {
		process, _ := s.start()
		networktest.AwaitPooled(t, s.net, s.source, life*payoutCount)
		s.must(process.Process.Kill())
		_ = process.Wait() // It says only that it was killed.
	}
	s.halt(s.source, false)
	s.awaitEmptyPool(s.source)
	s.halt(s.source, true)

	process, lines := s.start()
	for confirming := map[string]bool{}; len(confirming) < payoutCount; {
		if !lines.Scan() {
			t.Fatalf("the service stopped, having seen %v confirming", confirming)
		}
		t.Log(lines.Text())
		if reference, _, found := strings.Cut(lines.Text(), ": confirming:"); found {
			confirming[reference] = true
		}
	}
	networktest.ReorgFrom(t, s.net, s.source, before+1)
	s.finish(process, lines)

	s.must(os.Remove(s.settled))
	s.finish(s.start())
	s.awaitEmptyPool(s.source)
}

func (s *payoutService) start() (*exec.Cmd, *bufio.Scanner) {
	process := networktest.TypeScript(s.t, "sdk/examples/payout-service.ts", s.payouts, s.settled)
	process.Env = append(process.Env, "TRESTLE_KEY="+s.hexKey(network.WalletKey(1)))
	output, err := process.StdoutPipe()
	s.must(err)
	s.must(process.Start())
	return process, bufio.NewScanner(output)
}

func (s *payoutService) run() error {
	process, lines := s.start()
	for lines.Scan() {
		s.t.Log(lines.Text())
	}
	return process.Wait()
}

func (s *payoutService) finish(process *exec.Cmd, lines *bufio.Scanner) {
	for lines.Scan() {
		s.t.Log(lines.Text())
	}
	s.must(process.Wait())
	settled, err := os.ReadFile(s.settled)
	if err != nil || strings.Count(string(settled), "\n") != payoutCount {
		s.t.Fatalf("the service's record is incomplete: %v\n%s", err, settled)
	}
}

// expectOnce compares the orders with all that a ledger's token has ever moved from one account to another.
func (s *payoutService) expectOnce(chain protocol.Side, from, to common.Address) {
	got, want := map[protocol.Amount]int{}, map[protocol.Amount]int{}
	for _, event := range s.tokenTransfers(chain) {
		if event.From == from && event.To == to {
			got[protocol.Amount(event.Value.Uint64())]++
		}
	}
	for _, order := range s.orders {
		want[order.Amount] = 1
	}
	if !maps.Equal(got, want) {
		s.t.Errorf("from %s to %s, %s moved each amount this often: %v; want %v", from, to, chain, got, want)
	}
}
