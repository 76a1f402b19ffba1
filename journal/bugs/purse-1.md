Status: fixed
Test: go test -C lab ./e2e -run TestASponsorSubmitsNoOrderThatIsForged

# `submit` and `Submit` paid an unsigned order with the sponsor's own money

**Found by** an independent test of the clients. A customer put the sponsor's address in `from`, and got its tokens.

**Cause.** The contracts need no signature if the caller is the sender, and the clients checked none.

**Fix.** The Go client and the SDK refuse an order in the submitter's name unless its key has signed it. A batch, which never paid one, gives that reason too.

**Test.** It fails without the fix, as does the SDK's scene `forgery in the sponsor's name`.

**Cost.** A smart account cannot submit its own order, and sends it instead.
