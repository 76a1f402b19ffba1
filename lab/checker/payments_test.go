package checker

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

var treasury = scenario.Treasury

// asked is a request that the gateway acknowledged after 40 ms.
type asked struct {
	order
	*record.Exchange
}

func (w *world) ask(k kind, to common.Address, units int64) asked {
	w.scenario.Gateway.Float = 10_000
	at, chain := w.now.Sub(w.sent.Start), ashgrove
	t := scenario.Transfer{At: at, From: treasury, To: to, Amount: uint64(units * unit), Request: scenario.Request{ViaGateway: true, Instant: k == instant}}
	t.ToRefused = to == stuck || to == blocked
	if k == burn {
		chain, t.From, t.Number = brindle, alice, uint64(len(w.sent.Sent[brindle])+1)
	}
	sent := record.Sent{Transfer: t, SentAt: at, AcceptedAt: at + 40*time.Millisecond, Attempts: 1, Exchange: &record.Exchange{
		Payment: "pay_1", Statement: record.Statement{Status: "queued", Sender: t.From, Recipient: to, Amount: t.Amount},
	}}
	w.sent.Sent[chain] = append(w.sent.Sent[chain], sent)
	return asked{orderOf(chain, &sent), sent.Exchange}
}

func (a asked) hear(statuses ...string) {
	a.Events = &record.Events{}
	for _, status := range statuses {
		said := a.Statement
		said.Status = status
		a.Events.Add(said)
	}
}

func (o order) source() protocol.Side {
	if o.kind == deposit {
		return ashgrove
	}
	return brindle
}

// payment is a transaction that pays an order under a reference.
func (w *world) payment(o order, ref common.Hash) *tx {
	t := w.tx(nil)
	t.run = func(d *draft) {
		e := entry{terms: terms{kind: o.kind, recipient: o.recipient, amount: o.amount}}
		topic, note := common.Address{}, slices.Concat(o.owner[:], bytesOf(int64(o.number), 4), make([]byte, 5))
		switch o.kind {
		case instant:
			d.emit("Paid", o.owner, ref, uint64(0), e.payment(), []byte{})
			d.move(o.owner, o.recipient, o.amount)
			return
		case deposit:
			e.sender, e.detail, topic, note = o.owner, d.header.Time+3600, o.owner, append(ref[:], make([]byte, 5)...)
		}
		d.queued[0]++
		e.number = d.queued[0]
		d.move(o.owner, reserves[d.chain], o.amount)
		d.emit("Queued", uint8(0), e.chunk(), topic, before(e.number), [headSize]byte(e.head(1)), slices.Concat(e.payment(), note))
		t.entry = e
	}
	return t
}

// carry takes an order to its end under a new reference, and returns what a truthful gateway would say.
func (w *world) carry(o order) record.Statement {
	if o.number > 0 {
		return w.carryAs(o, protocol.Window.Ref(o.number))
	}
	return w.carryAs(o, protocol.Series{1}.Ref(uint64(w.hashes)))
}

func (w *world) carryAs(o order, ref common.Hash) record.Statement {
	mine := func(chain protocol.Side, t *tx) record.Inclusion {
		defer w.idle(chain, 3)
		return record.Inclusion{Hash: t.hash, Block: w.mine(chain, t).Header.Number.Uint64()}
	}
	sending := w.payment(o, ref)
	said := record.Statement{Status: "succeeded", Sender: o.owner, Recipient: o.recipient, Amount: uint64(o.amount), Ref: ref, Source: mine(o.source(), sending)}
	if said.Destination = said.Source; o.kind == instant {
		return said
	}
	delivery := w.deliver(sending.entry)
	said.Transfer, said.Destination = fmt.Sprintf("%s/0/%d", o.source().Outbound(), sending.entry.number), mine(o.source().Other(), delivery)
	switch o.recipient {
	case stuck:
		said.Status, said.Destination = "refunded", mine(ashgrove, w.deliver(delivery.entry))
	case blocked:
		said.Status = "owed"
	}
	return said
}

