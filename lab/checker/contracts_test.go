package checker_test

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// This file shows the checker what the real contracts log of fills and onward transfers, and then plants faults in that.

const (
	onAshgrove = iota
	onBrindle
	onCedar
)

// mined is one block of a history. Each takes a second.
type mined struct {
	name   string
	ledger int
	time   uint64
	tx     common.Hash
	logs   []*types.Log
	// isRival makes it replace the block before it.
	isRival bool
}

// history is all that three ledgers did, and what the user meant to send on Brindle's route.
type history struct {
	steps  []mined
	sent   [2][]record.Sent
	setups []checker.Setup
	expect scenario.Expect
}

// rehearsal makes a history on two routes.
type rehearsal struct {
	history
	t              *testing.T
	brindle, cedar *evmtest.Route
	ledgers        [3]*evmtest.Node
	seen           [3]int
}

var (
	began = time.Unix(1_800_000_000, 0)
	user  = common.Address{0xa1}
	offer = protocol.Offer{FeeBps: 5, FillBy: 1 << 39}
)

func holder(n byte) common.Address { return common.Address{0xb0, n} }

func newRehearsal(t *testing.T) *rehearsal {
	routes := must.Get(evmtest.NewRoutes(new(began), nil, "brindle", "cedar"))
	r := &rehearsal{t: t, brindle: routes[0], cedar: routes[1], seen: [3]int{1, 1, 1}}
	r.ledgers = [...]*evmtest.Node{r.brindle.Nodes[protocol.Ashgrove], r.brindle.Nodes[protocol.Brindle], r.cedar.Nodes[protocol.Brindle]}
	for _, route := range routes {
		setup := checker.Setup{ChainID: route.Brindle.ChainID}
		for _, side := range protocol.Sides {
			e := route.End(side)
			setup.Contracts[side] = checker.Contracts{End: e.Bridge, Inbox: e.Inbox, Custodian: e.Custodian, Token: e.Token, Forwarder: e.Forwarder}
			setup.Caps[side] = checker.Caps{Daily: 1 << 50, Burst: 1 << 50, RefillSeconds: 1}
		}
		r.setups = append(r.setups, setup)
	}
	r.mine(onCedar, "", evmtest.Tx{From: r.cedar.Admin.Address(), To: r.cedar.Brindle.Custodian, Data: bridge.Mint.PackSetRefused(holder(9), true)})
	r.note("", r.brindle.Fund(protocol.Ashgrove, user, 1_000*protocol.Unit))
	return r
}

// note takes the outcome of a step. It adds the blocks that are new, and names the last.
func (r *rehearsal) note(name string, err error) {
	r.t.Helper()
	must.NoError(r.t, err)
	for ledger, node := range r.ledgers {
		for _, b := range node.Blocks[r.seen[ledger]:] {
			s := mined{ledger: ledger, time: b.Time, tx: b.Hash}
			for _, log := range b.Logs {
				s.logs = append(s.logs, &log)
			}
			r.steps = append(r.steps, s)
		}
		r.seen[ledger] = len(node.Blocks)
	}
	r.steps[len(r.steps)-1].name = name
}

func (r *rehearsal) mine(ledger int, name string, tx evmtest.Tx) {
	r.t.Helper()
	r.note(name, r.ledgers[ledger].Mine(tx))
}

// deliver waits until a direction's entries are final, and delivers them.
func (r *rehearsal) deliver(route *evmtest.Route, direction protocol.Direction, name string) {
	r.t.Helper()
	route.Nodes[direction.Source()].Pass(2)
	r.note("", nil)
	r.note(name, route.Relay(direction))
}

// send has the user send 100 dollars to each recipient, in one transaction.
func (r *rehearsal) send(side protocol.Side, like scenario.Transfer, recipients []common.Address, tx func(...protocol.Payment) evmtest.Tx) {
	var payments []protocol.Payment
	for _, recipient := range recipients {
		payments = append(payments, protocol.Payment{Recipient: recipient, Amount: 100 * protocol.Unit})
	}
	like.At, like.From, like.Amount = time.Duration(len(r.steps))*time.Second, user, 100*scenario.Unit
	r.mine(int(side), "", tx(payments...))
	for like.Nth, like.To = range recipients {
		r.sent[side] = append(r.sent[side], record.Sent{Transfer: like, Tx: r.ledgers[side].Tip().Hash, SentAt: like.At, Attempts: 1})
	}
}

// fillAndRepay has the user fill its own fast deposit to two recipients.
func (r *rehearsal) fillAndRepay() {
	vault := r.brindle.Ashgrove.Bridge
	r.send(protocol.Ashgrove, scenario.Transfer{}, slices.Repeat([]common.Address{user}, 6), func(payments ...protocol.Payment) evmtest.Tx {
		batch := bindings.Batch{Groups: []bindings.Group{{Payments: protocol.PackPayments(payments)}}}
		return evmtest.Tx{From: user, To: vault, Data: bridge.Endpoint.PackDepositMany(0, batch)}
	})
	r.deliver(r.brindle, protocol.Deposits, "")

	fast := evmtest.FastDeposit{From: user, Ref: protocol.Series{1}.Ref(0), Offer: offer}
	r.send(protocol.Ashgrove, scenario.Transfer{IsFast: true}, []common.Address{holder(1), holder(2)}, func(payments ...protocol.Payment) evmtest.Tx {
		fast.Payments = payments
		return fast.Tx(vault)
	})
	r.mine(onBrindle, "fill", fast.Fill(user, r.brindle.Brindle.Bridge, 7))
	r.deliver(r.brindle, protocol.Deposits, "repayment")
}

