package sim_test

const filler = "internal/services/filler/"

// fillerBugs are searched for by the seeds of fillersim.
var fillerBugs = []plantedBug{
	{"a filler that waits one confirmation too few", filler + "policy.go", "f.height+1 < l.block", "f.height+2 < l.block", "bad fill"},
	{"a filler that holds each lot to the limit by itself", filler + "policy.go", "\t\tf.atRisk.add(l.Sender, cost)\n", "", "over its limit"},
	{"a filler that forgets the fills of a send that failed", filler + "account.go", "\t\treturn err\n\t}\n\ta.sent[", "for _, l := range lots { delete(a.signed, l.ID) }\nreturn err\n}\na.sent[", "over its limit"},
	{"a filler that forgets the fills that it has replaced", filler + "account.go", "a.next, a.since = included, head", "a.next, a.since = included, head\nfor id, s := range a.signed { if s.nonce >= included { delete(a.signed, id) } }", "over its limit"},
	{"a filler that ignores a stall", filler + "fill.go", "waited > f.Config.MaxStall.Duration", "false", "bad fill"},
	{"a filler whose bookmark leaves out its losses", filler + "book.go", "newBookmark(b.blocks(), ", "newBookmark(nil, ", "over its limit|wrong books"},
	{"a filler that takes a refund for a repayment", filler + "book.go", "if !t.isRepaid {", "if false {", "over its limit|wrong books"},
}

// stagedFillerBugs need a state that few of those seeds reach.
var stagedFillerBugs = []plantedBug{
	{"a filler that restarts without using up its nonces", filler + "account.go", "= included+window, included+window", "= included+1, included+1", "over its limit"},
	{"a filler that gives a lot's present number", filler + "fill.go", "First: first,", "First: max(first, l.First),", "credited twice"},
}
