package coordinator

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestADepositThatWillBeRefundedNeedsNoAllowance(t *testing.T) {
	w := newFiatInbox(t)
	w.fiat.Allow(200_000 * protocol.Unit)
	w.fiat.AsIssuer("blacklist", payee(0))
	w.fiat.Send(protocol.Deposits, fiatPayer, payee(0), 250_000*protocol.Unit)
	w.fiat.Send(protocol.Deposits, fiatPayer, payee(1), 30_000*protocol.Unit)
	w.observe(w, w.fiat.Ashgrove)
	w.drain()
	if refunds := w.fiat.Waiting(protocol.Payouts); len(refunds) != 1 {
		t.Errorf("the refunds are %v", refunds)
	}
}

// A thief delivers true burns behind one of its own, which spends most of the daily cap, and the repair voids them.
// The inbox must then take every batch, and refuse the entry at which the relayer stops.
func TestTheForecastAgreesWithTheInboxAfterARepair(t *testing.T) {
	for seed := range uint64(map[bool]int{false: 6, true: 200}[isFullScale]) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, user := rand.New(rand.NewPCG(seed, 0)), common.Address{1}
			world := audittest.New(t, user)
			burn := func(count int) {
				for i := range count {
					amount := []protocol.Amount{900, medium, 26_000, 26_000, large, 225_000, 225_000}[random.IntN(7)]
					world.Send(protocol.Payouts, user, payee(i), amount*protocol.Unit+protocol.Amount(random.IntN(1e6)))
				}
			}
			burn(4 + random.IntN(8))
			stolen := append([]protocol.Entry{{Kind: protocol.Burn, Recipient: user, Amount: 30_000 * protocol.Unit}}, world.Waiting(protocol.Payouts)...)
			caps := world.Status(protocol.Ashgrove).Allowance.Limits
			caps.Daily = uint64(300_000 * protocol.Unit)
			for _, entry := range stolen {
				caps.Daily += uint64(entry.Amount)
			}
			world.Must(world.Deliver(protocol.Payouts, stolen...))
			world.Must(world.Govern(protocol.Payouts, bridge.Inbox.PackLowerCaps(caps)))
			world.Repair()
			world.Resume()
			burn(8)

			f := newFeeds(world.Deployment.Leg(protocol.Payouts), uint64(world.Status(protocol.Ashgrove).CheckpointSize))
			w := newRealInbox(t, f, world.Ashgrove, world.Brindle, world.Ashgrove, DefaultConfig().Ashgrove)
			w.observe(t, world.Brindle)
			for world.Ashgrove.Pass(1); w.deliver(); world.Ashgrove.Pass(1) {
			}
			for lane, window := range w.relayer.source.windows {
				if len(window.entries) > 0 && world.Deliver(protocol.Payouts, window.entries[0].Entry) == nil {
					t.Fatalf("lane %d stopped at %d, and the inbox took the next entry", lane, window.cursor.Count)
				}
			}
		})
	}
}