// hold burns onward to Cedar, and returns the parcels that the Forwarder then holds.
func (r *rehearsal) hold(name string, recipients ...common.Address) []protocol.Parcel {
	r.send(protocol.Brindle, scenario.Transfer{IsOnward: true, OnwardTo: 1}, recipients, func(payments ...protocol.Payment) evmtest.Tx {
		return evmtest.BurnOnward(user, r.brindle.Brindle.Bridge, r.cedar.Brindle.ChainID, common.Address{}, payments...)
	})
	r.deliver(r.brindle, protocol.Payouts, name)
	return evmtest.Parcels(r.ledgers[onAshgrove].Tip())
}

// goOnward has one transfer minted on Cedar, one refunded from there, and one given back by the Forwarder.
func (r *rehearsal) goOnward() {
	r.note("forward", r.brindle.Forward(r.hold("hold", holder(3), holder(9))...))
	r.deliver(r.cedar, protocol.Deposits, "")
	r.deliver(r.cedar, protocol.Payouts, "")

	late := r.hold("", holder(4))
	r.ledgers[onAshgrove].Wait(3_601)
	r.mine(onAshgrove, "return", evmtest.Tx{From: user, To: r.brindle.Ashgrove.Forwarder, Data: bridge.PackGiveBack(late[0], common.Big1)})
}

func (h history) judge(t *testing.T) *checker.Report {
	s := scenario.Default()
	s.Ashgrove.Confirmations, s.Brindle.Confirmations, s.Expect = []uint64{2, 2, 2}, []uint64{2, 2, 2}, h.expect
	s.Destinations = []scenario.Destination{{Name: "cedar", ChainSettings: s.Brindle}}
	schedule := s.Schedule()
	for side, all := range h.sent {
		for _, sent := range all {
			schedule.Transfers[side] = append(schedule.Transfers[side], sent.Transfer)
		}
	}
	routes := checker.New(schedule, h.setups...)
	var branches [3][]common.Hash
	for i, s := range h.steps {
		branch := append([]common.Hash{{}}, branches[s.ledger]...)
		if s.isRival {
			branch = branch[:len(branch)-1]
		}
		b := checker.Block{
			Header:    &types.Header{Number: big.NewInt(int64(len(branch))), ParentHash: branch[len(branch)-1], Time: s.time, TxHash: s.tx},
			Receipts:  types.Receipts{{Status: types.ReceiptStatusSuccessful, TxHash: s.tx, Logs: s.logs, GasUsed: 7}},
			Published: began.Add(time.Duration(i+1) * time.Second),
		}
		if branches[s.ledger] = append(branch[1:], b.Header.Hash()); s.ledger != onAshgrove {
			must.NoError(t, routes[s.ledger-onBrindle].Observe(protocol.Brindle, b))
			continue
		}
		for _, route := range routes {
			must.NoError(t, route.Observe(protocol.Ashgrove, b))
		}
	}
	return routes.Report(record.Record{Start: began, Sent: h.sent}, record.Record{Start: began})
}

func (h *history) at(name string) *mined {
	return &h.steps[slices.IndexFunc(h.steps, func(s mined) bool { return s.name == name })]
}

// repeat has another transaction do the same again, at the end.
func (h *history) repeat(s mined) {
	s.tx, s.time = common.Hash{0xee}, s.time+10_000
	h.steps = append(h.steps, s)
}

func (s *mined) dropLogs(of common.Address) {
	s.logs = slices.DeleteFunc(slices.Clone(s.logs), func(log *types.Log) bool { return log.Address == of })
}

// mintedAnyway turns a repayment into mints to the lot's two recipients.
func (r *rehearsal) mintedAnyway(repayment []*types.Log) (logs []*types.Log) {
	for _, log := range repayment {
		if log.Address == r.brindle.Brindle.Token {
			for _, recipient := range []common.Address{holder(1), holder(2)} {
				topics := []common.Hash{log.Topics[0], {}, common.BytesToHash(recipient[:])}
				logs = append(logs, &types.Log{Address: log.Address, Topics: topics, Data: common.BigToHash(big.NewInt(int64(100 * scenario.Unit))).Bytes()})
			}
		} else if _, err := bridge.Minter.UnpackRepaidEvent(log); err != nil {
			logs = append(logs, log)
		}
	}
	return logs
}

