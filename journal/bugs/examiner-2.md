Status: fixed
Test: go test ./cmd/trestle -run TestATableIsNotTakenForAListOfReferences

# `cancel --refs-from` still took `wage,$1250.50` and `Ben,wage,1250.50` for references

**Found by** an independent test of the fix of [courier-4](courier-4.md). The rows were then paid.

**Cause.** That fix knew only plain numbers, and only in lines of two cells.

**Fix.** A text beside an address or any form of amount is refused, in any number of cells. `wage|200` and `ADDRESS,1001` stay references, since programs make such ones.

**Test.** It fails without the fix, and the original case now passes.

**Cost.** A reference such as `order,2027,17` needs quotation marks in the list.

**Since then.** The lines that this left alone were still cancelled as texts. [Every line with a separator is now refused](open-7.md).
