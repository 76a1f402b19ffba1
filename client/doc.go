// Package client sends money across Trestle, and tells where it is.
//
// It needs a node of each ledger and the signers' public feeds, and no service of anyone's. The nodes are
// believed, so use your own or ones that you trust; they need recent state and old logs, but no archive.
// The signers are not believed: their signatures are checked.
//
// # Paying once
//
// Every [Order] has a reference of the sender's choosing, such as an invoice number. The ledger carries an
// order out once, however often it is sent. So after a crash, a timeout or a reorg, do the same again:
//
//  1. Store the order, with its reference.
//  2. Call [Client.Pay], which sends it and waits for its end.
//  3. After any error that is not [ErrRefused], or after a restart, go back to 2 with the order unchanged.
//
// A refusal speaks of that call alone. If an earlier one was cut short, its transaction may still go through.
//
// [Client.Send] is Pay without the wait. [Client.Authorize] and [Client.Submit] split it in two, for a sender
// who has no coin for gas. A [Batch] is cheaper, and is kept from repeating in another way.
//
// # Finding the money
//
// [Client.Status] and [Client.StatusOf] return a [Transfer], whose [Stage] says where it is and whose [Reason]
// says what it is waiting for. If the coordinators are down, [Client.Relay] finishes it without them.
package client
