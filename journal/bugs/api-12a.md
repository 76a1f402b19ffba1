Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAReferenceThatLooksLikeAHashIsFound$'

# A reference that looked like a hash was not found

**How it showed.** A reference whose text is `0x` and 64 hex digits gave an empty list.

**Cause.** The clients hash every reference, and the API took such a one as hashed already.

**Fix.** It searches both readings.

**Test.** It fails with only the old one.

**Cost.** Two more queries for such a reference.

**Tried against it.** With and without `sender`, and by the hashed form. A second reading read the fix and ran its test, and tried
nothing else.
A further reading paid two such references that differ only in case, on a network. Each found its own transfer alone, and a third spelling found none.
