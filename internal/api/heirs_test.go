package api

import (
	"fmt"
	"log/slog"
	"math/big"
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/internal/index/indextest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// inheritance is the replica of a retired bridge, whose successor has taken over debts to carol for burns of 10 and 20.
type inheritance struct {
	*replica
	heir protocol.Deployment
}

func handOverDebts(r *replica) *inheritance {
	h := &inheritance{r, audittest.Deployment}
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, 10*protocol.Unit)
	r.Send(protocol.Payouts, alice, carol, 20*protocol.Unit)
	r.Relay()
	r.Brindle.Pass(3)
	h.moveOn()
	return h
}

// moveOn has the newest Vault hand over to a successor.
func (h *inheritance) moveOn() {
	next, old, settings := h.heir, h.heir.Ashgrove.Bridge, audittest.Settings(protocol.Ashgrove, [3]uint32{1, 1, 1})
	creator := common.Address{0xc1, old[0], old[1]}
	next.Ashgrove.Bridge, settings.Predecessor = crypto.CreateAddress(creator, 0), old
	h.Must(h.Ashgrove.Mine(evmtest.Creation(creator, settings.CreationCode(next.Route(protocol.Deposits)))))
	h.govern(bridge.Endpoint.PackClose(next.Ashgrove.Bridge))
	digest, err := bridge.View(h.t.Context(), h.Ashgrove, old, h.Ashgrove.Tip().Hash, bridge.Endpoint.PackHandoverDigest(), bridge.Endpoint.UnpackHandoverDigest)
	h.Must(err)
	h.callHeir(bridge.Endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...)))
	h.heir = next
}

func (h *inheritance) heirStatus() bridge.Status {
	status, err := bridge.Bridge{RPC: h.Ashgrove, End: h.heir.Ashgrove}.Status(h.t.Context(), h.Ashgrove.Tip().Hash)
	h.Must(err)
	return status
}

func (h *inheritance) callHeir(data []byte) {
	h.Must(h.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: h.heir.Ashgrove.Bridge, Data: data}))
}

func (h *inheritance) govern(data []byte) {
	h.Must(h.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: h.heirStatus().Governance, Data: bridge.Governance.PackSchedule(h.heir.Ashgrove.Bridge, data)}))
	h.callHeir(data)
}

// strike has a repair of the successor take dollars off the debt, or restore them if they are negative.
func (h *inheritance) strike(dollars int64) {
	h.callHeir(bridge.Endpoint.PackPause())
	part := []bindings.IVaultDebt{{Creditor: carol, Amount: big.NewInt(dollars * int64(protocol.Unit))}}
	h.govern(bridge.Endpoint.PackRepair(evmtest.EmptyRepair(protocol.Ashgrove, h.heirStatus()), part, common.Big0))
	h.callHeir(bridge.Endpoint.PackResume(h.heirStatus().LastPause.Id, common.Hash{}))
}

// park has the successor take a payout of 10 to carol.
func (h *inheritance) park() {
	route, entry := h.heir.Route(protocol.Payouts), protocol.Entry{Kind: protocol.Burn, Sender: alice, Recipient: carol, Amount: 10 * protocol.Unit}
	status, from := h.heirStatus(), route.Origin()
	from[0] = protocol.Position{Count: status.Cursors[0].Count, Hash: status.Cursors[0].Hash}
	h.callHeir(evmtest.Deliver(route, status.Epoch, from, audittest.Signers, entry))
}

func (h *inheritance) pay() {
	h.Issue(audittest.Dollar.PackUnBlacklist(carol))
	h.callHeir(bridge.Endpoint.PackPayDebt(carol))
}

func (h *inheritance) stageOf(burn int) transfer.Stage {
	h.t.Helper()
	h.index()
	got := fetch[OneTransfer](h.replica, fmt.Sprint("/v1/transfers/payouts/0/", burn)).Transfer
	for _, listed := range fetch[TransferPage](h.replica, "/v1/transfers").Transfers {
		if listed.ID == got.ID && listed.Stage != got.Stage {
			h.t.Errorf("%s is %s, and is listed as %s", got.ID, got.Stage, listed.Stage)
		}
	}
	return got.Stage
}

func (h *inheritance) expect(ten, twenty transfer.Stage) {
	h.t.Helper()
	if got := [2]transfer.Stage{h.stageOf(1), h.stageOf(2)}; got != [2]transfer.Stage{ten, twenty} {
		h.t.Fatalf("the burns are %q, and should be %q and %q", got, ten, twenty)
	}
}

