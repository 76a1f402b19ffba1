Status: fixed
Test: go test ./internal/services/gateway/statement -run TestTheLinesOfAPeriodThatIsNotFinalSaySo

# The lines of a period that was not final were exported as if they were whole

**Found by** an independent tester of 0.4.0.

**How it showed.** Soon after midnight, the export had one of the day's two payments, with no warning and no header.

**Cause.** The export passed on the statement's `missing`, and not that its period was cut at the last final block.

**Fix.** That is one more note, in `Trestle-Missing`, the file's name and the command's warnings.
