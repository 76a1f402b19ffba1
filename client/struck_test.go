package client

import (
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// strikeByHand takes a sum off the creditor's debt, or restores it if it is negative.
func strikeByHand(w *audittest.World, amount int64) {
	w.OnBoth(bridge.Endpoint.PackPause())
	plan := evmtest.EmptyRepair(protocol.Ashgrove, w.Status(protocol.Ashgrove))
	plan.Basis = w.Plan().Basis
	debts := []bindings.IVaultDebt{{Creditor: creditor, Amount: big.NewInt(amount)}}
	w.Must(w.Execute(protocol.Payouts, bridge.Endpoint.PackRepair(plan, debts, new(big.Int))))
	w.Resume()
}

func payCreditor(w *audittest.World) {
	w.Issue(token.PackUnBlacklist(creditor))
	w.Must(w.Govern(protocol.Payouts, vault.PackPayDebt(creditor)))
	w.Issue(token.PackBlacklist(creditor))
}

func expectPayouts(t *testing.T, w *audittest.World, stages ...transfer.Stage) {
	t.Helper()
	for i, want := range stages {
		if got := statusOf(t, w, protocol.Payouts, uint64(i+1)); got.Stage != want {
			t.Errorf("payout %d is %s, and should be %s", i+1, got.Stage, want)
		}
	}
}

// Bug outside-16. The creditor is owed burns of 10 and 20. A repair call that is made by hand strikes 10, and the rest is paid.
func TestABurnWhoseDebtWasStruckByHandIsNotCalledReleased(t *testing.T) {
	w := audittest.New(t, sender)
	w.Issue(token.PackBlacklist(creditor))
	w.Send(protocol.Payouts, sender, creditor, 10*protocol.Unit)
	w.Send(protocol.Payouts, sender, creditor, 20*protocol.Unit)
	w.Relay()
	strikeByHand(w, int64(10*protocol.Unit))
	expectPayouts(t, w, transfer.Voided, transfer.Owed)
	payCreditor(w)
	expectPayouts(t, w, transfer.Voided, transfer.Released)
	strikeByHand(w, -int64(10*protocol.Unit))
	expectPayouts(t, w, transfer.Owed, transfer.Released)
	payCreditor(w)
	expectPayouts(t, w, transfer.Released, transfer.Released)
}

// A sound repair strikes a forgery, which must neither void a true burn nor excuse a later strike by hand.
func TestAForgeryAccountsForOneStrikeOnly(t *testing.T) {
	w := audittest.New(t, sender)
	w.Issue(token.PackBlacklist(creditor))
	w.Send(protocol.Payouts, sender, creditor, 20*protocol.Unit)
	w.Relay()
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: common.Address{9}, Recipient: creditor, Amount: 10 * protocol.Unit}))
	w.Repair()
	w.Resume()
	expectPayouts(t, w, transfer.Owed)
	w.Send(protocol.Payouts, sender, creditor, 10*protocol.Unit)
	w.Relay()
	strikeByHand(w, int64(10*protocol.Unit))
	expectPayouts(t, w, transfer.Owed, transfer.Voided)
}

func TestNoStrikeByHandShowsMoreThanWasPaidOrIsOwed(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, w := rand.New(rand.NewPCG(seed, 0)), audittest.New(t, sender)
			w.Issue(token.PackBlacklist(creditor))
			var burns uint64
			var owed, paid, struck protocol.Amount
			for range 14 {
				amount := protocol.Amount(1+random.IntN(3)) * 10 * protocol.Unit
				switch move := random.IntN(7); {
				case move < 2 && owed > 0:
					amount = min(amount, owed)
					strikeByHand(w, int64(amount))
					owed, struck = owed-amount, struck+amount
				case move == 2 && struck > 0:
					amount = min(amount, struck)
					strikeByHand(w, -int64(amount))
					owed, struck = owed+amount, struck-amount
				case move == 3 && owed > 0:
					payCreditor(w)
					owed, paid = 0, paid+owed
				default:
					w.Send(protocol.Payouts, sender, creditor, amount)
					w.Relay()
					owed, burns = owed+amount, burns+1
				}
				w.Ashgrove.Pass(random.IntN(2) * 30)
				called, tracer := map[transfer.Stage]protocol.Amount{}, tracerOf(t, w)
				for number := range burns {
					got := must.Get(tracer.byID(t.Context(), transfer.ID{Direction: protocol.Payouts, Number: number + 1}))
					called[got.Stage] += got.Amount
				}
				if called[transfer.Released] > paid || called[transfer.Released]+called[transfer.Owed] > paid+owed || struck == 0 && called[transfer.Voided] > 0 {
					t.Fatalf("%s was paid, %s is owed and %s struck, but the statuses say %v", paid, owed, struck, called)
				}
			}
		})
	}
}

