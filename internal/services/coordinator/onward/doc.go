// Package onward carries onward transfers from a route's Forwarder to their second route, or back to their refund addresses.
// It reads the home ledger alone, and needs nothing of either route but the Forwarder's address.
//
// At each step a Carrier:
//  1. learns which parcels wait in each Forwarder (shelf);
//  2. works out the calls that are due (plan);
//  3. simulates each, which shows what it costs, or which of its parcels must wait and why (trial, setback);
//  4. sends those that passed, and plans nothing more until a block has taken them or left them out (round).
//
// It has a key of its own, so it never holds up a delivery. It stores nothing, starts no goroutine and reads no clock.
// Only the Forwarder decides whether a transfer goes on or back, so a mistake here can cost only time and gas.
package onward
