Status: fixed
Test: go test ./internal/tools/deploy -count 1 -run '^TestOnlyASteadyChainIsSaidToMakeEmptyBlocks$'

# `deploy` could take a chain that idles for one that makes empty blocks, and could write two different files

**How it showed.** The fix of [monitor-21](monitor-21.md) caused it. One empty block on a chain that otherwise idles gave `makes_empty_blocks`. By reading, signers then
wait for a coordinator's empty transaction, which comes after 30 s. And a failed read left the key out, so two runs could write different files. By reading, a monitor with the key
pauses for an honest, backdated mint by signers without it.

**Cause.** Any empty block counted, and errors were ignored. The manual also told operators to add the key by hand.

**Fix.** The key needs 32 blocks with no gap over 12 s, of which two in a row are empty. A failed read fails the run, which can be repeated. So the key depends on the chain alone.
The manual now forbids editing it. Nothing detects such an edit, as nothing detects a wrong `max_backdating`.

**Test.** Nine chains, of which six gave the wrong answer before the fix.

**Cost.** A Brindle with one confirmation that was busy or young at deployment gets no key, and so stays under [monitor-15](monitor-15.md).

**Tried against it.** A deployment to anvil still gets the key. A chain that starts to idle only later was not run: by reading, its deposits are late, and do not stop.
A second reading, of the change alone, found nothing. A further one ran 1,500 random chains against the manual's rule, each also with later blocks that idle or cannot be read,
and 150 with a read that fails. The answer was always the rule's, or an error.
