package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// These drills follow docs/runbooks/loss.md.

// lossDrill is a bridge whose only holders are its wallets and a thief. It has taken 15,000 in deposits, and the thief mints 5,000.
type lossDrill struct {
	*world
	dave, erin, thief client.Key
}

const (
	allClaims = 20_000 * dollar
	// Every claim is paid three quarters.
	shareTimes, shareOver = 3, 4
)

func TestDrillOfAWindDown(t *testing.T) {
	d := startLossDrill(t)
	d.exit(d.alice, d.thief, d.bob, d.carol, d.dave)
	if report := d.auditOf(deployed, "--full"); !report.Sound || report.Supply+report.Backing+report.Owed != 0 || report.Ashgrove.Paused || report.Brindle.Paused {
		t.Errorf("once everyone has left:\n%s", &report)
	}
}

func TestDrillOfAWindDownInAnotherOrderAndWithASecondTheft(t *testing.T) {
	d := startLossDrill(t)
	d.exit(d.carol, d.bob, d.thief, d.alice)

	// Only Dave's 4,000 are left, for which the Escrow holds 3,000. A forged burn is paid the share too, and so takes 750.
	d.forge(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: d.thief.Address(), Amount: 1_000 * dollar})
	d.recoverWithoutRefill()
	d.shareLoss(4_000*dollar, "56.2500%")
	d.burn(d.dave, 4_000*dollar)
	d.awaitDollars(d.dave, opening+2_250*dollar)
}

// startLossDrill returns once the bridge has resumed for exits, and has paid all that was under way.
func startLossDrill(t *testing.T) *lossDrill {
	s := networktest.Quick()
	s.Traffic, s.Users.IdleSupply = nil, 0
	d := &lossDrill{world: start(t, network.Options{Scenario: s, Wallets: 6})}
	d.dave, d.erin, d.thief = d.key(network.WalletKey(4)), d.key(network.WalletKey(5)), d.key(network.WalletKey(6))
	deposit := func(to client.Key, amount protocol.Amount) common.Hash {
		return d.send(d.erin, client.Order{Direction: protocol.Deposits, To: to.Address(), Amount: amount, Reference: rand.Text()})
	}
	for _, tx := range []common.Hash{deposit(d.alice, 7_000*dollar), deposit(d.bob, 3_000*dollar), deposit(d.dave, 4_000*dollar)} {
		d.reaches(tx, transfer.Minted, "")
	}
	d.issuerCalls(token.PackBlacklist(d.carol.Address()))
	burn := bindings.IMinterBurn{Amount: big.NewInt(int64(1_000 * dollar)), ChainId: new(big.Int).SetUint64(deployed.Ashgrove.ChainID), Recipient: d.carol.Address()}
	d.reaches(must.Get(d.net.SendCall(d.ctx, network.WalletKey(1), protocol.Brindle, deployed.Brindle.Bridge, minter.PackBurn(burn))), transfer.Owed, "")

	// A deposit and a burn are under way. The thief mints, and burns in the moment before the monitor acts.
	coordinator := d.net.Process(d.net.WithRole(network.Coordinator)[0].Name).Kill()
	deposit(d.bob, 1_000*dollar)
	d.burn(d.bob, 800*dollar)
	monitor := d.net.Process(d.net.WithRole(network.Monitor)[0].Name).Freeze()
	d.forge(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: d.thief.Address(), Recipient: d.thief.Address(), Amount: 5_000 * dollar, Detail: 1 << 39})
	d.burn(d.thief, 900*dollar)
	d.burn(d.thief, 2_100*dollar)
	d.must(monitor())

	d.recoverWithoutRefill()
	d.must(coordinator())
	d.endorseClaims(allClaims).Expect(1, "has not begun to wind down")
	d.admin("brindle: done", "wind-down", "--send", "--wait")
	d.shareLoss(allClaims, "75.0000%")

	d.awaitDollars(d.erin, opening-15_000*dollar+share(1_000*dollar))
	d.awaitDollars(d.bob, opening+share(800*dollar))
	d.awaitDollars(d.thief, opening+share(3_000*dollar))
	d.refuses(d.erin, client.Order{Direction: protocol.Deposits, To: d.bob.Address(), Amount: dollar, Reference: "too late"}, "winding down")
	return d
}

func share(claim protocol.Amount) protocol.Amount { return claim * shareTimes / shareOver }

// forge has the thief deliver an entry with the keys that the signers have now.
func (d *lossDrill) forge(direction protocol.Direction, entry protocol.Entry) {
	var quorum []keys.Key
	for _, name := range stolen {
		quorum = append(quorum, keys.InMemory(d.privateKey(name)))
	}
	route := deployed.Leg(direction)
	status := d.status(route.Destination)
	data := evmtest.Deliver(route, status.Epoch, status.Consumed(), quorum, entry)
	d.must(d.net.Transact(d.ctx, network.AttackerKey, direction.Destination(), route.Destination.Bridge, data))
}

