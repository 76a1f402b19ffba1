Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^(TestAnOrderThatIsAcceptedKeepsItsReferenceWhenStored)$'

# A reference that is not UTF-8 changed when stored, and paid twice

**How it showed.** An order with a Latin-1 name in its reference was stored as JSON. Its retry had another reference, and 10 took 20.

**Cause.** JSON replaces bytes that are not UTF-8.

**Fix.** Every way of sending refuses such a reference.

**Test.** It failed on the code before the fix.

**The SDK and the web app.** The SDK refuses a reference with a lone surrogate, which shared its hash with others. The case in
`TestSDKActions` failed without the fix.

**Cost.** A binary reference must be written as text, such as hex.

**Tried against it.** An encoded surrogate is refused. NUL, U+2028 and U+FFFD are accepted, and survive JSON. A second reading ran the
test, and read that each way of sending validates its order.
