package e2e

import (
	"errors"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/relay"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func (w *world) relay(tx common.Hash, want transfer.Stage) transfer.Transfer {
	w.t.Helper()
	transfers, err := relay.Deliver(w.ctx, w.Client, w.carol, tx, client.WaitOptions{})
	if err != nil || transfers[0].Stage != want {
		w.t.Fatalf("want %s, got %+v, %v", want, transfers, err)
	}
	return transfers[0]
}

func TestEveryWaitHasItsReason(t *testing.T) {
	s := networktest.Quick()
	s.Caps.DailyMint = 312_500
	w := start(t, network.Options{Scenario: s, Shape: withoutCoordinator})

	revive := w.net.Process("signer-3").Kill()
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), 200_000*dollar, "first"))
	networktest.Eventually(t, func() error {
		got, err := w.Status(w.ctx, tx)
		if errors.Is(err, client.ErrUnknown) {
			t.Fatalf("a transfer under way was called unknown: %v", err)
		}
		if err == nil && (got[0].Stage != transfer.Signing || got[0].Reason != transfer.ForQuorum || got[0].Signatures != transfer.Progress{Have: 2, Need: 3}) {
			return errors.New(got[0].Explain(deployed))
		}
		return err
	})
	w.must(revive())
	w.reaches(tx, transfer.Ready, transfer.ForDelivery)
	w.adminCalls(protocol.Brindle, minter.PackPause())
	w.reaches(tx, transfer.Ready, transfer.ForPause)
	w.resume(protocol.Brindle)

	if _, err := relay.Deliver(w.ctx, w.Client, w.stranger(), tx, client.WaitOptions{}); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("a relay without coin gave %v", err)
	}
	w.relay(tx, transfer.Minted)

	// Lane 2 may spend nine tenths of the cap. The second of these would fit, but not past the first.
	quote, err := w.Quote(w.ctx, protocol.Deposits, 100_000*dollar)
	if err != nil || quote.Fits || quote.Room != 81_250*dollar || quote.Lane != 2 || quote.Confirmations != 4 {
		t.Fatalf("the quote is %+v, %v", quote, err)
	}
	if !quote.WouldExpire || quote.CapWaitSeconds < 23*3600 {
		t.Fatalf("the quote does not warn that the cap is spent for a day: %+v", quote)
	}
	patient, reckless := client.Deposit(w.bob.Address(), 100_000*dollar, "large"), client.Deposit(w.bob.Address(), 30_000*dollar, "behind it")
	w.refuses(w.alice, patient, "refunded and not minted")
	w.trestle("deposit", "100000").Expect(2, "refunded and not minted")
	patient.Lifetime = 26 * time.Hour
	large := w.send(w.alice, patient)
	w.refuses(w.alice, reckless, "refunded and not minted")
	reckless.IgnoreQueue = true
	behind := w.send(w.alice, reckless)
	w.reaches(large, transfer.Ready, transfer.ForCap)
	w.reaches(behind, transfer.Ready, transfer.ForCap)
}

func TestARefundThatIsOwedAndThenPaid(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), 9*dollar, "r"))
	w.adminCalls(protocol.Brindle, bridge.Mint.PackSetRefused(w.bob.Address(), true))
	w.issuerCalls(token.PackBlacklist(w.alice.Address()))
	w.issuerCalls(token.PackPause())

	relayed := make(chan error, 1)
	go func() {
		_, err := relay.Deliver(w.ctx, w.Client, w.carol, tx, client.WaitOptions{})
		relayed <- err
	}()
	if got := w.reaches(tx, transfer.Refunding, transfer.ForToken); got.Skipped != transfer.RecipientRefused || got.Refund.Recipient != w.alice.Address() {
		t.Fatalf("got %+v", got)
	}
	w.issuerCalls(token.PackUnpause())
	parked := w.reaches(tx, transfer.Owed, "")
	if got, err := w.Status(w.ctx, parked.Destination.Hash); err != nil || len(got) != 1 || got[0].ID != parked.ID || got[0].Refund.ID != parked.Refund.ID {
		t.Fatalf("the delivery that skipped it shows %+v, %v", got, err)
	}
	if err := <-relayed; err == nil || errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "AccountBlacklisted") {
		t.Fatalf("paying a blocked creditor gave %v", err)
	}
	if balance, err := w.Balance(w.ctx, w.alice.Address()); err != nil || balance.Owed != 9*dollar {
		t.Fatalf("the balance is %+v, %v", balance, err)
	}

	w.issuerCalls(token.PackUnBlacklist(w.alice.Address()))
	paid := w.relay(tx, transfer.Refunded).Refund
	if paid.Destination.Hash == parked.Refund.Destination.Hash {
		t.Fatal("the refund's transaction is still the one that parked it")
	}
	if got, err := w.Status(w.ctx, paid.Destination.Hash); err != nil || len(got) != 1 || got[0].ID != paid.ID {
		t.Fatalf("the debt's payment shows %+v, %v", got, err)
	}
	w.holds(w.alice, opening, 0)
	if _, err := w.PayDebt(w.ctx, w.carol, w.alice.Address()); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("paying no debt gave %v", err)
	}
	if final, err := w.Wait(w.ctx, tx, client.WaitOptions{Final: true}); err != nil || !final[0].Final() {
		t.Fatalf("got %+v, %v", final, err)
	}
}

