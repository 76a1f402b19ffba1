package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// startWitnessed gives a replica five feeds, of the keys 1 to 4 and 0. The function has it read one page from each of the first few, about Ashgrove.
func startWitnessed(t *testing.T, adjust ...func(*Config)) (*replica, func(...protocol.Page)) {
	var served atomic.Pointer[protocol.Page]
	feed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(served.Load()) }))
	t.Cleanup(feed.Close)
	listAll := func(c *Config) { c.Signers = []string{feed.URL, feed.URL, feed.URL, feed.URL, feed.URL} }
	r := startReplica(t, append([]func(*Config){listAll}, adjust...)...)
	return r, func(pages ...protocol.Page) {
		for i := range pages {
			pages[i].Signer = evmtest.Key((i + 1) % 5).Address()
			served.Store(&pages[i])
			r.pollFeed(t.Context(), protocol.Deposits, i)
		}
	}
}

func pageAt(head ethrpc.Header) protocol.Page {
	return protocol.Page{State: protocol.Signing, Height: head.Number, Head: head.Number, HeadHash: head.Hash}
}

func haltedAt(head ethrpc.Header) protocol.Page {
	return protocol.Page{State: protocol.Halted, Head: head.Number, HeadHash: head.Hash}
}

// Bug api-100. As in api-96, but the lost branch has a block that is stamped after the delivery.
func TestALateBlockOfALostBranchDoesNotShowAMintedDepositWaiting(t *testing.T) {
	r, hear := startWitnessed(t)
	fork := pageAt(r.Ashgrove.Tip().Header)
	r.deposit(alice, bob, 5)
	tx := r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(1)
	r.Ashgrove.MinePending(r.Ashgrove.Tip().Time + 12) // A slot later, which is after all that follows.
	r.index()
	lost := pageAt(r.Ashgrove.Tip().Header)
	hear(lost, lost, lost, lost, lost)
	r.Ashgrove.Rewind(fork.Head)
	r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(2)
	rival := pageAt(r.Ashgrove.Tip().Header)
	r.Ashgrove.Pass(4)
	r.relayUnseen()

	won, halted := pageAt(r.Ashgrove.Tip().Header), protocol.Page{State: protocol.Halted}
	for _, pages := range [][]protocol.Page{
		nil, // They have not been heard since.
		{won, won, won, won, won},
		{won, won, won, lost, lost},
		{won, won, won, halted, halted},
		{fork, rival, won, lost, lost},
		{won, won, lost, halted, halted}, // One lies, which was api-115.
	} {
		hear(pages...)
		r.refuses("/v1/transactions/"+tx, http.StatusServiceUnavailable, "that it has not seen")
	}
	r.index()
	if got := fetch[OneTransfer](r, "/v1/transfers/deposits/0/1").Transfer; got.Amount != 7*protocol.Unit || got.Stage != transfer.Minted {
		t.Fatalf("%+v", got)
	}
}

// Bugs api-115 and api-116. The same reorg, and the last signer is the one honest one that signed the new branch.
func TestOneSignerKeepsALostBranchInDoubt(t *testing.T) {
	for _, name := range []string{"on the new branch", "not heard", "halted by a second reorg", "halted and restarted"} {
		t.Run(name, func(t *testing.T) {
			r, hear := startWitnessed(t)
			fork := r.Ashgrove.Tip().Number
			r.deposit(alice, bob, 5)
			tx := r.deposit(alice, bob, 7)
			r.Ashgrove.Pass(1)
			r.Ashgrove.MinePending(r.Ashgrove.Tip().Time + 12)
			r.index()
			lost := pageAt(r.Ashgrove.Tip().Header)
			hear(lost, lost, lost, lost, lost)
			r.Ashgrove.Rewind(fork)
			r.deposit(alice, bob, 7)
			r.Ashgrove.Pass(6)
			r.relayUnseen()

			pages := []protocol.Page{lost, lost, lost, lost}
			switch name {
			case "on the new branch":
				pages = append(pages, pageAt(r.Ashgrove.Tip().Header))
			case "halted by a second reorg":
				r.Ashgrove.Reorg(3, false)
				pages = append(pages, haltedAt(r.Ashgrove.Tip().Header))
			case "halted and restarted":
				pages = append(pages, protocol.Page{State: protocol.Halted})
			}
			hear(pages...)
			r.refuses("/v1/transactions/"+tx, http.StatusServiceUnavailable, "that it has not seen")
		})
	}
}

