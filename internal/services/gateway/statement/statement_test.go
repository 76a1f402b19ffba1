package statement_test

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const dollar = protocol.Unit

var (
	own, shop, suspect = gatewaytest.Treasury.Address(), common.Address{7}, common.Address{8}
	customer           = evmtest.Key("customer")
	some               = gatewaytest.Payments
)

// company is a gateway on ledgers in memory.
type company struct {
	*gatewaytest.Ledgers
	*gatewaytest.Payer
	t      *testing.T
	folder string
	began  time.Time
}

func inCompany(t *testing.T, test func(*company)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &company{Ledgers: gatewaytest.Run(t, own, customer.Address()), t: t, folder: t.TempDir()}
		c.Payer, c.began = c.StartSponsor(t, c.folder, nil), now()
		test(c)
	})
}

func now() time.Time { return time.Now().Truncate(time.Second).UTC() }

func (c *company) govern(side protocol.Side, contract common.Address, call []byte) {
	c.Submit(side, evmtest.Tx{From: audittest.Admin, To: contract, Data: call})
}

func (c *company) haltUntil(end time.Time) {
	for _, isHalted := range []bool{true, false} {
		c.Halt(protocol.Ashgrove, isHalted)
		c.Halt(protocol.Brindle, isHalted)
		time.Sleep(time.Until(end))
	}
}

func (c *company) awaitFinal(period transfer.Period) payments.Statement {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		if made, err := c.Books.Statement(c.t.Context(), period); made.Final {
			return made
		} else if time.Now().After(deadline) {
			c.t.Fatalf("the statement is not final: %+v, %v", made, err)
		}
	}
}

func (c *company) export(period transfer.Period, format payments.Format) []byte {
	var out bytes.Buffer
	must.NoError(c.t, must.Get(c.Books.Export(c.t.Context(), period, format)).Write(c.t.Context(), &out))
	return out.Bytes()
}

// shownByLedger works a book out from the token's events and the accounts' state alone. It also sums what the token paid to others.
func (c *company) shownByLedger(side protocol.Side, from, to time.Time) (book payments.Book, toOthers protocol.Amount) {
	c.With(func(w *audittest.World) {
		chain, token := w.Source(side.Outbound()), c.Deployment.End(side).Token
		var opening, closing *evmtest.Block
		for i := 0; i < len(chain.Blocks) && int64(chain.Blocks[i].Time) < to.Unix(); i++ {
			if closing = &chain.Blocks[i]; int64(closing.Time) < from.Unix() {
				opening = closing
				continue
			}
			for _, log := range closing.Logs {
				if log.Address != token || log.Topics[0] != crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)")) {
					continue
				}
				amount := protocol.Amount(common.BytesToHash(log.Data).Big().Uint64())
				if common.BytesToAddress(log.Topics[1][:]) == own {
					book.Paid += amount
				}
				switch common.BytesToAddress(log.Topics[2][:]) {
				case own:
					book.Received += amount
				case shop, suspect:
					toOthers += amount
				}
			}
		}
		balance := func(at *evmtest.Block) transfer.Balance {
			word := must.Get(chain.Call(c.t.Context(), ethereum.CallMsg{To: &token, Data: audittest.Dollar.PackBalanceOf(own)}, at.Hash))
			return transfer.Balance{Block: new(at.Number), Amount: new(protocol.Amount(new(big.Int).SetBytes(word).Uint64()))}
		}
		before, after := opening.State.GetBalance(own).ToBig(), closing.State.GetBalance(own).ToBig()
		book.Opening, book.Closing, book.Outside = balance(opening), balance(closing), new(transfer.Difference)
		book.Gas = []payments.Gas{{
			Account: own, Transactions: closing.State.GetNonce(own) - opening.State.GetNonce(own), GasWei: new(big.Int).Sub(before, after).String(),
			FeesWei: "0", OpeningWei: before.String(), ClosingWei: after.String(), OutsideWei: "0",
		}}
	})
	return book, toOthers
}

