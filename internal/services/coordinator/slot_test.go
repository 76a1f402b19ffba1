package coordinator

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

func TestTheRestOfAForfeitedTurnIsUsedAtOnce(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.destination.Holder, w.destination.Turn = common.Address{1}, 100
	w.mineSigned(1, small)
	for range turnGrace - 1 {
		w.expect()
		w.destination.Mine()
	}
	w.expect()
	w.destination.Holder = common.Address{}
	w.destination.Mine()
	w.expect("0: [1 0 0]")
}

func TestATurnDoesNotOpenWithACopyOfTheLastHoldersBatch(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.relayer.contest.until = contestFor
	w.destination.Holder, w.destination.Turn = common.Address{1}, w.destination.Mine().Number+2
	w.mineSigned(3, smalls(4)...)
	w.expect()

	var reads []func()
	w.relayer.options.Background = func(read func()) { reads = append(reads, read) }
	w.destination.Consume(w.source.Outbox(2))
	w.destination.Holder = w.relayer.sender.Address()
	w.destination.Mine()
	w.expect()
	reads[0]()
	w.expect("0: [4 0 0]")
}

func TestALeaderThatStartsLeavesTheMinterToARivalAtWork(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mine(3, smalls(4)...)
	w.destination.Consume(w.source.Outbox(2))
	w.destination.Mine()
	w.sign(0, 1, 2)
	w.expect()
	w.destination.Idle(3)
	w.expect("0: [4 0 0]")
}

// The second deposit is signed while the rival's short batch is on its way, so the Slot makes the rival wait five blocks.
func TestAStandbyLeavesItsRivalTheWorkThatJustMissedAShortDelivery(t *testing.T) {
	w := newWorld(t, protocol.Deposits, true)
	w.size, w.destination.Status.CheckpointSize = 8, 8
	w.destination.Idle(listedRest)
	w.mineSigned(1, small)
	w.mineSigned(1, small)
	w.expect()
	w.destination.Consume(w.source.Outbox(1))
	w.destination.Status.Cursors[0].BlockNumber = w.relayer.head.Number + 1
	for range listedRest + 1 {
		w.destination.Mine()
		w.expect()
	}
	w.destination.Mine()
	w.expect("0: [1 0 0]")
}
