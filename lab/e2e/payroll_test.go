package e2e

import (
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// startWithGateway starts a network whose gateway has Carol's dollars, and forgets a payment after a minute.
func startWithGateway(t *testing.T, s *scenario.Scenario) (*world, *payments.Client) {
	s.Gateway.Database, s.Gateway.Retention.Duration = scenario.SQLite, time.Minute
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})
	funding := token.PackTransfer(scenario.Treasury, big.NewInt(int64(opening)))
	w.must(w.net.Transact(w.ctx, network.WalletKey(3), protocol.Ashgrove, deployed.Ashgrove.Token, funding))
	gateway := must.Get(payments.Open(payments.Config{URLs: w.net.GatewayURLs(), APIKey: w.net.APIKey}))
	t.Cleanup(gateway.Close)
	return w, gateway
}

// employee is one row of a payroll.
type employee int64

func (e employee) address() common.Address { return common.BigToAddress(big.NewInt(1<<40 + int64(e))) }
func (e employee) wage() protocol.Amount   { return dollar + protocol.Amount(e%1000)*dollar/100 }

func employees(first, count int) (staff []employee) {
	for i := range count {
		staff = append(staff, employee(first+i))
	}
	return staff
}

func (w *world) paidBy(payer common.Address, staff []employee) (paid []employee) {
	references := make([]client.Reference, len(staff))
	for i, e := range staff {
		references[i] = client.Text(fmt.Sprintf("José %d", e))
	}
	found, err := w.LookUp(w.t.Context(), protocol.Deposits, payer, references...)
	w.must(err)
	for i, use := range found.Uses {
		if use.State == client.Paid {
			paid = append(paid, staff[i])
		}
	}
	return paid
}

func plainPayroll(payer common.Address, staff []employee) []byte {
	text := []byte("recipient,amount,reference,payer\n")
	for _, e := range staff {
		text = fmt.Appendf(text, "%s,%s,José %d,%s\n", e.address(), e.wage(), e, payer)
	}
	return text
}

func resavedPayroll(payer common.Address, staff []employee) []byte {
	text := []byte("\ufeffWages;;\r\n;;\r\nReference;AMOUNT;Recipient;Payer\r\n")
	for _, e := range slices.Backward(staff) {
		text = fmt.Appendf(text, "Jose\u0301 %d ;%s;%s;%s\r\n", e, strings.ReplaceAll(e.wage().String(), ".", ","), e.address(), payer)
	}
	return text
}

// With TRESTLE_SCALE=full, each payroll has 10,000 rows, and the test waits for the gateway's retention.
// Package payroll tests the retention on a simulated clock.
func TestAPayrollThatIsKilledAndEditedPaysEachRowOnce(t *testing.T) {
	rows, isFull := 1_000, os.Getenv("TRESTLE_SCALE") == "full"
	if isFull {
		rows = 10_000
	}
	s := networktest.Quick()
	s.Ashgrove.GasLimit = 17_000_000 // A block holds one full batch.
	w, gateway := startWithGateway(t, s)
	keyFile := filepath.Join(t.TempDir(), "api-key")
	w.must(os.WriteFile(keyFile, []byte(w.net.APIKey+"\n"), 0o600))
	routes := [][]string{nil, {"--gateway", w.net.GatewayURLs()[0], "--api-key-file", keyFile}}
	deposited := func() int { return int(w.status(deployed.Ashgrove).Outbox[0].Count) }
	want := map[common.Address][]protocol.Amount{}

	for i, route := range routes {
		pay := func(path string, flags ...string) *networktest.Running {
			return w.trestle(slices.Concat([]string{"pay", path}, route, flags)...)
		}
		path, staff, before := filepath.Join(t.TempDir(), "wages.csv"), employees((i+1)*100_000, rows), deposited()
		payer := []common.Address{w.alice.Address(), scenario.Treasury}[i]
		w.must(os.WriteFile(path, plainPayroll(payer, staff), 0o600))
		pay(path).Expect(2, "unpaid", "The fees are", "--yes")

		killed := pay(path, "--yes")
		networktest.Eventually(t, func() error {
			if count := deposited() - before; count < rows/2 {
				return fmt.Errorf("%d rows are on the ledger", count)
			}
			return nil
		})
		w.must(killed.Process.Kill())
		t.Logf("killed with %d rows on the ledger: %v", deposited()-before, killed.Finish())

		removed := w.paidBy(payer, staff)[:10]
		edited := slices.DeleteFunc(employees(int(staff[0]), rows+25), func(e employee) bool { return slices.Contains(removed, e) })
		w.must(os.WriteFile(path, resavedPayroll(payer, edited), 0o600))
		elsewhere := filepath.Join(t.TempDir(), "copy.csv")
		w.must(os.WriteFile(elsewhere, resavedPayroll(payer, edited), 0o600))
		for _, path := range []string{path, elsewhere} {
			w.trestle(append([]string{"pay", path, "--yes"}, routes[1-i]...)...).Expect(2, "another payer", "earlier_payer")
		}
		t.Log(pay(path, "--yes").Expect(0, fmt.Sprint(len(edited), " paid")))

		if isFull && route != nil {
			networktest.Eventually(t, func() error {
				if page := must.Get(gateway.List(t.Context(), payments.Filter{})); len(page.Payments) > 0 {
					return fmt.Errorf("the gateway still has %s", page.Payments[0].ID)
				}
				return nil
			})
		}
		t.Log(pay(elsewhere).Expect(0))
		for _, e := range slices.Concat(removed, edited) {
			want[e.address()] = []protocol.Amount{e.wage()}
		}
	}

	got := map[common.Address][]protocol.Amount{}
	for _, event := range w.tokenTransfers(protocol.Brindle) {
		got[event.To] = append(got[event.To], protocol.Amount(event.Value.Uint64()))
	}
	for to, wage := range want {
		if !slices.Equal(got[to], wage) {
			t.Fatalf("%s got %v, and not %v", to, got[to], wage)
		}
	}
	if deposited() != len(want) {
		t.Errorf("%d deposits paid %d rows", deposited(), len(want))
	}
}
