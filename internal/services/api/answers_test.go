package api

import (
	"math/big"
	"net/http"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// rename gives the transaction of a ledger's newest block another hash.
func rename(ledger *evmtest.Node, tx common.Hash) {
	for i := range ledger.Tip().Logs {
		ledger.Tip().Logs[i].TxHash = tx
	}
}

func TestFinalIsNeverUndone(t *testing.T) {
	t.Parallel()
	t.Run("failed", func(t *testing.T) {
		r, tx := startReplica(t), common.Hash{9}
		r.Ashgrove.Pass(1) // A deposit of 250,000 reverts in this block, and its lane waits for four.
		r.nodes[protocol.Ashgrove].outcomes.Store(tx, ethrpc.Receipt{Block: r.Ashgrove.Tip().Number, BlockHash: r.Ashgrove.Tip().Hash})
		for confirmations := 1; confirmations <= 4; confirmations++ {
			r.index()
			if got := fetch[TransferPage](r, "/v1/transactions/"+tx.Hex()).Transfers[0]; got.Stage != transfer.Failed || got.Final != (confirmations == 4) {
				t.Errorf("at %d confirmations it is %s, and final is %t", confirmations, got.Stage, got.Final)
			}
			r.Ashgrove.Pass(1)
		}
	})

	// A burn is paid under a wrong number, so the repair marks it void.
	voided := func(t *testing.T) (r *replica, expect func(transfer.Stage, bool)) {
		r = startReplica(t)
		burn(r.World, 5)
		burn(r.World, 6)
		r.Must(r.Deliver(protocol.Payouts, r.Waiting(protocol.Payouts)[1]))
		r.Repair()
		return r, func(stage transfer.Stage, final bool) {
			t.Helper()
			r.index()
			if got := fetch[OneTransfer](r, "/v1/transfers/payouts/0/2").Transfer; got.Stage != stage || got.Final != final {
				t.Errorf("it is %s, and final is %t", got.Stage, got.Final)
			}
		}
	}
	t.Run("voided, and a reorg of the repair", func(t *testing.T) {
		r, expect := voided(t)
		expect(transfer.Voided, false)
		r.Ashgrove.Rewind(r.Status(protocol.Ashgrove).RepairedAt - 1)
		r.Ashgrove.Pass(1)
		expect(transfer.Held, false)
	})
	t.Run("voided, and passed over", func(t *testing.T) {
		r, expect := voided(t)
		r.Resume()
		r.Ashgrove.Pass(10)
		expect(transfer.Voided, true)
		r.Relay()
		expect(transfer.Voided, true)
	})
	t.Run("voided, and repaired again", func(t *testing.T) {
		r, expect := voided(t)
		r.Resume()
		r.Ashgrove.Pass(10)
		expect(transfer.Voided, true)
		burn(r.World, 7)
		r.Must(r.Deliver(protocol.Payouts, r.Waiting(protocol.Payouts)[2]))
		r.Repair()
		expect(transfer.Voided, true)
		if got := fetch[OneTransfer](r, "/v1/transfers/payouts/0/2").Transfer.Void; got.Outcome != transfer.VoidPaid {
			t.Errorf("it was paid, and is voided as %+v", got)
		}
	})
	t.Run("voided, in the stream", func(t *testing.T) {
		r, _ := voided(t)
		to := newReceiver(t)
		r.Resume()
		r.Relay()
		r.Ashgrove.Pass(1) // The repair has four confirmations.
		r.index()
		r.call(to).tell()
		to.expect("sent 5", "delivered 5", "final 5", "sent 6", "delivered 6", "final 6")
	})
}

func TestAListSaysThatAReorgedTransactionHasFailed(t *testing.T) {
	for name, succeeded := range map[string]bool{"it reverted": false, "it sent nothing": true} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			fork := r.Ashgrove.Tip().Number
			tx := r.deposit(alice, bob, 5)
			r.index()
			r.Ashgrove.Rewind(fork)
			r.Ashgrove.Pass(1)
			expect := func(stage transfer.Stage) {
				t.Helper()
				r.index()
				for _, path := range []string{"/v1/transfers?sender=" + alice.Hex(), "/v1/transactions/" + tx} {
					if got := fetch[TransferPage](r, path).Transfers; len(got) != 1 || got[0].Stage != stage || got[0].Final != (stage == transfer.Failed) || got[0].Sender != alice {
						t.Errorf("%s should give %s: %+v", path, stage, got)
					}
				}
			}
			expect(transfer.Reorged)
			r.Ashgrove.Pass(1)
			returned := ethrpc.Receipt{Block: r.Ashgrove.Tip().Number, BlockHash: r.Ashgrove.Tip().Hash, Succeeded: succeeded}
			r.nodes[protocol.Ashgrove].outcomes.Store(common.HexToHash(tx), returned)
			r.Ashgrove.Pass(50)
			expect(transfer.Failed)
			if text := fetch[TransferPage](r, "/v1/transactions/"+tx).Transfers[0].Explanation; !strings.Contains(text, "reverted or sent no transfer") {
				t.Errorf("the explanation must be true of both outcomes: %s", text)
			}
		})
	}
}

