// Package ledger is one node of a stand-in ledger.
//
// A ledger is a numbered log of entries (package entry): a block, a reorg, a halt. The validators agree on
// each entry through Raft (package consensus) and stream it to the followers (package peer). Every node
// applies the entries, in order, to go-ethereum (package chain), and hands the transactions that it is
// sent to a majority of the validators' pools (package pool). This package wires those together, makes the
// blocks when the node leads, and serves the RPC and control ports. docs/ledgers.md is the manual.
package ledger