func TestAForgeryShowsOnceEverySignerHasBeenOnTheReplicasBranch(t *testing.T) {
	for name, isHalted := range map[string]bool{"signing": false, "halted": true} {
		t.Run(name, func(t *testing.T) {
			const path = "/v1/transfers/deposits/0/1"
			r, hear := startWitnessed(t)
			r.deposit(alice, bob, 5)
			r.Ashgrove.Pass(2)
			r.index()
			fetch[OneTransfer](r, path) // Without a forgery, nobody need be heard.
			before := r.Ashgrove.Tip().Header
			r.Must(r.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: bob, Recipient: carol, Amount: protocol.Unit, Detail: 1 << 39}))
			r.Ashgrove.Pass(1)
			r.index()
			page := pageAt(r.Ashgrove.Tip().Header)
			if isHalted {
				page = haltedAt(before)
			}
			hear(page, page, page, page)
			r.refuses(path, http.StatusServiceUnavailable, "that it has not seen")
			for range 2 { // The second time, they are a block ahead of the index.
				hear(page, page, page, page, page)
				if got := fetch[OneTransfer](r, path).Transfer; got.Reason != transfer.ForRepair {
					t.Fatalf("%+v", got)
				}
				r.Ashgrove.Pass(1)
				page = pageAt(r.Ashgrove.Tip().Header)
			}
		})
	}
}

// Signers that are not heard cost answers only until the repair.
func TestARepairEndsTheDoubtThoughNoSignerIsHeard(t *testing.T) {
	r, _ := startWitnessed(t)
	r.deposit(alice, bob, 5)
	r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(2)
	r.Must(r.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: bob, Recipient: carol, Amount: protocol.Unit, Detail: 1 << 39}))
	r.Ashgrove.Pass(1)
	r.index()
	r.refuses("/v1/transfers", http.StatusServiceUnavailable, "that it has not seen")
	for _, step := range []func(){r.Repair, r.Resume} {
		step()
		r.index()
		fetch[TransferPage](r, "/v1/transfers")
	}
}

func TestASoundRepairLeavesNoWaitingTransferInDoubt(t *testing.T) {
	forged := protocol.Entry{Kind: protocol.Burn, Sender: bob, Recipient: carol, Amount: protocol.Unit}
	for name, theft := range map[string]func(waiting []protocol.Entry) []protocol.Entry{
		"in a true entry's place": func([]protocol.Entry) []protocol.Entry { return []protocol.Entry{forged} },
		"beyond the outbox":       func(w []protocol.Entry) []protocol.Entry { return append(w, forged, forged) },
		"out of order":            func(w []protocol.Entry) []protocol.Entry { return w[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			burn(r.World, 5)
			burn(r.World, 6)
			r.Must(r.Deliver(protocol.Payouts, theft(r.Waiting(protocol.Payouts))...))
			for _, step := range []func(){r.Repair, r.Resume, func() { burn(r.World, 7); r.Brindle.Pass(3) }, r.Relay} {
				step()
				r.index()
				fetch[TransferPage](r, "/v1/transfers")
				r.Brindle.Pass(1)
				r.announce()
				r.clock.Add(3)
				if !fetch[TransferPage](r, "/v1/transfers").AsOf.Behind {
					t.Fatal("the replica should be behind")
				}
			}
		})
	}
}

// Bug api-117. As in api-115, but the replica does not list the one honest signer of the new branch.
func TestASignerThatIsNotListedKeepsALostBranchInDoubt(t *testing.T) {
	r, hear := startWitnessed(t, func(c *Config) { c.Signers = c.Signers[:len(audittest.Signers)-1] })
	fork := r.Ashgrove.Tip().Number
	r.deposit(alice, bob, 5)
	tx := r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(1)
	r.Ashgrove.MinePending(r.Ashgrove.Tip().Time + 12)
	r.index()
	lost := pageAt(r.Ashgrove.Tip().Header)
	r.Ashgrove.Rewind(fork)
	r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(6)
	r.relayUnseen()
	hear(lost, lost) // One lies.
	r.refuses("/v1/transactions/"+tx, http.StatusServiceUnavailable, "that it has not seen")
}