func (w *world) pay(k kind, to common.Address, units int64) asked {
	a := w.ask(k, to, units)
	a.Statement = w.carry(a.order)
	return a
}

func TestFollowsEveryKindOfPaymentToItsEnd(t *testing.T) {
	w := newWorld(t)
	first, twin := w.ask(deposit, bob, 100), w.ask(deposit, bob, 100)
	twin.Statement, first.Statement = w.carry(twin.order), w.carry(first.order)
	w.pay(deposit, stuck, 5)
	w.pay(instant, bob, 100)
	w.pay(burn, bob, 30)
	w.pay(burn, blocked, 30)
	w.ask(instant, stuck, 7).Statement.Status = "failed"
	w.carry(order{kind: deposit, owner: treasury, recipient: treasury, amount: 100 * unit})

	report := w.expect()
	if p := report.Payments; p.Scheduled != 7 || p.Acknowledged != 7 || p.Ended != 7 || p.Failed != 1 || p.Refills != 1 ||
		p.InstantCount != 1 || p.InstantP99 != 1 || p.AcceptP99 != 0.04 || p.ToBlockP99 != 8.96 {
		t.Errorf("payments: %+v", p)
	}
	if report.Deposits.Scheduled != 4 || report.Deposits.Ended != 4 || report.Mint.Count != 3 || report.Burns.Owed != 1 || report.Mint.FromSubmitP99 != 13 {
		t.Errorf("deposits %+v, burns %+v, mints %+v", report.Deposits, report.Burns, report.Mint)
	}
	for _, limit := range []**scenario.Duration{&w.scenario.Expect.AcceptP99, &w.scenario.Expect.InstantP99} {
		*limit = &scenario.Duration{Duration: 39 * time.Millisecond}
		w.expect(Unexpected)
		*limit = nil
	}
}

func TestCatchesAGatewayThatGetsAPaymentWrong(t *testing.T) {
	misreported := []Kind{Misreported}
	for name, c := range map[string]struct {
		spoil func(*world, asked)
		want  []Kind
	}{
		"nothing":                 {func(*world, asked) {}, nil},
		"pays it twice":           {func(w *world, a asked) { w.carry(a.order) }, []Kind{PaidTwice}},
		"pays another too":        {func(w *world, a asked) { a.recipient = thief; w.carry(a.order) }, []Kind{Unrequested}},
		"loses another":           {func(w *world, a asked) { w.ask(a.kind, bob, 1) }, []Kind{PaymentLost}},
		"fails a good one":        {func(w *world, a asked) { w.ask(a.kind, bob, 1).Statement.Status = "failed" }, []Kind{PaymentLost}},
		"claims it for a twin":    {func(w *world, a asked) { w.ask(a.kind, bob, 100).Statement = a.Statement }, []Kind{PaymentLost, Misreported}},
		"refuses it":              {func(_ *world, a asked) { a.Payment, a.Refusal = "", http.StatusBadRequest }, []Kind{RefusedButPaid, LoadNotOffered}},
		"never answers":           {func(_ *world, a asked) { a.Payment = "" }, []Kind{LoadNotOffered}},
		"refuses its copy":        {func(_ *world, a asked) { a.Refusal = http.StatusConflict }, misreported},
		"gives it two IDs":        {func(_ *world, a asked) { a.OtherPayment = "pay_2" }, misreported},
		"forgets it":              {func(_ *world, a asked) { a.Statement = record.Statement{Status: record.NotFound} }, misreported},
		"says nothing of it":      {func(_ *world, a asked) { a.Statement = record.Statement{} }, misreported},
		"calls it failed":         {func(_ *world, a asked) { a.Statement.Status = "failed" }, misreported},
		"calls it refunded":       {func(_ *world, a asked) { a.Statement.Status = "refunded" }, misreported},
		"names another amount":    {func(_ *world, a asked) { a.Statement.Amount++ }, misreported},
		"names another ref":       {func(_ *world, a asked) { a.Statement.Ref[31]++ }, misreported},
		"names another block":     {func(_ *world, a asked) { a.Statement.Source.Block++ }, misreported},
		"names another credit":    {func(_ *world, a asked) { a.Statement.Destination.Hash[0]++ }, misreported},
		"names another's entry":   {func(_ *world, a asked) { a.Statement.Transfer = "deposits/0/9" }, misreported},
		"is a moment behind":      {func(_ *world, a asked) { a.Statement.Status, a.Statement.AskedAt = "delivered", time.Minute }, nil},
		"stops following it":      {func(_ *world, a asked) { a.Statement.Status, a.Statement.AskedAt = "delivered", 2*time.Minute }, misreported},
		"stores it anew":          {func(w *world, a asked) { a.Recognise(a.Payment, w.now) }, misreported},
		"announces its end":       {func(_ *world, a asked) { a.hear("sent", "sending", "sent", "succeeded") }, nil},
		"never announces its end": {func(_ *world, a asked) { a.hear("sent") }, misreported},
		"announces another end":   {func(_ *world, a asked) { a.hear("succeeded"); a.Events.Last.Source.Block++ }, misreported},
		"takes back a failure":    {func(_ *world, a asked) { a.hear("failed", "sent", "succeeded") }, misreported},
		"leaks from the treasury": {
			func(w *world, a asked) { w.mine(a.source(), w.tx(func(d *draft) { d.move(treasury, thief, unit) })) }, []Kind{Unrequested},
		},
	} {
		for _, k := range []kind{deposit, instant, burn} {
			t.Run(fmt.Sprint(k, "/", name), func(t *testing.T) {
				w := newWorld(t)
				w.pay(deposit, alice, 500) // so that she has enough to burn twice
				c.spoil(w, w.pay(k, bob, 100))
				w.expect(c.want...)
			})
		}
	}
}

