Status: fixed
Test: go test -C lab ./e2e -run TestARouteIsAddedConnectedRetiredAndPausedWithTheOthers

# Rotating a signer left every route but the first with the old key

**Found by** an independent tester of 0.4.0, who followed the manual's steps on two routes.

**How it showed.** `admin rotate` exited 0, the signer restarted with its new key and was ready, and a deposit to the second route was not minted. A stolen key would have stayed a signer there.

**Cause.** A signer has one key for all routes, and the command acted on the first.

**Fix.** Without `--route`, it acts on every route that has a signer whom it names, and says which it leaves alone. It fails if a route's nodes are not listed.

**Cost.** Without `--route`, it needs every destination to answer. `--add` or `--threshold` alone changes all routes.
