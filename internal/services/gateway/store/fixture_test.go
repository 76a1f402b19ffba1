package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestMain(m *testing.M) { databasetest.Main(m) }

var testTreasury = common.Address{0x77}

// fixture is one replica of a gateway.
type fixture struct {
	testing.TB
	*Store
	location string
	term     *Term
}

func onBoth(t *testing.T, test func(f *fixture)) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) { test(replicaOf(t, fresh()).lead(time.Minute)) })
}

func replicaOf(t testing.TB, location string) *fixture {
	s, err := Open(t.Context(), location, protocol.Deployment{}, testTreasury)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return &fixture{TB: t, Store: s, location: location}
}

func (f *fixture) lead(life time.Duration) *fixture {
	f.term = ok(f.Lease(f.Context(), "leader", life))
	return f
}

func ok[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func errOf[T any](_ T, err error) error { return err }

func (f *fixture) is(got, want error) {
	if f.Helper(); !errors.Is(got, want) {
		f.Fatalf("got the error %v, want %v", got, want)
	}
}

func (f *fixture) equal(got, want any) {
	if f.Helper(); !reflect.DeepEqual(got, want) {
		f.Fatalf("\n got %+v\nwant %+v", got, want)
	}
}

func random(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func deposit(key string) Submission {
	id := IDOf(key)
	return Submission{Payment: Payment{Key: key, Queue: Deposits, Caller: "app", Request: payments.Request{
		Recipient: common.Address(append(id[:], id[:]...)), Amount: 10 * protocol.Unit,
	}}}
}

func order(key string) Submission {
	customer := common.Address(random(20))
	return Submission{Gas: 10_000, Payment: Payment{Key: key, Queue: SponsoredBurns, Caller: "app", Request: payments.Request{Order: &client.Authorization{
		Order: client.Order{Direction: protocol.Payouts, To: customer, Amount: 7 * protocol.Unit, Numbered: transfer.Numbered{Series: transfer.WindowSeries, Number: 1}},
		From:  customer, ValidBefore: 1_800_000_000, Bridge: common.Address{1}, Signature: random(65),
	}}}}
}

func (f *fixture) accept(submissions ...Submission) []Acceptance {
	return ok(f.Accept(f.Context(), submissions))
}

// deposits accepts payments whose keys are the numbers from first to last.
func (f *fixture) deposits(first, last int) {
	var submissions []Submission
	for n := first; n <= last; n++ {
		submissions = append(submissions, deposit(fmt.Sprint(n)))
	}
	f.accept(submissions...)
	f.is(f.catchUp(f.Context()), nil)
}

func (f *fixture) get(key string) payments.Payment { return ok(f.Get(f.Context(), IDOf(key))) }

func (f *fixture) queue(queue Queue) []int64 {
	return seqsOf(ok(f.term.Queued(f.Context(), queue, 10_000)))
}

// plan makes a batch of the head of a queue.
func (f *fixture) plan(queue Queue, limit int) Batch {
	b := Batch{Queue: queue, After: 9}
	for _, p := range ok(f.term.Queued(f.Context(), queue, limit)) {
		shown := f.present(p, f.claimOf(p).ref, payments.Progress{})
		m := Member{Seq: p.Seq, Account: p.Account, Sender: shown.Sender, Recipient: shown.Recipient, Amount: shown.Amount, Ref: shown.Ref}
		if m.Ref == (common.Hash{}) {
			m.Tag, m.Ref = p.ID.Tag(), ok(transfer.Numbered{Series: "term", Number: uint64(p.Seq)}.Ref())
		}
		b.Members = append(b.Members, m)
	}
	if queue == Deposits && len(b.Members) > 0 {
		b.Link = reads.Link{Previous: ok(f.ChainEnd(f.Context(), queue.Source())), ID: common.Hash(random(32))}
	}
	return b
}

func (f *fixture) trySeal(b Batch) error { return errOf(f.term.Seal(f.Context(), []Batch{b}, nil)) }

func (f *fixture) seal(queue Queue, limit int) Batch {
	return ok(f.term.Seal(f.Context(), []Batch{f.plan(queue, limit)}, nil))[0]
}

func (f *fixture) judge(verdicts ...Verdict) { ok(f.term.Seal(f.Context(), nil, verdicts)) }

// reaching returns the changes by which some members reach a status, in the same transactions.
func reaching(status payments.Status, members []Member) []Report {
	tx := payments.Tx{Hash: common.Hash(random(32)), Block: 20}
	block := transfer.Block{Number: 21, Hash: tx.Hash, Time: 1_800_000_000}
	var changes []Report
	for _, m := range members {
		changes = append(changes, Report{m.Seq, payment.Seen{Progress: payments.Progress{
			Status: status, Transfer: transfer.ID{Direction: protocol.Deposits, Number: uint64(m.Seq)},
			Source: tx, Destination: tx, AsOf: transfer.NewAsOf(block, block),
		}}})
	}
	return changes
}

func (f *fixture) record(b Batch, status payments.Status, members []Member) {
	f.Helper()
	f.is(f.term.Record(f.Context(), b.Number, reaching(status, members)), nil)
}

// story returns each event as its payment's key and status.
func (f *fixture) story() []string {
	return mapped(ok(f.Events(f.Context(), 0, 10_000)), func(e payments.Event) string {
		return fmt.Sprint(e.Payment.IdempotencyKey, " ", e.Payment.Status)
	})
}
