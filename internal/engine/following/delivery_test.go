package following

import (
	"context"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// park delivers some payouts that the token refuses, and has the debt paid after each but the last.
func park(w *audittest.World, count int, inOneBlock bool) []protocol.Entry {
	route, consumed := audittest.Deployment.Leg(protocol.Payouts), w.Status(protocol.Ashgrove).Consumed()
	send := func(to common.Address, data []byte) {
		if w.Ashgrove.Submit(evmtest.Tx{From: audittest.Admin, To: to, Data: data}); !inOneBlock {
			w.Ashgrove.MinePending(w.Ashgrove.Tip().Time + 12)
		}
	}
	for i := range count {
		if i > 0 {
			send(route.Destination.Token, reading.Token.PackUnBlacklist(enginetest.Creditor))
			send(route.Destination.Bridge, bridge.Endpoint.PackPayDebt(enginetest.Creditor))
		}
		send(route.Destination.Token, reading.Token.PackBlacklist(enginetest.Creditor))
		send(route.Destination.Bridge, evmtest.Deliver(route, 0, consumed, audittest.Signers, enginetest.Payout))
		consumed[0] = consumed[0].Extend(enginetest.Payout)
	}
	w.Ashgrove.MinePending(w.Ashgrove.Tip().Time + 12)
	return slices.Repeat([]protocol.Entry{enginetest.Payout}, count)
}

// deliveryOf asks a new snapshot what became of an entry of lane 0.
func deliveryOf(t *testing.T, w *audittest.World, end bridge.Bridge, side protocol.Side, number uint64, entry protocol.Entry) (transfer.Transfer, error) {
	s := &Snapshot{
		Destination: viewOf(end, w.Source(side.Outbound()).Tip().Header), Inbox: w.Status(side),
		inboxLogs: map[laneEpoch]*reading.LaneLog{}, payments: map[common.Address]*debtPayments{},
	}
	return describeIn(t, s, 0, number, entry)
}

// describeIn describes an entry as if an outbox had confirmed it.
func describeIn(t *testing.T, s *Snapshot, lane int, number uint64, entry protocol.Entry) (transfer.Transfer, error) {
	r := &records{Snapshot: s, entry: bridge.Queued{Entry: entry, Lane: lane, Before: protocol.Position{Count: number - 1}}}
	sent := &gather.Sent{Entry: entry, Lane: lane, Number: number, Tx: transfer.NewTx(common.Hash{}, 1, 1, 1)}
	return gather.Describe(t.Context(), &s.way, sent, withoutRefunds{r})
}

type withoutRefunds struct{ *records }

func (withoutRefunds) Refund(context.Context) (*transfer.Transfer, error) {
	return new(transfer.Transfer), nil
}

func TestNoMissingLogChangesWhatBecameOfATransfer(t *testing.T) {
	t.Run("a block for each transaction", func(t *testing.T) { hideEachLog(t, false) })
	t.Run("one block", func(t *testing.T) { hideEachLog(t, true) })
}

func hideEachLog(t *testing.T, inOneBlock bool) {
	w := audittest.New(t, enginetest.Sender)
	expired := protocol.Entry{Kind: protocol.Deposit, Sender: enginetest.Sender, Recipient: enginetest.Sender, Amount: protocol.Unit}
	w.Must(w.Deliver(protocol.Deposits, expired))
	for side, entries := range [][]protocol.Entry{protocol.Ashgrove: park(w, 3, inOneBlock), protocol.Brindle: {expired}} {
		side := protocol.Side(side)
		node := w.Source(side.Outbound())
		for i, entry := range entries {
			node.Hide = nil
			want := must.Get(deliveryOf(t, w, w.End(side), side, uint64(i+1), entry))
			if (want.Skipped == "" && want.Debt == transfer.Fate{}) || want.Debt.Struck > 0 || (want.Stage == transfer.Released) != (i+1 < len(entries)) {
				t.Fatalf("entry %d on %s: %+v", i+1, side, want)
			}
			for _, block := range node.Blocks {
				for _, hidden := range block.Logs {
					node.Hide = func(log types.Log) bool { return log.BlockNumber == hidden.BlockNumber && log.Index == hidden.Index }
					if got, err := deliveryOf(t, w, w.End(side), side, uint64(i+1), entry); err == nil && !reflect.DeepEqual(got, want) {
						t.Errorf("without log %d of %s block %d, entry %d gave %+v", hidden.Index, side, hidden.BlockNumber, i+1, got)
					}
				}
			}
		}
	}
}

func TestADebtsStatusDoesNotGrowWithItsAge(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	entry, end := park(w, 1, false)[0], w.End(protocol.Ashgrove)
	provider := bridgetest.Hosted(end.RPC, 0, new(bridgetest.Meter))
	end.RPC = provider
	cost := func() int {
		*provider.Meter = bridgetest.Meter{}
		must.Get(deliveryOf(t, w, end, protocol.Ashgrove, 1, entry))
		return provider.Requests
	}
	young := cost()
	for range 2*reading.CommonSpan + 1 {
		w.Ashgrove.MinePending(w.Ashgrove.Tip().Time + 12)
	}
	if old := cost(); old != young {
		t.Errorf("the status took %d requests at first, and %d later", young, old)
	}
}

func TestAPayoutIsOwedUntilTheLastPartOfItsDebtIsPaid(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	large := protocol.Entry{Kind: protocol.Burn, Recipient: enginetest.Creditor, Amount: 250_000 * protocol.Unit}
	small := park(w, 1, false)[0]
	w.Ashgrove.Wait(60)
	w.Ashgrove.SetBalance(audittest.Deployment.Ashgrove.Token, audittest.Deployment.Ashgrove.Custodian, uint64(3*large.Amount))
	w.Must(w.Deliver(protocol.Payouts, large, large))
	w.LeastBurst(protocol.Payouts)
	w.Issue(reading.Token.PackUnBlacklist(enginetest.Creditor))
	for part := range 3 {
		w.Ashgrove.Pass(60)
		w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(enginetest.Creditor)))
		got := must.Get(deliveryOf(t, w, w.End(protocol.Ashgrove), protocol.Ashgrove, 1, small))
		s := must.Get(tracerOf(t, w).snapshot(t.Context(), protocol.Payouts))
		last := must.Get(describeIn(t, s, 2, 2, large))
		if got.Debt.Paid != small.Amount || last.Debt.Owed != min(balanceOf(t, w).Owed, large.Amount) || (last.Debt.Owed == 0) != (part == 2) {
			t.Fatalf("after part %d of 3: %+v and %+v", part+1, got, last)
		}
	}
}

// Bug recovery-23.
func TestABlockFullOfOneCreditorsPaymentsDoesNotHideAStatus(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	entries, end := park(w, 2*protocol.ChunkSize, true), w.End(protocol.Ashgrove)
	end.RPC = mostPayments{end.RPC}
	if got := must.Get(deliveryOf(t, w, end, protocol.Ashgrove, 1, entries[0])); got.Stage != transfer.Released {
		t.Errorf("the first payout was paid, and is %+v", got)
	}
}

// mostPayments is a node that puts at most a chunk of DebtPaid logs in a reply.
type mostPayments struct{ ethrpc.Client }

func (m mostPayments) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	logs, err := m.Client.Logs(ctx, query)
	if len(logs) > protocol.ChunkSize && query.Topics[0][0] == bridge.DebtPaidTopic {
		return nil, bridgetest.Refusal("the response is too large")
	}
	return logs, err
}