func TestTheCheckerFollowsRealFillsAndOnwardTransfersAndCatchesPlantedFaults(t *testing.T) {
	t.Parallel()
	r := newRehearsal(t)
	r.fillAndRepay()
	r.goOnward()
	r.expect = scenario.Expect{Drained: new(true), FillerLoss: new(uint64(0)), FastP99: &scenario.Duration{Duration: 2 * time.Second}}

	report := r.judge(t)
	for _, v := range report.Violations {
		t.Errorf("%s on %s: %s", v.Kind, v.Route, v.Message)
	}
	if want := (checker.Filler{Paid: 199.9, Repaid: 200, MostAtRisk: 199.9, Gas: 7}); report.Fillers[user.Hex()]["brindle"] != want {
		t.Errorf("the fillers are %+v, want %+v", report.Fillers, want)
	}
	if fast, onward := report.Fast, report.Onward; fast.Count != 2 || fast.Filled != 2 || fast.P99 != 2 || onward.Count != 3 || onward.Ended != 3 {
		t.Errorf("the fast deposits are %+v, and the onward transfers %+v", fast, onward)
	}
	if cedar := report.Routes["cedar"]; report.Release.Count != 3 || cedar.Mint.Count != 1 || cedar.Refund.Count != 1 {
		t.Errorf("the legs are %d releases, %d mints and %d refunds", report.Release.Count, cedar.Mint.Count, cedar.Refund.Count)
	}

	forwarder := r.brindle.Ashgrove.Forwarder
	for name, planted := range map[string]struct {
		plant func(*history)
		want  checker.Kind
	}{
		"the Forwarder keeps no record":     {func(h *history) { h.at("hold").dropLogs(forwarder) }, checker.OnwardLost},
		"the second Vault queues nothing":   {func(h *history) { h.at("forward").dropLogs(r.cedar.Ashgrove.Bridge) }, checker.OnwardLost},
		"a transfer is given back unpaid":   {func(h *history) { h.at("return").dropLogs(r.brindle.Ashgrove.Token) }, checker.OnwardLost},
		"a transfer stays in the Forwarder": {func(h *history) { h.at("return").logs = nil }, checker.NotDrained},
		"a parcel is forwarded twice":       {func(h *history) { h.repeat(*h.at("forward")) }, checker.OnwardTwice},
		"a transfer is given back twice":    {func(h *history) { h.repeat(*h.at("return")) }, checker.OnwardTwice},
		"a second deposit is made quietly": {func(h *history) {
			again := *h.at("forward")
			again.dropLogs(forwarder)
			h.repeat(again)
		}, checker.OnwardTwice},
		"the user named another ledger":   {func(h *history) { h.sent[protocol.Brindle][0].OnwardTo = 0 }, checker.BrokenRule},
		"a fill pays nobody":              {func(h *history) { h.at("fill").dropLogs(r.brindle.Brindle.Token) }, checker.BadFill},
		"a stranger is repaid":            {func(h *history) { h.at("fill").logs = nil }, checker.BadFill},
		"a payment is filled twice":       {func(h *history) { h.repeat(*h.at("fill")) }, checker.CreditedTwice},
		"a filled payment is minted too":  {func(h *history) { h.at("repayment").logs = r.mintedAnyway(h.at("repayment").logs) }, checker.CreditedTwice},
		"the filler is never repaid":      {func(h *history) { h.at("repayment").logs, h.expect.Drained = nil, nil }, checker.Unexpected},
		"the repayment is not minted":     {func(h *history) { h.at("repayment").dropLogs(r.brindle.Brindle.Token) }, checker.Missing},
		"the user offered fillers no fee": {func(h *history) { h.sent[protocol.Ashgrove][6].IsFast = false }, checker.BrokenRule},
	} {
		h := r.history
		h.steps, h.sent = slices.Clone(h.steps), [2][]record.Sent{slices.Clone(h.sent[0]), slices.Clone(h.sent[1])}
		planted.plant(&h)
		if !slices.ContainsFunc(h.judge(t).Violations, func(v *checker.Violation) bool { return v.Kind == planted.want && v.Route == "brindle" }) {
			t.Errorf("when %s, Brindle's route has no violation %s", name, planted.want)
		}
	}

	reorged := r.history
	for i, name := range []string{"fill", "repayment", "forward", "return"} {
		at := slices.IndexFunc(reorged.steps, func(s mined) bool { return s.name == name })
		rival := reorged.steps[at]
		rival.tx, rival.isRival = common.Hash{0xee, byte(i)}, true
		reorged.steps = slices.Insert(slices.Clone(reorged.steps), at+1, rival)
	}
	reorged.expect.FastP99 = nil // The blocks that were added have delayed the rest.
	if report := reorged.judge(t); !report.OK || report.Onward.Ended != 3 || report.Fillers[user.Hex()]["brindle"].Paid != 199.9 {
		t.Errorf("steps that a reorg makes again give %v, %+v and %+v", report.Violations, report.Onward, report.Fillers)
	}

	r.at("return").logs, r.expect.Route = nil, map[string]scenario.Expect{"cedar": {}}
	if report := r.judge(t); !report.OK || report.Onward.Ended != 2 {
		t.Errorf("a transfer to a route that may wait gives %v, and %+v", report.Violations, report.Onward)
	}
}
