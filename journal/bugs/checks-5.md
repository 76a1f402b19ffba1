Status: fixed
Test: make check-promises STORIES=slips

# The outside check did not know the 503 of api-96

**How it shows.** By reading. After a forgery, api.md has a replica refuse a `signing` or `ready` transfer of that lane, until the source has a later block ([api-96](api-96.md), X28).
After a story's first theft the judge excuses any silence for longer than that. After the later ones in `slips`, it excused this 503 only for a transfer that was not confirmed. No run is known to have met it.

**Who was wrong.** The check, since the manual names the cause.

**Fix.** `whileOutrun` excuses that reason alone, for an undelivered transfer of the lane and direction that was forged, from the forgery until the source's next later block was seen, and the usual 5 s.
A replica whose source is `behind` gets no new excuse.

**Test.** Two planted lies: that 503 for a waiting transfer of another lane, and for one of the same lane 9 s after the theft.
In a record that was altered to have it for that lane at the theft, the old judge found a breach, and the new one none.

**Since then.** The product no longer withholds an answer for this cause, so the judge's excuse and its lies are gone, and any such silence is a breach ([judging-answers.md](../judging-answers.md)).