func TestAReferenceThatLooksLikeAHashIsFound(t *testing.T) {
	r := startReplica(t)
	reference := common.Hash{0xab, 0xcd}.Hex() // such as an order's digest
	order := bindings.IVaultDeposit{Recipient: bob, Amount: big.NewInt(1 << 24), Ref: crypto.Keccak256Hash([]byte(reference))}
	r.Must(r.Ashgrove.Mine(evmtest.Tx{From: alice, To: audittest.Deployment.Ashgrove.Bridge, Data: bridge.Endpoint.PackDeposit(order)}))
	r.index()
	for _, query := range []string{reference, reference + "&sender=" + alice.Hex(), common.Hash(order.Ref).Hex()} {
		if got := fetch[TransferPage](r, "/v1/transfers?ref="+query).Transfers; len(got) != 1 {
			t.Errorf("%s gives %+v", query, got)
		}
	}
}

func TestPagesNeitherSkipNorRepeatAcrossAReorg(t *testing.T) {
	tx := common.Hash{9}
	for name, blocks := range map[string][2]int{"to an earlier block": {1, 0}, "to a later block": {0, 1}, "back from no block": {-1, 0}} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			fork := r.Ashgrove.Tip().Number
			mine := func(after int) {
				r.Ashgrove.Rewind(fork)
				r.Ashgrove.Pass(max(after, 0))
				r.depositMany(150, common.Hash{})
				rename(r.Ashgrove, tx)
				r.Ashgrove.Pass(1 - max(after, 0))
				if r.index(); after < 0 {
					r.Ashgrove.Rewind(fork)
					r.Ashgrove.Pass(2)
					r.index()
				}
			}
			mine(blocks[0])
			var seconds []string
			for _, path := range []string{"/v1/transactions/" + tx.Hex() + "?limit=100", "/v1/transfers?limit=100"} {
				seconds = append(seconds, path+"&cursor="+fetch[TransferPage](r, path).Next)
			}
			r.Ashgrove.Pass(1) // New blocks leave a cursor good.
			r.index()
			for _, path := range seconds {
				if got := len(fetch[TransferPage](r, path).Transfers); got != 50 {
					t.Errorf("%s has %d transfers", path, got)
				}
			}
			mine(blocks[1])
			for _, path := range seconds {
				r.refuses(path, http.StatusGone, "Start again")
			}
		})
	}
}

func TestAnHonestBridgeIsNotReportedAsRobbed(t *testing.T) {
	r := startReplica(t, defaultAges)
	isRobbed := func(at Reserve) bool { return at.Unmatched > 0 || at.Backing < at.Supply }
	r.wait(4)
	// Its Brindle node is 4 s late, which is within max_head_age, and a burn is released meanwhile.
	r.Send(protocol.Payouts, alice, bob, 900*protocol.Unit)
	r.Brindle.Pass(2)
	r.Relay()
	r.clock.Store(int64(r.Ashgrove.Tip().Time))
	r.nodes[protocol.Ashgrove].announce()
	r.Must(r.ledgers[protocol.Ashgrove].follow(t.Context()))
	if got := fetch[Reserves](r, "/v1/reserves"); !got.AsOf.Behind && isRobbed(got.Now) {
		t.Errorf("the reserves are %+v, as of %+v", got.Now, got.AsOf)
	}
	r.wait(1)
	if got := fetch[Reserves](r, "/v1/reserves"); got.AsOf.Behind || isRobbed(got.Now) {
		t.Errorf("once it has caught up, the reserves are %+v, as of %+v", got.Now, got.AsOf)
	}

	r.Must(r.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: carol, Amount: 7 * protocol.Unit}))
	for range maxSkew/2 + 10 {
		r.wait(2)
	}
	got := fetch[Reserves](r, "/v1/reserves")
	if got.AsOf.Behind || !isRobbed(got.Now) || !isRobbed(got.History[len(got.History)-1]) {
		t.Errorf("after a theft, the reserves are %+v", got)
	}
}

func TestADebtIsShownAlikeBetweenAndAfterTheTwoEndsRepairs(t *testing.T) {
	r := startReplica(t)
	r.Must(r.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(carol, true)))
	r.deposit(alice, carol, 9)
	r.Issue(audittest.Dollar.PackBlacklist(alice))
	forged := protocol.Entry{Kind: protocol.Deposit, Sender: alice, Recipient: carol, Amount: 4 * protocol.Unit, Detail: 1 << 39}
	r.Must(r.Deliver(protocol.Deposits, forged, r.Waiting(protocol.Deposits)[0]))
	r.Must(r.Deliver(protocol.Payouts, r.Waiting(protocol.Payouts)...))
	r.OnBoth(bridge.Endpoint.PackPause())
	plan := r.Plan()
	for _, side := range protocol.Sides {
		r.Must(r.Run(side, plan.Commands(side)...))
		r.expectBurns(transfer.Voided, transfer.Owed)
	}
}

func TestARepeatedLookUpIsReadOnceForEachBlock(t *testing.T) {
	r := startReplica(t)
	r.deposit(alice, bob, 1)
	reads := 0
	for range 2 {
		r.Ashgrove.Pass(1)
		r.index()
		for range 3 {
			_, err := r.findPage(t.Context(), listRequest{}, func(*index.Snapshot) (index.Page, error) { reads++; return index.Page{}, nil })
			r.Must(err)
		}
	}
	if reads != 2 {
		t.Errorf("it was read %d times", reads)
	}
}