func eachInheritance(t *testing.T, test func(*inheritance)) {
	indextest.Each(t, func(t *testing.T, fresh func() string) {
		test(handOverDebts(newReplica(t, newWorld(t), func(config *Config) { config.Database = fresh() })))
	})
}

// Bug api-87. A repair of the successor, made by hand, strikes 10 of the inherited debt.
func TestADebtThatASuccessorHasStruckIsNotCalledOwed(t *testing.T) {
	eachInheritance(t, func(h *inheritance) {
		h.expect(transfer.Owed, transfer.Owed)
		fork := h.Ashgrove.Tip().Number
		h.strike(10)
		h.expect(transfer.Unknown, transfer.Owed)
		h.moveOn()
		h.expect(transfer.Unknown, transfer.Owed)
		h.pay()
		h.expect(transfer.Voided, transfer.Released)
		h.Ashgrove.Rewind(fork)
		h.expectUnknown("/v1/transfers/payouts/0/1") // The nodes have lost the indexed block.
		h.Ashgrove.Pass(20)
		h.expect(transfer.Owed, transfer.Owed)
	})
}

// Bug api-97. The successor's next repair restores what was struck, and that is paid too.
func TestADebtThatASuccessorRestoredAndPaidIsNotCalledVoided(t *testing.T) {
	eachInheritance(t, func(h *inheritance) {
		h.strike(10)
		h.pay()
		h.expect(transfer.Voided, transfer.Released)
		h.strike(-10)
		h.expect(transfer.Owed, transfer.Released)
		h.pay()
		h.expect(transfer.Released, transfer.Released)
	})
}

func TestASuccessorsSoundRepairWithholdsNoInheritedDebt(t *testing.T) {
	for name, repair := range map[string]func(*inheritance){
		"it strikes its own forgery": func(h *inheritance) { h.park(); h.strike(10) },
		"it undoes a wrong strike":   func(h *inheritance) { h.strike(10); h.strike(-10) },
		"it owes more":               func(h *inheritance) { h.strike(0); h.park() },
	} {
		t.Run(name, func(t *testing.T) {
			h := handOverDebts(startReplica(t))
			repair(h)
			h.expect(transfer.Owed, transfer.Owed)
			h.Issue(audittest.Dollar.PackUnBlacklist(carol))
			h.Ashgrove.SetBalance(h.heir.Ashgrove.Token, h.heir.Ashgrove.Bridge, uint64(15*protocol.Unit))
			h.pay() // in part
			h.expect(transfer.Owed, transfer.Owed)
			h.Ashgrove.SetBalance(h.heir.Ashgrove.Token, h.heir.Ashgrove.Bridge, uint64(audittest.Opening))
			h.moveOn()
			h.expect(transfer.Owed, transfer.Owed)
			h.pay()
			h.expect(transfer.Released, transfer.Released)
		})
	}
}

// Bug api-98. The successor strikes 10 of the inherited debt, and then parks 10 of its own for the same creditor.
func TestASuccessorsOwnPayoutDoesNotHideAStrike(t *testing.T) {
	eachInheritance(t, func(h *inheritance) {
		h.strike(10)
		h.park()
		h.expect(transfer.Unknown, transfer.Owed)
		h.pay()
		h.expect(transfer.Unknown, transfer.Released)
	})
}

// The successor strikes 10 of the inherited debt, and later 10 of its own. Either may be what it restores.
func TestARestorationThatMayBeOfASuccessorsOwnPayoutReopensNothing(t *testing.T) {
	eachInheritance(t, func(h *inheritance) {
		h.strike(10)
		h.park()
		h.strike(10)
		h.strike(-10)
		h.expect(transfer.Unknown, transfer.Owed)
		h.pay()
		h.expect(transfer.Unknown, transfer.Released)
	})
}

// Bug api-107. Two forgeries of 5 are parked just before the handover, and the successor rightly strikes them.
func TestAStrikeOfAnInheritedForgeryVoidsNoTrueBurn(t *testing.T) {
	r := startReplica(t)
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, 10*protocol.Unit)
	r.Send(protocol.Payouts, alice, carol, 20*protocol.Unit)
	r.Relay()
	forged := protocol.Entry{Kind: protocol.Burn, Sender: bob, Recipient: carol, Amount: 5 * protocol.Unit}
	r.Must(r.Deliver(protocol.Payouts, forged, forged))
	r.Brindle.Pass(3)
	h := &inheritance{r, audittest.Deployment}
	h.moveOn()
	h.strike(10)
	h.expect(transfer.Unknown, transfer.Owed)
	h.pay()
	h.expect(transfer.Unknown, transfer.Released)
}

