package sim

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// traffic is what users are doing at present.
type traffic struct {
	rate  float64 // of calls, for each ledger and tick
	lanes []int   // drawn from for each transfer
	burst int     // the most transfers in one call
}

func (w *world) useBridge(l *ledger) {
	if !w.chance(w.traffic.rate) {
		return
	}
	count := pick(w, 1, 1, w.between(1, w.traffic.burst))
	switch {
	case len(w.routes) == 1 || w.chance(0.3):
		l.submit(w.transfers(l, count, w.traffic.lanes...))
	case l.Side == protocol.Ashgrove:
		l.submit(w.fastDeposit(count))
	default:
		l.submit(w.onwardBurn(count))
	}
}

// transfers returns one call that makes that many deposits or burns.
func (w *world) transfers(l *ledger, count int, lanes ...int) *transaction {
	payments := make([]payment, count)
	for i := range payments {
		amount := w.amount(pick(w, lanes...))
		newcomer := common.BytesToAddress(w.freshHash().Bytes()) // who costs the most gas
		payments[i] = payment{pick(w, users[0], users[1], newcomer, newcomer, newcomer, shunned), amount}
	}
	return l.pay(pick(w, users...), pick[uint32](w, 0, 900), payments)
}

type payment struct {
	to     common.Address
	amount protocol.Amount
}

// pay returns the call that sends some payments across the bridge. Only deposits have a lifetime.
func (l *ledger) pay(from common.Address, lifetime uint32, payments []payment) *transaction {
	groups := make([]bindings.Group, protocol.Lanes)
	for _, p := range payments {
		group := &groups[protocol.DefaultLaneLimits.LaneOf(p.amount)]
		group.Payments = protocol.AppendPayment(group.Payments, p.to, p.amount)
	}
	batch := bindings.Batch{Groups: slices.DeleteFunc(groups, func(g bindings.Group) bool { return g.Payments == nil })}
	if l.Side == protocol.Ashgrove {
		return l.withFees(l.call(from, l.Bridge, vault.PackDepositMany(lifetime, batch)), len(payments))
	}
	return l.call(from, l.Bridge, minter.PackBurnMany(l.other().evm.Rules.ChainID, batch))
}

func (l *ledger) withFees(tx *transaction, transfers int) *transaction {
	tx.value = uint64(transfers) * l.feeGwei * gwei
	return tx
}

// flood puts that many transfers in the pool, for one block.
func (w *world) flood(l *ledger, count int, lanes ...int) {
	for ; count > 0; count -= 100 {
		l.submit(w.transfers(l, min(count, 100), lanes...))
	}
}

func (w *world) amount(lane int) protocol.Amount {
	bounds := [...]int{1, 1_000, 25_000, 250_000}
	least, most := bounds[lane]*int(unit)+1, bounds[lane+1]*int(unit)
	return protocol.Amount(pick(w, least, most, w.between(least, most), w.between(least, most)))
}

// wishes are how the admin wants a ledger to be. Reorgs undo its calls, so it repeats them until they hold.
type wishes struct {
	paused bool
	// The first route's wishes for Ashgrove are also those of the dollar's issuer.
	tokenPaused, blocksFickle bool
	epoch                     uint64
	depths                    [protocol.Lanes]uint64
	checkpointSize            uint64
	caps
}

// govern sends the admin's next call, and reports whether there was none to send.
func (w *world) govern(l *ledger) (content bool) {
	if slices.ContainsFunc(l.pool, func(tx *transaction) bool { return tx.from == admin }) {
		return false
	}
	to, call := w.nextOrder(l)
	if call == nil && l.Side == protocol.Ashgrove && w.route == 0 {
		if want := w.wishes[l.Side].tokenPaused; want != read(l, l.Token, dollar.PackPaused(), dollar.UnpackPaused) {
			to, call = l.Token, map[bool][]byte{true: dollar.PackPause(), false: dollar.PackUnpause()}[want]
		} else if want := w.wishes[l.Side].blocksFickle; len(w.routes) > 1 && want != read(l, l.Token, dollar.PackIsBlacklisted(fickle), dollar.UnpackIsBlacklisted) {
			to, call = l.Token, map[bool][]byte{true: dollar.PackBlacklist(fickle), false: dollar.PackUnBlacklist(fickle)}[want]
		}
	}
	if call != nil {
		l.submit(l.call(admin, to, call))
	}
	return call == nil
}

func (w *world) nextOrder(l *ledger) (to common.Address, call []byte) {
	want, status := w.wishes[l.Side], l.status()
	var current []keys.Key
	for _, s := range w.signers {
		current = append(current, s.key)
	}
	switch repairing := status.Epoch < want.epoch; {
	case (want.paused || repairing) && !status.Paused:
		return l.Bridge, vault.PackPause()
	case repairing:
		// The repair leaves the cursors where they are. It still voids every signature.
		return l.withNotice(l.Inbox, inbox.PackRepair(evmtest.EmptyRepair(l.Side, *status)))
	case !want.paused && status.Paused && !w.oracle.wronged:
		return l.Bridge, vault.PackResume(status.LastPause.Id, l.other().finalCures())
	case !slices.Equal(status.Signers, evmtest.Addresses(current...)):
		return l.withNotice(status.Contracts.Governance, governance.PackSetSigners(evmtest.Addresses(current...), threshold))
	case status.Caps() != want.caps:
		return l.withNotice(l.Inbox, inbox.PackSetCaps(bridge.PackCaps(want.caps)))
	case uint64(status.CheckpointSize) != want.checkpointSize:
		return l.withNotice(l.Inbox, inbox.PackSetCheckpointSize(uint32(want.checkpointSize)))
	case status.Confirmations.Current != narrow(want.depths):
		return l.withNotice(l.Bridge, vault.PackSetConfirmations(narrow(want.depths)))
	}
	return to, nil
}

// finalCures is what an honest resume of the other ledger names.
func (l *ledger) finalCures() uint64 {
	return l.statusAt(l.finalBlock(l.head().Number, protocol.Lanes-1)).Cures
}

// resumeCarelessly resumes a paused end without any cure, and may name cures that the other ledger has not had.
func (w *world) resumeCarelessly(l *ledger) {
	before := l.status().LastPause
	l.submit(l.call(admin, l.Bridge, vault.PackResume(before.Id, l.other().finalCures()+uint64(w.between(0, 1)))))
	for range l.patience() {
		if w.tick(); l.status().LastPause.ResumedAt > before.ResumedAt {
			w.reached("resumed without a cure")
			return
		}
	}
}

// withNotice returns the call if it has been scheduled, and otherwise the call that schedules it.
func (l *ledger) withNotice(target common.Address, call []byte) (common.Address, []byte) {
	scheduler, id := l.status().Contracts.Governance, crypto.Keccak256Hash(common.LeftPadBytes(target[:], common.HashLength), crypto.Keccak256(call))
	if read(l, scheduler, governance.PackReadyAt(id), governance.UnpackReadyAt).Sign() == 0 {
		return scheduler, governance.PackSchedule(target, call)
	}
	return target, call
}
