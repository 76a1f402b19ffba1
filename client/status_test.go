package client_test

import (
	"errors"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

func (w *world) relay(tx common.Hash, want client.Stage) client.Transfer {
	w.t.Helper()
	transfers, err := w.Relay(w.ctx, w.carol, tx, client.WaitOptions{})
	if err != nil || transfers[0].Stage != want {
		w.t.Fatalf("want %s, got %+v, %v", want, transfers, err)
	}
	return transfers[0]
}

func TestEveryWaitHasItsReason(t *testing.T) {
	s := networktest.Quick()
	s.Caps.DailyMint = 300_000
	w := start(t, network.Options{Scenario: s, Shape: withoutCoordinator})

	revive := w.net.Process("signer-3").Kill()
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), 200_000*dollar, "first"))
	networktest.Eventually(t, func() error {
		if got := w.reaches(tx, client.Signing, client.ForQuorum); got.Signatures != (client.Progress{Have: 2, Need: 3}) {
			return errors.New(got.Explain())
		}
		return nil
	})
	w.must(revive())
	w.reaches(tx, client.Ready, client.ForDelivery)
	w.adminCalls(scenario.Brindle, minter.PackPause())
	w.reaches(tx, client.Ready, client.ForPause)
	w.adminCalls(scenario.Brindle, minter.PackResume())

	if _, err := w.Relay(w.ctx, w.stranger(), tx, client.WaitOptions{}); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("a relay without coin gave %v", err)
	}
	w.relay(tx, client.Minted)

	// Lane 2 may spend nine tenths of the cap. The second of these would fit, but not past the first.
	quote, err := w.Quote(w.ctx, protocol.Deposits, 100_000*dollar)
	if err != nil || quote.Fits || quote.Room != 70_000*dollar || quote.Lane != 2 || quote.Confirmations != 4 {
		t.Fatalf("the quote is %+v, %v", quote, err)
	}
	large := w.send(w.alice, client.Deposit(w.bob.Address(), 100_000*dollar, "large"))
	behind := w.send(w.alice, client.Deposit(w.bob.Address(), 30_000*dollar, "behind it"))
	w.reaches(large, client.Ready, client.ForCap)
	w.reaches(behind, client.Ready, client.ForCap)
}

func TestARefundThatIsOwedAndThenPaid(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), 9*dollar, "r"))
	w.adminCalls(scenario.Brindle, minter.PackSetRefused(w.bob.Address(), true))
	w.issuerCalls(token.PackBlacklist(w.alice.Address()))
	w.issuerCalls(token.PackPause())

	relayed := make(chan error, 1)
	go func() {
		_, err := w.Relay(w.ctx, w.carol, tx, client.WaitOptions{})
		relayed <- err
	}()
	if got := w.reaches(tx, client.Refunding, client.ForToken); got.Skipped != client.RecipientRefused || got.Refund.Recipient != w.alice.Address() {
		t.Fatalf("got %+v", got)
	}
	w.issuerCalls(token.PackUnpause())
	parked := w.reaches(tx, client.Owed, "")
	if err := <-relayed; err == nil || errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "AccountBlacklisted") {
		t.Fatalf("paying a blocked creditor gave %v", err)
	}
	if balance, err := w.Balance(w.ctx, w.alice.Address()); err != nil || balance.Owed != 9*dollar {
		t.Fatalf("the balance is %+v, %v", balance, err)
	}

	w.issuerCalls(token.PackUnBlacklist(w.alice.Address()))
	if paid := w.relay(tx, client.Refunded); paid.Refund.Destination.Hash == parked.Refund.Destination.Hash {
		t.Fatal("the refund's transaction is still the one that parked it")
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
	ledger := w.net.Ledger(scenario.Ashgrove)
	_, err := ledger.Halt(w.ctx, true)
	w.must(err)
	unapproved, err := keys.SignTx(w.alice, &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(deployed.Ashgrove.ChainID), GasTipCap: big.NewInt(1e9), GasFeeCap: big.NewInt(1e10), Gas: 1e6,
		To: &deployed.Ashgrove.Bridge, Data: vault.PackDeposit(bindings.IVaultDeposit{Recipient: w.bob.Address(), Amount: big.NewInt(1e6)}),
	})
	w.must(err)
	node, err := ethclient.Dial(w.net.Validators(scenario.Ashgrove)[0].URL())
	w.must(err)
	defer node.Close()
	w.must(node.SendTransaction(w.ctx, unapproved))
	w.reaches(unapproved.Hash(), client.Pending, client.ForBlock)
	_, err = ledger.Halt(w.ctx, false)
	w.must(err)
	w.reaches(unapproved.Hash(), client.Failed, "")

	if _, err := w.Status(w.ctx, common.Hash{1}); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("a wrong hash gave %v", err)
	}
	if _, err := w.StatusOf(w.ctx, client.ID{Direction: protocol.Payouts, Number: 1}); !errors.Is(err, client.ErrUnknown) {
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
	w.reaches(tx, client.Ready, client.ForDelivery)

	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer silent.Close()
	file, err := client.LoadFile(w.net.ClientFile())
	w.must(err)
	file.Signers = []string{silent.URL, file.Signers[0], file.Signers[0], file.Signers[0]}
	misled, err := client.Open(file.Config)
	w.must(err)
	defer misled.Close()
	if got, err := misled.Status(w.ctx, tx); err != nil || got[0].Stage != client.Signing || got[0].Signatures.Have > 1 {
		t.Fatalf("got %+v, %v", got, err)
	}
}