// rotate makes these keys Brindle's signers.
func (r *replica) rotate(keys ...int) {
	var members []common.Address
	for _, key := range keys {
		members = append(members, evmtest.Key(key).Address())
	}
	slices.SortFunc(members, common.Address.Cmp)
	r.amend(protocol.Brindle, bridge.Governance.PackSetSigners(members, 3))
}

// Bug api-112. As in api-117, with four of five listed. Then a rotation removes the fifth.
func TestASignerThatIsRemovedKeepsALostBranchInDoubt(t *testing.T) {
	r, hear := startWitnessed(t, func(c *Config) { c.Signers = c.Signers[:4] })
	r.rotate(0, 1, 2, 3, 4)
	fork := r.Ashgrove.Tip().Number
	r.deposit(alice, bob, 5)
	path := "/v1/transactions/" + r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(1)
	r.Ashgrove.MinePending(r.Ashgrove.Tip().Time + 12)
	r.index()
	lost := pageAt(r.Ashgrove.Tip().Header)
	r.Ashgrove.Rewind(fork)
	r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(6)
	r.relayUnseen()
	hear(lost, lost, lost, lost) // Two lie.
	r.refuses(path, http.StatusServiceUnavailable, "that it has not seen")
	r.rotate(1, 2, 3, 4)
	r.nodes[protocol.Brindle].announce()
	r.Must(r.ledgers[protocol.Brindle].follow(t.Context()))
	r.refuses(path, http.StatusServiceUnavailable, "that it has not seen")
}

func TestOnlyARotationAfterAForgeryKeepsItInDoubt(t *testing.T) {
	const path = "/v1/transfers/deposits/0/1"
	r, hear := startWitnessed(t)
	hearAll := func() {
		r.Ashgrove.Pass(1)
		r.index()
		hear(slices.Repeat([]protocol.Page{pageAt(r.Ashgrove.Tip().Header)}, 5)...)
	}
	r.rotate(0, 1, 2, 3, 4)
	r.deposit(alice, bob, 5)
	r.Ashgrove.Pass(2)
	r.index()
	r.Must(r.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: bob, Recipient: carol, Amount: protocol.Unit, Detail: 1 << 39}))
	hearAll()
	if got := fetch[OneTransfer](r, path).Transfer; got.Reason != transfer.ForRepair {
		t.Fatalf("%+v", got)
	}
	fork := r.Brindle.Tip().Number
	r.rotate(0, 1, 2, 3, 5)
	hearAll()
	r.refuses(path, http.StatusServiceUnavailable, "that it has not seen")
	r.Brindle.Rewind(fork)
	r.Brindle.Pass(4)
	hearAll()
	fetch[OneTransfer](r, path)
}

func TestASoundBridgeNeedsNoSignerOnceTheSourceIsIndexed(t *testing.T) {
	for _, depth := range []int{0, 1} { // of a reorg that the replica misses meanwhile
		t.Run(strconv.Itoa(depth), func(t *testing.T) {
			r, _ := startWitnessed(t)
			for i := range protocol.Amount(3) {
				r.deposit(alice, bob, 1+i)
				r.index()
				r.Ashgrove.Rewind(r.Ashgrove.Tip().Number - uint64(depth))
				r.deposit(alice, bob, 11+i)
				r.Ashgrove.Pass(4)
				r.relayUnseen()
				r.refuses("/v1/transfers", http.StatusServiceUnavailable, "cannot tell")
				r.deposit(alice, bob, 21+i)
				r.Ashgrove.Pass(2)
				r.deposit(alice, bob, 31+i)
				r.index()
				if got := fetch[TransferPage](r, "/v1/transfers").Transfers; got[0].Stage != transfer.Confirming || got[1].Stage != transfer.Signing {
					t.Fatalf("%+v", got)
				}
			}
		})
	}
}

