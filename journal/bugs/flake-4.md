Status: fixed
Test: go test -C lab ./e2e -run TestTheWebAppWithWalletsASponsorAndAnExplorer

# A browser test waited for the gateway with a context that had run out

**What happened.** On a machine with a load average over 200, the test's first 22 scenes took more than six minutes. Each has a limit of its own, and all passed. The test then restarted the gateway,
and waited for it with the context of the whole test, which lasts six minutes. So it gave the gateway no time at all.

**Fix.** That wait has the usual limit of its own. The product did not change.