// A wrong repair voids a debt, and a smaller one is parked and paid before the plan restores the first.
func TestARestoredDebtIsOwedAgainThoughALaterOneWasPaidBetween(t *testing.T) {
	w := audittest.New(t, sender)
	w.Issue(token.PackBlacklist(creditor))
	w.Send(protocol.Payouts, sender, creditor, 30*protocol.Unit)
	w.Relay()
	strikeByHand(w, int64(30*protocol.Unit))
	w.Send(protocol.Payouts, sender, creditor, 20*protocol.Unit)
	w.Relay()
	payCreditor(w)
	expectPayouts(t, w, transfer.Voided, transfer.Released)
	w.Repair()
	w.Resume()
	expectPayouts(t, w, transfer.Owed, transfer.Released)
	payCreditor(w)
	expectPayouts(t, w, transfer.Released, transfer.Released)
}

// forgeRefund has the Vault park the refund of a deposit that the creditor never made.
func forgeRefund(w *audittest.World, amount protocol.Amount) {
	refused := common.Address{8}
	w.Must(w.Govern(protocol.Deposits, minter.PackSetRefused(refused, true)))
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: creditor, Recipient: refused, Amount: amount, Detail: 1 << 39}))
	w.Relay()
}

// Bug clients-70. A burn of 30 is struck by hand, and a forged refund of 10 is parked. The repairs after it restore 20 in all.
func TestAForgedRefundThatIsSetOffAgainstARestorationIsNotCalledReleased(t *testing.T) {
	for name, restoredByHand := range map[string]protocol.Amount{"by the plan": 0, "by hand first": 30 * protocol.Unit} {
		t.Run(name, func(t *testing.T) {
			w := audittest.New(t, sender)
			w.Issue(token.PackBlacklist(creditor))
			w.Send(protocol.Payouts, sender, creditor, 30*protocol.Unit)
			w.Relay()
			strikeByHand(w, int64(30*protocol.Unit))
			forgeRefund(w, 10*protocol.Unit)
			if restoredByHand > 0 {
				strikeByHand(w, -int64(restoredByHand))
			}
			w.Repair()
			w.Resume()
			expectPayouts(t, w, transfer.Owed, transfer.Voided)
			payCreditor(w)
			expectPayouts(t, w, transfer.Released, transfer.Voided)
		})
	}
}

// Bug clients-71. A burn of 20 is struck by hand, and a forgery is parked. The plan leaves 20 of that standing.
func TestABurnThatAForgeryHasMadeGoodIsNotCalledVoided(t *testing.T) {
	forgePayout := func(w *audittest.World, amount protocol.Amount) {
		w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: common.Address{9}, Recipient: creditor, Amount: amount}))
	}
	for name, forge := range map[string]func(*audittest.World, protocol.Amount){"payout": forgePayout, "refund": forgeRefund} {
		for _, dollars := range []protocol.Amount{20, 30} {
			t.Run(fmt.Sprintf("a %s of %d", name, dollars), func(t *testing.T) {
				w := audittest.New(t, sender)
				expectDoubt := func() {
					t.Helper()
					if got, err := tracerOf(t, w).byID(t.Context(), transfer.ID{Direction: protocol.Payouts, Number: 1}); !errors.Is(err, ErrCannotTell) {
						t.Errorf("the burn is %s: %v", got.Stage, err)
					}
				}
				w.Issue(token.PackBlacklist(creditor))
				w.Send(protocol.Payouts, sender, creditor, 20*protocol.Unit)
				w.Relay()
				strikeByHand(w, int64(20*protocol.Unit))
				expectPayouts(t, w, transfer.Voided)
				forge(w, dollars*protocol.Unit)
				w.Repair()
				w.Resume()
				if owed := must.Get(w.End(protocol.Ashgrove).Creditor(t.Context(), w.Ashgrove.Tip().Hash, creditor)).Owed; owed != 20*protocol.Unit {
					t.Fatalf("%s is owed", owed)
				}
				expectDoubt()
				w.Send(protocol.Payouts, sender, creditor, 5*protocol.Unit)
				w.Relay()
				payCreditor(w)
				expectDoubt()
				if later := statusOf(t, w, protocol.Payouts, w.Status(protocol.Brindle).Outbox[0].Count); later.Stage != transfer.Released {
					t.Errorf("a later burn is %s", later.Stage)
				}
			})
		}
	}
}

