package following

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// correctByHand strikes or restores some dollars of the creditor's line. It returns the transaction.
func correctByHand(w *audittest.World, kind bridge.DebtKind, position, dollars protocol.Amount) common.Hash {
	ranges := map[bridge.DebtKind][]bindings.IEscrowRange{kind: {bridge.Range{Creditor: enginetest.Creditor, Position: position * enginetest.Dollar, Amount: dollars * enginetest.Dollar}.Pack()}}
	w.OnBoth(bridge.Endpoint.PackPause())
	defer w.Resume()
	w.Must(w.Execute(protocol.Payouts, bridge.Escrow.PackCorrectDebts(ranges[bridge.DebtRestored], ranges[bridge.DebtStruck])))
	return w.Ashgrove.Tip().Hash
}

func balanceOf(t *testing.T, w *audittest.World) reading.Balance {
	return must.Get(inMemory(w).Balance(t.Context(), enginetest.Creditor))
}

func payCreditorInFull(t *testing.T, w *audittest.World) {
	for balanceOf(t, w).Owed > 0 {
		enginetest.PayCreditor(w)
	}
}

func expectPayouts(t *testing.T, w *audittest.World, stages ...transfer.Stage) {
	t.Helper()
	for i, want := range stages {
		if got := statusOf(t, w, protocol.Payouts, uint64(i+1)); got.Stage != want {
			t.Errorf("payout %d is %s, and should be %s", i+1, got.Stage, want)
		}
	}
}

func TestADebtIsNotFinalWhileAReorgCanChangeIt(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{4, 4, 4}, enginetest.Sender)
	enginetest.ParkBurns(w, 10)
	correctByHand(w, bridge.DebtStruck, 0, 10)
	w.Brindle.Pass(4)
	w.Ashgrove.Pass(4)
	becomes := func(stage transfer.Stage) {
		t.Helper()
		for _, isFinal := range []bool{false, true} {
			if got := statusOf(t, w, protocol.Payouts, 1); got.Stage != stage || got.Final() != isFinal {
				t.Errorf("it is %s (final: %t), and should be %s (final: %t)", got.Stage, got.Final(), stage, isFinal)
			}
			w.Ashgrove.Pass(3)
		}
	}
	correctByHand(w, bridge.DebtRestored, 0, 10)
	becomes(transfer.Owed)
	correctByHand(w, bridge.DebtStruck, 16, 4)
	w.Ashgrove.Pass(4)
	enginetest.PayCreditor(w)
	becomes(transfer.Voided)
}