func TestPendingFailedAndUnknownAreToldApart(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	height := w.halt(protocol.Ashgrove, true)
	unapproved, err := keys.SignTx(w.alice, &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(deployed.Ashgrove.ChainID), GasTipCap: big.NewInt(1e9), GasFeeCap: big.NewInt(1e10), Gas: 1e6,
		To: &deployed.Ashgrove.Bridge, Data: vault.PackDeposit(bindings.IVaultDeposit{Recipient: w.bob.Address(), Amount: big.NewInt(1e6)}),
	})
	w.must(err)
	w.must(w.node(protocol.Ashgrove).SendTransaction(w.ctx, unapproved))
	if got := w.reaches(unapproved.Hash(), transfer.Pending, transfer.ForBlock); got.AsOf.Ashgrove != height {
		t.Errorf("the ledger has halted at block %d, and the answer is as of %+v", height, got.AsOf)
	}
	strict := w.clientFile()
	strict.Ashgrove.MaxHeadAge.Duration = time.Nanosecond
	if got, err := w.connect(strict.Config).Status(w.ctx, unapproved.Hash()); !errors.Is(err, client.ErrCannotTell) {
		t.Errorf("from a block that is too old, it gave %+v, %v", got, err)
	}
	w.halt(protocol.Ashgrove, false)
	w.reaches(unapproved.Hash(), transfer.Failed, "")

	if _, err := w.Status(w.ctx, common.Hash{1}); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("a wrong hash gave %v", err)
	}
	if _, err := w.StatusOf(w.ctx, transfer.ID{Direction: protocol.Payouts, Number: 1}); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("an unused ID gave %v", err)
	}
	w.net.Process("brindle/validator-1").Kill()
	if _, err := w.Status(w.ctx, common.Hash{1}); err == nil || errors.Is(err, client.ErrUnknown) {
		t.Errorf("with a ledger out of reach, a hash gave %v", err)
	}
}

func TestEchoesAndSilenceMakeNoQuorum(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), dollar, "r"))
	w.reaches(tx, transfer.Ready, transfer.ForDelivery)

	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer silent.Close()
	file := w.clientFile()
	file.Signers = []string{silent.URL, file.Signers[0], file.Signers[0], file.Signers[0]}
	misled := w.connect(file.Config)
	defer misled.Close()
	if got, err := misled.Status(w.ctx, tx); err != nil || got[0].Stage != transfer.Signing || got[0].Signatures.Have > 1 {
		t.Fatalf("got %+v, %v", got, err)
	}
}

// Three stolen keys spend a deposit's number on an entry of their own. A repair then voids the deposit.
func TestAConsumedNumberIsNoPayment(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), dollar, "r"))
	next := w.send(w.alice, client.Deposit(w.bob.Address(), 2*dollar, "next"))
	w.reaches(next, transfer.Ready, transfer.ForDelivery)

	plan := w.forge(protocol.Entry{Kind: protocol.Deposit, Recipient: w.carol.Address(), Amount: dollar, Detail: uint64(time.Now().Unix() + 3600)})
	w.reaches(tx, transfer.Held, transfer.ForRepair)
	w.reaches(next, transfer.Held, transfer.ForRepair)

	w.repair(plan)
	w.reaches(tx, transfer.Voided, "")
	w.resume(protocol.Brindle)
	w.relay(next, transfer.Minted)
	if got := w.reaches(tx, transfer.Voided, ""); got.Destination == nil {
		t.Fatal("the delivery that passed over it is not named")
	}
	w.holds(w.bob, opening, 2*dollar)
}