// check compares a statement with the ledgers, and with its own lines.
func (c *company) check(made payments.Statement) {
	c.t.Helper()
	var toOthers protocol.Amount
	for _, side := range protocol.Sides {
		shown, paid := c.shownByLedger(side, made.From, made.Through)
		shown.UnsharedGasWei = made.Book(side).UnsharedGasWei
		gas := shown.UnsharedGasWei
		for _, kind := range [][]payments.Kind{{payments.Deposit, payments.Refill, payments.SponsoredDeposit}, {payments.Payout, payments.InstantPayment, payments.SponsoredPayout}}[side] {
			gas = addWei(gas, made.Flows()[kind].GasWei)
		}
		if gas != addWei(shown.Gas[0].GasWei, "") {
			c.t.Errorf("the shares of %s make %s wei, and the ledger took %s", side, gas, shown.Gas[0].GasWei)
		}
		if toOthers += paid; !reflect.DeepEqual(*made.Book(side), shown) {
			c.t.Errorf("%s from %v to %v:\n got %s\nwant %s", side, made.From, made.Through, must.Get(json.Marshal(made.Book(side))), must.Get(json.Marshal(shown)))
		}
	}
	var lines []payments.Line
	must.NoError(c.t, json.Unmarshal(c.export(transfer.Period{From: made.From, To: made.Through}, payments.JSON), &lines))
	summed, transactions := sumOf(lines)
	for kind, flow := range made.Flows() {
		if *flow != *summed[kind] {
			c.t.Errorf("the sums of each %s are %+v, and its lines make %+v", kind, *flow, *summed[kind])
		}
		if kind != payments.Refill {
			toOthers -= flow.Delivered.Amount
		}
	}
	if toOthers != 0 || transactions != made.Ashgrove.Gas[0].Transactions+made.Brindle.Gas[0].Transactions || made.Missing != nil {
		c.t.Errorf("recipients got %s more than %+v says, whose lines have %d transactions", transfer.Difference(toOthers), made, transactions)
	}
}

func addWei(a, b string) string {
	sum, _ := new(big.Int).SetString("0"+a, 10)
	more, _ := new(big.Int).SetString("0"+b, 10)
	return strings.TrimLeft(sum.Add(sum, more).String(), "0")
}

func sumOf(lines []payments.Line) (flows map[payments.Kind]*payments.Flow, transactions uint64) {
	flows = new(payments.Statement).Flows()
	for _, line := range lines {
		if line.Kind == payments.Transaction {
			transactions++
			continue
		}
		f, one := flows[line.Kind], transfer.Total{Count: 1, Amount: line.Amount}
		f.Revenue, f.GasWei, f.FeesWei = f.Revenue+line.Revenue, addWei(f.GasWei, line.GasShareWei), addWei(f.FeesWei, line.FeesShareWei)
		map[bool]*transfer.Total{true: &f.InFlightBefore, false: &f.Sent}[line.SentEarlier].Add(one)
		for _, total := range map[payments.Outcome][]*transfer.Total{
			payments.WasDelivered: {&f.Delivered}, payments.WasRefunded: {&f.Refunded}, payments.InFlight: {&f.InFlight}, payments.StillOwed: {&f.InFlight, &f.Owed},
		}[line.Outcome] {
			total.Add(one)
		}
	}
	return flows, transactions
}

