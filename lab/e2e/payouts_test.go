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

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

const payoutCount = 5

// TestPayoutServicePaysEachReferenceOnce gives the example service four lives in each direction:
//
//  1. It is killed once the gateway has its payouts, which are in no block.
//  2. It asks for them all again, and is killed too.
//  3. It waits for them, while a reorg drops their transactions.
//  4. It runs again after all have been paid.
//
// Both directions use the same references. The tokens' own events then have to show each payout once at each end.
func TestPayoutServicePaysEachReferenceOnce(t *testing.T) {
	s := networktest.Quick()
	deep := []uint64{8, 8, 8} // so that the reorg comes before finality
	s.Ashgrove.Confirmations, s.Brindle.Confirmations = deep, deep
	w, gateway := startWithGateway(t, s)
	self, customer := scenario.Treasury, w.bob.Address()

	deposits := w.newPayoutService(protocol.Deposits, self, 100)
	deposits.crashAndRecover(gateway)
	burns := w.newPayoutService(protocol.Payouts, customer, 10)
	burns.crashAndRecover(gateway)
	w.newPayoutService(protocol.Deposits, customer, 100).start().Expect(1) // Its references have paid somebody else.

	deposits.expectOnce(protocol.Ashgrove, self, deployed.Ashgrove.Custodian)
	deposits.expectOnce(protocol.Brindle, common.Address{}, self)
	burns.expectOnce(protocol.Brindle, self, common.Address{})
	burns.expectOnce(protocol.Ashgrove, deployed.Ashgrove.Custodian, customer)
	w.trestle("references", "burn", self.Hex(), "--ref", "invoice 0").Expect(0, "has already paid 10") // That outlasts the gateway's retention.
}

// payoutService is the example, with a file of payouts whose amounts all differ.
type payoutService struct {
	*world
	direction protocol.Direction
	orders    []payments.Request
	file      string
}

func (w *world) newPayoutService(direction protocol.Direction, to common.Address, least protocol.Amount) *payoutService {
	s := &payoutService{world: w, direction: direction, file: filepath.Join(w.t.TempDir(), "payouts.json")}
	for i := range protocol.Amount(payoutCount) {
		reference := fmt.Sprintf("invoice %d", uint64(i))
		s.orders = append(s.orders, payments.Request{Direction: direction, Recipient: to, Amount: (least + i) * protocol.Unit, Reference: reference})
	}
	s.must(os.WriteFile(s.file, must.Get(json.Marshal(s.orders)), 0o600))
	return s
}

func (s *payoutService) crashAndRecover(gateway *payments.Client) {
	t, source := s.t, s.direction.Source()
	before := s.halt(source, true)
	for range 2 {
		process := s.command()
		output := bufio.NewReader(must.Get(process.StdoutPipe()))
		s.must(process.Start())
		if line := must.Get(output.ReadString('\n')); !strings.Contains(line, "has 5 of 5") {
			t.Fatalf("the service says %q", line)
		}
		s.must(process.Process.Kill())
		_ = process.Wait() // It says only that it was killed.
	}

	third := s.start()
	s.halt(source, false)
	networktest.Eventually(t, func() error {
		if sent := must.Get(gateway.List(s.ctx, payments.Filter{Direction: s.direction, Status: payments.Sent})).Payments; len(sent) < payoutCount {
			return fmt.Errorf("%d payouts are in a block", len(sent))
		}
		return nil
	})
	s.halt(source, true)
	networktest.ReorgFrom(t, s.net, source, before+1)
	s.finish(third)
	s.finish(s.start())
	s.awaitEmptyPool(source)
}

func (s *payoutService) command() *exec.Cmd {
	process := networktest.TypeScript(s.t, "sdk/examples/payout-service.ts", s.file, s.net.GatewayURLs()[0])
	process.Env = append(process.Env, "TRESTLE_API_KEY="+s.net.APIKey)
	return process
}

func (s *payoutService) start() *networktest.Running { return networktest.Begin(s.t, s.command()) }

func (s *payoutService) finish(service *networktest.Running) {
	if output := service.Expect(0); strings.Count(output, ": succeeded: 0x") != payoutCount {
		s.t.Fatalf("the service's report is incomplete:\n%s", output)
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
	isSource := chain == s.direction.Source() // There, one event has the sum of a batch.
	if isSource && sumOf(got) != sumOf(want) || !isSource && !maps.Equal(got, want) {
		s.t.Errorf("from %s to %s, %s moved each amount this often: %v; want %v", from, to, chain, got, want)
	}
}

func sumOf(counts map[protocol.Amount]int) (sum protocol.Amount) {
	for amount, count := range counts {
		sum += amount * protocol.Amount(count)
	}
	return sum
}