// recoverWithoutRefill is step 1. The monitor must have paused both ends by itself.
func (d *lossDrill) recoverWithoutRefill() {
	d.t.Helper()
	networktest.Eventually(d.t, func() error {
		if !d.status(deployed.Ashgrove).Paused || !d.status(deployed.Brindle).Paused {
			return errors.New("the theft has not paused both ends")
		}
		return nil
	})
	d.admin("done", "pause", "--send")
	d.rotate(stolen...)
	d.adminFails("first send", "repair", keepFees, "--send")
	if !d.status(deployed.Ashgrove).WindingDown {
		d.adminFails("needs a repair first", "wind-down", "--send")
	}
	d.admin("brindle: done", "repair", keepFees, "--no-refill", "--send", "--wait")
	d.adminFails("not resuming", "resume", "--force", "--send")
}

// shareLoss is steps 3 to 6.
func (d *lossDrill) shareLoss(total protocol.Amount, percent string) {
	d.t.Helper()
	d.startAdmin([]string{"claims"}).Expect(0, "The claims total "+total.String()+":", percent)
	endorsements := d.endorse("claims", total.String())
	for _, wrong := range []protocol.Amount{total - 1, total + 1} {
		d.endorseClaims(wrong).Expect(1, "and not "+wrong.String())
		d.adminFails("and not "+wrong.String(), append([]string{"share-loss", wrong.String(), "--send"}, endorsements...)...)
	}
	d.adminFails("3 signers must endorse", "share-loss", total.String(), endorsements[0], endorsements[1], "--send")
	command := append([]string{"share-loss", total.String(), "--send"}, endorsements...)
	d.admin("Not executed yet", command...)
	d.checkEscrowRefuses(total - dollar)
	d.admin("ashgrove: done", append(command, "--wait")...)
	d.admin("brindle: done", "resume", "--send", "--wait")
	d.admin("Nothing to do", command...)
}

// checkEscrowRefuses has the admin go round the command, with the scheduled call's signatures and a total of its own.
func (d *lossDrill) checkEscrowRefuses(total protocol.Amount) {
	d.t.Helper()
	contract, block, done := d.newest(deployed.Ashgrove)
	defer done()
	governance := d.status(deployed.Ashgrove).Contracts.Governance
	data := must.Get(contract.ScheduledCall(d.ctx, governance, must.Get(contract.Roles(d.ctx, governance, block)).Scheduled[0]))
	big.NewInt(int64(total)).FillBytes(data[4:][:common.HashLength])
	d.adminCalls(protocol.Ashgrove, bridge.Governance.PackSchedule(contract.Custodian, data))
	call, node := ethereum.CallMsg{From: genesis.Address(protocol.Ashgrove, bridge.AdminPart), To: &contract.Custodian, Data: data}, d.node(protocol.Ashgrove)
	networktest.Eventually(d.t, func() error {
		_, err := node.CallContract(d.ctx, call, nil)
		if revert, _ := errors.AsType[bridge.Revert](bridge.Explain(err)); revert.Name != "NotASigner" {
			return errors.Join(errors.New("the Escrow does not refuse the signatures"), bridge.Explain(err))
		}
		return nil
	})
}

func (d *lossDrill) endorseClaims(total protocol.Amount) *networktest.Running {
	return d.trestle("endorse", "claims", total.String(), "--sign", "--config", d.net.ConfigFile(d.net.WithRole(network.Signer)[0]))
}

// exit has each claimant take out the rest of its claim, after the one before it has been paid.
func (d *lossDrill) exit(claimants ...client.Key) {
	d.t.Helper()
	claims := map[common.Address]protocol.Amount{
		d.alice.Address(): 6_000 * dollar, d.bob.Address(): 3_000 * dollar, d.carol.Address(): 1_000 * dollar,
		d.dave.Address(): 4_000 * dollar, d.thief.Address(): 5_000 * dollar,
	}
	for _, key := range claimants {
		if key.Address() == d.carol.Address() {
			d.issuerCalls(token.PackUnBlacklist(key.Address()))
			d.cast(network.IssuerKey, protocol.Ashgrove, deployed.Ashgrove.Bridge.Hex(), "payDebt(address)", key.Address().Hex())
		} else {
			d.burn(key, must.Get(d.Balance(d.ctx, key.Address())).Brindle.Tokens)
		}
		d.awaitDollars(key, opening+share(claims[key.Address()]))
	}
}

func (d *lossDrill) burn(key client.Key, amount protocol.Amount) {
	d.t.Helper()
	d.send(key, client.Order{Direction: protocol.Payouts, To: key.Address(), Amount: amount, Reference: rand.Text()})
}

func (d *lossDrill) awaitDollars(key client.Key, want protocol.Amount) {
	d.t.Helper()
	networktest.Eventually(d.t, func() error {
		balance, err := d.Balance(d.ctx, key.Address())
		if err == nil && balance.Ashgrove.Tokens != want {
			err = fmt.Errorf("%s has %s dollars, and not %s", key.Address(), balance.Ashgrove.Tokens, want)
		}
		return err
	})
}
