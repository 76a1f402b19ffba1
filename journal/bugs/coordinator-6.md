Status: fixed
Test: go test -C lab ./sim ./e2e -count 1 -run '^Test(DeliveryStartsAfterALongOutage|RelayDeliversWhileTheCountOfSignaturesTimesOut)$'

# `trestle relay` never started after a long outage

**How it showed.** After two hours without delivery, a burn that all had signed showed 0 of 3 signatures, and `relay` waited for ever.

**Cause.** The count paged through the whole backlog of checkpoints, and had 2 s. `relay` started only once that count was complete.

**Fix.** Of the height checkpoints that are not delivered, a signer serves one page, the newest. The count starts after the delivered ones, so it takes a request or two at any backlog. `relay` starts as soon as the transfer is final.

**Test.** The original test had a stand-in feed that served every checkpoint, which no signer does now, and failed at 7c56a28. The first test asks real signers, after an outage of over two
pages, and then has a new relayer deliver. The second makes the count time out, and hangs without the change to `relay`.

**Cost.** None.

**Tried against it.** A second reading ran the test and read the fix in `client/relay`, and found nothing. It ran no variation.
A further reading ran the first test with the large burn at the start of an outage of five pages. It passed.
