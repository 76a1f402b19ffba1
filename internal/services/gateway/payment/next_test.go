package payment_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/transfer"
)

var (
	now    = time.Unix(1_800_000_000, 0)
	cancel = payment.Cancel{Now: now}
	sealed = payment.Sealed{}
	found  = payment.Sealed{IsFound: true}
	short  = payment.Blocked{Reason: payments.Reason{Code: "funds_short"}, Until: now}
	late   = payment.Unpayable{Reason: payments.Reason{Code: payment.OrderExpired}}
	used   = payment.Unpayable{Reason: payments.Reason{Code: "reference_used"}}
	doubt  = payment.Doubted{Why: payment.Erased}

	allow, deny, hold = screened(payments.Allow), screened(payments.Deny), screened(payments.Hold)
)

func screened(action payments.Action) payment.Screened {
	return payment.Screened{Decision: payments.Decision{Action: action}, Now: now, Deadline: now.Add(time.Hour)}
}

func seen(status payments.Status) payment.Seen {
	return payment.Seen{Progress: payments.Progress{Status: status}}
}

func decided(decision payment.Decision, shown payments.Status) payment.Decided {
	return payment.Decided{Decision: decision, Now: now, Shown: payments.Progress{Status: shown}, NextKey: "again"}
}

func queued(isOrder bool) payment.State {
	return payment.State{Progress: payments.Progress{Status: payments.Queued}, IsOrder: isOrder}
}

func TestLives(t *testing.T) {
	type life = []payment.Event
	filled := payment.Seen{Progress: payments.Progress{Status: payments.Delivered, Fill: payments.Fill{Received: 1, Final: true}}}
	madeGood := decided(payment.Unpaid, payments.Sending)
	madeGood.IsMadeGood = true
	unread := payment.Seen{Progress: payments.Progress{Status: payments.Sent, Reason: payments.Reason{Code: "route"}}}
	erased := payment.Doubted{Why: payment.Erased, End: seen(payments.Succeeded).Progress}
	for name, c := range map[string]struct {
		isOrder bool
		events  life
		want    string
	}{
		"the common case":                                {false, life{sealed, seen(payments.Sent), seen(payments.Delivered), seen(payments.Succeeded)}, "succeeded "},
		"a reorg":                                        {false, life{sealed, seen(payments.Sent), seen(payments.Sending)}, "sending ledger_busy"},
		"a last ledger goes down":                        {false, life{sealed, seen(payments.Delivered), unread}, "delivered route"},
		"a batch runs without it":                        {false, life{sealed, payment.Returned{}, cancel}, "cancelled "},
		"a filled one is not sent again":                 {false, life{sealed, filled, seen(payments.Sending), payment.Returned{}}, "sending in_doubt"},
		"a cancellation comes too late":                  {false, life{sealed, cancel, deny, late}, "sending "},
		"a cancelled order is not sent":                  {true, life{cancel, short, payment.Unblocked{}, allow, sealed}, "queued cancelling"},
		"a cancelled order expires":                      {true, life{cancel, late}, "cancelled "},
		"a cancelled order is paid by a rival":           {true, life{cancel, used}, "failed reference_used"},
		"a denied order is paid by a stranger":           {true, life{deny, found, seen(payments.Succeeded)}, "succeeded "},
		"a denial is final":                              {false, life{hold, deny, allow}, "failed screening_denied"},
		"a decision overtakes the hold":                  {false, life{allow, hold}, "queued screening_allowed"},
		"a decision overtakes a postponement":            {false, life{hold, allow, payment.Postponed{Until: now}}, "queued screening_allowed"},
		"a postponement keeps the hold":                  {false, life{hold, payment.Postponed{Until: now}}, "queued screening_hold"},
		"an unclear answer is no approval":               {false, life{screened("Allow ")}, "queued screening_unavailable"},
		"a doubt waits for an operator":                  {false, life{sealed, doubt, seen(payments.Succeeded), payment.Returned{}}, "sending in_doubt"},
		"what a block has is not sent again":             {false, life{sealed, doubt, decided(payment.Unpaid, payments.Sent)}, "sending in_doubt"},
		"what never arrived is sent again":               {false, life{sealed, doubt, decided(payment.Unpaid, payments.Sending)}, "queued "},
		"an order that never arrived is not":             {true, life{sealed, doubt, decided(payment.Unpaid, payments.Sending), sealed}, "queued cancelling"},
		"an erased end stays":                            {false, life{sealed, seen(payments.Succeeded), erased, decided(payment.Unpaid, payments.Sending), madeGood}, "succeeded settled"},
		"one that is being made good takes no other end": {false, life{sealed, seen(payments.Succeeded), erased, decided(payment.Unpaid, payments.Sending), decided("succeeded", payments.Sending)}, "succeeded in_doubt"},
		"a note has the end from before a loss":          {false, life{late, payment.Recalled{Fate: payment.WasCancelled}}, "cancelled "},
		"a lost batch has paid a cancelled one":          {false, life{cancel, payment.FoundPaid{}, found}, "sending "},
		"a failure that a deep reorg has undone":         {true, life{late, doubt, decided("succeeded", payments.Succeeded)}, "failed settled"},
	} {
		s := queued(c.isOrder)
		for _, event := range c.events {
			if step, err := payment.Next(s, event); err == nil {
				s = step.State
			}
		}
		if got := string(s.Status) + " " + s.Reason.Code; got != c.want {
			t.Errorf("%s: it is %q, and not %q", name, got, c.want)
		}
	}
}

