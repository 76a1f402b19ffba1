package test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"trestle.example/trestle/client"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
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
	t.Parallel()
	s := networktest.Quick()
	deep := []uint64{8, 8, 8} // so that the reorg comes before finality
	s.Ashgrove.Confirmations, s.Brindle.Confirmations = deep, deep
	n := networktest.Start(t, network.Options{Scenario: s, Shape: withAPI()})
	self, customer := n.Accounts[network.WalletKey(1)], n.Accounts[network.WalletKey(2)]
	vault := genesis.Deployment.Ashgrove.Bridge

	deposits := newService(t, n, scenario.Ashgrove, protocol.Deposits, self, 100)
	deposits.suffer()
	burns := newService(t, n, scenario.Brindle, protocol.Payouts, customer, 10)
	burns.suffer()

	deposits.expectOnce(scenario.Ashgrove, self, vault)
	deposits.expectOnce(scenario.Brindle, common.Address{}, self)
	burns.expectOnce(scenario.Brindle, self, common.Address{})
	burns.expectOnce(scenario.Ashgrove, vault, customer)
}

// service is the example, with a file of orders whose amounts all differ.
type service struct {
	t                *testing.T
	net              *network.Network
	source           scenario.Chain
	orders           []client.Order
	payouts, settled string
}

func newService(
	t *testing.T, n *network.Network, source scenario.Chain, direction protocol.Direction, to common.Address, least protocol.Amount,
) *service {
	dir := t.TempDir()
	s := &service{t: t, net: n, source: source, payouts: filepath.Join(dir, "payouts.json"), settled: filepath.Join(dir, "settled")}
	for i := range protocol.Amount(payoutCount) {
		reference := fmt.Sprintf("invoice %d", uint64(i))
		s.orders = append(s.orders, client.Order{Direction: direction, To: to, Amount: (least + i) * protocol.Unit, Reference: reference})
	}
	text, err := json.Marshal(map[string]any{
		"deployment": genesis.Deployment, "api": network.URLs(n.WithRole(network.API)), "orders": s.orders,
		"ashgrove": n.Validators(scenario.Ashgrove)[0].URL(), "brindle": n.Validators(scenario.Brindle)[0].URL(),
	})
	must(t, err)
	must(t, os.WriteFile(s.payouts, text, 0o600))
	return s
}

func (s *service) suffer() {
	t := s.t
	before := s.halt(true)
	for life := 1; life <= 2; life++ {
		process, _ := s.start()
		networktest.AwaitPooled(t, s.net, s.source, life*payoutCount)
		must(t, process.Process.Kill())
		_ = process.Wait() // It says only that it was killed.
	}
	s.halt(false)
	s.awaitEmptyPool()
	s.halt(true)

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

	must(t, os.Remove(s.settled))
	s.finish(s.start())
	s.awaitEmptyPool()
}

func (s *service) halt(halted bool) (head uint64) {
	status, err := s.net.Ledger(s.source).Halt(s.t.Context(), halted)
	must(s.t, err)
	return status.Head.Number
}

func (s *service) awaitEmptyPool() {
	networktest.Eventually(s.t, func() error {
		status, err := s.net.Ledger(s.source)[0].Status(s.t.Context())
		if err == nil && status.Pooled > 0 {
			err = fmt.Errorf("%d transactions are still in the pool", status.Pooled)
		}
		return err
	})
}

func (s *service) start() (*exec.Cmd, *bufio.Scanner) {
	key, err := s.net.Key(network.WalletKey(1))
	must(s.t, err)
	process := networktest.TypeScript(s.t, "sdk/examples/payout-service.ts", s.payouts, s.settled)
	process.Env = append(process.Env, "TRESTLE_KEY="+hexutil.Encode(crypto.FromECDSA(key)))
	output, err := process.StdoutPipe()
	must(s.t, err)
	must(s.t, process.Start())
	return process, bufio.NewScanner(output)
}

func (s *service) finish(process *exec.Cmd, lines *bufio.Scanner) {
	for lines.Scan() {
		s.t.Log(lines.Text())
	}
	must(s.t, process.Wait())
	settled, err := os.ReadFile(s.settled)
	if err != nil || strings.Count(string(settled), "\n") != payoutCount {
		s.t.Fatalf("the service's record is incomplete: %v\n%s", err, settled)
	}
}

// expectOnce compares the orders with all that a ledger's token has ever moved from one account to another.
func (s *service) expectOnce(chain scenario.Chain, from, to common.Address) {
	node, err := ethclient.DialContext(s.t.Context(), s.net.Validators(chain)[0].URL())
	must(s.t, err)
	defer node.Close()
	tokens := [2]common.Address{scenario.Ashgrove: genesis.Deployment.Ashgrove.Token, scenario.Brindle: genesis.Deployment.Brindle.Token}
	transfer := crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))
	logs, err := node.FilterLogs(s.t.Context(), ethereum.FilterQuery{
		Addresses: []common.Address{tokens[chain]},
		Topics:    [][]common.Hash{{transfer}, {common.BytesToHash(from[:])}, {common.BytesToHash(to[:])}},
	})
	must(s.t, err)

	got, want := map[protocol.Amount]int{}, map[protocol.Amount]int{}
	for _, log := range logs {
		got[protocol.Amount(new(big.Int).SetBytes(log.Data).Uint64())]++
	}
	for _, order := range s.orders {
		want[order.Amount] = 1
	}
	if !maps.Equal(got, want) {
		s.t.Errorf("from %s to %s, %s moved each amount this often: %v; want %v", from, to, chain, got, want)
	}
}