// inDoubt stands for ErrCannotTell among stages.
const inDoubt transfer.Stage = "in doubt"

func expectPayoutsOrDoubt(t *testing.T, w *audittest.World, stages ...transfer.Stage) {
	t.Helper()
	for i, want := range stages {
		got, err := tracerOf(t, w).byID(t.Context(), transfer.ID{Direction: protocol.Payouts, Number: uint64(i + 1)})
		if errors.Is(err, ErrCannotTell) {
			got.Stage = inDoubt
		}
		if got.Stage != want {
			t.Errorf("payout %d is %s, and should be %s: %v", i+1, got.Stage, want, err)
		}
	}
}

// Bug clients-74. More copies of a deposit of 20 are forged than were made. The plan lets one stand for each deposit.
func TestOneRefundOfTwoCopiesOfADepositIsNotCalledVoided(t *testing.T) {
	const owed, voided, released = transfer.Owed, transfer.Voided, transfer.Released
	for name, c := range map[string]struct {
		moves        string // d: a deposit; b: a burn; a copy that is minted (m), or whose refund is parked (r) or paid (p)
		dollars      protocol.Amount
		before, paid []transfer.Stage
	}{
		"two copies":         {"rdr", 20, []transfer.Stage{inDoubt, voided}, []transfer.Stage{inDoubt, voided}},
		"among true burns":   {"brdrb", 60, []transfer.Stage{owed, inDoubt, voided, owed}, []transfer.Stage{released, inDoubt, voided, released}},
		"three for two":      {"rddrr", 40, []transfer.Stage{inDoubt, inDoubt, voided}, []transfer.Stage{inDoubt, inDoubt, voided}},
		"one is minted":      {"rdmb", 20, []transfer.Stage{voided, owed}, []transfer.Stage{voided, released}},
		"the first is paid":  {"pdrb", 20, []transfer.Stage{released, voided, owed}, []transfer.Stage{released, voided, released}},
		"the second is paid": {"rdp", 20, []transfer.Stage{owed, released}, []transfer.Stage{released, released}},
	} {
		t.Run(name, func(t *testing.T) {
			const amount = 20 * protocol.Unit
			w, refused := audittest.New(t, sender, creditor), common.Address{8}
			w.Issue(token.PackMint(audittest.Deployment.Ashgrove.Bridge, bigOf(uint64(amount))))
			for _, move := range c.moves {
				w.Issue(token.PackBlacklist(creditor))
				switch move {
				case 'd':
					w.Issue(token.PackUnBlacklist(creditor))
					w.Send(protocol.Deposits, creditor, refused, amount)
				case 'b':
					w.Send(protocol.Payouts, sender, creditor, amount)
					w.Relay()
				case 'm':
					w.Must(w.Govern(protocol.Deposits, minter.PackSetRefused(refused, false)))
					w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: creditor, Recipient: refused, Amount: amount, Detail: 1 << 39}))
				case 'p':
					w.Issue(token.PackUnBlacklist(creditor))
					fallthrough
				default:
					forgeRefund(w, amount)
				}
			}
			w.Repair()
			w.Resume()
			w.Relay()
			if debt := must.Get(w.End(protocol.Ashgrove).Creditor(t.Context(), w.Ashgrove.Tip().Hash, creditor)).Owed; debt != c.dollars*protocol.Unit {
				t.Fatalf("%s is owed", debt)
			}
			expectPayoutsOrDoubt(t, w, c.before...)
			payCreditor(w)
			expectPayoutsOrDoubt(t, w, c.paid...)
		})
	}
}

// Bug api-88. A burn of 10 is struck by hand, and a forgery that is paid makes it good. Then a burn of 20 is struck, and restored.
func TestARestorationDoesNotGoToABurnThatAForgeryHasMadeGood(t *testing.T) {
	w := audittest.New(t, sender)
	w.Issue(token.PackBlacklist(creditor))
	sendAndStrike := func(amount protocol.Amount) {
		w.Send(protocol.Payouts, sender, creditor, amount)
		w.Relay()
		strikeByHand(w, int64(amount))
	}
	sendAndStrike(10 * protocol.Unit)
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: common.Address{9}, Recipient: creditor, Amount: 10 * protocol.Unit}))
	payCreditor(w)
	w.Repair()
	w.Resume()
	sendAndStrike(20 * protocol.Unit)
	w.Repair()
	w.Resume()
	expectPayoutsOrDoubt(t, w, inDoubt, transfer.Owed)
	payCreditor(w)
	expectPayoutsOrDoubt(t, w, inDoubt, transfer.Released)
}

