Status: fixed
Test: go test ./internal/testrig/tooltest -count 1

# The README's commands failed on a fresh machine

**How it showed.** `make test` failed on a machine whose package lists had never been updated, and `go test ./...` failed on a fresh clone.

**Cause.** Only `.ci/run` ran `apt-get update`. Tests that need npm's packages were in the same module as the product.

**Fix.** `scripts/install-tool` updates lists of its own, which needs no root, and `scripts/prerequisites` updates before it installs. Its advice to a
user who is not root now includes the update too. Every test that needs npm is in the lab's module, and the product's skip a tool that is missing.

**Test.** Both scripts run against an `apt-get` that finds nothing until it has been updated. With either update removed, its case failed with
"Unable to locate package". A second test fails if any of the product's Go files runs npm, Node or Foundry.

**Cost.** None.

**Tried against it.** `go test ./...` passed on a fresh clone, with Go, a C compiler and a few basic commands on the `PATH`, and no Node.
`make test` was not run on a machine without package lists.
A second reading only ran the test.
