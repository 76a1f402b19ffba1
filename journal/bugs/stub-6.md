Status: fixed
Test: go test ./internal/tools/payroll -run OfAnotherBridge

# A payroll could be checked on one bridge and paid on another

**Found by** an independent reading of the clients.

**Cause.** Nothing compared the gateway's bridge with that of the client's file, whose ledgers are searched for the rows and for other payers.

**Fix.** The gateway's account has `brindle_chain_id` and `backed_token`, and a run is refused unless they are the file's.

**Test.** It fails without the fix.

**Cost.** Two more fields in that answer. A gateway that lacks them is not checked.