func TestAStatementEqualsTheLedgersThroughRefundsDebtsReorgsAndAFailover(t *testing.T) {
	inCompany(t, func(c *company) {
		ctx, random, today := c.t.Context(), rand.New(rand.NewPCG(1, 2)), transfer.Period{From: c.began, To: c.began.Add(24 * time.Hour)}
		refunded, owed := some("refunded", 2, store.Deposits, suspect, 11*dollar), some("owed", 2, store.Burns, suspect, 13*dollar)
		c.Accept(refunded...)
		c.Await(payments.Sent, "depth", refunded...)
		c.govern(protocol.Brindle, c.Deployment.Brindle.Custodian, bridge.Mint.PackSetRefused(suspect, true))
		c.Accept(owed...)
		c.Await(payments.Sent, "depth", owed...)
		c.govern(protocol.Ashgrove, c.Deployment.Ashgrove.Token, audittest.Dollar.PackBlacklist(suspect))
		c.Await(payments.Refunded, "recipient_refused", refunded...)

		var all []store.Submission
		for queue, order := range map[store.Queue]client.Order{
			store.SponsoredDeposits: client.Deposit(shop, 17*dollar, "in"), store.SponsoredBurns: client.Burn(shop, 19*dollar, "out"),
		} {
			request := payments.Request{Order: new(must.Get(c.Client.Authorize(ctx, customer, order, time.Hour)))}
			all = append(all, store.Submission{Payment: store.Payment{Key: queue.String(), Queue: queue, Request: request}})
		}
		c.Accept(all...)
		var interim []payments.Statement
		for round := range 20 {
			name := string(rune('A' + round))
			more := slices.Concat(some(name, 2, store.Deposits, shop, 2*dollar), some(name, 2, store.Burns, shop, 3*dollar),
				some(name, 2, store.Instant, shop, 5*dollar), some(name+" refill", 1, store.Deposits, own, 7*dollar))
			c.Accept(more...)
			all = append(all, more...)
			switch time.Sleep(1900 * time.Millisecond); round % 10 {
			case 3, 7:
				c.Reorg(protocol.Side(round/5%2), 2, random)
			case 8: // Its last batches are mined and become final while no replica runs.
				c.Kill()
				time.Sleep(40 * time.Second)
				c.Payer = c.StartSponsor(c.t, c.folder, nil)
			}
			if made, err := c.Books.Statement(ctx, today); !errors.Is(err, statement.ErrNotBooked) {
				interim = append(interim, must.Get(made, err))
			}
		}
		c.Await(payments.Succeeded, "", all...)
		whileOwed := c.awaitFinal(transfer.Period{From: c.began, To: now()})
		for _, made := range append(interim, whileOwed) {
			c.check(made)
		}
		if whileOwed.Payouts.Owed.Amount != 26*dollar || whileOwed.Deposits.Refunded.Amount != 22*dollar || whileOwed.Refills.Delivered.Amount != 140*dollar ||
			whileOwed.Instant.Delivered.Count != 40 || whileOwed.SponsoredPayouts.Sent.Amount != 19*dollar || len(interim) == 0 || interim[0].Final {
			c.t.Errorf("after %d interim statements: %+v", len(interim), whileOwed)
		}

		c.govern(protocol.Ashgrove, c.Deployment.Ashgrove.Token, audittest.Dollar.PackUnBlacklist(suspect))
		c.govern(protocol.Ashgrove, c.Deployment.Ashgrove.Bridge, bridge.Endpoint.PackPayDebt(suspect))
		c.Await(payments.Succeeded, "", owed...)
		for from, end := c.began, now(); from.Before(end); from = from.Add(7 * time.Second) {
			c.check(c.awaitFinal(transfer.Period{From: from, To: from.Add(7 * time.Second)}))
		}
	})
}

// forgetful is a node that has dropped all state.
type forgetful struct{ ethrpc.Client }

func (forgetful) Call(context.Context, ethereum.CallMsg, common.Hash) ([]byte, error) {
	return nil, errors.New("missing trie node")
}

func (forgetful) Balance(context.Context, common.Address, common.Hash) (*big.Int, error) {
	return nil, errors.New("missing trie node")
}

