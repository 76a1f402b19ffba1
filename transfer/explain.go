package transfer

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// retryAdvice stands where a reader might expect to be told that the order is unpaid, which no block can show.
const retryAdvice = "Another transaction may carry the same order, so retry only with the same reference."

// reorgClaim is all that logs can show. The transaction may be in a block again, and have reverted there.
const reorgClaim = "A reorg replaced the transaction's block on %s, and it has sent no transfer in the blocks read so far. "

// failureClaim also covers a call through a contract that returns after a reorg, and succeeds without its transfer.
const failureClaim = "The transaction reverted or sent no transfer in its block on %s. "

// Explain says in a sentence or two where the money is, and what comes next. The deployment names the ledgers.
func (t Transfer) Explain(d protocol.Deployment) string {
	return t.explain(ledgers{d.Name(protocol.Ashgrove), d.Name(protocol.Brindle)})
}

// ledgers are the names of a route's two ledgers.
type ledgers [len(protocol.Sides)]string

func (t Transfer) explain(names ledgers) string {
	switch {
	case t.Fill != nil:
		return t.explainFill(names)
	case t.Onward != nil && t.Destination != nil && (t.Stage != Voided || t.Onward.Deposit != nil):
		return t.explainOnward(names)
	}
	return t.explainStage(names)
}

func (t Transfer) explainFill(names ledgers) string {
	paid := fmt.Sprintf("A filler paid %s to %s on %s, which is the amount less a fee of %s. ", t.Fill.Received, t.Recipient, names[protocol.Brindle], t.Fill.Fee)
	if !t.Fill.Final {
		paid += fmt.Sprintf("That payment has %s confirmations. ", t.Fill.Tx.Confirmations)
	}
	switch t.Fill.Outcome {
	case FillRepaid:
		return paid + "The deposit has repaid the filler."
	case FillUnbacked:
		return paid + "The recipient keeps it. Only the same fast deposit, with the same fee, can repay the filler, and only if no delivery has yet. Any other pays the recipient again. " +
			t.explainStage(names)
	case FillVoided:
		return paid + "The recipient keeps it. A repair of the bridge has voided the deposit, so that mints nothing more."
	case FillNotRepaid:
		return paid + "The recipient keeps it, and the filler is not repaid. " + t.explainStage(names)
	default:
		return paid + "The deposit is on its way to repay the filler. " + t.explainStage(names)
	}
}

// explainOnward is for an onward burn that has been delivered to Ashgrove.
func (t Transfer) explainOnward(names ledgers) string {
	home, last := names[protocol.Ashgrove], cmp.Or(t.To, fmt.Sprintf("chain %d", t.Onward.ChainID))
	switch {
	case t.Onward.Deposit != nil:
		return fmt.Sprintf("It went on from %s to %s as %s. %s", home, last, t.Onward.Deposit.ID, t.Onward.Deposit.explain(ledgers{home, last}))
	case t.Reason == ForRoute:
		return fmt.Sprintf("It went on from %s to %s, and this reader cannot tell now how far it has come there.", home, last)
	case t.Reason == ForForward:
		return fmt.Sprintf("It has reached %s. Until %s, anyone can send it on to %s if that route is connected and takes the deposit, "+
			"which a paused or retired route does not. After that it is paid to %s on %s.",
			home, t.Onward.ForwardBy.Format(time.RFC3339), last, t.RefundTo, home)
	case t.Reason == ForReturn:
		return fmt.Sprintf("It was not sent on to %s in time. The Forwarder holds the money, and anyone can have it paid to %s on %s.", last, t.RefundTo, home)
	}
	if t.Recipient = t.RefundTo; t.Stage == Refunded {
		t.Stage = Released
	}
	return fmt.Sprintf("It did not go on to %s. %s", last, t.explainStage(names))
}