func TestNoOrderOfEventsBreaksAPromise(t *testing.T) {
	events := []payment.Event{cancel, allow, deny, hold, short, payment.Unblocked{}, payment.Postponed{Until: now}, late, used, sealed, found, payment.Returned{}, doubt}
	for _, status := range []payments.Status{payments.Sending, payments.Sent, payments.Owed, payments.Succeeded, payments.Refunded, payments.Voided} {
		events = append(events, seen(status), payment.Doubted{Why: payment.Erased, End: seen(status).Progress})
		for _, decision := range payment.Decisions {
			events = append(events, decided(decision, status))
		}
	}
	events = append(events, seen(payments.Failed), seen(payments.Queued))
	random := rand.New(rand.NewPCG(1, 1))
	for walk := range 20_000 {
		s := queued(walk%2 == 0)
		for range 30 {
			event := events[random.IntN(len(events))]
			step, err := payment.Next(s, event)
			if err != nil {
				continue
			}
			if broken := brokenBy(s, event, step); broken != nil {
				t.Fatalf("%v: %+v took %+v to %+v", broken, event, s, step)
			}
			s = step.State
		}
	}
}

func brokenBy(s payment.State, event payment.Event, step payment.Step) error {
	_, isDecided := event.(payment.Decided)
	_, isUnpayable := event.(payment.Unpayable)
	switch {
	case s.Status.Ended() && step.Status != s.Status:
		return errors.New("an end has changed")
	case payment.IsInBatch(s.Status) && payment.IsGivenUp(step.Status):
		return errors.New("it is given up while a batch may pay it")
	case payment.IsInBatch(s.Status) && step.Status == payments.Queued && !isDecided && event != payment.Returned{}:
		return errors.New("it is queued again while a batch may pay it")
	case s.IsOrder && s.Status == payments.Queued && payment.IsGivenUp(step.Status) && !isUnpayable:
		return errors.New("an order is given up without the ledger")
	case s.Status == payments.Queued && payment.IsWithheld(s.Reason) && (event == sealed || step.Status == payments.Queued && !payment.IsWithheld(step.Reason)):
		return errors.New("a withheld payment may be sent")
	case s.Reason.Code == payment.InDoubt && step.Reason.Code != payment.InDoubt && !isDecided:
		return errors.New("a doubt has ended without an operator")
	case s.Status != step.Status && !step.IsNews && !slices.Contains([]payment.Event{sealed, found}, event):
		return errors.New("the company is not told")
	}
	return nil
}

