package api

import (
	"net/http"
	"testing"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Bug outside-21. A reorg renumbers a deposit, and it is minted. The replica follows Brindle, but has only the lost branch of Ashgrove.
func TestAMintedDepositIsNotCalledConfirmingFromALostBranch(t *testing.T) {
	for name, c := range map[string]struct {
		dollars []protocol.Amount // the new branch's deposits
		id      string
	}{
		"swapped":                  {[]protocol.Amount{7, 5}, "deposits/0/1"},
		"its number is not taken":  {[]protocol.Amount{7}, "deposits/0/1"},
		"beyond the indexed count": {[]protocol.Amount{5, 6, 7}, "deposits/0/3"},
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			fork := r.Ashgrove.Tip().Number
			r.deposit(alice, bob, 5)
			tx := r.deposit(alice, bob, 7)
			r.index()
			r.Ashgrove.Rewind(fork)
			r.Ashgrove.Pass(1)
			for _, dollars := range c.dollars {
				r.deposit(alice, bob, dollars)
			}
			r.Ashgrove.Pass(4)
			r.relayUnseen()
			for _, path := range []string{"/v1/transfers/deposits/0/2", "/v1/transactions/" + tx, "/v1/transfers"} {
				r.refuses(path, http.StatusServiceUnavailable, "")
			}
			r.index()
			if got := fetch[OneTransfer](r, "/v1/transfers/"+c.id).Transfer; got.Amount != 7*protocol.Unit || got.Stage != transfer.Minted {
				t.Fatalf("%+v", got)
			}
		})
	}
}

// relayUnseen delivers the deposits, and lets the replica follow only Brindle.
func (r *replica) relayUnseen() {
	r.Relay()
	r.nodes[protocol.Brindle].announce()
	r.Must(r.ledgers[protocol.Brindle].follow(r.t.Context()))
}

// The replica has seen a reorg remove a deposit, and not the block that took it again.
func TestAMintedDepositIsNotCalledReorged(t *testing.T) {
	r := startReplica(t)
	fork := r.Ashgrove.Tip().Number
	tx := r.deposit(alice, bob, 7)
	r.index()
	r.Ashgrove.Rewind(fork)
	r.Ashgrove.Pass(2)
	r.index()
	if got := fetch[TransferPage](r, "/v1/transfers").Transfers[0]; got.Stage != transfer.Reorged {
		t.Fatalf("%+v", got)
	}
	r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(4)
	r.relayUnseen()
	r.refuses("/v1/transactions/"+tx, http.StatusServiceUnavailable, "")
	r.refuses("/v1/transfers", http.StatusServiceUnavailable, "")
}

func TestAForgeryHidesNewDepositsOnlyUntilTheSourceIsPastIt(t *testing.T) {
	r := startReplica(t)
	r.Must(r.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: bob, Recipient: carol, Amount: protocol.Unit, Detail: 1 << 39}))
	r.deposit(alice, bob, 5)
	r.index()
	r.refuses("/v1/transfers/deposits/0/1", http.StatusServiceUnavailable, "that it has not seen")
	for r.Ashgrove.Tip().Time <= r.Brindle.Tip().Time+maxSkew {
		r.Ashgrove.Pass(1)
	}
	r.deposit(alice, bob, 7)
	r.clock.Store(int64(r.Ashgrove.Tip().Time))
	r.index()
	if got := fetch[OneTransfer](r, "/v1/transfers/deposits/0/2").Transfer; got.Stage != transfer.Confirming {
		t.Fatalf("%+v", got)
	}
}

// Bug api-96. As in outside-21, but the deposit had all of its confirmations on the lost branch.
func TestAMintedDepositIsNotShownWaitingAfterADeepReorg(t *testing.T) {
	r := startReplica(t)
	fork := r.Ashgrove.Tip().Number
	r.deposit(alice, bob, 5)
	tx := r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(2)
	r.index()
	r.Ashgrove.Rewind(fork)
	r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(6)
	r.relayUnseen()

	for _, path := range []string{"/v1/transfers/deposits/0/2", "/v1/transactions/" + tx, "/v1/transfers"} {
		r.refuses(path, http.StatusServiceUnavailable, "that it has not seen")
	}
	r.index()
	if got := fetch[OneTransfer](r, "/v1/transfers/deposits/0/1").Transfer; got.Amount != 7*protocol.Unit || got.Stage != transfer.Minted {
		t.Fatalf("%+v", got)
	}
}

func TestAForgeryHidesAConfirmedDepositOnlyForABlockOrWhileTheSourceIsBehind(t *testing.T) {
	const path = "/v1/transfers/deposits/0/1"
	r := startReplica(t)
	r.deposit(alice, bob, 5)
	r.Ashgrove.Pass(2)
	r.Must(r.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: bob, Recipient: carol, Amount: protocol.Unit, Detail: 1 << 39}))
	r.index()
	r.refuses(path, http.StatusServiceUnavailable, "that it has not seen")
	r.Ashgrove.Pass(1)
	r.index()
	if got := fetch[OneTransfer](r, path).Transfer; got.Reason != transfer.ForRepair {
		t.Fatalf("%+v", got)
	}
	r.Ashgrove.Pass(1)
	r.announce()
	r.clock.Add(3)
	r.refuses(path, http.StatusServiceUnavailable, "is behind")
}