// Bug api-109. Of burns of 10 and 20, half is paid, and a call that is made by hand strikes the rest.
func TestABurnIsNotCalledOwedOnceAStrikeHasLeftNothing(t *testing.T) {
	w := audittest.New(t, sender)
	w.Issue(token.PackBlacklist(creditor))
	w.Send(protocol.Payouts, sender, creditor, 10*protocol.Unit)
	w.Send(protocol.Payouts, sender, creditor, 20*protocol.Unit)
	w.Relay()
	end := audittest.Deployment.Ashgrove
	w.Ashgrove.SetBalance(end.Token, end.Bridge, uint64(15*protocol.Unit))
	payCreditor(w)
	w.Ashgrove.SetBalance(end.Token, end.Bridge, uint64(audittest.Opening))
	expectPayouts(t, w, transfer.Owed, transfer.Owed)
	strikeByHand(w, int64(15*protocol.Unit))
	if got, err := tracerOf(t, w).byID(t.Context(), transfer.ID{Direction: protocol.Payouts, Number: 1}); !errors.Is(err, ErrCannotTell) {
		t.Errorf("the burn of 10 is %s: %v", got.Stage, err)
	}
}

// Bug clients-103. Of burns of 30 and 10, a call that is made by hand strikes 15, and the other 25 is paid.
func TestABurnThatMayHaveBeenPaidInFullIsNotCalledVoided(t *testing.T) {
	w := audittest.New(t, sender)
	w.Issue(token.PackBlacklist(creditor))
	w.Send(protocol.Payouts, sender, creditor, 30*protocol.Unit)
	w.Send(protocol.Payouts, sender, creditor, 10*protocol.Unit)
	w.Relay()
	strikeByHand(w, int64(15*protocol.Unit))
	payCreditor(w)
	expectPayouts(t, w, transfer.Voided)
	if got, err := tracerOf(t, w).byID(t.Context(), transfer.ID{Direction: protocol.Payouts, Number: 2}); !errors.Is(err, ErrCannotTell) {
		t.Errorf("the burn of 10 is %s: %v", got.Stage, err)
	}
	strikeByHand(w, -int64(15*protocol.Unit))
	payCreditor(w)
	expectPayouts(t, w, transfer.Released, transfer.Released)
}

// The histories of api-119. Half of a burn of 40 is paid. All of a later burn of 10 is struck by hand, and 1 is restored and paid.
func TestWhatWasPaidOfAnEarlierDebtReleasesNoLaterBurn(t *testing.T) {
	const unit = int64(protocol.Unit)
	end := audittest.Deployment.Ashgrove
	park := func(w *audittest.World, dollars protocol.Amount) {
		w.Issue(token.PackBlacklist(creditor))
		w.Send(protocol.Payouts, sender, creditor, dollars*protocol.Unit)
		w.Relay()
	}
	payHalf := func(w *audittest.World) {
		w.Ashgrove.SetBalance(end.Token, end.Bridge, uint64(20*unit))
		payCreditor(w)
		w.Ashgrove.SetBalance(end.Token, end.Bridge, uint64(audittest.Opening))
	}
	for name, strikeBoth := range map[string]func(*audittest.World){
		"paid before its strike": func(w *audittest.World) { payHalf(w); strikeByHand(w, 19*unit); park(w, 10); strikeByHand(w, 11*unit) },
		"paid after its strike": func(w *audittest.World) {
			strikeByHand(w, 20*unit)
			payCreditor(w)
			park(w, 10)
			strikeByHand(w, 10*unit)
		},
		"one strike": func(w *audittest.World) { payHalf(w); park(w, 10); strikeByHand(w, 30*unit) },
	} {
		t.Run(name, func(t *testing.T) {
			w := audittest.New(t, sender)
			park(w, 40)
			strikeBoth(w)
			for _, step := range []func(){func() {}, func() { strikeByHand(w, -unit) }, func() { payCreditor(w) }} {
				step()
				got, err := tracerOf(t, w).byID(t.Context(), transfer.ID{Direction: protocol.Payouts, Number: 2})
				if !errors.Is(err, ErrCannotTell) && got.Stage != transfer.Voided {
					t.Errorf("the burn of 10 is %s: %v", got.Stage, err)
				}
			}
		})
	}
}
