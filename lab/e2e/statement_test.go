package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/books"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

type checkedStatement struct {
	transfer.Statement
	Check map[string]books.Evidence
}

// tokenEvent is a Transfer event, with its block's time.
type tokenEvent struct {
	*bindings.DollarTokenTransfer
	at time.Time
}

func (w *world) tokenEvents(side protocol.Side) (events []tokenEvent) {
	node := w.node(side)
	for _, log := range w.tokenLogs(side) {
		if event, err := token.UnpackTransferEvent(&log); err == nil {
			events = append(events, tokenEvent{event, time.Unix(int64(must.Get(node.HeaderByHash(w.ctx, log.BlockHash)).Time), 0)})
		}
	}
	return events
}

// expectBookOf compares one ledger's part of a statement with its own sum of the token's events.
func (w *world) expectBookOf(s checkedStatement, side protocol.Side, events []tokenEvent) {
	w.t.Helper()
	var ofBridge, other books.Moved
	party := [...]common.Address{deployed.Ashgrove.Custodian, {}}[side]
	for _, event := range events {
		sums, amount := &other, protocol.Amount(event.Value.Uint64())
		if event.From == party || event.To == party {
			sums = &ofBridge
		}
		switch {
		case event.at.Before(s.From) || !event.at.Before(s.To):
		case event.From == s.Account:
			sums.Out += amount
		case event.To == s.Account:
			sums.In += amount
		}
	}
	book, check := s.Book(side), s.Check[side.String()]
	if book.Sent.Amount != ofBridge.Out || book.Received.Amount+book.Refunded.Amount+book.Debt.Paid != ofBridge.In || check.Other != other ||
		check.Opening+ofBridge.In+other.In != check.Closing+ofBridge.Out+other.Out ||
		(book.Outside != nil && *book.Outside != transfer.Difference(other.In-other.Out)) {
		w.t.Errorf("on %s, the events of %s sum to %+v and %+v, and its statement is\n%+v\n%+v", side, s.Account, ofBridge, other, book, check)
	}
}

