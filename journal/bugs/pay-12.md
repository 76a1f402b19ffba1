Status: fixed
Test: go test ./transfer -run TestReferencesFollowTheSharedVectors

# A reference with U+FE0F counted as clean, and paid again

**How it showed.** An independent test of the clients. An invoice of 10 paid 20.

**Cause.** Only control and format characters and white space counted as invisible.

**Fix.** All of Unicode's ignorable characters count, in Go and in the SDK, which share their test vectors. One selector may follow a character that it can vary. A joiner between two ASCII characters is dropped.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** Such a reference is refused unless it is paid. An emoji with and without its selector is still two references, since keyboards write both.

**Since then.** For a spelling that a direct caller of the contracts has paid, see [open-8b](open-8b.md).
