Status: fixed
Test: go test ./internal/plumbing/daemon ./internal/services/api -count 1 -run '^(TestAFloodOfConnectionsCutsNeitherAStreamNorANewcomer|TestAFewClientsCannotTakeEveryStream)$'

# Idle connections cut other people's streams

**How it showed.** One address with 4,100 idle connections cut other clients' event streams, and eight addresses could take all
256 places.

**Cause.** Past its limit a listener closed the quietest connection, which is a stream. Each address could have an eighth of the
places.

**Fix.** It closes a connection of the client that has the most, and idle ones before busy ones if there are more of those. A
client's allowance of streams shrinks as the places fill.

**Test.** The first test fails when busy connections go first, and the second with a fixed eighth.

**Cost.** None.

**Tried against it.** Floods from one address, from many, and through the honest client's own proxy. It takes over 90 addresses to
fill the places. A second reading only ran its test.
A further reading opened 4,600 connections to a running replica in six ways: idle or with half a request, from one address or from 4,600, idle from an honest client's own, and as streams from eight.
Neither of two honest streams was cut, and a newcomer got one each time.