// The run has a refund, a debt that is paid and one that is not, an instant payment, a plain token transfer, a reorg of each
// ledger, a crash of the API, and a deposit that stays in flight because the coordinator is down.
func TestStatementsEqualTheTokensEvents(t *testing.T) {
	w := start(t, network.Options{Shape: withAPI()})
	alice, bob, carol, refused := w.alice.Address(), w.bob.Address(), w.carol.Address(), common.Address{0xde}
	api, began := "--api="+w.net.WithRole(network.API)[0].URL(), time.Now().Add(-time.Hour)
	ashgroveID := new(big.Int).SetUint64(deployed.Ashgrove.ChainID)

	w.adminCalls(protocol.Brindle, bridge.Mint.PackSetRefused(refused, true))
	w.issuerCalls(token.PackBlacklist(carol))
	batchOf := func(to common.Address, dollars protocol.Amount) bindings.Batch {
		return bindings.Batch{Groups: []bindings.Group{{Payments: protocol.AppendPayment(nil, to, dollars*dollar)}}}
	}
	insist := func(side protocol.Side, call []byte, end transfer.Stage) { // The client would not send these.
		tx, err := w.net.SendCall(w.ctx, network.WalletKey(1), side, deployed.End(side).Bridge, call)
		w.must(err)
		w.reaches(tx, end, "")
	}
	_, err := w.SendBatch(w.ctx, w.alice, []client.Order{client.Deposit(alice, 100*dollar, "float"), client.Deposit(bob, 20*dollar, "wages")})
	w.must(err)
	w.must(w.net.Transact(w.ctx, network.WalletKey(1), protocol.Ashgrove, deployed.Ashgrove.Token, token.PackApprove(deployed.Ashgrove.Bridge, big.NewInt(int64(30*dollar)))))
	insist(protocol.Ashgrove, vault.PackDepositMany(0, batchOf(refused, 30)), transfer.Refunded)
	restart := w.net.Process("api-1").Kill()
	insist(protocol.Brindle, minter.PackBurnMany(ashgroveID, batchOf(carol, 7)), transfer.Owed)
	midway := time.Now().Add(-time.Second)
	w.must(restart())
	w.issuerCalls(token.PackUnBlacklist(carol))
	w.must(w.net.Transact(w.ctx, network.WalletKey(2), protocol.Ashgrove, deployed.Ashgrove.Bridge, vault.PackPayDebt(carol)))
	w.issuerCalls(token.PackBlacklist(carol))
	w.must(w.net.Transact(w.ctx, network.WalletKey(1), protocol.Ashgrove, deployed.Ashgrove.Token, token.PackTransfer(bob, big.NewInt(int64(dollar)))))
	w.send(w.bob, client.Deposit(bob, 3*dollar, "reorged"))
	networktest.ReorgFrom(t, w.net, protocol.Ashgrove, w.halt(protocol.Ashgrove, true))
	w.must(w.net.Transact(w.ctx, network.WalletKey(1), protocol.Brindle, deployed.Brindle.Bridge, minter.PackPayMany(batchOf(bob, 11))))
	w.send(w.bob, client.Burn(alice, 5*dollar, "change"))
	w.send(w.bob, client.Burn(alice, 4*dollar, "reorged"))
	networktest.ReorgFrom(t, w.net, protocol.Brindle, w.halt(protocol.Brindle, true))
	insist(protocol.Brindle, minter.PackBurnMany(ashgroveID, batchOf(carol, 2)), transfer.Owed)
	w.net.Process("coordinator-1").Kill()
	w.send(w.alice, client.Deposit(bob, 9*dollar, "stuck"))
	ended := time.Now().Add(time.Second)

	ask := func(account common.Address, from, to time.Time, more ...string) *networktest.Running {
		return w.trestle(append([]string{"statement", account.Hex(), api, "--from", from.Format(time.RFC3339), "--to", to.Format(time.RFC3339)}, more...)...)
	}
	statementOf := func(account common.Address, from, to time.Time) (s checkedStatement) {
		networktest.Eventually(t, func() error {
			command := ask(account, from, to, "--check", "--json")
			if err := errors.Join(command.Finish(), json.Unmarshal(command.Out.Bytes(), &s)); err != nil || !s.Final {
				return fmt.Errorf("there is no final statement: %w", err)
			}
			return nil
		})
		return s
	}
	whole := statementOf(alice, began, ended)
	events := [2][]tokenEvent{w.tokenEvents(protocol.Ashgrove), w.tokenEvents(protocol.Brindle)}
	for _, account := range []common.Address{alice, bob, carol} {
		for _, period := range [][2]time.Time{{began, midway}, {midway, ended}} {
			s := statementOf(account, period[0], period[1])
			for _, side := range protocol.Sides {
				w.expectBookOf(s, side, events[side])
			}
		}
	}
	if a, b := whole.Ashgrove, whole.Brindle; a.Delivered.Amount != 120*dollar || a.Refunded.Amount != 30*dollar || a.InFlight.Amount != 9*dollar ||
		b.Owed.Amount != 9*dollar || whole.Check["brindle"].Instant != 11*dollar {
		t.Errorf("alice's statement is %+v", whole)
	}
	if debt := statementOf(carol, began, ended).Ashgrove.Debt; debt != (transfer.Debts{Added: 9 * dollar, Paid: 7 * dollar, Closing: 2 * dollar}) {
		t.Errorf("carol's debts are %+v", debt)
	}

	t.Log(ask(alice, began, ended, "--check").Expect(0, "Instant payments", "equal the token's Transfer events"))
	t.Log(ask(carol, ended, ended.Add(time.Hour)).Expect(0, "NOT FINAL", "not checked", "What the Escrow owes it"))
	t.Log(w.trestle("transfers", api, "--stage", "owed,refunded").Expect(0, "2 listed", refused.Hex()))
	if export := w.trestle("transfers", api, "--csv", "--sender", alice.Hex(), "--direction", "deposits").Expect(0, "fee_wei"); strings.Count(export, "\n") != 5 {
		t.Errorf("alice's four deposits are exported as\n%s", export)
	}
	w.trestle("transfers", api, "--stage", "lost").Expect(64, "cannot select the stage")
	w.trestle("transfers", api, "--direction", "burns").Expect(64, "--direction", "payouts")
	w.trestle("transfers", api, "--sender", "").Expect(64, "--sender is empty")
	w.trestle("statement", alice.Hex(), api, "--day", "31/01/2027").Expect(64, "such as 2027-01-31")
}