// A model follows each dollar of the line through random strikes, restorations, payments and moves.
func TestEachDebtShowsWhatWasPaidAndStruckAndByWhichTransaction(t *testing.T) {
	type unit struct {
		payout   int // or zero once it has been restored elsewhere
		struckIn common.Hash
		paidIn   common.Hash
	}
	isOwed := func(u unit) bool { return u == unit{payout: u.payout} }
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 0)), audittest.New(t, enginetest.Sender)
			var line []unit
			var strikes [][2]int
			payouts := 0
			for step := range 24 {
				start, size, paid := random.IntN(len(line)+1), 1+random.IntN(3), common.Hash{}
				switch move, head := random.IntN(8), slices.IndexFunc(line, isOwed); {
				case step == 12:
					w.Move(protocol.Brindle, protocol.Ashgrove)
				case move < 4 && start+size <= len(line) && !slices.ContainsFunc(line[start:start+size], func(u unit) bool { return !isOwed(u) }):
					tx := correctByHand(w, bridge.DebtStruck, protocol.Amount(start), protocol.Amount(size))
					for strikes = append(strikes, [2]int{start, size}); size > 0; size-- {
						line[start+size-1].struckIn = tx
					}
				case move < 6 && len(strikes) > 0:
					start, size, strikes = strikes[0][0], strikes[0][1], strikes[1:]
					correctByHand(w, bridge.DebtRestored, protocol.Amount(start), protocol.Amount(size))
					for i := start; i < start+size; i++ {
						line = append(line, unit{payout: line[i].payout})
						line[i].payout = 0
					}
				case move >= 6 && head >= 0:
					for paid = enginetest.PayCreditor(w); head < len(line) && isOwed(line[head]); head++ {
						line[head].paidIn = paid
					}
				default:
					enginetest.ParkBurns(w, protocol.Amount(size))
					payouts++
					line = append(line, slices.Repeat([]unit{{payout: payouts}}, size)...)
				}
				var ended []transfer.ID
				for payout := 1; payout <= payouts; payout++ {
					var want transfer.Fate
					var lastPaid common.Hash
					var struckIn []common.Hash
					for _, u := range line {
						switch {
						case u.payout != payout:
						case isOwed(u):
							want.Owed += enginetest.Dollar
						case u.paidIn != common.Hash{}:
							want.Paid, lastPaid = want.Paid+enginetest.Dollar, u.paidIn
						default:
							want.Struck, struckIn = want.Struck+enginetest.Dollar, append(struckIn, u.struckIn)
						}
					}
					got := statusOf(t, w, protocol.Payouts, uint64(payout))
					isRight := got.Stage == transfer.Owed
					if want.Owed == 0 && want.Struck > 0 {
						isRight = got.Stage == transfer.Voided && slices.Contains(struckIn, got.Repair.Hash)
					} else if want.Owed == 0 {
						isRight = got.Stage == transfer.Released && got.Destination.Hash == lastPaid
					}
					if !isRight || got.Debt != want || got.Sender != enginetest.Sender {
						t.Fatalf("after step %d, payout %d is %+v, and its debt should be %+v", step, payout, got, want)
					}
					if got.Destination.Hash == paid {
						ended = append(ended, got.ID)
					}
				}
				if paid != (common.Hash{}) {
					got, err := dialed(t, w, enginetest.Served(t, w.Ashgrove)).Status(t.Context(), paid)
					if err != nil && !errors.Is(err, reading.ErrUnknown) || !slices.EqualFunc(got, ended, func(t transfer.Transfer, id transfer.ID) bool { return t.ID == id }) {
						t.Fatalf("the payment of step %d ended %v, and shows %+v, %v", step, ended, got, err)
					}
				}
			}
		})
	}
}

// forgeRefund has the Vault park the refund of a deposit that the creditor never made.
func forgeRefund(w *audittest.World, amount protocol.Amount) {
	refused := common.Address{8}
	w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refused, true)))
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: enginetest.Creditor, Recipient: refused, Amount: amount, Detail: 1 << 39}))
	w.Relay()
}

// A burn of 30 is struck by hand, and a forged refund of 10 is parked. One repair restores the first and strikes the second.
func TestAForgedRefundThatIsSetOffAgainstARestorationIsNotCalledReleased(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	enginetest.ParkBurns(w, 30)
	correctByHand(w, bridge.DebtStruck, 0, 30)
	forgeRefund(w, 10*enginetest.Dollar)
	expectPayouts(t, w, transfer.Voided, transfer.Owed)
	w.Repair()
	w.Resume()
	expectPayouts(t, w, transfer.Owed, transfer.Voided)
	payCreditorInFull(t, w)
	expectPayouts(t, w, transfer.Released, transfer.Voided)
}