func (t Transfer) explainStage(names ledgers) string {
	source, destination := names[t.Direction.Source()], names[t.Direction.Destination()]
	payee := "its sender"
	if t.RefundTo != (common.Address{}) {
		payee = "its refund address"
	}
	switch {
	case t.Refund != nil && t.Skipped == RecipientRefused && t.Fill != nil:
		return destination + " refused the filler, so the deposit goes back to its sender. " + t.Refund.explain(names)
	case t.Refund != nil && t.Skipped == DeadlinePassed:
		return "Its deadline passed or the bridge began to wind down, so the deposit goes back to " + payee + ". " + t.Refund.explain(names)
	case t.Refund != nil:
		return destination + " refused the recipient, so the deposit goes back to " + payee + ". " + t.Refund.explain(names)
	case t.PaidBy != (common.Hash{}) && t.Stage == Reorged:
		return fmt.Sprintf(reorgClaim+"Its reference was paid by transaction %s, so follow that one.", source, t.PaidBy)
	case t.PaidBy != (common.Hash{}):
		return fmt.Sprintf(failureClaim+"Its reference was paid by transaction %s, so follow that one.", source, t.PaidBy)
	}
	switch t.Stage {
	case Pending:
		return fmt.Sprintf("The transaction is waiting for a block on %s.", source)
	case Reorged:
		return fmt.Sprintf(reorgClaim+retryAdvice, source)
	case Failed:
		return fmt.Sprintf(failureClaim+retryAdvice, source)
	case Minted:
		return fmt.Sprintf("%s was minted to %s on %s.", t.Amount, t.Recipient, destination)
	case Repaid:
		return fmt.Sprintf("A filler paid %s on %s, and the deposit has repaid it. The nodes have not shown the fill's transaction.", t.Recipient, destination)
	case Released:
		if t.PaidOut != nil {
			return fmt.Sprintf("The bridge is winding down, so %s was paid to %s on %s, for a claim of %s.", *t.PaidOut, t.Recipient, destination, t.Amount)
		}
		return fmt.Sprintf("%s was paid to %s on %s.", t.Amount, t.Recipient, destination)
	case Owed:
		kept := "whatever is unpaid"
		if t.Debt.Owed > 0 {
			kept = t.Debt.Owed.String()
		}
		return fmt.Sprintf("The dollar refused to pay %s, so the Escrow keeps %s for it. "+
			"Once the issuer lifts its block, anyone can have the debt paid.", t.Recipient, kept)
	case Voided:
		return t.explainVoid()
	}
	switch t.Reason {
	case ForDepth:
		return fmt.Sprintf("It has %s confirmations on %s.", t.Source.Confirmations, source)
	case ForQuorum:
		return fmt.Sprintf("It is final on %s, and has %s signatures.", source, t.Signatures)
	case ForCap:
		return fmt.Sprintf("It is signed, but %s's caps are spent. The Escrow holds the money, and it goes on as they refill.", destination)
	case ForPause:
		return fmt.Sprintf("The bridge is paused on %s. The Escrow holds the money, and it goes on once the admin resumes.", destination)
	case ForToken:
		if t.Direction == protocol.Deposits {
			return fmt.Sprintf("The issuer of the token on %s has stopped the bridge from minting, or allows it too little. "+
				"The Escrow holds the money. It is minted once the issuer allows, or refunded if its deadline passes first.", destination)
		}
		return fmt.Sprintf("The issuer of the token on %s has stopped the bridge from paying. It goes on once the issuer allows.", destination)
	case ForBacking:
		return "The Escrow holds too little to pay it. It goes on once the loss is made good or shared."
	case ForWindDown:
		return "The bridge is winding down. Once the admin has shared the loss, burns are paid and deposits refunded, all at one ratio."
	case ForRepair:
		return fmt.Sprintf("%s has taken transfers that %s does not show, and this one may be among them. "+
			"It is held until the ledgers agree or the admin repairs the bridge.", destination, source)
	default:
		return fmt.Sprintf("It has %s signatures, and awaits delivery to %s, which anyone may do.", t.Signatures, destination)
	}
}

func (t Transfer) explainVoid() string {
	const because = "A repair of the bridge voided it, because "
	if t.Debt.Struck > 0 {
		return fmt.Sprintf("It became a debt to %s, of which %s was paid, and a repair of the bridge struck %s. "+
			"Another delivery may have paid it, so check the recipient's token transfers.", t.Recipient, t.Debt.Paid, t.Debt.Struck)
	}
	switch t.Void.Outcome {
	case VoidPaid:
		return fmt.Sprintf(because+"%s had already been paid to %s.", t.Amount, t.Recipient)
	case VoidRefunded:
		return fmt.Sprintf(because+"it had already been turned back. The recipient got nothing, and %s goes back to %s.", t.Amount, t.Sender)
	case VoidOwed:
		return fmt.Sprintf(because+"the Escrow had already recorded %s as a debt to %s.", t.Amount, t.Recipient)
	default:
		return "A repair of the bridge voided it. It may have been paid or refunded already, or have refunded a forgery, or the repair was wrong. " +
			"Check the recipient's token transfers before treating it as paid."
	}
}
