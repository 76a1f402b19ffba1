Status: fixed
Test: go test ./internal/services/gateway/intake -run TestAnExportKeepsItsTurnUntilItsAnswerIsWritten

# One partner's exports took any amount of a replica's memory

**Found by** an independent tester of 0.4.0.

**How it showed.** 250 exports that were read slowly took a replica from 250 MiB to over 2.5 GiB, and none was refused.

**Cause.** An export's turn ended before its lines were written, and each reads up to 24 batches ahead.

**Fix.** The turn lasts until the answer is written. An account has four, and a replica sixteen.

**Cost.** A fifth export waits 4 s, and then gets 503, which the clients repeat.