func TestAPaymentThatAReorgDroppedIsPaidOnceAndTimedToItsFirstBlock(t *testing.T) {
	w := newWorld(t)
	a, ref := w.ask(deposit, bob, 100), protocol.Series{1}.Ref(7)
	dropped := w.payment(a.order, ref)
	w.mine(ashgrove, dropped)
	w.reorg(ashgrove, 1, nil, dropped)
	w.expect(PaymentLost)

	a.Statement = w.carryAs(a.order, ref)
	if got := w.expect().Payments.ToBlockP99; got != 0.96 {
		t.Errorf("to its first block: %s", got)
	}
	a.Statement.Source.Hash = dropped.hash
	w.expect(Misreported)
}

func TestCatchesADoublePaymentOnABranchThatIsOrphaned(t *testing.T) {
	w := newWorld(t)
	again := w.payment(w.pay(instant, bob, 100).order, protocol.Series{2}.Ref(0))
	w.mine(brindle, again)
	w.reorg(brindle, 1, nil, again)
	w.named(w.expect(PaidTwice), PaidTwice, again)
}

func TestCatchesAnInstantPaymentToARefusedRecipient(t *testing.T) {
	w := newWorld(t)
	w.pay(instant, stuck, 100)
	w.expect(BrokenRule)
}

func TestAWebhookIsTimedFromTheBlockThatMakesAnEndFinal(t *testing.T) {
	w := newWorld(t)
	w.scenario.Expect.WebhookP99 = &scenario.Duration{Duration: 2 * time.Second}
	a := w.ask(instant, bob, 100)
	w.mine(brindle, w.payment(a.order, common.Hash{1}))
	w.idle(brindle, 1) // Lane 0 waits for two blocks.
	a.IsHooked = true
	w.expect(Unexpected)

	a.HeardEnd, a.HeardAt = "succeeded", w.now.Sub(w.sent.Start)+1500*time.Millisecond
	if p := w.expect().Payments; p.WebhookP99 != 1.5 || p.WorstAccountToBlockP99 != p.ToBlockP99 {
		t.Errorf("the payments are %+v", p)
	}
	w.scenario.Expect.AcceptMax, w.scenario.Expect.ToBlockP99 = &scenario.Duration{Duration: time.Millisecond}, &scenario.Duration{Duration: time.Millisecond}
	w.expect(Unexpected, Unexpected)
}