// Three stolen keys spend a deposit's number on an entry of their own. A repair then voids the deposit.
func TestAConsumedNumberIsNoPayment(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), dollar, "r"))
	next := w.send(w.alice, client.Deposit(w.bob.Address(), 2*dollar, "next"))
	w.reaches(next, client.Ready, client.ForDelivery)

	route := deployed.Route(protocol.Deposits)
	origin, forged := route.Origin(), route.Origin()
	entry := protocol.Entry{Kind: protocol.Deposit, Recipient: w.carol.Address(), Amount: dollar, Detail: uint64(time.Now().Unix() + 3600)}
	forged[0] = forged[0].Extend(entry)
	var attestation bindings.IInboxAttestation
	plan := bindings.IInboxRepair{Voids: []bindings.IInboxVoidWord{{Bits: big.NewInt(1 << 1)}}}
	for lane, position := range forged {
		attestation.Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
		plan.Found[lane], plan.Cursors[lane] = position.Hash, bindings.Tally{Value: new(big.Int), Hash: origin[lane].Hash}
	}
	stolen := []client.Key{w.key("signer-1"), w.key("signer-2"), w.key("signer-3")}
	slices.SortFunc(stolen, func(a, b client.Key) int { return a.Address().Cmp(b.Address()) })
	for _, key := range stolen {
		raw, err := key.Sign(route.Digest(0, forged))
		w.must(err)
		signature := protocol.NewSignature(raw)
		attestation.Signatures = append(attestation.Signatures, signature[:]...)
	}
	w.adminCalls(scenario.Brindle, minter.PackDeliver([]bindings.IInboxAttestation{attestation}, [3]bindings.IInboxRun{{Entries: entry.Append(nil)}}))
	w.reaches(tx, client.Signing, client.ForRepair)
	w.reaches(next, client.Ready, client.ForRepair)

	w.adminCalls(scenario.Brindle, minter.PackPause())
	w.adminCalls(scenario.Brindle, minter.PackSchedule(minter.PackRepair(plan)))
	networktest.Eventually(t, func() error {
		return w.net.Transact(w.ctx, network.AdminKey, scenario.Brindle, deployed.Brindle.Bridge, minter.PackRepair(plan))
	})
	w.reaches(tx, client.Voided, "")
	w.adminCalls(scenario.Brindle, minter.PackResume())
	w.relay(next, client.Minted)
	if got := w.reaches(tx, client.Voided, ""); got.Destination == nil {
		t.Fatal("the delivery that passed over it is not named")
	}
	w.holds(w.bob, opening, 2*dollar)
}

func TestIDsHaveOneSpelling(t *testing.T) {
	if id, err := client.ParseID("payouts/2/17"); err != nil || id != (client.ID{Direction: protocol.Payouts, Lane: 2, Number: 17}) {
		t.Errorf("got %v, %v", id, err)
	}
	for _, text := range []string{"", "deposits/0", "deposits/3/1", "deposits/-1/1", "deposits/x/1", "deposits/0/0", "deposits/0/01", "burns/0/1"} {
		if _, err := client.ParseID(text); err == nil {
			t.Errorf("%q was taken for an ID", text)
		}
	}
}