// succeed hands over to a Vault that has a Minter, and so can have a replica.
func (h *inheritance) succeed() {
	settings, creator := audittest.Settings(protocol.Brindle, [3]uint32{1, 1, 1}), common.Address{0xc9}
	settings.Predecessor, h.heir.Brindle.Bridge = h.heir.Brindle.Bridge, crypto.CreateAddress(creator, 0)
	h.heir.Ashgrove.DeployedAt, h.heir.Brindle.DeployedAt = h.Ashgrove.Tip().Number+1, h.Brindle.Tip().Number+1
	h.moveOn()
	h.Must(h.Brindle.Mine(evmtest.Creation(creator, settings.CreationCode(h.heir.Route(protocol.Payouts)))))
}

// lastTx returns the path of the newest transaction, and gives the node its receipt.
func (h *inheritance) lastTx() string {
	block := h.Ashgrove.Tip()
	h.nodes[protocol.Ashgrove].outcomes.Store(block.Logs[0].TxHash, ethrpc.Receipt{Block: block.Number, BlockHash: block.Hash, Succeeded: true})
	return "/v1/transactions/" + block.Logs[0].TxHash.Hex()
}

// Bug rpc-63. The retired bridge's replica lists both payouts by the payment's hash. Then the successor's is asked.
func TestASuccessorsReplicaDoesNotDenyThePaymentOfAnInheritedDebt(t *testing.T) {
	for name, before := range map[string]func(*inheritance){
		"alone":                    func(*inheritance) {},
		"with a payout of its own": (*inheritance).park,
		"after a repair":           func(h *inheritance) { h.park(); h.strike(10) },
	} {
		t.Run(name, func(t *testing.T) {
			indextest.Each(t, func(t *testing.T, fresh func() string) {
				h := handOverDebts(newReplica(t, newWorld(t)))
				h.succeed()
				before(h)
				h.pay()
				payment := h.lastTx()
				h.Issue(audittest.Dollar.PackBlacklist(carol))
				unrelated := h.lastTx()
				h.Ashgrove.Pass(5)
				h.index()
				if got := fetch[TransferPage](h.replica, payment).Transfers; len(got) != 2 {
					t.Fatalf("the retired bridge lists %+v", got)
				}

				store, err := index.Open(t.Context(), fresh(), h.heir)
				h.Must(err)
				t.Cleanup(store.Close)
				now := h.now
				h.server = newServer(h.config, h.heir, store, h.quorums(), slog.New(slog.DiscardHandler))
				h.now, h.handler = now, h.server.handler(prometheus.NewRegistry())
				h.index()
				h.refuses(payment, http.StatusServiceUnavailable, "Ask the retired bridge's API")
				h.refuses(unrelated, http.StatusNotFound, "There is no transfer")
			})
		})
	}
}

// The successor pays the inherited debt, and then a payout of its own to the same creditor.
func TestASuccessorsOwnPaymentIsNotTakenForAnInheritedOne(t *testing.T) {
	h := handOverDebts(startReplica(t))
	h.succeed()
	h.pay()
	inherited := h.Ashgrove.Tip().Logs[0].TxHash
	h.Issue(audittest.Dollar.PackBlacklist(carol))
	h.park()
	h.pay()
	own := h.Ashgrove.Tip().Logs[0].TxHash

	store, err := index.Open(t.Context(), t.TempDir()+"/heir.db", h.heir)
	h.Must(err)
	t.Cleanup(store.Close)
	now := h.now
	h.server = newServer(h.config, h.heir, store, h.quorums(), slog.New(slog.DiscardHandler))
	h.now = now
	h.index()
	for _, tx := range []common.Hash{inherited, own} {
		h.Must(h.read(t.Context(), func(s *index.Snapshot) error {
			page, err := s.ByTx(tx, index.Bookmark{}, 10)
			if page.MayBeInherited != (tx == inherited) {
				t.Errorf("the inherited payment is %s, and %s gives %+v", inherited, tx, page)
			}
			return err
		}))
	}
}
