package api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// depositMany sends deposits of 1, 2 and more dollars in one transaction.
func (r *replica) depositMany(count int, firstRef common.Hash) {
	group := bindings.Group{FirstRef: firstRef}
	for i := range count {
		group.Payments = protocol.AppendPayment(group.Payments, bob, protocol.Amount(i+1)*protocol.Unit)
	}
	call := bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{group}})
	r.Must(r.Ashgrove.Mine(evmtest.Tx{From: alice, To: audittest.Deployment.Ashgrove.Bridge, Data: call}))
}

// The sender is restarted in the middle of the block.
func TestALargeBlockReachesAReceiverThatLimitsBodies(t *testing.T) {
	for name, c := range map[string]struct{ setting, limit int }{
		"Express's limit": {0, 100 << 10}, "a lower limit": {4000, 4000}, "one that no event fits": {1, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			const count = 200
			r, to := startReplica(t), newReceiver(t)
			to.hook.MaxBodyBytes, to.maxBytes = c.setting, int64(c.limit)
			r.depositMany(count, r.numbered("payroll", 1))
			r.Ashgrove.Pass(1)
			r.Relay()
			r.Brindle.Pass(listEvery + 4)
			r.index()
			first := r.call(to)
			var err error
			first.told, _, err = first.step(t.Context(), first.told)
			r.Must(err)
			first.save()
			r = r.restart()
			r.index()
			r.call(to).tell()

			var want []string
			for i := range count {
				want = append(want, fmt.Sprint("sent ", i+1), fmt.Sprint("delivered ", i+1), fmt.Sprint("final ", i+1))
			}
			to.expect(want...)
			if repeats := slices.DeleteFunc(slices.Clone(to.log), func(line string) bool { return line != "sent 1" }); len(repeats) != 1 {
				t.Errorf("the first event came %d times", len(repeats))
			}
		})
	}
}

// A receiver that was down for long is due the hashes of thousands of blocks, of both ledgers.
func TestListsOfBlocksStayWithinTheLimitOnBodies(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	to.hook.Address, to.maxBytes = &carol, defaultMaxBodyBytes
	for range index.MaxHashes + 10 {
		r.deposit(alice, bob, 1)
		r.Send(protocol.Payouts, alice, bob, protocol.Unit)
	}
	r.index()
	c := r.call(to).tell()
	c.goOn()
	for side, ledger := range r.ledgers {
		if c.told.unconfirmed[side] < index.MaxHashes {
			t.Errorf("%s is listed twice only up to block %d", ledger.name, c.told.unconfirmed[side])
		}
	}
}

// The text is as the first release stored it.
func TestAStoredPositionOfAWebhookIsKept(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	r.deposit(alice, bob, 1)
	point := func(block *evmtest.Block) string {
		return fmt.Sprintf("%[1]d.10.0.%[1]d.%[1]d.%[1]d.0.0.0.%[2]x", block.Number, block.Hash[:])
	}
	r.index()
	r.Must(r.store.SaveSetting(t.Context(), "webhook payouts", point(r.Ashgrove.Tip())+"-"+point(r.Brindle.Tip())+" 1 1 1 1"))
	r.deposit(alice, bob, 2)
	r = r.restart()
	r.index()
	r.call(to).tell()
	to.expect("sent 2")
}

// The receiver has a backlog, so every request is full.
func TestFullRequestsDoNotKeepTheListsOfBlocksBack(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	to.hook.MaxBodyBytes = 4000
	for range 5 * listEvery {
		r.depositMany(4, common.Hash{})
	}
	r.index()
	c, tip := r.call(to), r.Ashgrove.Tip().Number
	for c.told.cursor[protocol.Ashgrove].Block < tip-1 {
		var err error
		c.told, _, err = c.step(t.Context(), c.told)
		r.Must(err)
		if final, unlisted := c.told.cursor[protocol.Ashgrove].FirstOpen(), c.told.unlisted[protocol.Ashgrove]; final > unlisted+2*listEvery {
			t.Fatalf("the receiver has the final events up to block %d, and the hashes up to block %d", final, unlisted)
		}
	}
}