func TestTheSumsOutliveThePaymentsAndWhatIsGoneIsRefused(t *testing.T) {
	inCompany(t, func(c *company) {
		ctx, wages := c.t.Context(), some("wage", 1, store.Deposits, shop, 5*dollar)
		wages[0].Request.LedgerReference, wages[0].Request.Reference = "007", `=1+1, "José"`
		c.Accept(wages...)
		c.Await(payments.Succeeded, "", wages...)
		period := transfer.Period{From: c.began, To: now()}
		first := c.awaitFinal(period)
		rows := must.Get(csv.NewReader(bytes.NewReader(c.export(period, payments.CSV))).ReadAll())
		for column, want := range map[string]string{"reference": `'=1+1, "José"`, "ledger_reference": "'007", "amount": "5", "outcome": "delivered"} {
			if got := rows[1][slices.Index(rows[0], column)]; got != want {
				c.t.Errorf("the %s is %q", column, got)
			}
		}

		must.NoError(c.t, c.Store.Prune(ctx, time.Second))
		if _, err := c.Books.Export(ctx, period, payments.CSV); !errors.Is(err, statement.ErrPruned) {
			c.t.Errorf("the export of pruned payments gives %v", err)
		}
		wages[0].Key += " again"
		c.Accept(wages...) // It is taken up again from the ledger, and must not count twice.
		c.Await(payments.Succeeded, "", wages...)
		if again := c.awaitFinal(period); !reflect.DeepEqual(again, first) || first.Deposits.Delivered.Count != 1 {
			c.t.Errorf("%+v became %+v", first, again)
		}

		must.NoError(c.t, c.Store.PruneBooks(ctx, time.Second-time.Hour))
		if _, err := c.Books.Statement(ctx, period); !errors.Is(err, statement.ErrPruned) {
			c.t.Errorf("a statement of pruned books gives %v", err)
		}
	})
}

func TestBalancesAtAQuarterOfAnHourNeedNoArchiveNode(t *testing.T) {
	inCompany(t, func(c *company) {
		c.Accept(some("wage", 1, store.Instant, shop, 5*dollar)...)
		time.Sleep(10 * time.Second)
		quarter := now().Truncate(15 * time.Minute).Add(15 * time.Minute)
		c.Kill()
		c.haltUntil(quarter.Add(-10 * time.Second))
		c.Payer = c.StartSponsor(c.t, c.folder, nil)
		period := transfer.Period{From: c.began, To: quarter}
		whole, books := c.awaitFinal(period), c.OpenBooks(c.Store)
		c.check(whole)
		for side := range books.Ledgers {
			books.Ledgers[side].Nodes = forgetful{books.Ledgers[side].Nodes}
		}
		got := must.Get(books.Statement(c.t.Context(), period)).Brindle
		if !reflect.DeepEqual(got.Closing, whole.Brindle.Closing) || got.Gas[0].ClosingWei != whole.Brindle.Gas[0].ClosingWei ||
			got.Opening.Missing == "" || got.Outside != nil || got.Gas[0].OutsideWei != "" {
			c.t.Errorf("without old state the book is %+v", got)
		}
	})
}

func TestAStatementSaysWhereTheBooksBegin(t *testing.T) {
	inCompany(t, func(c *company) {
		must.Get(c.Client.Send(c.t.Context(), gatewaytest.Treasury, client.Burn(shop, dollar, "before the gateway")))
		c.Kill()
		time.Sleep(30 * time.Second)
		c.Payer = c.StartSponsor(c.t, c.t.TempDir(), nil)
		before, since := transfer.Period{From: c.began, To: now()}, transfer.Period{From: now(), To: now().Add(time.Second)}
		if missing := c.awaitFinal(before).Missing; !strings.Contains(strings.Join(missing, " "), "begin at Brindle block") {
			c.t.Errorf("it says that it lacks %q", missing)
		}
		c.check(c.awaitFinal(since))
	})
}

func TestTheLinesOfAPeriodThatIsNotFinalSaySo(t *testing.T) {
	inCompany(t, func(c *company) {
		period := transfer.Period{From: now(), To: now().Add(10 * time.Second)}
		c.awaitFinal(period)
		for more, want := range map[time.Duration]int{0: 0, time.Hour: 1} {
			lines := must.Get(c.Books.Export(c.t.Context(), transfer.Period{From: period.From, To: period.To.Add(more)}, payments.CSV))
			if len(lines.Missing) != want {
				c.t.Errorf("with %s more, the lines lack %q", more, lines.Missing)
			}
		}
	})
}
