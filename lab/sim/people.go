package sim

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/protocol"
)

// traffic is what users are doing at present.
type traffic struct {
	rate  float64 // of calls, for each ledger and tick
	lanes []int   // drawn from for each transfer
	burst int     // the most transfers in one call
}

func (w *world) useBridge(l *ledger) {
	if w.chance(w.traffic.rate) {
		l.submit(w.transfers(l, pick(w, 1, 1, w.between(1, w.traffic.burst)), w.traffic.lanes...))
	}
}

// transfers returns one call that makes that many deposits or burns.
func (w *world) transfers(l *ledger, count int, lanes ...int) *transaction {
	deposits, burns := make([]bindings.IVaultDeposit, count), make([]bindings.IMinterBurn, count)
	for i := range count {
		amount := wide(w.amount(pick(w, lanes...)))
		newcomer := common.BytesToAddress(w.freshHash().Bytes()) // who costs the most gas
		recipient := pick(w, users[0], users[1], newcomer, newcomer, newcomer, shunned)
		deposits[i] = bindings.IVaultDeposit{Recipient: recipient, Amount: amount, Lifetime: pick[uint32](w, 0, 900)}
		burns[i] = bindings.IMinterBurn{Recipient: recipient, Amount: amount, ChainId: l.other().machine.config.ChainID}
	}
	if l.side == ashgrove {
		return l.call(pick(w, users...), l.Bridge, vault.PackDepositMany(deposits))
	}
	return l.call(pick(w, users...), l.Bridge, minter.PackBurnMany(burns))
}

func (w *world) amount(lane int) protocol.Amount {
	bounds := [...]int{1, 1_000, 25_000, 250_000}
	least, most := bounds[lane]*int(unit)+1, bounds[lane+1]*int(unit)
	return protocol.Amount(pick(w, least, most, w.between(least, most), w.between(least, most)))
}

// wishes are how the admin wants a ledger to be. Reorgs undo its calls, so it repeats them until they hold.
type wishes struct {
	paused, tokenPaused bool
	epoch               uint64
	caps
}

// govern sends the admin's next call, and reports whether there was none to send.
func (w *world) govern(l *ledger) (content bool) {
	if slices.ContainsFunc(l.pool, func(tx *transaction) bool { return tx.from == admin }) {
		return false
	}
	to, call := l.Bridge, w.nextOrder(l)
	if call == nil && l.side == ashgrove {
		if want := w.wishes[l.side].tokenPaused; want != read(l, l.Token, dollar.PackPaused(), dollar.UnpackPaused) {
			to, call = l.Token, map[bool][]byte{true: dollar.PackPause(), false: dollar.PackUnpause()}[want]
		}
	}
	if call != nil {
		l.submit(l.call(admin, to, call))
	}
	return call == nil
}

func (w *world) nextOrder(l *ledger) []byte {
	want, status := w.wishes[l.side], l.status()
	var current []keys.Key
	for _, s := range w.signers {
		current = append(current, s.key)
	}
	switch repairing := status.Epoch < want.epoch; {
	case (want.paused || repairing) && !status.Paused:
		return vault.PackPause()
	case repairing:
		return l.withNotice(l.emptyRepair())
	case !want.paused && status.Paused && !w.oracle.wronged:
		return vault.PackResume()
	case !slices.Equal(status.Signers, addresses(current)):
		return l.withNotice(vault.PackSetSigners(addresses(current), threshold))
	case status.Allowance.DailyCap != uint64(want.daily):
		return l.withNotice(vault.PackSetCaps(uint64(want.daily), uint64(want.burst)))
	}
	return nil
}

// withNotice returns the call if it has been scheduled, and otherwise the call that schedules it.
func (l *ledger) withNotice(call []byte) []byte {
	if read(l, l.Bridge, vault.PackReadyAt(crypto.Keccak256Hash(call)), vault.UnpackReadyAt).Sign() == 0 {
		return vault.PackSchedule(call)
	}
	return call
}

// emptyRepair leaves the cursors where they are. It still voids every signature, and forgets which lanes are behind.
func (l *ledger) emptyRepair() []byte {
	plan := bindings.IInboxRepair{Epoch: l.status().Epoch}
	for lane, cursor := range l.status().Cursors {
		plan.Found[lane], plan.Cursors[lane] = cursor.Hash, bindings.Tally{Count: cursor.Count, Value: cursor.Value, Hash: cursor.Hash}
	}
	if l.side == ashgrove {
		return vault.PackRepair(plan, nil, common.Big0)
	}
	return minter.PackRepair(plan)
}
