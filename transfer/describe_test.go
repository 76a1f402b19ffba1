package transfer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

func TestDescribe(t *testing.T) {
	deposit, burn := protocol.Entry{Kind: protocol.Deposit, Amount: 1}, protocol.Entry{Kind: protocol.Burn, Amount: 2}
	a, b := common.Hash{1}, common.Hash{2}
	deep, shallow := NewTx(a, 10, 12, 3), NewTx(a, 10, 11, 3)
	delivered := func(entry protocol.Entry, d Delivery) Facts {
		d.Entry, d.Tx = entry, Tx{Hash: a}
		return Facts{Entry: entry, Source: deep, Paused: true, Delivery: &d}
	}
	skipped := func(refund Transfer) Facts {
		return delivered(deposit, Delivery{Outcome: protocol.Refused, Refund: &refund})
	}
	void := func(copies ...Copy) Facts { return Facts{Source: deep, MarkedVoid: true, Paused: true, Copies: copies} }
	type result struct {
		stage       Stage
		reason      Reason
		signatures  uint64
		destination common.Hash
		skipped     SkipCause
		void        Void
	}
	var none common.Hash
	for name, c := range map[string]struct {
		facts Facts
		want  result
	}{
		"in the mempool":    {Facts{Inclusion: InMempool}, result{stage: Pending, reason: ForBlock}},
		"orphaned":          {Facts{Inclusion: Orphaned}, result{stage: Reorged, reason: ForBlock}},
		"reverted":          {Facts{Inclusion: Reverted}, result{stage: Failed}},
		"signed too early":  {Facts{Source: shallow, Signatures: 3}, result{stage: Confirming, reason: ForDepth}},
		"short of a quorum": {Facts{Source: deep, Signatures: 2, Obstacle: ForCap}, result{stage: Signing, reason: ForQuorum, signatures: 2}},
		"signed by all":     {Facts{Source: deep, Signatures: 5}, result{stage: Ready, reason: ForDelivery, signatures: 3}},
		"over the cap":      {Facts{Source: deep, Signatures: 3, Obstacle: ForCap}, result{stage: Ready, reason: ForCap, signatures: 3}},
		"paused":            {Facts{Source: shallow, Paused: true}, result{stage: Confirming, reason: ForPause}},

		"diverged":                   {Facts{Source: deep, Signatures: 3, Paused: true, Diverged: true}, result{stage: Held, reason: ForRepair}},
		"diverged, unconfirmed":      {Facts{Source: shallow, Diverged: true}, result{stage: Held, reason: ForRepair}},
		"diverged, twin delivered":   {Facts{Entry: burn, Source: shallow, Diverged: true, Delivery: &Delivery{Entry: burn}}, result{stage: Held, reason: ForRepair}},
		"diverged after its release": {Facts{Entry: burn, Source: deep, Diverged: true, Delivery: &Delivery{Entry: burn}}, result{stage: Released, signatures: 3}},

		"number taken":                      {Facts{Entry: burn, Source: deep, Diverged: true, Delivery: &Delivery{}}, result{stage: Held, reason: ForRepair}},
		"number taken, old branch":          {Facts{Entry: burn, Source: shallow, Diverged: true, Delivery: &Delivery{}}, result{stage: Held, reason: ForRepair}},
		"twin delivered":                    {Facts{Entry: burn, Source: shallow, Delivery: &Delivery{Entry: burn}}, result{stage: Held, reason: ForRepair}},
		"twin voided":                       {Facts{Entry: burn, Source: shallow, MarkedVoid: true}, result{stage: Confirming, reason: ForDepth}},
		"minted":                            {delivered(deposit, Delivery{}), result{Minted, "", 3, a, "", Void{}}},
		"released":                          {delivered(burn, Delivery{}), result{Released, "", 3, a, "", Void{}}},
		"parked":                            {delivered(burn, Delivery{Outcome: protocol.Parked, Fate: Fate{Paid: 1, Owed: 1}}), result{Owed, "", 3, a, "", Void{}}},
		"debt paid":                         {delivered(burn, Delivery{Outcome: protocol.Parked, Fate: Fate{Paid: 2}, DebtPayment: &Tx{Hash: b}}), result{Released, "", 3, b, "", Void{}}},
		"debt voided":                       {delivered(burn, Delivery{Outcome: protocol.Parked, Fate: Fate{Struck: 2}}), result{Voided, "", 3, a, "", Void{VoidUnknown, none}}},
		"debt partly paid, and then struck": {delivered(burn, Delivery{Outcome: protocol.Parked, Fate: Fate{Paid: 1, Struck: 1}}), result{Voided, "", 3, a, "", Void{VoidUnknown, none}}},
		"passed over":                       {delivered(burn, Delivery{Outcome: protocol.Voided}), result{Voided, "", 3, a, "", Void{VoidUnknown, none}}},

		"expired":        {delivered(deposit, Delivery{Outcome: protocol.Expired, Refund: &Transfer{Stage: Released}}), result{Refunded, "", 3, a, DeadlinePassed, Void{}}},
		"refund waiting": {skipped(Transfer{Stage: Ready, Reason: ForToken}), result{Refunding, ForToken, 3, a, RecipientRefused, Void{}}},
		"refund owed":    {skipped(Transfer{Stage: Owed}), result{Owed, "", 3, a, RecipientRefused, Void{}}},
		"refund voided":  {skipped(Transfer{Stage: Voided, Void: Void{VoidPaid, b}}), result{Voided, "", 3, a, RecipientRefused, Void{VoidRefunded, b}}},

		"one copy":             {void(Copy{b, protocol.Voided}, Copy{a, protocol.Parked}), result{stage: Voided, void: Void{VoidOwed, a}}},
		"copies that agree":    {void(Copy{a, protocol.Refused}, Copy{b, protocol.Expired}), result{stage: Voided, void: Void{VoidRefunded, none}}},
		"copies that disagree": {void(Copy{a, protocol.Credited}, Copy{a, protocol.Expired}), result{stage: Voided, void: Void{VoidUnknown, none}}},
	} {
		c.facts.Threshold = 3
		d := Describe(c.facts)
		got := result{d.Stage, d.Reason, d.Signatures.Have, none, d.Skipped, d.Void}
		if d.Destination != nil {
			got.destination = d.Destination.Hash
		}
		if got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAnEndIsFinalOnlyWhenAllThatItRestsOnIsDeep(t *testing.T) {
	deep, shallow := NewTx(common.Hash{1}, 10, 12, 3), NewTx(common.Hash{1}, 10, 11, 3)
	for name, c := range map[string]struct {
		facts Facts
		final bool
	}{
		"released":                      {Facts{Source: deep, Delivery: &Delivery{Tx: deep}}, true},
		"just released":                 {Facts{Source: deep, Delivery: &Delivery{Tx: shallow}}, false},
		"its twin was released":         {Facts{Source: shallow, Delivery: &Delivery{Tx: deep}}, false},
		"failed":                        {Facts{Inclusion: Reverted, Source: deep}, true},
		"just failed":                   {Facts{Inclusion: Reverted, Source: shallow}, false},
		"voided":                        {Facts{Source: deep, MarkedVoid: true, Repair: deep}, true},
		"just voided":                   {Facts{Source: deep, MarkedVoid: true, Repair: shallow}, false},
		"voided, and just passed over":  {Facts{Source: deep, Repair: deep, Delivery: &Delivery{Tx: shallow, Outcome: protocol.Voided}}, true},
		"an old debt, just voided":      {Facts{Source: deep, Repair: shallow, Delivery: &Delivery{Tx: deep, Outcome: protocol.Parked, Fate: Fate{Struck: 1}}}, false},
		"an old debt, voided long ago":  {Facts{Source: deep, Repair: deep, Delivery: &Delivery{Tx: deep, Outcome: protocol.Parked, Fate: Fate{Struck: 1}}}, true},
		"voided by a repair not placed": {Facts{Source: deep, MarkedVoid: true}, false},
	} {
		if got := Describe(c.facts); got.Final() != c.final {
			t.Errorf("%s: %s, and final is %t", name, got.Stage, got.Final())
		}
	}
}

func TestATransactionThatPaidNothingNeverSaysThatItsOrderIsUnpaid(t *testing.T) {
	payer := common.Hash{7}
	for _, inclusion := range []Inclusion{Orphaned, Reverted} {
		facts := Facts{Inclusion: inclusion, ID: ID{Direction: protocol.Deposits}}
		if text := Describe(facts).Explain(protocol.Deployment{}); !strings.HasSuffix(text, "retry only with the same reference.") {
			t.Errorf("with no payment known: %s", text)
		}
		facts.PaidBy = payer
		got := Describe(facts)
		if text := got.Explain(protocol.Deployment{}); got.PaidBy != payer || !strings.Contains(text, "was paid by transaction "+payer.Hex()) {
			t.Errorf("paid by %s: %s", got.PaidBy, text)
		}
	}
}

func TestARepaymentShowsThatTheRecipientWasPaid(t *testing.T) {
	repaid := Transfer{Stage: Repaid, Amount: 100, Offer: &Offer{Fee: 1}, Destination: new(Tx)}
	if amount, _ := repaid.Credit(); amount != 99 || !repaid.Spendable() || !strings.Contains(repaid.Explain(protocol.Deployment{}), "A filler paid") {
		t.Errorf("without its fill, it credits %s: %s", amount, repaid.Explain(protocol.Deployment{}))
	}
}

func TestIDsHaveOneSpelling(t *testing.T) {
	if id, err := ParseID("payouts/2/17"); err != nil || id != (ID{Direction: protocol.Payouts, Lane: 2, Number: 17}) {
		t.Errorf("got %v, %v", id, err)
	}
	for _, text := range []string{"", "deposits/0", "deposits/3/1", "deposits/-1/1", "deposits/x/1", "deposits/0/0", "deposits/0/01", "burns/0/1", "/deposits/0/1", "a/b/deposits/0/1"} {
		if _, err := ParseID(text); err == nil {
			t.Errorf("%q was taken for an ID", text)
		}
	}
}

func TestAnIDFindsItsRoute(t *testing.T) {
	network := protocol.Network{{Name: "brindle", IsFirst: true}, {Name: "cedar"}}
	for text, want := range map[string]string{
		"deposits/0/1": "brindle deposits/0/1", "brindle/deposits/0/1": "brindle deposits/0/1", "Cedar/payouts/1/2": "cedar cedar/payouts/1/2",
	} {
		id, _ := ParseID(text)
		if route, id, err := id.Find(network); err != nil || route.Name+" "+id.String() != want {
			t.Errorf("%s is %s on %q: %v", text, id, route.Name, err)
		}
	}
	if _, _, err := (ID{Route: "elm"}).Find(network); err == nil || !strings.Contains(err.Error(), "brindle, cedar") {
		t.Errorf("an unknown route: %v", err)
	}
}

func ExampleTransfer_Explain() {
	t := Transfer{
		Direction: protocol.Deposits, Stage: Signing, Reason: ForQuorum,
		Signatures: Progress{Have: 2, Need: 3},
	}
	fmt.Println(t.Explain(protocol.Deployment{}))
	// Output: It is final on Ashgrove, and has 2 of 3 signatures.
}