func TestEveryFateIsNotedAsItWasRecalled(t *testing.T) {
	for was := payment.WasCancelling; was < payment.WasRefused; was++ {
		step, err := payment.Next(queued(true), payment.Recalled{Fate: was, Now: now})
		if was != payment.WasFoundPaid && (err != nil || payment.FateOf(step.Progress) != was) {
			t.Errorf("fate %d gave %+v, and %v", was, step, err)
		}
	}
}

func TestAFilledPaymentIsDeliveredAtOnceAndNeverShownAsRefunded(t *testing.T) {
	final := transfer.NewTx([32]byte{1}, 1, 100, 3)
	for stage, want := range map[transfer.Stage]string{
		transfer.Confirming: "delivered ", transfer.Repaid: "succeeded ", transfer.Refunded: "succeeded filler_not_repaid", transfer.Owed: "delivered ",
	} {
		sent := transfer.Transfer{Stage: stage, Amount: 100, Source: final, Offer: &transfer.Offer{Fee: 1}}
		if stage == transfer.Confirming {
			sent.Reason = transfer.ForDepth
		}
		sent.SetFill(transfer.Filling{Tx: final})
		if got := payment.ProgressOf(&sent); string(got.Status)+" "+got.Reason.Code != want || got.Fill.Received != 99 {
			t.Errorf("a filled deposit that is %s is %+v", stage, got)
		}
	}
}

func TestAnOnwardPaymentEndsOnlyOnItsLastLedgerOrAsARefund(t *testing.T) {
	tx := func(n byte, height uint64) *transfer.Tx {
		return new(transfer.NewTx([32]byte{n}, uint64(n), height, 3))
	}
	burn, release, forward, mint, back := tx(1, 100), tx(2, 100), tx(3, 100), tx(4, 100), tx(5, 100)
	deposit := func(stage transfer.Stage, end *transfer.Tx) transfer.Onward {
		return transfer.Onward{Forwarded: forward, Deposit: &transfer.Transfer{Stage: stage, Source: *forward, Destination: end}}
	}
	refused := deposit(transfer.Refunded, mint)
	refused.Deposit.Skipped, refused.Deposit.Refund = transfer.RecipientRefused, &transfer.Transfer{Source: *mint, Destination: back}
	for _, c := range []struct {
		stage  transfer.Stage
		reason transfer.Reason
		way    transfer.Onward
		want   string
	}{
		{transfer.Forwarding, transfer.ForForward, transfer.Onward{}, "sent forward 0"},
		{transfer.Refunding, transfer.ForReturn, transfer.Onward{}, "sent refunding 0"},
		{transfer.Refunded, "", transfer.Onward{Returned: tx(5, 5)}, "sent refunding 5"},
		{transfer.Refunded, "", transfer.Onward{Returned: back}, "refunded not_forwarded 5"},
		{transfer.Arrived, "", deposit(transfer.Minted, tx(4, 4)), "delivered  4"},
		{transfer.Arrived, "", deposit(transfer.Minted, mint), "succeeded  4"},
		{transfer.Refunded, "", refused, "refunded recipient_refused 5"},
		{transfer.Owed, "", refused, "owed sender_blocked 5"},
	} {
		c.way.ForwardBy = now
		got := payment.ProgressOf(&transfer.Transfer{Stage: c.stage, Reason: c.reason, Source: *burn, Destination: release, Onward: &c.way})
		if said := fmt.Sprint(got.Status, " ", got.Reason.Code, " ", got.Destination.Block); said != c.want {
			t.Errorf("it is %q, and not %q", said, c.want)
		}
	}
}
