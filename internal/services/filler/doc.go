// Package filler pays the recipients of fast deposits from its own tokens, and is later minted those deposits.
//
// It keeps nothing on disk. The parts, in reading order:
//
//	config.go, policy.go  what the operator allows, and the pure decision of what to fill
//	filler.go             one route's Step, and what stops it
//	queue.go              the home ledger's deposits that are not minted yet
//	fill.go               from the open lots to transactions
//	account.go            nonces, and the fills that may yet run
//	book.go, logs.go      what settled blocks show it has paid and not got back
//	bookmark.go           how a restart finds those blocks
//	report.go, run.go     its figures, and the process
package filler