func TestSignersThatAreNotHeardWithholdOnlyALanesWaitingTransfers(t *testing.T) {
	r := startReplica(t, func(c *Config) { c.Signers = slices.Repeat([]string{"http://127.0.0.1:9"}, 5) })
	minted := r.deposit(alice, carol, 3)
	r.Ashgrove.Pass(4)
	r.Relay()
	r.index()
	events := listen(t, r.url+"/v1/events", "")
	r.deposit(alice, bob, 5)
	r.deposit(alice, bob, 7)
	otherLane := r.deposit(alice, bob, 2000)
	r.Ashgrove.Pass(4)
	r.Must(r.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: bob, Recipient: bob, Amount: protocol.Unit, Detail: 1 << 39}))
	r.Ashgrove.Pass(1)
	r.index()
	for i := range r.config.Signers {
		r.pollFeed(t.Context(), protocol.Deposits, i)
	}
	r.refuses("/v1/transfers/deposits/0/3", http.StatusServiceUnavailable, "that it has not seen")
	if got := fetch[Status](r, "/v1/status").Deposits; got.Reason != "repair" {
		t.Errorf("%+v", got)
	}
	if got := fetch[TransferPage](r, "/v1/transactions/"+minted).Transfers[0]; got.Stage != transfer.Minted {
		t.Errorf("%+v", got)
	}
	for _, path := range []string{"reserves", "caps", "latency", "transfers?address=" + carol.Hex(), "transactions/" + otherLane} {
		fetch[any](r, "/v1/"+path)
	}
	for next[Event](events).Transfer.Amount != 7*protocol.Unit {
	}
}

// Bugs api-114 and api-118. As in api-115, but the one honest signer of the new branch has replaced one that is still listed.
func TestASignerThatIsRotatedInKeepsALostBranchInDoubt(t *testing.T) {
	for name, isUndone := range map[string]bool{"and out again": true, "for good": false} {
		t.Run(name, func(t *testing.T) {
			r, hear := startWitnessed(t)
			r.rotate(0, 1, 2, 3, 4)
			if !isUndone {
				r.rotate(0, 1, 2, 3, 5)
			}
			fork := r.Ashgrove.Tip().Number
			r.deposit(alice, bob, 5)
			path := "/v1/transactions/" + r.deposit(alice, bob, 7)
			r.Ashgrove.Pass(1)
			r.Ashgrove.MinePending(r.Ashgrove.Tip().Time + 12)
			r.index()
			lost := pageAt(r.Ashgrove.Tip().Header)
			r.Ashgrove.Rewind(fork)
			r.deposit(alice, bob, 7)
			r.Ashgrove.Pass(6)
			if isUndone {
				r.rotate(0, 1, 2, 3, 5)
				r.Relay()
				r.rotate(0, 1, 2, 3, 4)
			}
			r.relayUnseen()
			hear(lost, lost, lost, lost, lost) // Two lie.
			if !isUndone {
				r.refuses(path, http.StatusServiceUnavailable, "that it has not seen")
				return
			}
			var found error
			if reply := r.request(path); reply.Code != http.StatusServiceUnavailable {
				found = fmt.Errorf("the minted deposit is %s", fetch[TransferPage](r, path).Transfers[0].Stage)
			}
			knownbug.Expect(t, "api-114", "is signing", found)
		})
	}
}

func TestASoundBridgeNeedsNoSignerAfterARotationOrARebuild(t *testing.T) {
	r, _ := startWitnessed(t)
	r.deposit(alice, bob, 5)
	r.Ashgrove.Pass(4)
	r.Relay()
	r.rotate(0, 1, 2, 3, 5)
	r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(2)
	rebuilt := newReplica(t, r.World, func(c *Config) { c.Signers = r.config.Signers })
	for _, r := range []*replica{r, rebuilt} {
		r.index()
		if got := fetch[TransferPage](r, "/v1/transfers").Transfers; got[0].Stage != transfer.Signing || got[1].Stage != transfer.Minted {
			t.Fatalf("%+v", got)
		}
	}
}
