package main

import (
	"bufio"
	"fmt"
	"io"
	"time"

	"trestle.example/trestle/internal/chain/books"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func (s *checkedStatement) print(out io.Writer) error {
	table := statementTable{bufio.NewWriter(out)}
	standing := "Final"
	if !s.Final {
		standing = "NOT FINAL"
	}
	var names protocol.Deployment
	for side, end := range []*protocol.End{&names.Ashgrove, &names.Brindle} {
		if side := protocol.Side(side); s.Book(side).Ledger != side.String() {
			end.Name = s.Book(side).Ledger
		}
	}
	fmt.Fprintf(table, "Statement of %s\nfrom %s up to %s\n%s, as of %s\n",
		s.Account, s.From.Format(time.RFC3339), s.To.Format(time.RFC3339), standing, s.AsOf.Blocks(names))
	for _, side := range protocol.Sides {
		book := s.Book(side)
		fmt.Fprintf(table, "\n%s on %s\n", [...]string{"Dollars", "Backed tokens"}[side], names.Name(side))
		if evidence, isChecked := s.Check[side.String()]; isChecked {
			table.checkedBalance(book, evidence)
		} else {
			table.balance(book)
		}
		fmt.Fprintf(table, "%s\n", [...]string{"Its deposits", "Its burns"}[side])
		table.transfers(book)
		table.debt(book.Debt)
	}
	for _, note := range s.Notes {
		fmt.Fprintf(table, "\n%s\n", note)
	}
	return table.Flush()
}

type statementTable struct{ *bufio.Writer }

func (t statementTable) line(label string, amount any, remark string) {
	if remark != "" {
		remark = "  " + remark
	}
	fmt.Fprintf(t, "  %-24s%16s%s\n", label, fmt.Sprint(amount), remark)
}

func (t statementTable) total(label string, total transfer.Total) {
	t.line(label, total.Amount, fmt.Sprintf("(%d)", total.Count))
}

// unusual leaves out a total of nothing.
func (t statementTable) unusual(label string, total transfer.Total) {
	if total.Count > 0 {
		t.total(label, total)
	}
}

func (t statementTable) end(label string, balance transfer.Balance, advice string) {
	if balance.Amount == nil || balance.Block == nil {
		t.line(label, "unknown", balance.Missing+advice)
	} else {
		t.line(label, *balance.Amount, fmt.Sprint("at block ", *balance.Block))
	}
}

func (t statementTable) outside(label string, rest *transfer.Difference) {
	if rest == nil {
		t.line(label, "unknown", "")
	} else {
		t.line(label, *rest, "what the lines above leave over; not checked")
	}
}

func (t statementTable) balance(book *transfer.Book) {
	const advice = " --check works it out."
	t.end("  Opening balance", book.Opening, advice)
	t.movements(book)
	t.outside("+ Outside the bridge", book.Outside)
	t.end("= Closing balance", book.Closing, advice)
}

func (t statementTable) checkedBalance(book *transfer.Book, evidence books.Evidence) {
	t.line("  Opening balance", evidence.Opening, "")
	t.movements(book)
	if unbacked := evidence.Fills.In - min(evidence.Fills.In, book.Filled.Amount); unbacked > 0 {
		t.line("+ Fills without deposits", unbacked, "")
	}
	if evidence.Fills.Out > 0 {
		t.line("- Paid as a filler", evidence.Fills.Out, "")
	}
	if evidence.Instant > 0 {
		t.line("- Instant payments", evidence.Instant, "")
	}
	t.line("- Other transfers out", transfer.Difference(evidence.Other.Out-evidence.Instant), "")
	t.line("+ Other transfers in", evidence.Other.In, "")
	t.line("= Closing balance", evidence.Closing, "")
	for _, mismatch := range evidence.Mismatches {
		fmt.Fprintf(t, "  MISMATCH: %s.\n", mismatch)
	}
	if len(evidence.Mismatches) == 0 {
		fmt.Fprintln(t, "  The bridge's lines equal the token's Transfer events.")
	}
	if evidence.IsDerived {
		fmt.Fprintln(t, "  Your nodes lack old state, so the balances are worked back from a later one by those events.")
	}
}

func (t statementTable) movements(book *transfer.Book) {
	t.total("- Sent", book.Sent)
	t.unusual("- Orders' fees", book.OrderFees)
	t.total("+ Received", book.Received)
	t.unusual("+ Paid by fillers", book.Filled)
	t.unusual("+ Repaid as a filler", book.Repaid)
	t.unusual("+ Orders' fees earned", book.OrderFeesEarned)
	t.unusual("+ Refunded", book.Refunded)
	t.unusual("+ Onward, returned", book.Returned)
	if book.Debt.Paid > 0 {
		t.line("+ Debts paid", book.Debt.Paid, "")
	}
	t.unusual("+ Paid, then rewound", book.Rewound)
	if book.Loss > 0 {
		t.line("- Lost in the wind-down", book.Loss, "")
	}
}

func (t statementTable) transfers(book *transfer.Book) {
	t.total("  In flight before", book.InFlightBefore)
	t.total("+ Sent", book.Sent)
	t.total("- Delivered", book.Delivered)
	t.unusual("- Passed on", book.PassedOn)
	t.total("- Refunded", book.Refunded)
	t.total("- Owed", book.Owed)
	t.unusual("- Voided", book.Voided)
	t.total("= In flight", book.InFlight)
	remark := ""
	if book.Unpriced > 0 {
		remark = fmt.Sprintf("without %d whose fees the index does not know", book.Unpriced)
	}
	t.line("  Fees, in wei", book.FeesWei, remark)
	fmt.Fprintln(t, "Transfers to it")
	t.total("  In flight", book.Incoming)
}

func (t statementTable) debt(debt transfer.Debts) {
	if debt == (transfer.Debts{}) {
		return
	}
	fmt.Fprintln(t, "What the Escrow owes it")
	t.line("  Opening", debt.Opening, "")
	t.line("+ Added", debt.Added, "")
	t.line("- Paid", debt.Paid, "")
	t.line("- Struck", debt.Struck, "")
	t.line("= Closing", debt.Closing, "")
}