// More copies of a deposit of 20 are forged than were made, and a repair lets one stand for each deposit.
func TestAfterForgedCopiesTheStatusesAddUpToWhatIsOwedAndPaid(t *testing.T) {
	// d: a deposit; b: a burn; s: a strike of the first debt; a copy that is minted (m), or whose refund is parked (r) or paid (p)
	// Each payout is then owed (o), released (r) or voided (v).
	for moves, want := range map[string]string{
		"rdr": "ov", "brdrb": "oovo", "rddrr": "oov", "rdmb": "vo", "pdrb": "rvo", "rdp": "or", "bsr": "ov", "bspb": "oro",
	} {
		t.Run(moves, func(t *testing.T) {
			const amount = 20 * enginetest.Dollar
			w, refused := audittest.New(t, enginetest.Sender, enginetest.Creditor), common.Address{8}
			for _, move := range moves {
				w.Issue(reading.Token.PackUnBlacklist(enginetest.Creditor))
				switch move {
				case 'd':
					w.Send(protocol.Deposits, enginetest.Creditor, refused, amount)
				case 'b':
					enginetest.ParkBurns(w, 20)
				case 's':
					correctByHand(w, bridge.DebtStruck, 0, 20)
				case 'm':
					w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refused, false)))
					w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: enginetest.Creditor, Recipient: refused, Amount: amount, Detail: 1 << 39}))
				case 'r':
					w.Issue(reading.Token.PackBlacklist(enginetest.Creditor))
					fallthrough
				default:
					forgeRefund(w, amount)
				}
			}
			w.Repair()
			w.Resume()
			w.Relay()
			for range 2 {
				called, has := map[transfer.Stage]protocol.Amount{}, balanceOf(t, w)
				var got []byte
				for number := range w.Status(protocol.Brindle).Outbox[0].Count {
					stage := statusOf(t, w, protocol.Payouts, number+1).Stage
					got, called[stage] = append(got, stage[0]), called[stage]+amount
				}
				if string(got) != want {
					t.Errorf("the payouts are %s, and should be %s", got, want)
				}
				want = strings.ReplaceAll(want, "o", "r")
				paid := has.Ashgrove.Tokens + protocol.Amount(strings.Count(moves, "d"))*amount - audittest.Opening
				if called[transfer.Owed] != has.Owed || called[transfer.Released] != paid {
					t.Errorf("%s is owed and %s was paid, but the statuses say %v", has.Owed, paid, called)
				}
				payCreditorInFull(t, w)
			}
		})
	}
}

func TestAPayoutThatTheEscrowCannotCoverSaysSo(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, 8*enginetest.Dollar)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, 8*enginetest.Dollar)
	w.Ashgrove.SetBalance(w.Deployment.Ashgrove.Token, w.Deployment.Ashgrove.Custodian, uint64(10*enginetest.Dollar))
	s := must.Get(tracerOf(t, w).snapshot(t.Context(), protocol.Payouts))
	for i, want := range []transfer.Reason{"", transfer.ForBacking} {
		if got, err := s.Obstacle(t.Context(), must.Get(s.Entry(t.Context(), 0, uint64(i+1), 0))); got != want || err != nil {
			t.Errorf("payout %d waits for %q: %v", i+1, got, err)
		}
	}
}

// In one transaction, the admin has a Vault pay one debt and hand over, and its successor pay another.
func TestAHandoverBetweenTwoPaymentsIsNotListedInPart(t *testing.T) {
	w, other := audittest.New(t, enginetest.Sender), common.Address{8}
	for _, to := range []common.Address{enginetest.Creditor, other} {
		w.Issue(reading.Token.PackBlacklist(to))
		w.Send(protocol.Payouts, enginetest.Sender, to, enginetest.Dollar)
		w.Relay()
		w.Issue(reading.Token.PackUnBlacklist(to))
	}
	w.Move(protocol.Brindle)
	before, tx := w.Ashgrove.Tip().Number, common.Hash{1}
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(other)))
	w.HandOver(protocol.Ashgrove)
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(enginetest.Creditor)))
	calls := w.Ashgrove.Rewind(before)
	w.Must(w.Ashgrove.Mine(calls[1])) // It schedules the handover.
	for i := range calls {
		calls[i].Hash = tx
	}
	w.Ashgrove.Pass(1)
	w.Ashgrove.Rebuild(slices.Delete(calls, 1, 2))

	c := dialed(t, w, enginetest.Served(t, w.Ashgrove))
	withoutReceipts := limited(t, w.End(protocol.Ashgrove), map[common.Hash]ethrpc.Header{tx: w.Ashgrove.Tip().Header}, "eth_getTransactionReceipt")
	for _, c := range []*Follower{c, clientOf(w, withoutReceipts.Ledger.Nodes, c.Ledgers[protocol.Brindle].Nodes)} {
		if got, err := c.Status(t.Context(), tx); err != nil || len(got) != 2 || got[0].Recipient != other || got[1].Stage != transfer.Released {
			t.Errorf("it lists %+v: %v", got, err)
		}
	}
}
