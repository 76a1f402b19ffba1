Status: fixed
Test: go test ./internal/services/api/index ./internal/services/api -count 1 -run '^Test(ATrueRefundIsNotCalledVoidedBetween|ADebtIsShownAlikeBetween|NothingThatIsSaidDuringARepair)'

# Between the two ends' repairs, the index called a true refund voided

**How it showed.** In the history of [api-25](api-25.md), with Ashgrove's repair indexed and Brindle's not yet, the refund that was still owed
was `voided`, and a forged one could be `owed`. Streams and webhooks announced the wrong one as `final`, and never took that back.

**Cause.** A repair names only a creditor and a sum, and only Brindle's void marks tell this refund from that of a forgery.

**Fix.** A strike is undecided while its creditor was owed a refund, and either Brindle's inbox has left Ashgrove's history in that lane and has not been
rewound, or Brindle is paused and a further call could still mark one of the creditor's deposits, or the index has yet to read that refund on Brindle.
A page that holds one of that creditor's debts is then a 503. Events stop before the repair's block, since the set of payouts that it settled may change.

**Test.** The first case, which was an expected failure; the same through the API; and random mixes of true and forged deposits, with Brindle's repair in one
call or two, whose answers are compared with what the contracts owe, and whose stream with one that is read afterwards. They fail without the rule.

**Cost.** Those 503s, also for a list that holds such a debt. Events wait until Brindle is repaired, or until it resumes if the creditor has a deposit waiting.
A later incident can make an earlier strike undecided for as long as it lasts.

**Tried against it.** 400 random histories. They found [api-31](api-31.md).
A second reading made 150 random histories of hand-made strikes and restorations, in which no debt stayed undecided and no stream was left waiting after a resume.
By reading, events do wait for as long as Brindle's lane stays unrepaired, or Brindle stays paused as above.
A third, by reading alone, holds that this breaks no promise. Events are promised whole and in order, with no time limit, and the reader's place stays before the repair's block,
so none is passed over. Only the admin's repair starts the wait, and the admin's other repair or resume ends it. Lookups of other transfers answer meanwhile. A stream that has fallen 100,000 blocks back gets its 410.
A fourth ran 300 new histories, with Ashgrove's repair before, between or after Brindle's calls, those calls undone by a reorg and made again, and the index of Brindle lagging. From Ashgrove's repair on, no answer was false or taken back.
Nothing stayed undecided after the resume, and the stream and the stages equalled those that were read afterwards.