func TestAVoidedTransferSaysWhoGotTheMoneyAndTakesNoRoom(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	var txs []common.Hash
	var copies []protocol.Entry
	for _, amount := range []protocol.Amount{110_000 * dollar, 120_000 * dollar, 200_000 * dollar, 200_001 * dollar} {
		txs = append(txs, w.send(w.alice, client.Deposit(w.bob.Address(), amount, amount.String())))
		w.reaches(txs[len(txs)-1], transfer.Ready, transfer.ForDelivery)
		copies = append(copies, protocol.Entry{Kind: protocol.Deposit, Sender: w.alice.Address(), Recipient: w.bob.Address(), Amount: amount, Detail: 1 << 39})
	}
	copies[1].Detail = 1 // It has expired, so it is skipped and refunded.
	plan := w.forge(copies[1], copies[0])
	plan.Values[2].SetUint64(uint64(copies[0].Amount + copies[1].Amount))
	w.repair(plan)
	w.resume(protocol.Brindle)
	w.adminCalls(protocol.Brindle, bridge.Inbox.PackLowerCaps(bindings.CapLimits{Daily: uint64(550_000 * dollar), Burst: uint64(1_000_000 * dollar), RefillSeconds: 40})) // 385,000 are left for this lane, since the expired copy spent none.
	w.reaches(txs[3], transfer.Ready, transfer.ForCap)
	w.reaches(txs[2], transfer.Ready, transfer.ForDelivery)

	for _, step := range []func(){func() {}, func() { w.relay(txs[2], transfer.Minted) }} {
		step()
		for i, want := range []transfer.VoidOutcome{transfer.VoidPaid, transfer.VoidRefunded} {
			if got := w.reaches(txs[i], transfer.Voided, "").Void; got.Outcome != want || got.Tx == (common.Hash{}) {
				t.Errorf("want %s, got %+v", want, got)
			}
		}
	}
}

// forge has three stolen keys deliver the first entries of one lane to Brindle. It returns a repair that rewinds the lane
// and voids as many numbers.
func (w *world) forge(entries ...protocol.Entry) (plan bindings.IInboxRepair) {
	w.t.Helper()
	route, forgedLane := deployed.Leg(protocol.Deposits), protocol.DefaultLaneLimits.LaneOf(entries[0].Amount)
	origin, forged := route.Origin(), evmtest.Delivery{Checkpoint: route.Origin()}
	forged.Add(entries...)
	forged.Sign(route, 0, w.key("signer-1"), w.key("signer-2"), w.key("signer-3"))
	plan.Voids = []bindings.IInboxVoidWord{{Lane: uint8(forgedLane), Bits: big.NewInt(1<<len(entries) - 1)}}
	for lane, position := range forged.Checkpoint {
		plan.Found[lane], plan.Cursors[lane], plan.Values[lane] = position.Hash, bindings.Position{Hash: origin[lane].Hash}, new(big.Int)
	}
	w.adminCalls(protocol.Brindle, forged.Calldata())
	return plan
}

// repair pauses Brindle, and executes a plan there once its timelock has passed.
func (w *world) repair(plan bindings.IInboxRepair) {
	w.t.Helper()
	w.adminCalls(protocol.Brindle, minter.PackPause())
	w.must(w.net.Ledger(protocol.Brindle).AwaitCurrent(w.ctx, w.net.Control(w.net.Validators(protocol.Brindle)[0])))
	plan.Basis = evmtest.EmptyRepair(protocol.Brindle, w.status(deployed.End(protocol.Brindle))).Basis
	w.timelocked(protocol.Brindle, bridge.Inbox.PackRepair(plan))
}

func TestADeliveryThatAReorgDropsIsNotCalledUnsent(t *testing.T) {
	s := networktest.Quick()
	s.Brindle.Confirmations = []uint64{30, 30, 30}
	w := start(t, network.Options{Scenario: s, Shape: withoutCoordinator})
	delivery := w.relay(w.send(w.alice, client.Deposit(w.bob.Address(), dollar, "r")), transfer.Minted).Destination
	var once sync.Once
	got, err := w.Wait(w.ctx, delivery.Hash, client.WaitOptions{Final: true, Progress: func([]transfer.Transfer) {
		once.Do(func() { networktest.ReorgFrom(t, w.net, protocol.Brindle, delivery.Block) })
	}})
	if err == nil || !strings.Contains(err.Error(), "will be delivered again") {
		t.Fatalf("got %+v, %v", got, err)
	}
}
