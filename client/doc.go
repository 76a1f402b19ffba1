// Package client sends transfers across Trestle, and reports their status.
//
// It needs a node of each ledger and the signers' public feeds, and no other service. The client trusts the nodes,
// so use your own or a provider's that you trust. They need recent state and old logs, but need not be archive nodes.
// The client does not trust the feeds, and verifies every signature.
//
// # Paying once
//
// Every [Order] has a reference of the sender's choosing, which is a text or a number in a series. The reference is an
// idempotency key: an order is paid once, however often it is sent. So after a crash, a timeout or a reorg, retry:
//
//  1. Store the order, with its reference.
//  2. Call [Client.Pay], which sends it and waits until the transfer has ended.
//  3. After any error that is not [ErrRefused], or after a restart, go back to 2 with the order unchanged.
//
// ErrRefused means only that this call sent nothing. An earlier attempt may still be in the mempool.
//
// [Client.Send] is Pay without the wait. [Client.Authorize] and [Client.Submit] split it in two, for a sender
// who has no native token for gas. [Client.SendBatch] and [Client.SubmitBatch] cost less gas for each order. The contracts pay
// a reference once in any mix of these, even if several processes send it at the same time. A [SmartAccount] can use all of them.
//
// [Client.LookUp] says which references are used. Only [Client.Cancel] can show that a payment will never be made.
//
// # Routes and speeds
//
// A Client sends on one route, which joins the home ledger to one destination. [Client.On] gives the client of another.
// An Order can be Fast, which offers a small fee to whoever pays its recipient at once, or go Onward to another route's destination.
// [Client.QuoteOrder] says what an order would cost and wait for.
//
// # Finding the money
//
// Every answer comes at once, and is true of the two blocks in its AsOf. Those include this client's own payments.
// [Client.Await] makes them include another's.
//
// [Client.Status] and [Client.StatusOf] return a [transfer.Transfer], whose Stage says where it is
// and whose Reason says what it is waiting for. If the coordinators are down, package relay delivers it without them.
package client
